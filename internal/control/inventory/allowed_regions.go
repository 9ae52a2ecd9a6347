package inventory

import (
	"cmp"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/control/operation"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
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

func (s *Service) describeNotices(reader storage.Reader, replicaInfo *ReplicaInfo) error {
	id := shard.ID(replicaInfo.ShardId)
	notices, err := s.noticeIndex.FindNotices(reader, id)
	if err == nil {
		replicaInfo.AnnouncedSettings, err = staging.LoadCopyResidency(reader, id)
	}
	if replicaInfo.HasDropNotice = notices.IsDropped; notices.SettingsVersion > replicaInfo.AnnouncedSettings.GetVersion() {
		replicaInfo.AnnouncedSettings = &shard.Settings{Version: notices.SettingsVersion, AllowedRegions: notices.AllowedRegions}
	}
	return err
}

// FindNewestSettings returns the settings with the newest allowed regions that a replica, a copy or a notice has, or nil.
func (v Inventory) FindNewestSettings() (newest *shard.Settings) {
	for _, answer := range v.ReplicaInfos {
		candidates := []*shard.Settings{answer.AnnouncedSettings}
		if answer.Config != nil {
			candidates = append(candidates, cmp.Or(answer.Config.Settings, &shard.Settings{}))
		}
		for _, settings := range candidates {
			if newest == nil || settings.GetVersion() > newest.Version {
				newest = settings
			}
		}
	}
	return newest
}
