package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// A call of Resync may send minResyncBytes of missed entries whatever the budget of its round, and one append at most maxResyncBytes,
	// or maxInflightBytes if the follower blocks commits.
	minResyncBytes, maxResyncBytes = 64 << 10, 4 << 20
	// The acknowledgement of such a follower raises the budget to at most maxBudgetGrowth times its append, and to no more
	// than the bytes that take maxRaisedBudgetDelay at that append's rate.
	maxBudgetGrowth, maxRaisedBudgetDelay = 4, 60 * time.Millisecond
	// heartbeatBytes is about the size of a message without entries.
	heartbeatBytes = 24
)

// resync is a leader's record of a follower that has lost its grant or missed entries. When a node returns, that is
// true of all its replicas at once, so they are queued.
type resync struct {
	// isPaused reports that the follower has missed entries, and gets no append until Resync.
	isPaused bool
	// hasFlooded reports that isFloodingLink has caused the pause.
	hasFlooded bool
	// hasAnswered reports a response that follows every append sent so far.
	hasAnswered bool
	// hasRemoteReads reports that a read has passed through the leader's event loop during the pause.
	hasRemoteReads bool
	// hasRemainder reports that the last append has not reached the end of the durable log. Once one has, the follower must
	// answer before the next, or a steady stream of writes would keep it paused.
	hasRemainder bool
	// isQueued reports that the host has the follower in its queue of priority.
	isQueued bool
	priority ResyncPriority
	// readsPerHour is what the follower's node expects of its users, or 0.
	readsPerHour uint32
	// sentIndex is the last entry that Resync has sent and the follower has not acknowledged, or 0.
	sentIndex uint64
	// appends holds the unacknowledged appends since the last repeat, in order.
	appends []resyncAppend
}

// resyncAppend is an append of missed entries. Its byteCount is 0 for a repeat, whose acknowledgement could be the original's.
type resyncAppend struct {
	lastIndex uint64
	byteCount int
	sentAt    mono.Time
}

// pauseIfSilent stops the appends to a follower that is missing them or whose link they flood, and records when it is ready for Resync.
func (l *leadership) pauseIfSilent(peer *peerState) {
	f := peer.follower
	for ; len(f.resync.appends) > 0 && f.ack.Index >= f.resync.appends[0].lastIndex; f.resync.appends = f.resync.appends[1:] {
		l.raiseResyncBudget(peer, f.resync.appends[0])
	}
	if f.resync.sentIndex != 0 && f.ack.Index >= f.resync.sentIndex {
		f.resync.hasAnswered, f.resync.sentIndex, f.resync.appends = true, 0, nil
	}
	isFlooding := l.isFloodingLink(peer)
	if f.resync.hasFlooded = isFlooding || f.resync.hasFlooded && f.resync.isPaused; isFlooding || f.ack.Index < l.lastIndex && l.env.Liveness.SilentFor(peer.Node) > 0 {
		f.resync.isPaused, f.resync.hasAnswered = true, false
	}
	if l.canPipelineResync(peer) {
		l.requestResync(peer)
	}
}

// isFloodingLink reports whether committed entries have waited for twice ackTimeout on the link to a follower that no commit
// needs. No write window counts those, so their queue would grow, and no other message to that node would arrive in time.
func (l *leadership) isFloodingLink(peer *peerState) bool {
	f := peer.follower
	return !f.resync.isPaused && f.ack.Index != 0 && f.ack.Index < l.commit && f.awaitedIndex != 0 && l.env.Now >= l.computeAckDeadline(peer).Add(ackTimeout) &&
		!l.env.Links.IsDelivered(peer.Node, f.awaitedSince) && l.hasQuorumWithout(peer)
}

// canPipelineResync reports whether the next missed entries may follow unacknowledged ones. With one append per round trip,
// a follower would never overtake faster writes. After a lost append, it becomes false within ackTimeout, and a heartbeat
// then leads to a repeat.
func (l *leadership) canPipelineResync(peer *peerState) bool {
	state, ackIndex := &peer.follower.resync, peer.follower.ack.Index
	if len(state.appends) == 0 || state.hasAnswered || ackIndex == 0 || !state.hasRemainder && !l.isBlockingCommits(peer) {
		return false
	}
	inFlightBytes := 0
	for _, sent := range state.appends {
		inFlightBytes += sent.byteCount
	}
	firstIndex, _ := l.log.FirstIndex()
	durableIndex, _ := l.log.LastIndex()
	return firstIndex <= state.sentIndex+1 && state.sentIndex < durableIndex && inFlightBytes < maxInflightBytes &&
		l.env.Now.Sub(state.appends[0].sentAt) < l.env.Liveness.BaseRoundTrip(peer.Node)+ackTimeout
}

// raiseResyncBudget measures the acknowledged append of peer. The echo that sizes a round cannot justify as fast a growth,
// because it can be that of an earlier batch of the same millisecond.
func (l *leadership) raiseResyncBudget(peer *peerState, acknowledged resyncAppend) {
	if peer.follower.ack.Index == acknowledged.lastIndex && l.isBlockingCommits(peer) {
		delay := max(l.env.Now.Sub(acknowledged.sentAt)-l.env.Liveness.BaseRoundTrip(peer.Node), 1)
		growth := min(float64(maxRaisedBudgetDelay)/float64(delay), maxBudgetGrowth)
		l.env.Links.RaiseResyncBudget(peer.Node, min(int(growth*float64(acknowledged.byteCount)), maxInflightBytes))
	}
}

// isBlockingCommits reports whether peer is a paused voter without which the shard cannot commit.
func (l *leadership) isBlockingCommits(peer *peerState) bool {
	return peer.follower.resync.isPaused && l.state.Config.FindReplica(peer.Replica).IsVoter() && !l.hasQuorumWithout(peer)
}

// requestResync queues a follower for its next step, or moves it ahead.
func (l *leadership) requestResync(peer *peerState) {
	state := &peer.follower.resync
	if priority := l.rankResync(peer); l.env.Liveness.IsResponsive(peer.Node) && (!state.isQueued || priority < state.priority) {
		state.isQueued, state.priority = true, priority
		l.env.Links.QueueResync(l.shardID, peer.Node, priority)
	}
}

// Resync sends the queued follower on node about budgetBytes of what it has missed. It returns an estimate of what it sent.
func (r *Replica) Resync(node topology.NodeID, budgetBytes int) (byteCount int) {
	peer := r.findPeer(r.state.Config.FindNode(node).GetReplicaId())
	if r.leadership == nil || r.IsRemoved() || peer == nil || !peer.follower.resync.isQueued {
		return 0
	}
	return r.leadership.resyncFollower(peer, budgetBytes)
}

func (l *leadership) resyncFollower(peer *peerState, budgetBytes int) (byteCount int) {
	state := &peer.follower.resync
	budgetBytes = max(budgetBytes, minResyncBytes)
	if state.isQueued = false; l.canPipelineResync(peer) {
		return heartbeatBytes + l.sendMissedEntries(peer, state.sentIndex, budgetBytes)
	}
	if !state.isPaused || !state.hasAnswered {
		l.contactFollower(peer)
		return heartbeatBytes
	}
	previous := cmp.Or(peer.follower.ack.Index, l.firstIndex-1)
	missedBytes := l.log.SizeBytesAfter(previous)
	// If a first attempt has failed, Raft must search for the entry at which the logs agree.
	if isGuessWrong := peer.follower.ack.Index == 0 && state.sentIndex != 0; missedBytes > budgetBytes && !isGuessWrong {
		return heartbeatBytes + l.sendMissedEntries(peer, previous, budgetBytes)
	}
	state.isPaused, state.sentIndex, state.appends = false, 0, nil
	// Raft takes the dropped appends for sent. This makes it continue after the last acknowledged entry.
	l.syncRaft().ReportUnreachable(peer.Replica)
	l.stepRepair(&Message{Kind: Kind_KIND_HEARTBEAT_RESPONSE, From: peer.Replica, To: l.id, Term: l.term})
	return heartbeatBytes + missedBytes
}

// sendMissedEntries sends one append of the durable entries after previous, and leaves the follower paused. Raft would
// send up to maxInflightBytes once the first append is acknowledged.
func (l *leadership) sendMissedEntries(peer *peerState, previous uint64, budgetBytes int) (byteCount int) {
	// A budget grows by at most half of what was sent. If it were rounded down to whole entries, it would never pass one.
	meanEntryBytes := l.log.SizeBytesAfter(previous) / int(l.lastIndex-previous)
	maxBytes := maxResyncBytes
	if l.isBlockingCommits(peer) {
		maxBytes = maxInflightBytes
	}
	message := l.buildAppend(peer, previous, min(budgetBytes+meanEntryBytes*2/3, maxBytes))
	if message == nil {
		return 0
	}
	l.driver.sendRaft(message)
	state := &peer.follower.resync
	isRepeat := state.sentIndex > previous
	state.hasAnswered, state.sentIndex = false, previous+uint64(len(message.Entries))
	durableIndex, _ := l.log.LastIndex()
	state.hasRemainder = state.sentIndex < durableIndex
	byteCount = l.log.SizeBytesAfter(previous) - l.log.SizeBytesAfter(state.sentIndex)
	sent := resyncAppend{lastIndex: state.sentIndex, byteCount: byteCount, sentAt: l.env.Now}
	if isRepeat {
		sent.byteCount, state.appends = 0, nil
	}
	state.appends = append(state.appends, sent)
	return byteCount
}

// buildAppend returns an append of up to maxBytes of the durable entries after previous, or nil if the log is unreadable.
func (l *leadership) buildAppend(peer *peerState, previous uint64, maxBytes int) *raftpb.Message {
	previousTerm, termErr := l.log.Term(previous)
	durableIndex, _ := l.log.LastIndex()
	entries, err := l.log.Entries(previous+1, durableIndex+1, uint64(maxBytes))
	if err = cmp.Or(termErr, err); err != nil {
		l.failLogRead(err)
		return nil
	}
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), To: new(peer.Replica), Term: new(l.term), Commit: new(l.commit),
		Index: new(previous), LogTerm: new(previousTerm), Entries: entries,
	}
}

// isQuorumPaused reports whether every quorum includes a paused follower.
func (l *leadership) isQuorumPaused() bool {
	isPaused := func(peer *peerState) bool { return peer != nil && peer.follower.resync.isPaused }
	return slices.ContainsFunc(l.peers, isPaused) &&
		!l.state.Config.HasQuorum(func(member *shard.Member) bool { return !isPaused(l.findPeer(member.ReplicaId)) })
}

// hasQuorumWithout reports whether the shard can commit, and its leader hold a lease, without excluded.
func (l *leadership) hasQuorumWithout(excluded *peerState) bool {
	return l.leases.hasLease() && l.state.Config.HasQuorum(func(member *shard.Member) bool {
		peer := l.findPeer(member.ReplicaId)
		return member.ReplicaId == l.id || peer != nil && peer != excluded && !peer.follower.resync.isPaused && l.env.Liveness.IsResponsive(peer.Node)
	})
}
