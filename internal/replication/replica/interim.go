package replica

import (
	"slices"
	"time"

	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A voter that cannot serve may have the longest log, so that no other can win an election. It then leads only until
// another voter has that log (rule 31).

// interimCampaignDelay is how long such a voter leaves the election to the others, unless one of them proves to lack entries.
const interimCampaignDelay = time.Second

// isUnableToServe reports whether requests must go to another voter.
func (c *core) isUnableToServe() bool {
	return c.isInstalling() || c.IsStopped() || c.lacksPreciseTime()
}

// lacksPreciseTime reports whether keys could expire early or late at this replica, and not at another voter.
func (c *core) lacksPreciseTime() bool {
	monitor := c.env.Liveness
	return !monitor.IsClusterTimePrecise(c.env.Node) &&
		c.hasResponsiveVoter(func(node topology.NodeID) bool {
			return monitor.IsClusterTimePrecise(node) && !monitor.IsDegraded(node)
		})
}

// hasLessPreciseTime reports whether a replica on node would leave the requests to this one.
func (c *core) hasLessPreciseTime(node topology.NodeID) bool {
	return c.env.Liveness.IsClusterTimePrecise(c.env.Node) && !c.env.Liveness.IsClusterTimePrecise(node)
}

// handOffIfUnableToServe skips the preparation of a handoff, since no request continues meanwhile. A leader that only has a
// backlog of work hands off to a voter that is further ahead.
func (l *leadership) handOffIfUnableToServe() {
	isUnableToServe := l.isUnableToServe()
	if l.isTransferring() || !isUnableToServe && !l.hasWorkBacklog() {
		return
	}
	for _, peer := range l.peers {
		isEligible := l.state.Config.FindReplica(peer.Replica).IsVoter() && l.isCaughtUp(peer) && !l.hasLessPreciseTime(peer.Node) &&
			!l.isQuarantinedSuccessor(peer.Node) && (l.isInstalling() || l.env.Liveness.IsClusterTimePrecise(peer.Node))
		switch {
		case !isEligible:
		case !isUnableToServe && (peer.follower.workBytes <= l.state.WorkBytes+l.findWorkWindow() || !l.isViableSuccessor(peer.Node)):
		case peer.follower.applied < l.findLastMemberIndex():
			// Raft refuses to campaign before that, and a voter that installs a state reports 0.
			peer.follower.needsContact = peer.follower.needsContact || l.isRetryDue(peer.Node, peer.follower.lastSent, deliveryPollInterval)
		default:
			l.handoff = &handoff{target: peer.Replica}
			l.startTransfer(peer)
			return
		}
	}
}

// findLastMemberIndex returns the last logged entry that has set the members.
func (c *core) findLastMemberIndex() uint64 {
	index := max(c.state.Config.MemberIndex, initialIndex)
	for _, entry := range c.unapplied {
		if entry.members != nil {
			index = entry.index
		}
	}
	return index
}

// hasFasterQuorum reports whether this node is slow for other voters that isEligible accepts, which can do without it (rule 16).
func (c *core) hasFasterQuorum(isEligible func(*peerState) bool) bool {
	if !c.env.Liveness.MayBeLagging(c.env.Now) {
		return false
	}
	monitor, partners := c.env.Liveness, c.state.Config.ListVoterNodes(c.env.Node)
	canTakeOver := func(node topology.NodeID) bool { return monitor.CanTakeOver(node, partners...) }
	return slices.ContainsFunc(partners, canTakeOver) && c.state.Config.HasQuorum(func(member *shard.Member) bool {
		// After this long, the voter that can take over would have reported a failed node too.
		isCutOff := monitor.SilentFor(member.Node()) > 0 && c.pollDeadline(c.env.Now.Add(liveness.NodeLeaseDuration-monitor.SilentFor(member.Node())))
		return (isCutOff || canTakeOver(member.Node())) && isEligible(c.findPeer(member.ReplicaId))
	})
}

// isTooSlow counts only the voters that have answered in this term, since the replica on a responsive node can be out of service.
func (l *leadership) isTooSlow() bool {
	hasAnswered := func(peer *peerState) bool { return peer.follower.ack.Index != 0 }
	return l.hasFasterQuorum(hasAnswered) || l.env.Liveness.HasSlowSyncs() && l.hasQuorumWithFasterDisks(hasAnswered)
}
