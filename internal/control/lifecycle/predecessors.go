package lifecycle

import (
	"errors"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
)

// A name can have data of other shards than the one in the catalog: the sources of an unfinished recovery, and shards
// whose record was lost and whose name was then taken. An operator can list, save and delete them.

// listNamedIDs returns the value of ReplicaInfo.NamedIds.
func (s *Service) listNamedIDs(name string) []uint64 {
	ids := s.config.Staging.ListNamedIDs(name)
	for _, config := range s.config.Host.ListConfigs() {
		if string(config.Name) == name && config.Phase() != shard.Phase_PHASE_DROPPED {
			ids = append(ids, config.Id)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(ids, func(id uint64) bool { return s.deletions[shard.ID(id)].GetPurges() })
}

// collectNamed is collectSources for the shard of current, whose id may be 0. It also returns the sorted ids of the other
// shards of that name.
func (o *Operator) collectNamed(current *shard.Config) (result inventory, otherIDs []uint64, err error) {
	result, err = o.collectSources(&Query{ShardId: current.Id, Name: current.Name, ListsNamedIds: true})
	for _, answer := range result.replicaInfos {
		otherIDs = append(otherIDs, answer.NamedIds...)
	}
	if slices.Sort(otherIDs); current.Id == 0 {
		result.replicaInfos = nil
	}
	return result, slices.DeleteFunc(slices.Compact(otherIDs), func(id uint64) bool { return id == current.Id }), err
}

// findNamedID returns the shard of this name whose id is hexID, or 0 if no node that answers holds data of it.
func (o *Operator) findNamedID(name, hexID string) (uint64, error) {
	_, ids, err := o.collectNamed(&shard.Config{Name: []byte(name)})
	if index := slices.IndexFunc(ids, func(id uint64) bool { return shard.ID(id).FormatHex() == hexID }); index >= 0 {
		return ids[index], err
	}
	return 0, err
}

// ListCopies asks every node what it holds of a shard and of its predecessors. A name with only predecessors has the id 0.
func (o *Operator) ListCopies(name string) (adminapi.Copies, error) {
	config, lookupErr := o.requireShard(name)
	switch {
	case errors.Is(lookupErr, shard.ErrReserved):
		return describeReservation(name), nil
	case errors.Is(lookupErr, ErrNotFound):
		config = &shard.Config{Name: []byte(name)}
	case lookupErr != nil:
		return adminapi.Copies{}, lookupErr
	}
	result, otherIDs, err := o.collectNamed(config)
	if err != nil {
		return adminapi.Copies{}, err
	}
	copies := result.describe(config)
	if len(otherIDs) == 0 {
		return copies, lookupErr
	}
	for _, id := range otherIDs {
		if result, err = o.collectSources(&Query{ShardId: id}); err != nil {
			return adminapi.Copies{}, err
		}
		for _, held := range result.describe(config).Copies {
			held.PredecessorID = shard.ID(id).FormatHex()
			copies.Copies = append(copies.Copies, held)
		}
	}
	return copies, nil
}

// deletePredecessor deletes all data of shard id, a result of findNamedID. The lookup follows that call, so any other
// shard that it yields is the newer one.
func (o *Operator) deletePredecessor(name string, id uint64) error {
	current, err := o.lookUp(name)
	if err != nil {
		return err
	}
	isNeeded := current.GetId() == id
	if slices.Contains(current.ListPredecessorIDs(), id) {
		result, err := o.collectInventory(&Query{ShardId: current.Id})
		if err != nil {
			return err
		}
		isNeeded = len(result.listRemainingPredecessorIDs(current)) > 0
	}
	if isNeeded {
		return newError(ErrConflict, "%s is the id of shard %q or of a source of its unfinished recovery, expected that of a superseded shard", shard.ID(id).FormatHex(), name)
	}
	if err := o.runStep(o.service.newNoticeStep(&Notice{ShardId: id, Retires: true, IsForced: true, Purges: true})); err != nil {
		return err
	}
	_, err = o.waitForDeletion(shard.ID(id))
	return err
}
