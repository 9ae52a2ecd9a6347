package noticelog

import (
	"slices"

	"sunkv/internal/control/catalog"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// A disk of any age can return, so the cluster shard keeps every notice, and so do the retaining nodes from which it can be
// rebuilt. Other nodes keep only the latest ones, and the retired marks of the shards that concerned them.

// RetainedCount is the number of notices that every node keeps. It deletes older ones a page at a time.
const RetainedCount = 1000

// temporaryMark is the value of a retired mark that is deleted with its notice. A permanent one is empty.
var temporaryMark = []byte{1}

// putRetiredMark stores a temporary mark if notice is an ordinary drop, and no replica of its shard can list this node.
func (l *Log) putRetiredMark(batch storage.Batch, notice *Notice) {
	id := shard.ID(notice.ShardId)
	var value []byte
	if len(notice.DroppedName) > 0 && !notice.IsForced && !l.mayHaveBeenMember(id, string(notice.DroppedName)) {
		value = temporaryMark
	}
	batch.Put(shard.EncodeReplicaKey(id, shard.SuffixRetired), value)
}

func (l *Log) mayHaveBeenMember(id shard.ID, name string) bool {
	view, self, slot := l.config.Topology, l.config.Topology.Self(), topology.ComputeSlot(name)
	if _, hasReplica := l.config.Host.Inspect(id); hasReplica || l.config.Staging.HasRecords(id) ||
		view.SlotOwner(self.Region, slot) == self.ID || slices.Contains(view.EarlierOwners(self.Region, slot), self.ID) {
		return true
	}
	_, hasTombstone, tombstoneErr := l.config.Engine.Get(shard.EncodeReplicaKey(id, shard.SuffixTombstone), nil)
	mark, hasMark, markErr := l.config.Engine.Get(shard.EncodeReplicaKey(id, shard.SuffixRetired), nil)
	return hasTombstone || hasMark && len(mark) == 0 || tombstoneErr != nil || markErr != nil
}

// collectNotices adds to batch the deletion of the oldest page of notices, if RetainedCount follow it, and records that in position.
func collectNotices(reader storage.Reader, batch storage.Batch, position *Position) error {
	if position.Sequence < position.CollectedSequence+catalog.MaxPageSize+RetainedCount {
		return nil
	}
	notices, err := LoadPage(reader, position.CollectedSequence+1)
	if err != nil {
		return err
	}
	for _, notice := range notices {
		if notice.Sequence+RetainedCount > position.Sequence {
			position.CollectedSequence = position.Sequence - RetainedCount // The sequences have a gap.
			break
		}
		markKey := shard.EncodeReplicaKey(shard.ID(notice.ShardId), shard.SuffixRetired)
		if mark, _, err := reader.Get(markKey, nil); err != nil {
			return err
		} else if len(mark) > 0 {
			batch.Delete(markKey)
		}
		batch.Delete([]byte(LocalKeyPrefix + EncodeKey(notice.Sequence)))
		position.CollectedSequence = notice.Sequence
	}
	return nil
}

// refillNotices makes a node that has become a retaining node store the next page of the notices that it had deleted.
func (l *Log) refillNotices() {
	if !l.config.Membership.KeepsAllNotices() {
		l.refilledSequence = 0
		return
	}
	if l.isFetching || l.stored.CollectedSequence == 0 {
		return
	}
	l.isFetching = true
	l.readPage(l.refilledSequence+1, func(notices []*Notice) {
		batch, position := l.config.Engine.NewBatch(), l.stored.CloneVT()
		for _, notice := range notices {
			notice.Sequence = max(l.refilledSequence+1, notice.Sequence)
			if l.refilledSequence = notice.Sequence; notice.Sequence <= position.CollectedSequence {
				batch.Put([]byte(LocalKeyPrefix+EncodeKey(notice.Sequence)), peer.Marshal(notice))
			}
		}
		if l.refilledSequence >= position.CollectedSequence {
			position.CollectedSequence, l.refilledSequence = 0, 0
		}
		batch.Put([]byte(positionKey), peer.Marshal(position))
		l.config.Loop.Submit(eventloop.QueueBulk, func() error { return batch.Commit(true) }, func() { l.stored, l.isFetching = position, false })
	})
}
