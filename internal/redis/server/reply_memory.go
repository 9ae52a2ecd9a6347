package server

import (
	"sunkv/internal/kv"
)

// A goroutine can be suspended at any point, so all connections can be at the same one. At every point between its
// allocation and the kernel, a large reply therefore either counts against the memory budget or needs one of a fixed
// number of permits.
const (
	// maxDirectReadCount limits the running calls of TryRead, each of which holds up to kv.LargeReadBytes and one record.
	// maxLargeReadCount limits those that hold more. Further large reads are submitted.
	maxDirectReadCount = 64
	maxLargeReadCount  = 4
	// maxTransferCount limits the replies above retainedBufferBytes that are being copied to their sockets.
	maxTransferCount = 8
)

// replyPermits bounds the replies that the memory budget does not count.
type replyPermits struct {
	directReads           readSemaphore
	largeReads, transfers chan struct{}
}

func newReplyPermits() *replyPermits {
	return &replyPermits{
		directReads: readSemaphore{released: make(chan struct{})},
		largeReads:  make(chan struct{}, maxLargeReadCount), transfers: make(chan struct{}, maxTransferCount),
	}
}

// largeReadPermit implements kv.LargeReadLimiter for one call of TryRead at a time.
type largeReadPermit struct{ permit }

func (p *largeReadPermit) AdmitLargeRead() bool { return p.tryAcquire() }

// reservedResponse is a response whose receiver must release reservedBytes of the memory budget.
type reservedResponse struct {
	kv.Response
	reservedBytes int
	// refusedBytes is the size of a result that was dropped.
	refusedBytes int
}

// reserveResponse replaces a response whose last replyBytes do not fit the memory budget by errNoMemory.
func (s *Server) reserveResponse(response kv.Response, replyBytes int, policy replyPolicy) reservedResponse {
	reservedBytes, ok := s.memory.reserveReply(replyBytes, policy)
	if !ok {
		response.Result, response.Err = nil, errNoMemory
		return reservedResponse{Response: response, refusedBytes: replyBytes}
	}
	return reservedResponse{Response: response, reservedBytes: reservedBytes}
}

// tryRead is kv.Executor.TryRead within the memory limits. largeRead is scratch space, so that a read allocates nothing.
func (s *Server) tryRead(request *kv.Request, buffer []byte, policy replyPolicy, largeRead *largeReadPermit) (response reservedResponse, ok bool) {
	if s.replyPermits.directReads.acquire() {
		largeRead.permits, request.Limiter = s.replyPermits.largeReads, largeRead
		if response.Result, ok = s.config.Executor.TryRead(request, buffer); ok {
			response = s.reserveResponse(response.Response, len(response.Result)-len(buffer), policy)
		}
		request.Limiter = nil
		largeRead.release()
		s.replyPermits.directReads.release()
	}
	return response, ok
}

// submitRead is kv.Executor.Submit, and reserves the result before it leaves the event loop.
func (s *Server) submitRead(request *kv.Request, policy replyPolicy, done func(reservedResponse)) {
	s.config.Executor.Submit(request, func(response kv.Response) { done(s.reserveResponse(response, len(response.Result), policy)) })
}

// transferReply releases reservedBytes and calls write, which must copy that reply to a socket without blocking.
func (s *Server) transferReply(reservedBytes int, write func()) {
	transfer := permit{permits: s.replyPermits.transfers}
	defer transfer.release()
	if reservedBytes > retainedBufferBytes {
		transfer.acquire()
	}
	s.memory.add(-reservedBytes)
	write()
}
