package server

import "sync/atomic"

// smallItemBytes is the largest request or reply that is accepted while the memory budget is exhausted. A connection
// then holds one at a time, so clients that fill the budget cannot lock out the others.
const smallItemBytes = 16 << 10

// memoryBudget counts the bytes that all connections hold beyond their fixed buffers.
type memoryBudget struct {
	limit int64
	used  atomic.Int64
	// pausedCount is the number of connections that isScarce has paused. They resume only when their clients read, even
	// if used has fallen meanwhile.
	pausedCount atomic.Int64
}

// reserve counts byteCount and reports true, unless that would exceed the limit.
func (b *memoryBudget) reserve(byteCount int) bool { return b.reserveWithin(byteCount, b.limit) }

func (b *memoryBudget) reserveWithin(byteCount int, limit int64) bool {
	for used := b.used.Load(); used+int64(byteCount) <= limit; used = b.used.Load() {
		if b.used.CompareAndSwap(used, used+int64(byteCount)) {
			return true
		}
	}
	return false
}

// add counts bytes that are already allocated, or releases bytes if byteCount is negative.
func (b *memoryBudget) add(byteCount int) {
	if byteCount != 0 {
		b.used.Add(int64(byteCount))
	}
}

func (b *memoryBudget) isExhausted() bool { return b.used.Load() >= b.limit }

// isScarce reports whether connections with unsent replies must wait for their clients before they produce more.
func (b *memoryBudget) isScarce() bool { return b.used.Load() >= b.limit/2 }

// admits reports whether a request of byteCount bytes may be buffered.
func (b *memoryBudget) admits(byteCount int) bool {
	return byteCount <= smallItemBytes || b.used.Load()+int64(byteCount) <= b.limit
}

// replyPolicy decides whether a reply may be buffered.
type replyPolicy struct {
	// exemptBytes is the size up to which a reply needs no reservation.
	exemptBytes int
	// isPipelinedRead is set for a read that is not its connection's only unanswered command. It leaves a quarter of the
	// limit, so that clients that do not read their replies lock out no others.
	isPipelinedRead bool
}

var (
	soleReplyPolicy     = replyPolicy{exemptBytes: smallItemBytes}
	pipelinedReadPolicy = replyPolicy{exemptBytes: smallItemBytes, isPipelinedRead: true}
)

func (b *memoryBudget) computeLimit(policy replyPolicy) int64 {
	if policy.isPipelinedRead {
		return b.limit - b.limit/4
	}
	return b.limit
}

// reserveReply reports whether a reply of byteCount bytes may be buffered. The caller must release reservedBytes.
func (b *memoryBudget) reserveReply(byteCount int, policy replyPolicy) (reservedBytes int, ok bool) {
	if byteCount > policy.exemptBytes && b.reserveWithin(byteCount, b.computeLimit(policy)) {
		return byteCount, true
	}
	return 0, byteCount <= policy.exemptBytes
}

// admitsPipelinedRead predicts reserveReply with pipelinedReadPolicy.
func (b *memoryBudget) admitsPipelinedRead(byteCount int) bool {
	return byteCount <= smallItemBytes || b.used.Load()+int64(byteCount) <= b.computeLimit(pipelinedReadPolicy)
}

// waitMemoryDivisor is the inverse of the budget's share for large blocking reads, which can hold it without a time limit.
const waitMemoryDivisor = 4

// reserveWait counts the requests of a blocking read, unless they fit into exemptBytes, until release is called.
func (s *Server) reserveWait(byteCount, exemptBytes int) (release func(), err error) {
	if byteCount <= exemptBytes {
		return func() {}, nil
	}
	if !s.waitMemory.reserve(byteCount) {
		return nil, s.newFailure(codeUnavailable, errNoMemory)
	}
	if !s.memory.reserve(byteCount) {
		s.waitMemory.add(-byteCount)
		return nil, s.newFailure(codeUnavailable, errNoMemory)
	}
	return func() {
		s.waitMemory.add(-byteCount)
		s.memory.add(-byteCount)
	}, nil
}

// reserveBlockingRead is reserveWait for a read that stops its connection. The connection's other reservations then have no
// stall timeout either, so they count against the same share.
func (c *connection) reserveBlockingRead(byteCount int) (release func(), err error) {
	s, heldBytes := c.server, c.transaction.reservedBytes+c.reader.RetainedBytes()
	releaseWait, err := s.reserveWait(byteCount, smallItemBytes)
	if err != nil || heldBytes <= smallItemBytes {
		return releaseWait, err
	}
	if !s.waitMemory.reserve(heldBytes) {
		releaseWait()
		return nil, s.newFailure(codeUnavailable, errNoMemory)
	}
	return func() {
		releaseWait()
		s.waitMemory.add(-heldBytes)
	}, nil
}
