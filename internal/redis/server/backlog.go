package server

import (
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/budget"
)

const (
	// largeInputBytes is the unanswered input from which a connection needs a permit, and admission for its writes.
	largeInputBytes = 8 << 10
	// maxInputBacklogBytes is about what the socket buffers of both ends hold. Later input was not sent yet when the
	// backlog began, so a client that streams commands is slowed down and not refused.
	maxInputBacklogBytes = 4 << 20
)

// inputBacklog describes the input that a connection has read since its socket was last empty.
type inputBacklog struct {
	// delay is how long the connection has waited for permits and admission. It counts against the deadline of every
	// command of the backlog, also of those that were still in the socket.
	delay     time.Duration
	delayedAt mono.Time
	byteCount int
	// isRefused is set once a write has timed out, and makes the later ones fail unless they need no wait.
	isRefused bool
	// refusedReplyBytes is the size of a reply that found no memory. Until as much is free, later reads fail without
	// running, since each could allocate such a reply.
	refusedReplyBytes int
	// isDrained is set if the last read did not fill its buffer.
	isDrained bool
}

// recordRead records a read that returned byteCount bytes into a buffer of capacity bytes.
func (c *connection) recordRead(byteCount, capacity int) {
	b, now := &c.backlog, c.backend.Clock.Now()
	if b.byteCount += byteCount; byteCount > 0 {
		c.socket.inputTime.Store(int64(now))
	}
	if b.byteCount > maxInputBacklogBytes || now.Sub(b.delayedAt) > c.backend.Deadline {
		*b = inputBacklog{}
	}
	b.isDrained = byteCount < capacity
	c.receiptTime, c.startsBatch = now.Add(-b.delay), true
	c.socket.recordPause(c.server.pauses.findRecentPause(resumedReadWindow))
}

// computeMaxAdmissionDelay leaves an admitted write the larger part of its deadline. It also limits a client that
// repeats a refused pipeline at once to one attempt in that time.
func (s *Server) computeMaxAdmissionDelay() time.Duration { return s.config.Deadline * 2 / 5 }

// admitRequest waits until the connection may queue request. It can flush, which resets c.request.Payload.
func (c *connection) admitRequest(request *kv.Request) (reserved budget.Reservation, isAdmitted bool) {
	isAdmitted = true
	inputBytes := len(request.Payload) + c.reader.Buffered()
	pendingBytes := c.pipeline.PendingCount() * budget.ItemOverheadBytes
	if request.Write && (inputBytes+pendingBytes >= largeInputBytes || c.backlog.isRefused) {
		reserved, isAdmitted = c.admitWrite(request.Shard, len(request.Payload)+budget.AdmissionOverheadBytes)
	}
	if inputBytes >= largeInputBytes && !c.pipeline.Permit.IsHeld() {
		c.acquirePermit()
	}
	return reserved, isAdmitted
}

func (c *connection) acquirePermit() {
	defer c.addBacklogDelay(c.backend.Clock.Now())
	c.pipeline.Permit.Acquire()
}

func (c *connection) addBacklogDelay(since mono.Time) {
	b, now := &c.backlog, c.backend.Clock.Now()
	b.delay, b.delayedAt = min(b.delay+now.Sub(since), c.server.computeMaxAdmissionDelay()), now
}

func (c *connection) admitWrite(shard string, byteCount int) (budget.Reservation, bool) {
	reserved, ok := c.backend.Admission.TryReserve(shard, byteCount)
	if timeout := c.server.computeMaxAdmissionDelay() - c.backlog.delay; !ok && !c.backlog.isRefused && timeout > 0 {
		c.flush() // The connection's queued writes hold reservations.
		start := c.backend.Clock.Now()
		reserved, ok = c.backend.Admission.Reserve(shard, byteCount, c.admissionTurn.LoadPriorityTime(), timeout)
		c.addBacklogDelay(start)
	}
	if ok {
		c.admissionTurn.TransferTo(&reserved)
	}
	c.backlog.isRefused = c.backlog.isRefused || !ok
	return reserved, ok
}
