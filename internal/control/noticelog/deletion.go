package noticelog

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/staging"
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

func (l *Log) loadDeletions() error {
	l.deletionTimer = l.config.Loop.NewTimer(l.runDeletions)
	l.deletionTimer.Reset(0)
	var decodeErr error
	err := l.config.Engine.Scan([]byte(deletionKeyPrefix), []byte(deletionKeyLimit), false, func(_, value []byte) bool {
		notice := &Notice{}
		decodeErr = notice.UnmarshalVT(value)
		l.deletions[shard.ID(notice.ShardId)] = notice
		return decodeErr == nil
	})
	return cmp.Or(err, decodeErr)
}

// recordDeletion makes notice the pending one of its shard, unless it deletes nothing or is superseded.
func (l *Log) recordDeletion(batch storage.Batch, notice *Notice) {
	id := shard.ID(notice.ShardId)
	if replica, _ := l.config.Host.Inspect(id); notice.FenceTimestampMs != 0 && replica.TimestampMs > notice.FenceTimestampMs &&
		l.config.Host.ComputeLoggedSettings(id).GetPhase() != shard.Phase_PHASE_LOADING {
		// The replica has served behind a partition since the recovery, so only an operator deletes it.
		return
	}
	pending := l.deletions[id]
	if notice.Purges || !notice.Retires && !pending.GetPurges() && notice.SettingsVersion >= pending.GetSettingsVersion() {
		l.deletions[id] = notice
		batch.Put(encodeDeletionKey(id), peer.Marshal(notice))
	}
}

// runDeletions takes the next step for each pending notice, and forgets those that are complete.
func (l *Log) runDeletions() {
	if len(l.deletions) == 0 {
		return
	}
	l.deletionTimer.Reset(deletionInterval)
	if l.isStoring {
		// A purge must not begin before its shard's mark is durable.
		return
	}
	var completed []*Notice
	for _, id := range slices.Sorted(maps.Keys(l.deletions)) {
		if notice := l.deletions[id]; l.advanceDeletion(id, notice) && l.listener.AdvanceForcedDrop(notice) {
			completed = append(completed, notice)
		}
	}
	if len(completed) > 0 {
		l.clearDeletions(completed)
	}
}

// excludesNode reports whether notice forbids this node to store the shard.
func (l *Log) excludesNode(notice *Notice) bool {
	return notice.Purges || len(notice.AllowedRegions) > 0 && !slices.Contains(notice.AllowedRegions, l.config.Topology.Self().Region)
}

// advanceDeletion reports whether nothing is left to do for notice.
func (l *Log) advanceDeletion(id shard.ID, notice *Notice) (isComplete bool) {
	if !l.excludesNode(notice) {
		return true
	}
	l.config.Host.EraseCache(id)
	if _, exists := l.config.Host.Inspect(id); exists {
		if notice.Purges {
			l.config.Host.Purge(id)
		}
		return false
	}
	if !notice.Purges {
		l.config.Staging.ExcludeCopy(id)
		archives := l.listArchives(id)
		for _, archive := range archives {
			l.config.Staging.MoveArchive(archive)
		}
		return !l.config.Staging.HasRecords(id) && len(archives) == 0
	}
	for _, archive := range l.listArchives(id) {
		l.config.Staging.DeleteArchive(archive.Id)
	}
	l.config.Staging.DeleteCopy(id)
	return !l.config.Staging.HasRecords(id)
}

// clearDeletions syncs, which makes the earlier deletion of the records durable too.
func (l *Log) clearDeletions(completed []*Notice) {
	l.deletionTimer.Stop()
	batch := l.config.Engine.NewBatch()
	for _, notice := range completed {
		batch.Delete(encodeDeletionKey(shard.ID(notice.ShardId)))
		if l.excludesNode(notice) {
			storage.RequestPurge(batch, notice.ShardId)
		}
		if notice.Purges && notice.Retires {
			// The retired mark refuses every message that the tombstone would.
			batch.Delete(shard.EncodeReplicaKey(shard.ID(notice.ShardId), shard.SuffixTombstone))
		}
	}
	l.config.Loop.Submit(eventloop.QueueBulk, func() error { return batch.Commit(true) }, func() {
		for _, notice := range completed {
			if id := shard.ID(notice.ShardId); l.deletions[id] == notice {
				delete(l.deletions, id)
			}
		}
		l.deletionTimer.Reset(deletionInterval)
	})
}

func (l *Log) listArchives(id shard.ID) []*staging.Archive {
	return slices.DeleteFunc(slices.Clone(l.config.Staging.ListArchives()), func(archive *staging.Archive) bool { return archive.ShardId != uint64(id) })
}

// IsPurging reports whether this node is deleting all its data of shard id.
func (l *Log) IsPurging(id shard.ID) bool { return l.deletions[id].GetPurges() }

// IsExcluding reports whether this node still has data of shard id, whose allowed regions omit its own.
func (l *Log) IsExcluding(id shard.ID) bool {
	notice := l.deletions[id]
	return notice != nil && !notice.Purges && l.excludesNode(notice)
}

// PurgeLocally deletes this node's data of shard id without a notice, unless a deletion is pending. A restart cancels it.
func (l *Log) PurgeLocally(id shard.ID) {
	if l.deletions[id] == nil {
		l.deletions[id] = &Notice{ShardId: uint64(id), Purges: true}
		l.deletionTimer.Reset(0)
	}
}
