package logwriter

import (
	"slices"

	"sunkv/internal/replication/batching"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// maxDeferredAckCount bounds the acknowledgments that wait for a stalled disk. Later ones are dropped.
const maxDeferredAckCount = 1 << 17

// Ack is an append response that waits until the sender's write sequence is durable here. If it counted earlier, a crash
// would erase the only proof that a restored disk of the sender lacks that entry. A vote does not wait, because the winner
// of an election stays unknown until the batch with its first entry has stored the sequences of its voters.
type Ack struct {
	From    topology.NodeID
	Message *replica.Message
}

// DeferAck dispatches ack after the next synced batch.
func (w *Writer[Owner]) DeferAck(ack Ack) {
	if len(w.deferredAcks) < maxDeferredAckCount {
		w.deferredAcks = append(w.deferredAcks, ack)
		w.config.ScheduleFlush()
	}
}

// dispatchRedundantAcks saves the next sync for the deferred acknowledgments whose entries others have just committed.
func (w *Writer[Owner]) dispatchRedundantAcks() {
	count := slices.IndexFunc(w.deferredAcks, func(ack Ack) bool { return w.config.MayCompleteQuorum(ack.Message) })
	if count < 0 {
		count = len(w.deferredAcks)
	}
	w.config.DispatchAcks(w.takeAcks(count))
}

// takeAcks removes one batch from the oldest maxCount deferred acknowledgments.
func (w *Writer[Owner]) takeAcks(maxCount int) []Ack {
	count := batching.FindEnd(w.deferredAcks[:maxCount], func(ack Ack) shard.ID { return shard.ID(ack.Message.ShardId) })
	acks := w.deferredAcks[:count]
	if w.deferredAcks = w.deferredAcks[count:]; len(w.deferredAcks) == 0 {
		w.deferredAcks = nil
	}
	return acks
}
