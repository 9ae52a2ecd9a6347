package server

import (
	"errors"
	"math"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/pipeline"
)

const (
	// maxSharedResolutionTime limits the resolution of a non-blocking pop on a shared connection, where it delays the replies of all
	// callers and shards.
	maxSharedResolutionTime = 30 * time.Second
)

var (
	errClientClosed = errors.New("the client has closed its connection")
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
	case shared.HasDrainedFor(drainStartWindow):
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

// sharedCaller is the kv.Caller of a write with an extended deadline. After deadline, the node's own, a load balancer may have moved the client
// to another node, where the write must not follow its later ones.
type sharedCaller struct {
	socket   *clientSocket
	deadline mono.Time
}

// IsConnected implements kv.Caller.
func (s sharedCaller) IsConnected() bool {
	return s.socket.backend.Clock.Now() < s.deadline || !s.socket.IsClosed()
}

// CheckStart implements kv.Caller.
func (s sharedCaller) CheckStart() error {
	if !s.IsConnected() {
		return errClientClosed
	}
	return nil
}

// computeDeadlineExtension lets the requests of a shared connection outlast one failover. Those libraries resend nothing after a timeout,
// and the frameworks on them treat an error reply as final.
func (c *connection) computeDeadlineExtension() time.Duration {
	if !c.session.isShared() {
		return 0
	}
	return c.backend.ComputeFailoverDeadline() - c.backend.Deadline
}

// extendDeadline adds computeDeadlineExtension to a request that has no extension yet.
func (c *connection) extendDeadline(request *pipeline.Request) {
	extension := c.computeDeadlineExtension()
	if extension == 0 || request.DeadlineExtension > 0 {
		return
	}
	if request.Write && request.Caller == nil {
		request.Caller = sharedCaller{c.socket, request.Deadline}
	}
	request.Deadline, request.DeadlineExtension = request.Deadline.Add(extension), extension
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
