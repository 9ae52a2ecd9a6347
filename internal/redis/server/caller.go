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
	errNodePaused   = errors.New("the node was paused after its receipt")
	errNoPopMemory  = errors.New("the node's client buffers have no capacity for its reply")
)

// client is the sender of a write that the node has had since the time since.
type client struct {
	server *Server
	socket *clientSocket
	since  mono.Time
}

func (c *connection) newClient(since mono.Time) client { return client{c.server, c.socket, since} }

// IsConnected implements kv.Caller. A close can be lost while the machine is paused, so such a pause counts as one.
func (c client) IsConnected() bool { return c.checkConnection() == nil }

// checkConnection returns why IsConnected is false, or nil.
func (c client) checkConnection() error {
	switch {
	case c.server.hasPausedSince(c.since):
		return errNodePaused
	case c.socket.IsClosed():
		return errClientClosed
	}
	return nil
}

// popCaller is the kv.Caller of a pop, which starts only if its reply can be delivered. A client that has closed only its sending
// side is indistinguishable from one that has gone.
type popCaller struct{ client }

// CheckStart implements kv.Caller.
func (p popCaller) CheckStart() error {
	switch shared := p.socket.backend; {
	case shared.HasDrainedFor(drainStartWindow):
		return errNodeStopping
	case !shared.Memory.AdmitsPop():
		return errNoPopMemory
	}
	return p.checkConnection()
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
	client
	deadline mono.Time
}

// IsConnected implements kv.Caller.
func (s sharedCaller) IsConnected() bool { return s.CheckStart() == nil }

// CheckStart implements kv.Caller.
func (s sharedCaller) CheckStart() error {
	if s.socket.backend.Clock.Now() < s.deadline {
		return nil
	}
	return s.checkConnection()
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
		request.Caller = sharedCaller{c.newClient(request.Deadline.Add(-c.backend.Deadline)), request.Deadline}
	}
	request.Deadline, request.DeadlineExtension = request.Deadline.Add(extension), extension
}

// prepareWrite returns the reply to a write that must not be queued, and marks a non-blocking pop.
func (c *connection) prepareWrite(request *kv.Request) error {
	if request.IsPop = request.Write && command.IsPop(request.Payload); request.IsPop {
		request.Caller = popCaller{c.newClient(c.backend.Clock.Now())}
		switch {
		case c.session.isShared():
			request.ResolveUntil = request.Deadline.Add(maxSharedResolutionTime)
		case !c.session.resendsAfterTimeout:
			request.ResolveUntil = math.MaxInt64
		}
	}
	return c.checkPause(request)
}
