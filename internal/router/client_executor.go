package router

import (
	"fmt"

	"sunkv/internal/kv"
)

var errLoopBlocked = fmt.Errorf("%w: the node's event loop was blocked until the deadline; check its disk", kv.ErrUnavailable)

// ClientExecutor is a Router for callers whose done callbacks may run on any goroutine.
type ClientExecutor struct{ *Router }

// Submit implements kv.Executor.
func (e ClientExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	e.submitOperation(&operation{request: request, done: done, isFromClient: true})
}

// RefuseExpiredRequests fails the requests of Submit whose deadline has passed before the event loop has taken them. It is
// for another goroutine to call while the loop is blocked, because every other deadline is a timer of that loop.
func (e ClientExecutor) RefuseExpiredRequests() {
	now := e.loop.Now()
	for _, op := range e.inbox.remove(func(op *operation) bool { return op.isFromClient && now >= op.deadline }) {
		op.done(kv.Response{Err: errLoopBlocked})
	}
}
