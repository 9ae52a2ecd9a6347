package server

import (
	"errors"
	"fmt"
	"math"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/failure"
	"sunkv/internal/redis/pipeline"
)

const (
	// maxSharedResolutionTime limits the resolution of a non-blocking pop on a shared connection, where it delays the replies of all
	// callers and shards.
	maxSharedResolutionTime = 30 * time.Second
	// resendMargin is how long before its library would resend it a pop gets its reply.
	resendMargin = 200 * time.Millisecond
)

var (
	errClientClosed = errors.New("the client has closed its connection")
	errNodePaused   = errors.New("the node was paused after its receipt")
	errNoPopMemory  = errors.New("the node's client buffers have no capacity for its reply")
)

// plainCaller is the kv.Caller of a write within the node's command deadline. It also runs after its client has closed the connection.
type plainCaller struct{ socket *clientSocket }

// IsConnected implements kv.Caller.
func (p plainCaller) IsConnected() bool { return !p.socket.IsClosed() }

// FindInputTime implements kv.Caller.
func (p plainCaller) FindInputTime() mono.Time { return mono.Time(p.socket.inputTime.Load()) }

// CheckStart implements kv.Caller.
func (plainCaller) CheckStart() error { return nil }

// EncodeRefusal implements kv.Caller.
func (plainCaller) EncodeRefusal(cause error) []byte {
	return command.EncodeErrorReply(fmt.Errorf("%s %w: %w", failure.Unavailable, kv.ErrUnavailable, cause))
}

// client is the sender of a write that the node has had since the time since.
type client struct {
	plainCaller
	server *Server
	since  mono.Time
}

func (c *connection) newClient(since mono.Time) client {
	return client{plainCaller{c.socket}, c.server, since}
}

// checkConnection returns why the client may have continued at another node, or nil. A close can be lost while the machine is paused.
func (c client) checkConnection() error {
	switch {
	case c.server.hasPausedSince(c.since):
		return errNodePaused
	case !c.IsConnected():
		return errClientClosed
	}
	return nil
}

// popCaller is the kv.Caller of a pop, which starts only if its reply can be delivered. A client that has closed only its sending
// side is indistinguishable from one that has gone.
type popCaller struct {
	client
	// drainWindow is how long after the start of a drain the pop may start.
	drainWindow time.Duration
}

// CheckStart implements kv.Caller.
func (p popCaller) CheckStart() error {
	switch shared := p.socket.backend; {
	case shared.HasDrainedFor(p.drainWindow):
		return errNodeStopping
	case !shared.Memory.AdmitsPop():
		return errNoPopMemory
	case p.socket.isRevoked.Load():
		return errRevoked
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
	if request.Write && !request.IsPop {
		request.Caller = sharedCaller{c.newClient(request.Deadline.Add(-c.backend.Deadline)), request.Deadline}
	}
	request.Deadline, request.DeadlineExtension = request.Deadline.Add(extension), extension
}

// prepareWrite returns the reply to a write that must not be queued, sets its Caller, and marks a non-blocking pop.
func (c *connection) prepareWrite(request *kv.Request) error {
	if request.Write {
		request.Caller = plainCaller{c.socket}
	}
	request.HasToken = request.Write && command.HasToken(request.Payload)
	if request.IsPop = request.Write && command.IsPop(request.Payload); request.IsPop {
		caller := popCaller{c.newClient(c.backend.Clock.Now()), drainStartWindow}
		switch {
		case c.session.isShared():
			request.ResolveUntil, caller.drainWindow = request.Deadline.Add(maxSharedResolutionTime), sharedDrainStartWindow
		case c.session.resendTimeout > 0:
			request.ResolveUntil = c.receiptTime.Add(c.session.resendTimeout - resendMargin)
		default:
			request.ResolveUntil = math.MaxInt64
		}
		request.Caller = caller
	}
	if request.IsPop || request.HasToken {
		c.socket.hasPopped.Store(true)
	}
	return c.checkPause(request)
}
