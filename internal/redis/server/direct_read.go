package server

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
)

// A direct read runs on its connection's goroutine, and nothing can interrupt it if the disk stalls. At its deadline, the monitor
// therefore continues the connection on a new goroutine. The old one exits when the read returns.

// maxSubmitDelay is how long direct reads may delay the queued requests of their connection, and keep its permit.
const maxSubmitDelay = 10 * time.Millisecond

var errReadStalled = fmt.Errorf("%w: the node's disk did not answer before the deadline", kv.ErrUnavailable)

// directRead holds all that the goroutine of a direct read uses until it knows that it still owns the connection.
type directRead struct {
	request   kv.Request
	largeRead largeReadPermit
	// sequence is odd during a read. Whoever increments it then owns the connection.
	sequence atomic.Uint64
	// observedSequence has been unchanged for observedDuration. Both belong to the monitor.
	observedSequence uint64
	observedDuration time.Duration
}

// readDirectly is Server.tryRead with c.replies as its buffer. Its callers must have no deferred calls, and nothing left to do
// for the command after an error reply.
func (c *connection) readDirectly(request *kv.Request) (response reservedResponse, ok bool) {
	if c.hasStalledRead.Load() {
		return response, false
	}
	read, policy, buffer := c.directRead.Load(), c.choosePolicy(), c.replies
	read.request = *request
	sequence := read.sequence.Add(1)
	response, ok = c.server.tryRead(&read.request, buffer, policy, &read.largeRead)
	if read.request = (kv.Request{}); !read.sequence.CompareAndSwap(sequence, sequence+1) {
		c.server.memory.add(-response.reservedBytes)
		c.hasStalledRead.Store(false)
		runtime.Goexit()
	}
	return response, ok
}

// submitOverdueRequests precedes a direct read.
func (c *connection) submitOverdueRequests() {
	if c.pipeline.isIdle() && !c.pipeline.permit.isHeld {
		return
	}
	if now := c.server.config.Clock.Now(); now.Sub(max(c.submitTime, c.receiptTime, c.backlog.delayedAt)) >= maxSubmitDelay {
		_ = c.pipeline.flush(nil, 0)
		c.submitTime = now
	}
}

// checkDirectRead is called by the monitor, once per monitorInterval while any direct read runs.
func (c *connection) checkDirectRead() {
	read := c.directRead.Load()
	sequence := read.sequence.Load()
	if sequence != read.observedSequence || sequence%2 == 0 {
		read.observedSequence, read.observedDuration = sequence, monitorInterval
		return
	}
	if read.observedDuration += monitorInterval; read.observedDuration < c.server.config.Deadline {
		return
	}
	if c.hasStalledRead.Store(true); !read.sequence.CompareAndSwap(sequence, sequence+1) {
		c.hasStalledRead.Store(false)
		return
	}
	c.directRead.Store(new(directRead))
	c.request, c.startsBatch = kv.Request{}, false
	c.replies = resp.AppendError(slices.Clone(c.replies), c.server.newFailure(codeUnavailable, errReadStalled).Error())
	go c.run()
}

// tryReadWithTimeout is tryRead on another goroutine. After a quarter of the deadline, it lets the caller submit the request, whose
// payload and keys nobody may modify.
func (s *Server) tryReadWithTimeout(request kv.Request, policy replyPolicy) (response reservedResponse, ok bool) {
	responses := make(chan reservedResponse, 1)
	go func() {
		defer close(responses)
		if response, ok := s.tryRead(&request, nil, policy, new(largeReadPermit)); ok {
			responses <- response
		}
	}()
	timeout := s.config.Deadline / 4
	for start := s.config.Clock.Now(); s.config.Clock.Now().Sub(start) < timeout; {
		select {
		case response, ok = <-responses:
			return response, ok
		case <-time.After(timeout):
		}
	}
	go func() { s.memory.add(-(<-responses).reservedBytes) }()
	return response, false
}
