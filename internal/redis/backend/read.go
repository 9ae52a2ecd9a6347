package backend

import (
	"cmp"
	"os"
	"strconv"

	"sunkv/internal/kv"
	"sunkv/internal/redis/budget"
)

const (
	// maxLargeReadCount limits those that hold more. Further large reads are submitted.
	maxLargeReadCount = 4
)

// maxDirectReadCount limits the running calls of TryRead, each of which holds up to kv.LargeReadBytes and one record.
var maxDirectReadCount = func() int32 {
	count, _ := strconv.Atoi(os.Getenv("SUNKV_READ_PERMITS"))
	return int32(cmp.Or(count, 64))
}()

// LargeReadPermit serves one call of TryRead at a time. The zero value is ready.
type LargeReadPermit struct{ permit budget.Permit }

// AdmitLargeRead implements kv.LargeReadLimiter.
func (p *LargeReadPermit) AdmitLargeRead() bool { return p.permit.TryAcquire() }

// TryRead is kv.Executor.TryRead within the memory limits. largeRead is scratch space, so that a read allocates nothing.
func (b *Backend) TryRead(request *kv.Request, buffer []byte, policy budget.ReplyPolicy, largeRead *LargeReadPermit) (response budget.Response, ok bool) {
	if b.directReads.acquire() {
		largeRead.permit.Semaphore, request.Limiter = b.largeReads, largeRead
		response.Result, ok = b.Executor.TryRead(request, buffer)
		if ok {
			response = b.Memory.ReserveResponse(response.Response, len(response.Result)-len(buffer), policy)
			response.Cause = request.DirectCause
		}
		request.Limiter = nil
		largeRead.permit.Release()
		b.directReads.release()
	}
	return response, ok
}

// HasDirectReads reports whether any call of TryRead is running.
func (b *Backend) HasDirectReads() bool { return b.directReads.heldCount.Load() > 0 }

// SubmitRead is kv.Executor.Submit, and reserves the result before it leaves the event loop.
func (b *Backend) SubmitRead(request *kv.Request, policy budget.ReplyPolicy, done func(budget.Response)) {
	b.Executor.Submit(request, func(response kv.Response) { done(b.Memory.ReserveResponse(response, len(response.Result), policy)) })
}

// TryReadWithTimeout is TryRead on another goroutine. After a quarter of the deadline, it lets the caller submit the request, whose
// payload and keys nobody may modify.
func (b *Backend) TryReadWithTimeout(request kv.Request, policy budget.ReplyPolicy) (response budget.Response, ok bool) {
	responses := make(chan budget.Response, 1)
	go func() {
		defer close(responses)
		if response, ok := b.TryRead(&request, nil, policy, new(LargeReadPermit)); ok {
			responses <- response
		}
	}()
	timeout := b.Deadline / 4
	for start := b.Clock.Now(); b.Clock.Now().Sub(start) < timeout; {
		select {
		case response, ok = <-responses:
			return response, ok
		case <-b.Timers.After(timeout):
		}
	}
	go func() { b.Memory.Add(-(<-responses).ReservedBytes) }()
	return response, false
}

// AwaitRead runs a read. After StartDraining, it abandons one with BlockFor, and returns an empty response.
func (b *Backend) AwaitRead(request kv.Request, policy budget.ReplyPolicy) budget.Response {
	var abandon <-chan struct{}
	if request.BlockFor > 0 {
		abandon = b.draining
	} else if response, ok := b.TryReadWithTimeout(request, policy); ok {
		return response
	}
	responses := make(chan budget.Response, 1)
	b.SubmitRead(&request, policy, func(response budget.Response) { responses <- response })
	select {
	case response := <-responses:
		return response
	case <-abandon:
		go func() { b.Memory.Add(-(<-responses).ReservedBytes) }()
		return budget.Response{}
	}
}
