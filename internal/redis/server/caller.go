package server

import (
	"errors"
	"math"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
)

const (
	// drainPopWindow is how long after the start of a drain a non-blocking pop may start. It covers the commands that the node had
	// received, and leaves them most of the drain's time.
	drainPopWindow = 500 * time.Millisecond
	// maxSharedResolutionTime limits the resolution of a non-blocking pop on a shared connection, where it delays the replies of all
	// callers and shards.
	maxSharedResolutionTime = 30 * time.Second
)

var (
	errClientClosed = errors.New("the client has closed its connection")
	errNodeStopping = errors.New("the node is shutting down")
	errNoPopMemory  = errors.New("the node's client buffers have no capacity for its reply")
)

// popCaller is the kv.Caller of a pop, which starts only if its reply can be delivered. A client that has closed only its sending
// side is indistinguishable from one that has gone.
type popCaller struct{ socket *clientSocket }

// IsConnected implements kv.Caller.
func (p popCaller) IsConnected() bool { return !p.socket.IsClosed() }

// CheckStart implements kv.Caller.
func (p popCaller) CheckStart() error {
	switch shared := p.socket.backend; {
	case shared.HasDrainedFor(drainPopWindow):
		return errNodeStopping
	case !shared.Memory.AdmitsPop():
		return errNoPopMemory
	case !p.IsConnected():
		return errClientClosed
	}
	return nil
}

// blockingPopCaller is the kv.Caller of a blocking pop, which has a null reply for a drain.
type blockingPopCaller struct{ popCaller }

// CheckStart implements kv.Caller.
func (p blockingPopCaller) CheckStart() error {
	if p.socket.backend.IsDraining() {
		return errNodeStopping
	}
	return p.popCaller.CheckStart()
}

// prepareWrite returns the reply to a write that must not be queued, and marks a non-blocking pop.
func (c *connection) prepareWrite(request *kv.Request) error {
	if request.IsPop = request.Write && command.IsPop(request.Payload); request.IsPop {
		request.Caller = popCaller{c.socket}
		switch {
		case c.session.isShared():
			request.ResolveUntil = request.Deadline.Add(maxSharedResolutionTime)
		case !c.session.resendsAfterTimeout:
			request.ResolveUntil = math.MaxInt64
		}
	}
	return c.checkPause(request)
}
