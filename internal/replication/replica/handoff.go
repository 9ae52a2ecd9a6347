package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// preparationTimeout bounds the phase of a handoff in which writes continue, and transferTimeout the one in which
	// they wait.
	preparationTimeout = 3 * time.Second
	transferTimeout    = 1500 * time.Millisecond
	// maxTransferRoundTrip leaves time for the syncs of a transfer.
	maxTransferRoundTrip = transferTimeout - 250*time.Millisecond
	// The target's sync in progress, that of the last entries and that of its vote precede its request for votes.
	transferSyncCount = 3
	// maxSyncAllowance keeps the wait of writes below 5 s.
	maxSyncAllowance = 3 * time.Second
)

// handoff is a leader transfer that keeps the leases of the target and of all readers (rule 25).
type handoff struct {
	target uint64
	// minApplied is the index that the target must have applied, so that it can campaign and serve at once.
	minApplied     uint64
	deadline       mono.Time
	isTransferring bool
}

// TransferLeader implements shard.Host.TransferLeader.
func (r *Replica) TransferLeader(node topology.NodeID) error {
	if !r.canChange() {
		return shard.ErrBusy
	}
	member := r.state.Config.FindNode(node)
	if !member.IsVoter() || member.ReplicaId == r.id {
		return fmt.Errorf("node %x holds no voter of the shard, or its leader", node)
	}
	if r.isQuarantinedSuccessor(node) {
		return fmt.Errorf("the replica on node %x is quarantined, because its checksum differs", node)
	}
	if !r.Progress(node).CanLead {
		return shard.ErrBusy
	}
	r.leadership.handoff = &handoff{target: member.ReplicaId, minApplied: r.commit, deadline: r.env.Now.Add(preparationTimeout + r.leadership.computeSyncAllowance(node))}
	return nil
}

// isViableSuccessor reports whether the voter on node can win within transferTimeout, and would keep the leadership.
func (c *core) isViableSuccessor(node topology.NodeID) bool {
	monitor := c.env.Liveness
	if c.hasLessPreciseTime(node) || monitor.IsImpaired(node) || c.isDiskTooSlowForHandoff(node) || c.isQuarantinedSuccessor(node) {
		return false
	}
	// A slow node steps down if this one and another voter can do without it.
	return !monitor.IsSlow(node) || monitor.RoundTrip(node) < maxTransferRoundTrip &&
		!c.hasResponsiveVoter(func(other topology.NodeID) bool {
			return monitor.IsUnhealthyFor(node, other) && !monitor.IsSlow(other)
		})
}

// isQuarantinedSuccessor reports whether the voter on node is quarantined, and this replica is not.
func (c *core) isQuarantinedSuccessor(node topology.NodeID) bool {
	return c.state.Config.IsNodeQuarantined(node) && !c.isQuarantined()
}

// IsHandingOff reports whether the replica leads, and has begun a handoff.
func (r *Replica) IsHandingOff() bool { return r.leadership != nil && r.leadership.handoff != nil }

func (l *leadership) isHandoffTarget(peer *peerState) bool {
	return l.handoff != nil && peer.Replica == l.handoff.target
}

func (l *leadership) isTransferring() bool {
	return l.handoff != nil && l.handoff.isTransferring
}

func (l *leadership) processHandoff() {
	h := l.handoff
	if h == nil {
		return
	}
	target := l.findPeer(h.target)
	if l.pollDeadline(h.deadline) || !l.env.Liveness.IsResponsive(target.Node) {
		l.handoff = nil
		l.syncRaft().TransferLeader(l.id)
		l.driver.drainReady()
		l.driver.proposeQueued()
		return
	}
	if h.isTransferring {
		return
	}
	grant, hasGrant := l.leases.grantor.FindAcknowledged(h.target)
	if grant.Term < l.term {
		grant.Index = min(grant.Index, l.firstIndex) // Rule 11 (b).
	}
	if target.follower.applied < max(h.minApplied, grant.Index) {
		target.follower.needsContact = true
		return
	}
	// A node that has just started would ignore the transfer (rule 3), and writes would wait until it times out.
	issuedLease := l.env.Liveness.FindIssuedNodeLease(target.Node)
	if issuedLease == nil || !l.pollDeadline(issuedLease.Since.Add(liveness.NodeLeaseDuration)) {
		return
	}
	// After a stall of its disk (rule 16), the target's lease could end right after the transfer.
	if !issuedLease.IsRenewed(l.env.Now) {
		l.scheduleWakeup(l.env.Now.Add(liveness.HeartbeatInterval))
		return
	}
	l.leases.evaluate()
	if l.isReader(l.env.Node) && !l.leases.evaluation.HasReadLease {
		return
	}
	// A slow target gets no read grant (rule 14), so it has no lease until it has won.
	hasLease := hasGrant && l.leases.holder.HasVoteGrant(l.leases, h.target, l.term)
	if !hasLease && !l.env.Liveness.IsSlow(target.Node) && !l.mustLeaveBesideSlowDisk(target.Node) || !l.leases.grantor.MayVoteFor(h.target) {
		return
	}
	l.startTransfer(target)
}

// mustLeaveBesideSlowDisk reports whether this node is leaving, and the voter on node cannot keep a read grant during writes.
// Its acknowledgement can need two syncs, and is then late (rule 18).
func (l *leadership) mustLeaveBesideSlowDisk(node topology.NodeID) bool {
	return l.env.IsLeaving != nil && l.env.IsLeaving() && 2*l.env.Liveness.FindSyncLatency(node, l.env.Now) >= ackTimeout
}

// computeSyncAllowance returns how much longer each phase of a handoff to the voter on node may take. The alternative is the
// failover after this node has left, which needs more of those syncs.
func (l *leadership) computeSyncAllowance(node topology.NodeID) time.Duration {
	if !l.mustLeaveBesideSlowDisk(node) {
		return 0
	}
	return min(transferSyncCount*l.env.Liveness.FindSyncLatency(node, l.env.Now), maxSyncAllowance)
}

func (l *leadership) startTransfer(target *peerState) {
	h := l.handoff
	h.isTransferring, h.deadline = true, l.env.Now.Add(transferTimeout+l.computeSyncAllowance(target.Node))
	l.scheduleWakeup(h.deadline)
	l.syncRaft().TransferLeader(h.target)
	l.driver.drainReady()
	if target.follower.stepped < l.lastIndex {
		// Raft would wait a round trip for the last acknowledgement. This follows the last entry instead, and the
		// target ignores it unless that entry has arrived.
		timeoutNow := &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(h.target), Term: new(l.term), Index: new(l.lastIndex)}
		l.driver.submitLogWrite(&LogWrite{responses: []*raftpb.Message{timeoutNow}})
	}
}
