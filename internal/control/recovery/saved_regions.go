package recovery

import (
	"errors"
	"fmt"
	"sync"

	"sunkv/internal/control/noticelog"
	"sunkv/internal/shard"
)

// addLaterRestrictions returns listSavedNames with the allowed regions that the cluster shard has for each saved shard,
// because a restriction may have followed the backup. It returns nil for nil.
func (o *Operator) addLaterRestrictions(listSavedNames SavedNameLister) SavedNameLister {
	if listSavedNames == nil {
		return nil
	}
	readRestrictions := sync.OnceValues(o.readRestrictions)
	return func(index int) ([]*shard.Config, error) {
		savedShards, listErr := listSavedNames(index)
		if len(savedShards) == 0 {
			return nil, listErr
		}
		noticesByID, err := readRestrictions()
		for _, saved := range savedShards {
			// A restored shard has another id than its backup.
			if regions := noticesByID[saved.Id].GetAllowedRegions(); len(regions) > 0 && saved.Settings.GetDropTimestampMs() == 0 {
				saved.Settings = &shard.Settings{AllowedRegions: regions}
			}
		}
		return savedShards, errors.Join(listErr, err)
	}
}

// readRestrictions returns the notice with the newest allowed regions of each shard, by its id.
func (o *Operator) readRestrictions() (map[uint64]*noticelog.Notice, error) {
	noticesByID := make(map[uint64]*noticelog.Notice)
	if err := o.caller.RunStep(func(done func(error)) { o.service.config.Reconciliation.CollectRestrictions(noticesByID, done) }); err != nil {
		return nil, fmt.Errorf("read the restrictions that have followed the backup: %w", err)
	}
	return noticesByID, nil
}
