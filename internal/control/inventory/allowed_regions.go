package inventory

import (
	"cmp"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// UpdateAllowedRegions returns first with the newest allowed regions that the catalog or a replica in result knows.
func (o *Operator) UpdateAllowedRegions(first *shard.Config, result Inventory) (updated *shard.Config, err error) {
	newest := Answer{ReplicaInfo: &ReplicaInfo{}}
	for _, replicaInfo := range result.ReplicaInfos {
		if replicaInfo.Config.GetSettings().GetVersion() > newest.Config.GetSettings().GetVersion() {
			newest = replicaInfo
		}
	}
	updated = first.CloneVT()
	updated.Settings = cmp.Or(updated.Settings, &shard.Settings{})
	updated.Settings.AllowedRegions, err = o.FindAllowedRegions(first, newest)
	return updated, err
}

// FindAllowedRegions returns the newest allowed regions that the catalog or source knows.
func (o *Operator) FindAllowedRegions(first *shard.Config, source Answer) ([]string, error) {
	s := o.service
	record, err := operation.Await(o.caller, func(done func(*catalog.Record, error)) {
		s.config.Store.Get(topology.ClusterShardName, noticelog.EncodeRegionsKey(first.ShardID()), operation.ComputeCatalogDeadline(s.config.Loop), done)
	})
	switch {
	case err != nil:
		return nil, err
	case source.Config.GetId() == first.Id && source.Config.Settings.GetVersion() >= record.Version:
		return source.Config.Settings.GetAllowedRegions(), nil
	case record.Version == 0:
		return first.Settings.GetAllowedRegions(), nil
	}
	notice := &noticelog.Notice{}
	err = notice.UnmarshalVT(record.Value)
	return notice.AllowedRegions, err
}
