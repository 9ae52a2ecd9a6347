package replica

import (
	"time"

	"sunkv/internal/shard"
)

const (
	// stepDownTimeout is how long a leader stays one without a lease and a responsive quorum.
	stepDownTimeout = 2 * time.Second
	// A leader whose node reaches no other region never steps down. If all links have failed, that saves an election in
	// every shard. It is suspended after suspensionTimeout instead: it reports no leader until a voter answers it again.
	suspensionTimeout = 10 * time.Second
)

// isIsolated reports whether the leader must step down for lack of a quorum. It suspends one that need not.
func (l *leadership) isIsolated() bool {
	l.leases.evaluate()
	if l.leases.hasLease() {
		l.leaselessSince, l.isSuspended = 0, false
		return false
	}
	if l.leaselessSince == 0 {
		l.leaselessSince = l.env.Now
	}
	monitor, suspensionAt := l.env.Liveness, l.leaselessSince.Add(suspensionTimeout)
	// A voter that cannot answer may be waiting for something that only a reported leader does.
	l.isSuspended = l.isSuspended && !l.state.Config.HasQuorum(func(member *shard.Member) bool {
		node := member.Node()
		return node == l.env.Node || monitor.IsResponsive(node) && l.pollDeadline(monitor.ResponsiveSince(node, l.env.Now).Add(suspensionTimeout))
	})
	deadline := max(l.leaselessSince, monitor.FindIsolationEnd(l.env.Now)).Add(stepDownTimeout)
	// If a later configuration exists, the nodes that respond may no longer hold the voters.
	if !l.pollDeadline(min(deadline, suspensionAt)) || l.newestConfig == nil && l.hasResponsiveQuorum() {
		return false
	}
	if l.newestConfig != nil || !monitor.IsIsolated() && l.pollDeadline(deadline) {
		return true
	}
	l.isSuspended = true
	l.leases.dropVoteGrants() // Learners in this region forget their leader too.
	return false
}

// IsSuspendedLeader reports whether the replica leads, although its Status denies that.
func (r *Replica) IsSuspendedLeader() bool { return r.leadership != nil && r.leadership.isSuspended }
