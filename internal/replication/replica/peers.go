package replica

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/topology"
)

const (
	// maxPeerCount bounds the peers that are remembered beyond the members.
	maxPeerCount = 12
	// resendInterval is how long after a round trip an unanswered message is repeated (rule 15).
	resendInterval = 250 * time.Millisecond
	// deliveryPollInterval is how often a resend checks whether the original is still queued.
	deliveryPollInterval = 100 * time.Millisecond
	// congestionDelay is the queueing delay on the way to a peer from which idle shards hold their messages back.
	congestionDelay = 150 * time.Millisecond
)

type peerState struct {
	lease.Peer
	// isMember reports that the applied configuration contains the peer.
	isMember bool
	// follower is meaningful only while this replica leads.
	follower follower
}

func (r *Replica) findPeer(id uint64) *peerState {
	for _, peer := range r.peers {
		if peer.Replica == id {
			return peer
		}
	}
	return nil
}

// hasRemoved reports whether the applied configuration shows that a replica was removed.
func (r *Replica) hasRemoved(id uint64) bool {
	peer := r.findPeer(id)
	return (peer == nil || !peer.isMember) && r.state.Config.HasRemoved(id)
}

// ensurePeer remembers where a replica is, and exchanges heartbeats with its node.
func (r *Replica) ensurePeer(peer lease.Peer) *peerState {
	state := r.findPeer(peer.Replica)
	if state != nil {
		return state
	}
	if len(r.peers) >= maxPeerCount {
		r.removePeers(func(old *peerState) bool {
			return !old.isMember && old.Replica != r.leader
		})
	}
	state = &peerState{Peer: peer, isMember: r.state.Config.FindReplica(peer.Replica) != nil}
	r.peers = append(r.peers, state)
	r.env.Liveness.Watch(peer.Node)
	return state
}

func (r *Replica) removePeers(matches func(*peerState) bool) {
	r.peers = slices.DeleteFunc(r.peers, func(peer *peerState) bool {
		if !matches(peer) {
			return false
		}
		r.env.Liveness.Unwatch(peer.Node)
		return true
	})
}

// updatePeers follows a new applied configuration.
func (r *Replica) updatePeers() {
	config := r.state.Config
	r.removePeers(func(peer *peerState) bool { return config.HasRemoved(peer.Replica) })
	for _, member := range config.GetMembers() {
		if member.ReplicaId != r.id {
			r.ensurePeer(lease.Peer{Replica: member.ReplicaId, Node: member.Node()})
		}
	}
}

// ListVoterNodes returns the other voters' nodes in the applied and in every logged configuration. For an
// uninitialized replica it returns the nodes that it knows.
func (r *Replica) ListVoterNodes() []topology.NodeID {
	nodes := r.state.Config.ListVoterNodes(r.env.Node)
	for _, entry := range r.unapplied {
		nodes = append(nodes, entry.members.ListVoterNodes(r.env.Node)...)
	}
	if !r.IsInitialized() {
		for _, peer := range r.peers {
			nodes = append(nodes, peer.Node)
		}
	}
	return nodes
}

// NotifyPeerChange tells the replica of a liveness event, and reports whether that concerns it.
func (r *Replica) NotifyPeerChange(node topology.NodeID) bool {
	isPeer := false
	for _, peer := range r.peers {
		if peer.Node == node {
			isPeer, peer.follower.unansweredCount, peer.follower.resync.isQueued = true, 0, false
		}
	}
	// A grant or its release can outlive the membership of the other party.
	isPeer = isPeer || r.grantor.Involves(node) || r.holder.Involves(node)
	r.needsEvaluation = r.needsEvaluation || isPeer
	return isPeer
}

// isRetryDue reports whether node had interval and a round trip to answer what was sent at lastSent, and whether that
// has left the queues. While node is silent, only a liveness event makes the replica ask again.
func (r *Replica) isRetryDue(node topology.NodeID, lastSent mono.Time, interval time.Duration) bool {
	if !r.env.Liveness.IsResponsive(node) || !r.hasReached(lastSent.Add(interval+r.env.Liveness.BaseRoundTrip(node))) {
		return false
	}
	return r.env.Host.IsDelivered(node, lastSent) || r.hasReached(r.env.Now.Add(deliveryPollInterval))
}

// deferIfCongested reports whether this shard is idle and the way to node is congested. If so, Process runs again later.
func (r *Replica) deferIfCongested(node topology.NodeID) bool {
	monitor := r.env.Liveness
	if r.IsActive() || !monitor.IsResponsive(node) || monitor.RoundTrip(node)-monitor.BaseRoundTrip(node) < congestionDelay {
		return false
	}
	return !r.hasReached(r.env.Now.Add(r.drawDuration(deliveryPollInterval, 4*deliveryPollInterval)))
}

func (r *Replica) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(r.env.Rand.Int64N(int64(high-low)))
}
