package router

import (
	"errors"
	"fmt"
	"sync"

	"sunkv/internal/kv"
)

var errLoopBlocked = errors.New("the node's event loop was blocked until the deadline; check its disk")

// ClientExecutor is a Router for callers whose done callbacks may run on any goroutine.
type ClientExecutor struct{ *Router }

// Submit implements kv.Executor.
func (e ClientExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	op := &operation{request: request, deadline: request.Deadline, isFromClient: true}
	op.done = func(response kv.Response) {
		if e.unanswered.remove(op) {
			done(response)
		}
	}
	e.unanswered.add(op)
	if len(request.Payload) > kv.MaxPayloadBytes || !e.startAsyncRead(op) && !e.tryForwardRead(op) {
		e.submitOperation(op)
	}
}

// RefuseExpiredRequests fails the requests of Submit whose deadline has passed. It is for another goroutine to call while the
// loop is blocked, because every other deadline is a timer of that loop.
func (e ClientExecutor) RefuseExpiredRequests() {
	now := e.loop.Now()
	for _, op := range e.inbox.remove(func(op *operation) bool { return op.isFromClient && now >= op.deadline }) {
		op.done(kv.Response{Err: fmt.Errorf("%w: %w", kv.ErrUnavailable, errLoopBlocked)})
	}
	// The loop keeps these operations, so their shards' later writes still follow them.
	for _, op := range e.unanswered.list(func(request *kv.Request) bool { return now >= max(request.Deadline, request.ResolveUntil) }) {
		class := kv.ErrUnavailable
		if op.request.Write {
			class = kv.ErrOutcomeUnknown
		}
		op.done(kv.Response{Err: fmt.Errorf("%w: %w", class, errLoopBlocked)})
	}
}

// operationList links the operations of a ClientExecutor that have no response yet. It is safe for concurrent use.
type operationList struct {
	mutex sync.Mutex
	last  *operation
}

// operationLinks belongs to the mutex of an operationList.
type operationLinks struct {
	previous, next *operation
	isListed       bool
}

func (l *operationList) add(op *operation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if op.links = (operationLinks{previous: l.last, isListed: true}); l.last != nil {
		l.last.links.next = op
	}
	l.last = op
}

// remove reports whether op was in the list.
func (l *operationList) remove(op *operation) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	links := op.links
	if op.links = (operationLinks{}); links.previous != nil {
		links.previous.links.next = links.next
	}
	if links.next != nil {
		links.next.links.previous = links.previous
	} else if links.isListed {
		l.last = links.previous
	}
	return links.isListed
}

func (l *operationList) list(matches func(*kv.Request) bool) (operations []*operation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for op := l.last; op != nil; op = op.links.previous {
		if matches(op.request) {
			operations = append(operations, op)
		}
	}
	return operations
}
