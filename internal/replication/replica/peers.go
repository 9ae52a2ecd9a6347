package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// maxPeerCount bounds the peers that are remembered beyond the members.
	maxPeerCount = maxMemberCount + 5
	// inlinePeerCount is the number of peers in a shard of three voters.
	inlinePeerCount = 2
	// resendInterval is how long after a round trip an unanswered message is repeated (rule 15).
	resendInterval = 250 * time.Millisecond
	// Retries are due at multiples of retryGranularity, so that those of many shards share a packet. Most of them only
	// announce the last commit of a shard that has gone idle.
	retryGranularity = 50 * time.Millisecond
	// deliveryPollInterval is how often a resend checks whether the original is still queued.
	deliveryPollInterval = 100 * time.Millisecond
)

type peerState struct {
	lease.Peer
	// isMember reports that the applied configuration contains the peer.
	isMember bool
	// noGrantUntil delays the next read grant to a peer that was late, or has refused one.
	noGrantUntil mono.Time
	// follower is nil unless this replica leads.
	follower *follower
}

func (c *core) findPeer(id uint64) *peerState {
	for _, peer := range c.peers {
		if peer.Replica == id {
			return peer
		}
	}
	return nil
}

// hasRemoved reports whether the applied configuration shows that a replica was removed.
func (c *core) hasRemoved(id uint64) bool {
	peer := c.findPeer(id)
	return (peer == nil || !peer.isMember) && c.state.Config.HasRemoved(id)
}

// ensurePeer remembers where a replica is, and exchanges heartbeats with its node.
func (c *core) ensurePeer(peer lease.Peer) *peerState {
	state := c.findPeer(peer.Replica)
	if state != nil {
		return state
	}
	if len(c.peers) >= maxPeerCount {
		c.removePeers(func(old *peerState) bool {
			return !old.isMember && old.Replica != c.leader
		})
	}
	state = c.allocatePeer()
	*state = peerState{Peer: peer, isMember: c.state.Config.FindReplica(peer.Replica) != nil}
	if c.role == raft.StateLeader {
		state.follower = &follower{}
	}
	c.peers = append(c.peers, state)
	c.env.Liveness.WatchFromPartition(peer.Node, true)
	return state
}

// allocatePeer returns memory that no element of peers uses.
func (c *core) allocatePeer() *peerState {
	for index := range c.inlinePeers {
		if inline := &c.inlinePeers[index]; !slices.Contains(c.peers, inline) {
			return inline
		}
	}
	return new(peerState)
}

func (c *core) removePeers(matches func(*peerState) bool) {
	c.peers = slices.DeleteFunc(c.peers, func(peer *peerState) bool {
		if !matches(peer) {
			return false
		}
		c.env.Liveness.WatchFromPartition(peer.Node, false)
		return true
	})
}

// updatePeers adds the members of the applied configuration to peers, and deletes the replicas that it has removed.
func (c *core) updatePeers() {
	config := c.state.Config
	c.removePeers(func(peer *peerState) bool { return config.HasRemoved(peer.Replica) })
	for _, member := range config.GetMembers() {
		if member.ReplicaId != c.id {
			c.ensurePeer(lease.Peer{Replica: member.ReplicaId, Node: member.Node()})
		}
	}
}

// ListVoterNodes returns the other voters' nodes in the applied and in every logged configuration. For an
// uninitialized replica it returns the nodes that it knows.
func (c *core) ListVoterNodes() []topology.NodeID {
	nodes := c.state.Config.ListVoterNodes(c.env.Node)
	for _, entry := range c.unapplied {
		nodes = append(nodes, entry.members.ListVoterNodes(c.env.Node)...)
	}
	if !c.IsInitialized() {
		for _, peer := range c.peers {
			nodes = append(nodes, peer.Node)
		}
	}
	return nodes
}

// IsOnlyLearner reports whether the replica is initialized, and votes in neither the applied nor any logged configuration.
func (c *core) IsOnlyLearner() bool {
	return c.IsInitialized() && !c.state.Config.FindReplica(c.id).IsVoter() &&
		!slices.ContainsFunc(c.unapplied, func(logged *entry) bool { return logged.members.FindReplica(c.id).IsVoter() })
}

// HasNode reports whether this node or that of any peer matches. The peers include all other members.
func (c *core) HasNode(matches func(topology.NodeID) bool) bool {
	return matches(c.env.Node) || slices.ContainsFunc(c.peers, func(peer *peerState) bool { return matches(peer.Node) })
}

// NotifyPeerChange tells the replica of liveness events of nodes, and reports whether any concerns it.
func (r *Replica) NotifyPeerChange(nodes []topology.NodeID) bool {
	isPeer := false
	for _, peer := range r.peers {
		isChanged := slices.Contains(nodes, peer.Node)
		if isPeer = isPeer || isChanged; isChanged && peer.follower != nil {
			peer.follower.unansweredCount, peer.follower.resync.isQueued = 0, false
		}
	}
	// A grant or its release can outlive the membership of the other party.
	isPeer = isPeer || r.leases.grantor.Involves(nodes) || r.leases.holder.Involves(nodes) || r.hasCacheOn(nodes)
	r.leases.needsEvaluation = r.leases.needsEvaluation || isPeer
	return isPeer
}

// isRetryDue reports whether node had interval and a round trip to answer what was sent at lastSent, and whether that
// has left the queues. While node is silent, only a liveness event makes the replica ask again.
func (c *core) isRetryDue(node topology.NodeID, lastSent mono.Time, interval time.Duration) bool {
	deadline := lastSent.Add(interval + c.env.Liveness.BaseRoundTrip(node))
	if interval >= resendInterval {
		deadline = alignRetry(deadline)
	}
	if !c.env.Liveness.IsResponsive(node) || !c.pollDeadline(deadline) {
		return false
	}
	return c.env.Links.IsDelivered(node, lastSent) || c.pollDeadline(c.env.Now.Add(deliveryPollInterval))
}

func alignRetry(deadline mono.Time) mono.Time { return deadline - deadline%mono.Time(retryGranularity) }

// deferIfCongested reports whether this shard is idle and the way to node is congested. If so, Process runs again later.
func (c *core) deferIfCongested(node topology.NodeID) bool {
	if c.IsActive() || !c.env.Liveness.IsCongested(node) {
		return false
	}
	deadline := c.env.Now.Add(c.drawDuration(deliveryPollInterval, 4*deliveryPollInterval))
	return !c.pollDeadline(alignRetry(deadline))
}

func (c *core) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(c.env.Rand.Int64N(int64(high-low)))
}

func (c *core) hasResponsiveVoter(matches func(topology.NodeID) bool) bool {
	return slices.ContainsFunc(c.peers, func(peer *peerState) bool {
		return c.state.Config.FindReplica(peer.Replica).IsVoter() && c.env.Liveness.IsResponsive(peer.Node) && matches(peer.Node)
	})
}

// hasNodeLeasesWithQuorum reports whether node leases are exchanged with a quorum, so that rule 17 lets a request pass.
func (c *core) hasNodeLeasesWithQuorum() bool {
	return c.state.Config.HasQuorum(func(member *shard.Member) bool {
		return member.ReplicaId == c.id || c.env.Liveness.FindIssuedNodeLease(member.Node()) != nil
	})
}

func (c *core) findLongestRoundTrip() (roundTrip time.Duration) {
	for _, peer := range c.peers {
		roundTrip = max(roundTrip, c.env.Liveness.BaseRoundTrip(peer.Node))
	}
	return roundTrip
}
