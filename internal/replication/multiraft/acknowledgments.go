package multiraft

import (
	"slices"

	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// maxDeferredAckCount bounds the acknowledgments that wait for a stalled disk. Later ones are dropped.
const maxDeferredAckCount = 1 << 17

// deferredAck is an append response that waits until the sender's write sequence is durable here. If it counted earlier, a crash
// would erase the only proof that a restored disk of the sender lacks that entry. A vote does not wait, because the winner
// of an election stays unknown until the batch with its first entry has stored the sequences of its voters.
type deferredAck struct {
	from    topology.NodeID
	message *replica.Message
}

// receiveMessage dispatches and recycles message, now or after the next synced batch.
func (h *Host) receiveMessage(from topology.NodeID, message *replica.Message) {
	ack := deferredAck{from: from, message: message}
	if !h.mayCompleteQuorum(message) || h.links.hasStoredSequence {
		h.dispatchDeferredAck(ack)
	} else if w := &h.logWriter; len(w.deferredAcks) < maxDeferredAckCount {
		w.deferredAcks = append(w.deferredAcks, ack)
		h.scheduleFlush()
	}
}

// mayCompleteQuorum reports whether message may commit an entry.
func (h *Host) mayCompleteQuorum(message *replica.Message) bool {
	if message.Kind != replica.Kind_KIND_APPEND_RESPONSE || message.Reject {
		return false
	}
	g := h.groups[shard.ID(message.ShardId)]
	return g != nil && message.Index > g.CommitIndex()
}

func (h *Host) dispatchDeferredAck(ack deferredAck) {
	h.dispatch(ack.from, ack.message)
	h.env.RecycleMessage(ack.message)
}

// dispatchRedundantAcks saves the next sync for the deferred acknowledgments whose entries others have just committed.
func (h *Host) dispatchRedundantAcks() {
	w := &h.logWriter
	count := slices.IndexFunc(w.deferredAcks, func(ack deferredAck) bool { return h.mayCompleteQuorum(ack.message) })
	if count < 0 {
		count = len(w.deferredAcks)
	}
	handleInChunks(h, w.takeAcks(count), h.dispatchDeferredAck)
}

// takeAcks removes one batch from the oldest maxCount deferred acknowledgments.
func (w *logWriter) takeAcks(maxCount int) []deferredAck {
	count := findBatchEnd(w.deferredAcks[:maxCount], func(ack deferredAck) shard.ID { return shard.ID(ack.message.ShardId) })
	acks := w.deferredAcks[:count]
	if w.deferredAcks = w.deferredAcks[count:]; len(w.deferredAcks) == 0 {
		w.deferredAcks = nil
	}
	return acks
}
