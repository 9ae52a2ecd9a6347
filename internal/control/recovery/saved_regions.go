package recovery

import (
	"errors"
	"fmt"
	"sync"

	"sunkv/internal/control/noticelog"
	"sunkv/internal/shard"
)

// addLaterRestrictions returns listSavedNames with the allowed regions that the cluster shard has for each saved shard,
// because a restriction may have followed the backup. Those have a Settings.Version. It returns nil for nil.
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
		restrictions, err := readRestrictions()
		for index := 0; index < len(savedShards) && err == nil; index++ {
			if saved := savedShards[index]; len(restrictions.findRegions(saved)) > 0 {
				saved.Settings = &shard.Settings{Version: 1, AllowedRegions: restrictions.findRegions(saved), DropTimestampMs: saved.Settings.GetDropTimestampMs()}
			}
		}
		return savedShards, errors.Join(listErr, err)
	}
}

// restrictionIndex holds the notices with the newest allowed regions.
type restrictionIndex struct {
	// noticesByName omits the notices from before the last drop of a name.
	noticesByName map[string]*noticelog.Notice
	noticesByID   map[uint64]*noticelog.Notice
	isDropped     map[uint64]bool
	// noticePositions and dropPositions hold the values of noticeCount at the notices in noticesByID, and at the last drop of each name.
	noticePositions map[uint64]int
	dropPositions   map[string]int
	noticeCount     int
}

// addNotice must get the notices in their order.
func (r *restrictionIndex) addNotice(notice *noticelog.Notice) {
	if r.noticeCount++; len(notice.DroppedName) > 0 {
		r.isDropped[notice.ShardId], r.dropPositions[string(notice.DroppedName)] = true, r.noticeCount
		delete(r.noticesByName, string(notice.DroppedName))
	} else if notice.SettingsVersion > r.noticesByID[notice.ShardId].GetSettingsVersion() {
		r.noticePositions[notice.ShardId] = r.noticeCount
		if r.noticesByID[notice.ShardId] = notice; len(notice.RestrictedName) > 0 {
			r.noticesByName[string(notice.RestrictedName)] = notice
		}
	}
}

// findRegions prefers the notice of the name of saved, whose shard may have another id by now. A notice of version 5 has no name.
func (r *restrictionIndex) findRegions(saved *shard.Config) []string {
	if notice := r.noticesByName[string(saved.Name)]; notice != nil {
		return notice.AllowedRegions
	}
	// A dropped successor may have had other regions, and a restore after the drop of that id may have chosen others.
	if r.dropPositions[string(saved.Name)] > r.noticePositions[saved.Id] || r.isDropped[saved.Id] && saved.Settings.GetDropTimestampMs() != 0 {
		return nil
	}
	return r.noticesByID[saved.Id].GetAllowedRegions()
}

func (o *Operator) readRestrictions() (*restrictionIndex, error) {
	restrictions := &restrictionIndex{
		noticesByName: map[string]*noticelog.Notice{}, noticesByID: map[uint64]*noticelog.Notice{}, isDropped: map[uint64]bool{},
		noticePositions: map[uint64]int{}, dropPositions: map[string]int{},
	}
	if err := o.caller.RunStep(func(done func(error)) {
		o.service.config.Reconciliation.VisitNotices(noticelog.KeyPrefix, restrictions.addNotice, done)
	}); err != nil {
		return nil, fmt.Errorf("read the restrictions that have followed the backup: %w", err)
	}
	return restrictions, nil
}
