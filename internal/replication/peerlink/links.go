package peerlink

import (
	"cmp"
	"time"

	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/batching"
	"sunkv/internal/replication/replica"
	"sunkv/internal/topology"
)

const (
	kindBatch = peer.KindBaseMultiraft
	// maxBatchBytes is the size from which a batch is split.
	maxBatchBytes = 1 << 20
	// maxKeptBatchBytes bounds the buffer that a link keeps.
	maxKeptBatchBytes = 256 << 10
	// probeInterval separates the requests for an echo.
	probeInterval = 100 * time.Millisecond
)

// link is the exchange of batches with one node. Each batch echoes the send time of the last one received, which
// tells whether an unanswered message is lost or still queued.
type link struct {
	node topology.NodeID
	// fullBatches and then lastBatch hold the encoded messages of the current flush.
	fullBatches [][]byte
	lastBatch   []byte
	// controlCount counts the messages of the current flush for which isControlMessage is true.
	controlCount int
	// echoedTime is this node's latest send time that the peer has echoed. peerTime is the converse.
	echoedTime, peerTime uint64
	lastProbe            mono.Time
	needsEcho, isPending bool
	// resync is nil until a follower on node was queued since the last liveness event.
	resync *resyncQueue
	// backlog is nil until a leader has had a backlog for node.
	backlog  *backlogPacer
	refusals []refusal
	large    largeEntryQueue
	delay    delayMeter
	// revocations holds the encoded messages of the current flush that bypass the others.
	revocations []byte
}

func (s *Set) ensureLink(node topology.NodeID) *link {
	l := s.byNode[node]
	if l == nil {
		l = &link{node: node}
		s.byNode[node] = l
	}
	return l
}

func (s *Set) markPending(l *link) {
	if !l.isPending {
		l.isPending = true
		s.pending = append(s.pending, l)
	}
}

// QueueMessage encodes and recycles message.
func (s *Set) QueueMessage(to topology.NodeID, message *replica.Message) {
	l := s.ensureLink(to)
	defer s.config.RecycleMessage(message)
	s.markPending(l)
	if s.queueRevocation(l, message) || s.queueLargeEntry(l, message) {
		return
	}
	if len(l.lastBatch) >= maxBatchBytes {
		l.fullBatches, l.lastBatch = append(l.fullBatches, l.lastBatch), nil
	}
	if l.lastBatch = message.AppendToBatch(l.lastBatch); isControlMessage(message) {
		l.controlCount++
	}
}

// encodeTime returns the milliseconds from this node's start to t, rounded up.
func (s *Set) encodeTime(t mono.Time) uint64 {
	return uint64(max(t.Sub(s.config.StartedAt), 0)/time.Millisecond) + 1
}

// IsDelivered implements replica.Links.
func (s *Set) IsDelivered(node topology.NodeID, sentAt mono.Time) bool {
	l := s.ensureLink(node)
	if sentAt == 0 || l.echoedTime >= s.encodeTime(sentAt) {
		return true
	}
	s.requestEcho(l, s.clock.Now)
	return false
}

// requestEcho makes the current flush ask for an echo, at most once per probeInterval. It reports whether it did.
func (s *Set) requestEcho(l *link, now mono.Time) bool {
	if now.Sub(l.lastProbe) < probeInterval {
		return false
	}
	l.lastProbe, l.needsEcho = now, true
	s.markPending(l)
	return true
}

// ReadLinkRate implements replica.Links.
func (s *Set) ReadLinkRate() flow.Rate { return flow.ReadLinkRate(s.config.Topology) }

// ConfirmLink is shard.Host.ConfirmLink.
func (s *Set) ConfirmLink(node topology.NodeID, sentAt mono.Time) bool {
	s.clock.ReadClock()
	s.config.ScheduleFlush()
	return s.IsDelivered(node, sentAt)
}

// SendBatches sends what was queued since the last flush.
func (s *Set) SendBatches() {
	for _, l := range s.pending {
		header := &replica.Batch{
			DurableSequence: s.config.Detector.DurableSequence(), SendTime: s.encodeTime(s.clock.Now), EchoTime: l.peerTime, NeedsEcho: l.needsEcho,
		}
		if s.config.Detector.MaySend(l.node) {
			if l.needsEcho {
				l.delay.recordProbe(s.clock.Now)
			}
			s.compressLastBatch(l)
			for _, batch := range append(l.fullBatches, l.lastBatch) {
				l.lastBatch = peer.AppendMarshal(batch, header)
				s.config.Network.Send(l.node, peer.ClassReplication, kindBatch, l.lastBatch)
			}
		}
		s.sendLargeEntries(l, header.DurableSequence)
		s.sendRevocations(l, header.DurableSequence)
		for _, batch := range l.fullBatches {
			bufferpool.Release(batch)
		}
		if cap(l.lastBatch) > maxKeptBatchBytes {
			bufferpool.Release(l.lastBatch)
			l.lastBatch = nil
		}
		l.fullBatches, l.lastBatch, l.controlCount, l.needsEcho, l.isPending = nil, l.lastBatch[:0], 0, false, false
	}
	s.pending = s.pending[:0]
}

func (s *Set) receiveBatch(message peer.Message) {
	var batch replica.Batch
	messages, err := splitBatch(&batch, message.Payload, s.received)
	defer func() { s.received = batching.EmptyList(messages) }()
	if err != nil {
		s.config.Logger.Warn("dropped an unreadable batch of shard messages", "node", message.From, "error", err)
		return
	}
	s.receiveMessages(message, &batch, messages)
}

func (s *Set) receiveMessages(message peer.Message, batch *replica.Batch, messages [][]byte) {
	if !s.config.Detector.ObserveSequence(message.From, message.FromBoot, batch.DurableSequence) {
		s.config.ReceiveRefused(message.From, message.FromBoot, messages)
		return
	}
	s.clock.ReadClock()
	l := s.ensureLink(message.From)
	l.peerTime = cmp.Or(batch.SendTime, l.peerTime)
	// An echo from the future belongs to an earlier boot of this node.
	if batch.EchoTime <= s.encodeTime(s.clock.Now) {
		l.echoedTime = max(l.echoedTime, batch.EchoTime)
	}
	s.observeDelayEcho(l)
	if batch.NeedsEcho {
		s.markPending(l)
		s.config.ScheduleFlush()
	}
	if err := s.config.Receive(message.From, messages); err != nil {
		s.config.Logger.Warn("dropped the unreadable rest of a batch of shard messages", "node", message.From, "error", err)
	}
	s.observeResyncEcho(l)
}

// MaySend implements replica.Links.
func (s *Set) MaySend(node topology.NodeID) bool { return s.config.Detector.MaySend(node) }

// HasSendBacklog reports whether a full batch waits in the queue to node.
func (s *Set) HasSendBacklog(node topology.NodeID) bool {
	return s.config.Network.QueuedBytes(node, peer.ClassReplication) >= maxBatchBytes
}
