package router

import (
	"errors"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// A load balancer closes the sessions of an isolated node, and their clients continue at another node. No attempt of their earlier
// writes may be valid from then on. docs/internals/routing.md has the timeline.
const (
	// IsolationTimeout is the isolation after which a node fails the checks of its load balancer. It is longer than a failover, so that
	// a short pause takes no node out of the balancer. With those checks, the clients of an isolated node leave it within 5 s.
	IsolationTimeout = 3 * time.Second
	// maxBalancerDelay is how long after that the balancer has closed the sessions, and closeDelay how long after its last failed check.
	maxBalancerDelay, closeDelay = 1500 * time.Millisecond, 100 * time.Millisecond
	// cutOffTimeout replaces IsolationTimeout if the balancer cannot reach the node either. An isolation starts up to
	// liveness.SilenceTimeout after its cause, and the balancer waits for 2.2 s.
	cutOffTimeout = 1500 * time.Millisecond
	// maxTransitTime limits the validity of an attempt beyond the node's command deadline. It must not exceed cutOffTimeout.
	maxTransitTime = cutOffTimeout
)

var (
	errIsolated = errors.New("the node reaches no other region")
	errCutOff   = errors.New("its node was cut off from all others, and may have missed the end of its connection")
)

// isolation describes the node's periods without an answer from another region.
type isolation struct {
	// startedAt is 0 while the node is not isolated.
	startedAt mono.Time
	// isComplete is set once the other nodes of its region are silent too.
	isComplete bool
	// cutOffStart is startedAt of the last complete isolation that has lasted for cutOffTimeout, or 0.
	cutOffStart mono.Time
	// holdEnd is the time until which the balancer may be closing the node's sessions.
	holdEnd mono.Time
}

// updateIsolation must run at each change of a peer, and before each use of r.isolation.
func (r *Router) updateIsolation() {
	current, monitor, now := &r.isolation, r.config.Liveness, r.loop.Now()
	if current.startedAt != 0 {
		if current.isComplete && now >= current.startedAt.Add(cutOffTimeout) {
			current.cutOffStart = current.startedAt
		}
		if reportTime := current.startedAt.Add(IsolationTimeout); now >= reportTime {
			current.holdEnd = min(now.Add(closeDelay), reportTime.Add(maxBalancerDelay))
		}
	}
	if !monitor.IsIsolated() {
		current.startedAt, current.isComplete = 0, false
		return
	}
	current.startedAt = now.Add(-monitor.IsolatedFor())
	if !current.isComplete {
		neighbors := topology.ListRegionNodes(r.config.Topology, r.config.Topology.Self().Region)
		current.isComplete = len(neighbors) > 1 &&
			!slices.ContainsFunc(neighbors, func(node topology.Node) bool { return node.ID != r.self && monitor.IsResponsive(node.ID) })
	}
}

// computeBaseDeadline returns the deadline of op without its extension.
func (op *operation) computeBaseDeadline() mono.Time {
	return op.request.Deadline.Add(-op.request.DeadlineExtension)
}

// holdsWrite reports whether op, the next write of its shard, must wait until the node has seen which sessions its balancer closes.
func (r *Router) holdsWrite(op *operation) bool {
	if op.request.Caller == nil || r.loop.Now() >= r.isolation.holdEnd {
		return false
	}
	op.state.lastError = errIsolated
	r.scheduleCheck(op.state, r.isolation.holdEnd)
	return true
}

// checkCaller returns why a write must not take effect now, or nil. Even one that was just admitted can have waited in the inbox during a pause.
func (r *Router) checkCaller(op *operation) error {
	caller := op.request.Caller
	if caller == nil {
		return nil
	}
	switch op.checkedAt = r.loop.Now(); {
	case r.config.Liveness.IsRecovering() && !caller.IsConnected():
		return errCallerGone
	case (op.request.IsPop || op.checkedAt >= op.computeBaseDeadline()) && caller.FindInputTime() < r.isolation.cutOffStart:
		return errCutOff
	}
	return caller.CheckStart()
}

// computeTransitTime returns for how long an attempt of op that is sent now stays valid. The leader cannot check the caller.
func (r *Router) computeTransitTime(op *operation) time.Duration {
	now, end := r.loop.Now(), op.deadline
	if caller := op.request.Caller; caller != nil {
		baseDeadline := op.computeBaseDeadline()
		if end = min(end, max(baseDeadline, now.Add(maxTransitTime))); !r.isLargeWrite(op) {
			end = min(end, now.Add(IsolationTimeout)) // The node's command deadline can be longer.
		}
		if start := r.isolation.startedAt; start != 0 && now < start.Add(IsolationTimeout) {
			if end = min(end, start.Add(IsolationTimeout)); r.isolation.isComplete && caller.FindInputTime() < start {
				end = min(end, max(baseDeadline, start.Add(cutOffTimeout)))
			}
		}
	}
	return max(end.Sub(now), 0)
}
