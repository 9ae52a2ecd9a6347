package multiraft

import (
	"time"

	"sunkv/internal/cluster"
	"sunkv/internal/mono"
	"sunkv/internal/peer"
	"sunkv/internal/replica"
	"sunkv/internal/shard"
)

const (
	kindBatch = peer.KindBaseMultiraft
	// maxBatchBytes is the size from which a batch is split.
	maxBatchBytes = 1 << 20
	// probeInterval separates the requests for an echo.
	probeInterval = 100 * time.Millisecond
)

// link is the exchange of batches with one node. Each batch echoes the send time of the last one received, which
// tells whether an unanswered message is lost or still queued.
type link struct {
	node     cluster.NodeID
	messages []*replica.Message
	// echoedTime is this node's latest send time that the peer has echoed. peerTime is the converse.
	echoedTime, peerTime uint64
	lastProbe            mono.Time
	needsEcho, isPending bool
	// resync is nil until a follower on node has asked for a turn since the last liveness event.
	resync *resyncQueue
}

type links struct {
	byNode map[cluster.NodeID]*link
	// pending holds the links that send a batch in the current flush.
	pending []*link
	// encoded and received are reused for each batch.
	encoded  []byte
	received []*replica.Message
}

func (h *Host) ensureLink(node cluster.NodeID) *link {
	l := h.links.byNode[node]
	if l == nil {
		l = &link{node: node}
		h.links.byNode[node] = l
	}
	return l
}

func (h *Host) markPending(l *link) {
	if !l.isPending {
		l.isPending = true
		h.links.pending = append(h.links.pending, l)
	}
}

func (h *Host) queueMessage(to cluster.NodeID, message *replica.Message) {
	l := h.ensureLink(to)
	l.messages = append(l.messages, message)
	h.markPending(l)
}

// encodeTime returns the milliseconds from this host's start to t, rounded up.
func (h *Host) encodeTime(t mono.Time) uint64 {
	return uint64(max(t.Sub(h.env.StartedAt), 0)/time.Millisecond) + 1
}

// IsDelivered implements replica.Host.
func (h *Host) IsDelivered(node cluster.NodeID, sentAt mono.Time) bool {
	l := h.ensureLink(node)
	if sentAt == 0 || l.echoedTime >= h.encodeTime(sentAt) {
		return true
	}
	if h.env.Now.Sub(l.lastProbe) >= probeInterval {
		l.lastProbe, l.needsEcho = h.env.Now, true
		h.markPending(l)
	}
	return false
}

func (h *Host) sendBatches() {
	for _, l := range h.links.pending {
		batch := replica.Batch{
			DurableSequence: h.config.Guard.DurableSequence(), SendTime: h.encodeTime(h.env.Now), EchoTime: l.peerTime, NeedsEcho: l.needsEcho,
		}
		for remaining, isFirst := l.messages, true; isFirst || len(remaining) > 0; isFirst = false {
			count := countFitting(remaining)
			batch.Messages, remaining = remaining[:count], remaining[count:]
			h.links.encoded = peer.AppendMarshal(h.links.encoded[:0], &batch)
			h.config.Network.Send(l.node, peer.ClassReplication, kindBatch, h.links.encoded)
		}
		l.messages, l.needsEcho, l.isPending = h.env.RecycleMessages(l.messages), false, false
	}
	h.links.pending = h.links.pending[:0]
	if cap(h.links.encoded) > maxBatchBytes {
		h.links.encoded = nil
	}
}

// countFitting returns how many of messages go into one batch.
func countFitting(messages []*replica.Message) int {
	const messageOverheadBytes = 64
	sizeBytes := 0
	for index, message := range messages {
		if sizeBytes >= maxBatchBytes {
			return index
		}
		sizeBytes += messageOverheadBytes
		for _, entry := range message.Entries {
			sizeBytes += len(entry.Data)
		}
	}
	return len(messages)
}

func (h *Host) receiveBatch(message peer.Message) {
	batch := replica.Batch{Messages: h.links.received}
	defer func() { h.links.received = h.env.RecycleMessages(batch.Messages) }()
	if err := h.env.DecodeBatch(&batch, message.Payload); err != nil {
		h.config.Logger.Warn("dropped an unreadable batch of shard messages", "node", message.From, "error", err)
		return
	}
	if !h.config.Guard.ObserveSequence(message.From, message.FromBoot, batch.DurableSequence) {
		return
	}
	h.readClock()
	l := h.ensureLink(message.From)
	l.peerTime = batch.SendTime
	// An echo from the future belongs to an earlier boot of this node.
	if batch.EchoTime <= h.encodeTime(h.env.Now) {
		l.echoedTime = max(l.echoedTime, batch.EchoTime)
	}
	if batch.NeedsEcho {
		h.markPending(l)
		h.scheduleFlush()
	}
	for _, shardMessage := range batch.Messages {
		h.preloadShard(shard.ID(shardMessage.ShardId))
	}
	h.preloader.Run()
	for _, shardMessage := range batch.Messages {
		h.dispatch(message.From, shardMessage)
	}
	h.observeResyncEcho(l)
}
