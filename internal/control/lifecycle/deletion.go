package lifecycle

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// These keys are part of the stored format.
const (
	deletionKeyPrefix = string(storage.PrefixNode) + "lifecycle/deletion/"
	deletionKeyLimit  = string(storage.PrefixNode) + "lifecycle/deletion0"
)

const deletionInterval = 200 * time.Millisecond

func encodeDeletionKey(id shard.ID) []byte {
	return binary.BigEndian.AppendUint64([]byte(deletionKeyPrefix), uint64(id))
}

func (s *Service) loadDeletions() error {
	s.deletionTimer = s.config.Loop.NewTimer(s.runDeletions)
	s.deletionTimer.Reset(0)
	var decodeErr error
	err := s.config.Engine.Scan([]byte(deletionKeyPrefix), []byte(deletionKeyLimit), false, func(_, value []byte) bool {
		notice := &Notice{}
		decodeErr = notice.UnmarshalVT(value)
		s.deletions[shard.ID(notice.ShardId)] = notice
		return decodeErr == nil
	})
	return cmp.Or(err, decodeErr)
}

// recordDeletion makes notice the pending one of its shard, unless it deletes nothing or is superseded.
func (s *Service) recordDeletion(batch storage.Batch, notice *Notice) {
	id := shard.ID(notice.ShardId)
	if replica, _ := s.config.Host.Inspect(id); notice.FenceTimestampMs != 0 && replica.TimestampMs > notice.FenceTimestampMs &&
		s.config.Host.ComputeLoggedSettings(id).GetPhase() != shard.Phase_PHASE_LOADING {
		// The replica has served behind a partition since the recovery, so only an operator deletes it.
		return
	}
	pending := s.deletions[id]
	if notice.Purges || !notice.Retires && !pending.GetPurges() && notice.SettingsVersion >= pending.GetSettingsVersion() {
		s.deletions[id] = notice
		batch.Put(encodeDeletionKey(id), peer.Marshal(notice))
	}
}

// runDeletions takes the next step for each pending notice, and forgets those that are complete.
func (s *Service) runDeletions() {
	if len(s.deletions) == 0 {
		return
	}
	s.deletionTimer.Reset(deletionInterval)
	if s.notices.isStoring {
		// A purge must not begin before its shard's mark is durable.
		return
	}
	var completed []*Notice
	for _, id := range slices.Sorted(maps.Keys(s.deletions)) {
		if notice := s.deletions[id]; s.advanceDeletion(id, notice) && s.advanceForcedDrop(notice) {
			completed = append(completed, notice)
		}
	}
	if len(completed) > 0 {
		s.forgetDeletions(completed)
	}
}

// excludesNode reports whether notice forbids this node to store the shard.
func (s *Service) excludesNode(notice *Notice) bool {
	return notice.Purges || len(notice.AllowedRegions) > 0 && !slices.Contains(notice.AllowedRegions, s.config.Topology.Self().Region)
}

// advanceDeletion reports whether nothing is left to do for notice.
func (s *Service) advanceDeletion(id shard.ID, notice *Notice) (isComplete bool) {
	if !s.excludesNode(notice) {
		return true
	}
	if _, exists := s.config.Host.Inspect(id); exists {
		if notice.Purges {
			s.config.Host.Purge(id)
		}
		return false
	}
	if !notice.Purges {
		s.config.Staging.ExcludeCopy(id)
		return !s.config.Staging.HasRecords(id) && len(s.describeArchives(id)) == 0
	}
	for _, archive := range s.describeArchives(id) {
		s.config.Staging.DeleteArchive(archive.ArchiveId)
	}
	s.config.Staging.DeleteCopy(id)
	return !s.config.Staging.HasRecords(id)
}

// forgetDeletions syncs, which makes the earlier deletion of the records durable too.
func (s *Service) forgetDeletions(completed []*Notice) {
	s.deletionTimer.Stop()
	batch := s.config.Engine.NewBatch()
	for _, notice := range completed {
		batch.Delete(encodeDeletionKey(shard.ID(notice.ShardId)))
		if s.excludesNode(notice) {
			storage.RequestPurge(batch, notice.ShardId)
		}
		if notice.Purges && notice.Retires {
			// The retired mark refuses every message that the tombstone would.
			batch.Delete(shard.EncodeReplicaKey(shard.ID(notice.ShardId), shard.SuffixTombstone))
		}
	}
	s.config.Loop.Submit(eventloop.QueueBulk, func() error { return batch.Commit(true) }, func() {
		for _, notice := range completed {
			if id := shard.ID(notice.ShardId); s.deletions[id] == notice {
				delete(s.deletions, id)
			}
		}
		s.deletionTimer.Reset(deletionInterval)
	})
}
