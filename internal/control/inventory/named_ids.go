package inventory

import (
	"slices"

	"sunkv/internal/shard"
)

// A name can have data of other shards than the one in the catalog: the sources of an unfinished recovery, and shards
// whose record was lost and whose name was then taken. An operator can list, save and delete them.

// listNamedIDs returns the value of ReplicaInfo.NamedIds.
func (s *Service) listNamedIDs(name string) []uint64 {
	ids := s.config.Staging.ListNamedIDs(name)
	for _, config := range s.config.Host.ListNamedConfigs(name) {
		if config.Phase() != shard.Phase_PHASE_DROPPED {
			ids = append(ids, config.Id)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(ids, func(id uint64) bool { return s.config.Notices.IsPurging(shard.ID(id)) })
}

// CollectNamed is CollectSources for the shard of current, whose id may be 0. It also returns the sorted ids of the other
// shards of that name.
func (o *Operator) CollectNamed(current *shard.Config) (result Inventory, otherIDs []uint64, err error) {
	result, err = o.CollectSources(&Query{ShardId: current.Id, Name: current.Name, ListsNamedIds: true})
	for _, answer := range result.ReplicaInfos {
		otherIDs = append(otherIDs, answer.NamedIds...)
	}
	slices.Sort(otherIDs)
	if current.Id == 0 {
		result.ReplicaInfos = nil
	}
	return result, slices.DeleteFunc(slices.Compact(otherIDs), func(id uint64) bool { return id == current.Id }), err
}

// ListRemainingPredecessorIDs returns the predecessors of first, unless a replica shows that their deletion is announced.
func (v Inventory) ListRemainingPredecessorIDs(first *shard.Config) []uint64 {
	if slices.ContainsFunc(v.ReplicaInfos, func(held Answer) bool {
		return held.Config.GetId() == first.Id && held.Config.Settings.GetPredecessorId() == 0
	}) {
		return nil
	}
	return first.ListPredecessorIDs()
}
