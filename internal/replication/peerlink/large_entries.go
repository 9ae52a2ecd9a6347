package peerlink

import (
	"slices"
	"time"

	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/replication/replica"
)

const (
	// An entry is large if it has minLargeEntryBytes, and occupies a link for largeEntryTime.
	minLargeEntryBytes = 64 << 10
	largeEntryTime     = 250 * time.Millisecond
)

// largeEntryQueue sends the appends with a large entry in peer.ClassLargeWrite, where they delay no other shard. The
// shard's later messages follow them there until all have arrived, and so stay in order.
type largeEntryQueue struct {
	// batches holds the messages of the current flush.
	batches [][]byte
	// totalBytes counts all messages, and endOffsets holds its value after the last message of each shard.
	totalBytes int
	endOffsets map[uint64]int
	// flushedBytes is totalBytes as of the last flush.
	flushedBytes int
}

func (s *Set) isLargeEntry(entry *raftlog.Entry) bool {
	return len(entry.Data) >= minLargeEntryBytes && s.ReadLinkRate().ComputeTransferTime(len(entry.Data)) >= largeEntryTime
}

// queueLargeEntry reports whether message belongs to the largeEntryQueue of l, and if so encodes it.
func (s *Set) queueLargeEntry(l *link, message *replica.Message) bool {
	q := &l.large
	if len(q.endOffsets) > 0 {
		if arrivedBytes := q.flushedBytes - s.config.Network.QueuedBytes(l.node, peer.ClassLargeWrite); arrivedBytes >= q.totalBytes {
			q.endOffsets = nil
		} else if arrivedBytes >= q.endOffsets[message.ShardId] {
			delete(q.endOffsets, message.ShardId)
		}
	}
	if q.endOffsets[message.ShardId] == 0 && !slices.ContainsFunc(message.Entries, s.isLargeEntry) {
		return false
	}
	if q.endOffsets == nil {
		q.endOffsets = make(map[uint64]int)
	}
	batch := message.AppendToBatch(nil)
	q.batches, q.totalBytes = append(q.batches, batch), q.totalBytes+len(batch)
	q.endOffsets[message.ShardId] = q.totalBytes
	return true
}

// sendLargeEntries omits the send time, since an echo stands for all earlier batches of peer.ClassReplication.
func (s *Set) sendLargeEntries(l *link, durableSequence uint64) {
	for _, batch := range l.large.batches {
		if batch = peer.AppendMarshal(batch, &replica.Batch{DurableSequence: durableSequence}); s.config.Detector.MaySend(l.node) {
			s.config.Network.Send(l.node, peer.ClassLargeWrite, kindBatch, batch)
		}
		bufferpool.Release(batch)
	}
	l.large.batches, l.large.flushedBytes = nil, l.large.totalBytes
}
