// Package budget limits the memory and the writes in flight of a node's client connections.
//
// A goroutine can be suspended at any point, so all connections can be at the same one. At every point between its allocation
// and the kernel, a large reply therefore either counts against the Memory or needs one of a fixed number of permits.
package budget

import (
	"fmt"
	"sync/atomic"

	"sunkv/internal/kv"
)

const (
	// SmallItemBytes is the largest request or reply that is accepted while the Memory is exhausted. A connection
	// then holds one at a time, so clients that fill it cannot lock out the others.
	SmallItemBytes = 16 << 10
	// FlushBytes is the size from which buffered replies are sent without waiting for further ones.
	FlushBytes = 32 << 10
	// RetainedBufferBytes is the largest reply or payload buffer that a connection keeps.
	RetainedBufferBytes = 64 << 10
	// ItemOverheadBytes approximates the memory of a queued command or message beside its payload and replies.
	ItemOverheadBytes = 512
	// MaxBacklogBytes is the most unsent reply bytes at which a connection still reads commands. It is large, because
	// many clients write a whole pipeline before they read.
	MaxBacklogBytes = 64 << 20
	// maxTransferCount limits the replies above RetainedBufferBytes that are being copied to their sockets.
	maxTransferCount = 8
)

// ErrNoMemory is the cause of a command that the Memory did not admit.
var ErrNoMemory = fmt.Errorf("%w: the node's client buffers are full", kv.ErrUnavailable)

// Memory counts the bytes that all connections hold beyond their fixed buffers. It is safe for concurrent use.
type Memory struct {
	limit     int64
	used      atomic.Int64
	transfers Semaphore
}

// NewMemory returns an unused Memory.
func NewMemory(limitBytes int64) *Memory {
	return &Memory{limit: limitBytes, transfers: make(Semaphore, maxTransferCount)}
}

// UsedBytes returns the bytes that are counted.
func (m *Memory) UsedBytes() int64 { return m.used.Load() }

// Reserve counts byteCount and reports true, unless that would exceed the limit.
func (m *Memory) Reserve(byteCount int) bool { return m.reserveWithin(byteCount, m.limit) }

func (m *Memory) reserveWithin(byteCount int, limit int64) bool {
	for used := m.used.Load(); used+int64(byteCount) <= limit; used = m.used.Load() {
		if m.used.CompareAndSwap(used, used+int64(byteCount)) {
			return true
		}
	}
	return false
}

// Add counts bytes that are already allocated, or releases bytes if byteCount is negative.
func (m *Memory) Add(byteCount int) {
	if byteCount != 0 {
		m.used.Add(int64(byteCount))
	}
}

func (m *Memory) IsExhausted() bool { return m.used.Load() >= m.limit }

// IsScarce reports whether connections with unsent replies must wait for their clients before they produce more.
func (m *Memory) IsScarce() bool { return m.used.Load() >= m.limit/2 }

// Admits reports whether a request of byteCount bytes may be buffered.
func (m *Memory) Admits(byteCount int) bool {
	return byteCount <= SmallItemBytes || m.used.Load()+int64(byteCount) <= m.limit
}

// AdmitsPop reports whether a pop may start. Its reply is never refused, so pops may exceed the limit by a quarter, and clients
// that fill the limit with other replies stop no worker.
func (m *Memory) AdmitsPop() bool { return m.used.Load() < m.limit+m.limit/4 }

// ReplyPolicy decides whether a reply may be buffered.
type ReplyPolicy struct {
	// ExemptBytes is the size up to which a reply needs no reservation.
	ExemptBytes int
	// IsPipelinedRead is set for a read that is not its connection's only unanswered command. It leaves a quarter of the
	// limit, so that clients that do not read their replies lock out no others.
	IsPipelinedRead bool
	// IsMessage is set for published messages. They may exceed the limit by ComputeMessageShare, because their refusal disconnects the subscriber.
	IsMessage bool
}

var (
	SoleReplyPolicy     = ReplyPolicy{ExemptBytes: SmallItemBytes}
	PipelinedReadPolicy = ReplyPolicy{ExemptBytes: SmallItemBytes, IsPipelinedRead: true}
	MessagePolicy       = ReplyPolicy{ExemptBytes: SmallItemBytes, IsMessage: true}
)

// ComputeMessageShare returns the bytes of published messages that subscribers may hold whatever other clients do.
func (m *Memory) ComputeMessageShare() int64 { return m.limit / 8 }

func (m *Memory) computeLimit(policy ReplyPolicy) int64 {
	if policy.IsPipelinedRead {
		return m.limit - m.limit/4
	}
	if policy.IsMessage {
		return m.limit + m.ComputeMessageShare()
	}
	return m.limit
}

// ReserveReply reports whether a reply of byteCount bytes may be buffered. The caller must release reservedBytes.
func (m *Memory) ReserveReply(byteCount int, policy ReplyPolicy) (reservedBytes int, ok bool) {
	if byteCount > policy.ExemptBytes && m.reserveWithin(byteCount, m.computeLimit(policy)) {
		return byteCount, true
	}
	return 0, byteCount <= policy.ExemptBytes
}

// AdmitsPipelinedRead predicts ReserveReply with PipelinedReadPolicy.
func (m *Memory) AdmitsPipelinedRead(byteCount int) bool {
	return byteCount <= SmallItemBytes || m.used.Load()+int64(byteCount) <= m.computeLimit(PipelinedReadPolicy)
}

// Response is a response whose receiver must release ReservedBytes of the Memory.
type Response struct {
	kv.Response
	ReservedBytes int
	// RefusedBytes is the size of a result that was dropped.
	RefusedBytes int
}

// ReserveResponse replaces a response whose last replyBytes do not fit by ErrNoMemory.
func (m *Memory) ReserveResponse(response kv.Response, replyBytes int, policy ReplyPolicy) Response {
	reservedBytes, ok := m.ReserveReply(replyBytes, policy)
	if !ok {
		response.Result, response.Err = nil, ErrNoMemory
		return Response{Response: response, RefusedBytes: replyBytes}
	}
	return Response{Response: response, ReservedBytes: reservedBytes}
}

// TransferReply releases reservedBytes and calls write, which must copy that reply to a socket without blocking.
func (m *Memory) TransferReply(reservedBytes int, write func()) {
	transfer := Permit{Semaphore: m.transfers}
	defer transfer.Release()
	if reservedBytes > RetainedBufferBytes {
		transfer.Acquire()
	}
	m.Add(-reservedBytes)
	write()
}

// RecycleBuffer empties buffer, and drops it if it exceeds RetainedBufferBytes.
func RecycleBuffer(buffer []byte) []byte {
	if cap(buffer) > RetainedBufferBytes {
		return nil
	}
	return buffer[:0]
}
