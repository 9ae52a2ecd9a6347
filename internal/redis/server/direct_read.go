package server

import (
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/budget"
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
	largeRead backend.LargeReadPermit
	// sequence is odd during a read. Whoever increments it then owns the connection.
	sequence atomic.Uint64
	// observedSequence has been unchanged for observedDuration. Both belong to the monitor.
	observedSequence uint64
	observedDuration time.Duration
}

// readDirectly is backend.Backend.TryRead with c.replies as its buffer. Its callers must have no deferred calls, and nothing left to do
// for the command after an error reply.
func (c *connection) readDirectly(request *kv.Request) (response budget.Response, ok bool) {
	if c.hasStalledRead.Load() {
		return response, false
	}
	read, policy, buffer := c.directRead.Load(), c.choosePolicy(), c.replies
	read.request = *request
	sequence := read.sequence.Add(1)
	response, ok = c.backend.TryRead(&read.request, buffer, policy, &read.largeRead)
	read.request = kv.Request{}
	if !read.sequence.CompareAndSwap(sequence, sequence+1) {
		c.backend.Memory.Add(-response.ReservedBytes)
		c.hasStalledRead.Store(false)
		runtime.Goexit()
	}
	return response, ok
}

// submitOverdueRequests submits the queued requests and releases the permit once direct reads have delayed that by maxSubmitDelay.
func (c *connection) submitOverdueRequests() {
	if c.pipeline.IsIdle() && !c.pipeline.Permit.IsHeld() {
		return
	}
	if now := c.backend.Clock.Now(); now.Sub(max(c.submitTime, c.receiptTime, c.backlog.delayedAt)) >= maxSubmitDelay {
		_ = c.pipeline.Flush(nil, 0)
		c.submitTime = now
	}
}

// checkDirectRead fails a direct read that has reached its deadline, and continues the connection on a new goroutine. It counts each
// call as one monitorInterval.
func (c *connection) checkDirectRead() {
	read := c.directRead.Load()
	sequence := read.sequence.Load()
	if sequence != read.observedSequence || sequence%2 == 0 {
		read.observedSequence, read.observedDuration = sequence, monitorInterval
		return
	}
	read.observedDuration += monitorInterval
	if read.observedDuration < c.backend.Deadline {
		return
	}
	c.hasStalledRead.Store(true)
	if !read.sequence.CompareAndSwap(sequence, sequence+1) {
		c.hasStalledRead.Store(false)
		return
	}
	c.directRead.Store(new(directRead))
	c.request, c.startsBatch = kv.Request{}, false
	c.replies = resp.AppendError(slices.Clone(c.replies), c.refuseRequest(&c.request, errReadStalled).Error())
	go c.run()
}
