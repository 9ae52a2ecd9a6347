package replica

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// A turn may send minTurnBytes of missed entries whatever room its round has, and one append at most maxTurnBytes.
	minTurnBytes, maxTurnBytes = 64 << 10, 4 << 20
	// heartbeatBytes is about the size of a message without entries.
	heartbeatBytes = 24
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
	// hasAnswered reports a response that follows every append sent so far.
	hasAnswered bool
	// isQueued reports that the host has the follower in its queue of priority.
	isQueued bool
	priority ResyncPriority
	// sentIndex is the last entry that a turn has sent and the follower has not acknowledged, or 0.
	sentIndex uint64
}

// pauseIfSilent stops the appends to a follower that is missing them, and notes when it is ready for a turn.
func (r *Replica) pauseIfSilent(peer *peerState) {
	f := &peer.follower
	if f.resync.sentIndex != 0 && f.acked >= f.resync.sentIndex {
		f.resync.hasAnswered, f.resync.sentIndex = true, 0
	}
	if f.acked == r.lastIndex {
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

// Resync gives the follower on node its turn, which may send about roomBytes. It returns an estimate of what it sent.
func (r *Replica) Resync(node topology.NodeID, roomBytes int) (byteCount int) {
	peer := r.findPeer(r.state.Config.FindNode(node).GetReplicaId())
	if r.leadership == nil || r.isRemoved || peer == nil || !peer.follower.resync.isQueued {
		return 0
	}
	state := &peer.follower.resync
	if state.isQueued = false; !state.isPaused || !state.hasAnswered {
		r.contactFollower(peer)
		return heartbeatBytes
	}
	previous := cmp.Or(peer.follower.acked, r.leadership.firstIndex-1)
	missedBytes, roomBytes := r.log.SizeBytesAfter(previous), max(roomBytes, minTurnBytes)
	// If a first attempt was in vain, Raft must search for the entry at which the logs agree.
	if isGuessWrong := peer.follower.acked == 0 && state.sentIndex != 0; missedBytes > roomBytes && !isGuessWrong {
		return heartbeatBytes + r.sendMissedEntries(peer, previous, min(roomBytes, maxTurnBytes))
	}
	state.isPaused, state.sentIndex = false, 0
	// Raft takes the dropped appends for sent. This makes it continue after the last acknowledged entry.
	r.accessRaft().ReportUnreachable(peer.Replica)
	r.stepRepair(&Message{Kind: Kind_KIND_HEARTBEAT_RESPONSE, From: peer.Replica, To: r.id, Term: r.term})
	return heartbeatBytes + missedBytes
}

// sendMissedEntries sends one append of the durable entries after previous, and leaves the follower paused. Raft would
// send up to maxInflightBytes once the first append is acknowledged.
func (r *Replica) sendMissedEntries(peer *peerState, previous uint64, maxBytes int) (byteCount int) {
	previousTerm, termErr := r.log.Term(previous)
	durableIndex, _ := r.log.LastIndex()
	entries, err := r.log.Entries(previous+1, durableIndex+1, uint64(maxBytes))
	if err = cmp.Or(termErr, err); err != nil {
		panic(err)
	}
	r.sendRaft(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), To: new(peer.Replica), Term: new(r.term), Commit: new(r.commit),
		Index: new(previous), LogTerm: new(previousTerm), Entries: entries,
	})
	state := &peer.follower.resync
	state.hasAnswered, state.sentIndex = false, previous+uint64(len(entries))
	return r.log.SizeBytesAfter(previous) - r.log.SizeBytesAfter(state.sentIndex)
}

// hasQuorumWithout reports whether the shard can commit, and its leader hold a lease, without excluded.
func (r *Replica) hasQuorumWithout(excluded *peerState) bool {
	return r.hasLease() && r.state.Config.HasQuorum(func(member *shard.Member) bool {
		peer := r.findPeer(member.ReplicaId)
		return member.ReplicaId == r.id || peer != nil && peer != excluded && !peer.follower.resync.isPaused && r.env.Liveness.IsResponsive(peer.Node)
	})
}
