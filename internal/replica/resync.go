package replica

import (
	"sunkv/internal/cluster"
	"sunkv/internal/shard"
)

// ResyncPriority orders the followers that wait for their link after an interruption, lowest value first.
type ResyncPriority uint8

const (
	// resyncAwaited is a follower that a request, a read lease or a handoff waits for.
	resyncAwaited ResyncPriority = iota
	// resyncContact needs only a heartbeat for now, without which it would campaign.
	resyncContact
	// resyncRemoteReads lacks entries of a shard whose reads are forwarded, perhaps from the follower's region.
	resyncRemoteReads
	resyncBackground
	// ResyncPriorityCount is the number of priorities.
	ResyncPriorityCount
)

// resync is a leader's record of a follower that has lost its grant or missed entries. When a node returns, that is
// true of all its replicas at once, so they take turns.
type resync struct {
	// isPaused reports that the follower has missed entries, and gets no append until its turn.
	isPaused bool
	// hasAnswered reports a heartbeat response since the follower's node was last silent. No append is queued then.
	hasAnswered bool
	// isQueued reports that the host has the follower in its queue of priority.
	isQueued bool
	priority ResyncPriority
}

// pauseIfSilent stops the appends to a follower that is missing them.
func (r *Replica) pauseIfSilent(peer *peerState) {
	if f := &peer.follower; f.acked == r.lastIndex {
		f.resync.isPaused = false
	} else if r.env.Liveness.SilentFor(peer.Node) > 0 {
		f.resync.isPaused, f.resync.hasAnswered = true, false
	}
}

// requestResync queues a follower for its next step, or moves it ahead.
func (r *Replica) requestResync(peer *peerState) {
	state := &peer.follower.resync
	if priority := r.rankResync(peer); r.env.Liveness.IsResponsive(peer.Node) && (!state.isQueued || priority < state.priority) {
		state.isQueued, state.priority = true, priority
		r.env.Host.QueueResync(r.shardID, peer.Node, priority)
	}
}

func (r *Replica) rankResync(peer *peerState) ResyncPriority {
	switch state := peer.follower.resync; {
	case r.isGrantee(peer.Peer), r.IsActive() && !r.hasQuorumWithout(peer):
		return resyncAwaited
	case !state.isPaused || !state.hasAnswered:
		return resyncContact
	case r.requests != nil && len(r.requests.reads) > 0:
		return resyncRemoteReads
	}
	return resyncBackground
}

// Resync takes the queued step for the follower on node, and returns about how many bytes that sends.
func (r *Replica) Resync(node cluster.NodeID) (byteCount int) {
	peer := r.findPeer(r.state.Config.FindNode(node).GetReplicaId())
	if r.leadership == nil || r.isRemoved || peer == nil || !peer.follower.resync.isQueued {
		return 0
	}
	state, output := &peer.follower.resync, r.ensureOutput()
	firstSent := len(output.Messages)
	if state.isQueued = false; state.isPaused && state.hasAnswered {
		state.isPaused = false
		// Raft takes the dropped appends for sent. This makes it continue after the last acknowledged entry.
		r.raw.ReportUnreachable(peer.Replica)
		r.stepRepair(&Message{Kind: Kind_KIND_HEARTBEAT_RESPONSE, From: peer.Replica, To: r.id, Term: r.term})
	} else {
		r.contactFollower(peer)
	}
	for _, sent := range output.Messages[firstSent:] {
		byteCount += sent.Message.SizeVT()
	}
	return byteCount
}

// hasQuorumWithout reports whether the shard can commit, and its leader hold a lease, without excluded.
func (r *Replica) hasQuorumWithout(excluded *peerState) bool {
	return r.hasLease() && r.state.Config.HasQuorum(func(member *shard.Member) bool {
		peer := r.findPeer(member.ReplicaId)
		return member.ReplicaId == r.id || peer != nil && peer != excluded && !peer.follower.resync.isPaused && r.env.Liveness.IsResponsive(peer.Node)
	})
}
