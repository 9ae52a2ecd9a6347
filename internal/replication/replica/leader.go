package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// ackTimeout is how long after a round trip a lease holder's acknowledgement is late, and grantPenalty how long it
	// then gets no grant (rule 18).
	ackTimeout   = 750 * time.Millisecond
	grantPenalty = 5 * time.Second
	// maxGrantPenalty bounds a repeated penalty, which starts again after a holder has been timely for that long.
	maxGrantPenalty = 8 * grantPenalty
	// maxReaderPenalty replaces that bound for a member, so that its reads are soon local again after a fault.
	maxReaderPenalty = 4 * grantPenalty
	// maxContactInterval bounds the backoff between heartbeats to a follower that is behind.
	maxContactInterval = 2 * time.Second
	// idleContactInterval replaces shorter intervals after an election, in a shard without a request for that long. In a
	// mass failover, its heartbeats would compete with the remaining elections.
	idleContactInterval = 1500 * time.Millisecond
	// maxExtensionCount bounds the repeats of a leader's first append, each of which carries all its entries again.
	maxExtensionCount = 3
	// applyTimeout is the stall of the apply worker after which a leader steps down, shortly before its lease would end
	// (rule 16). One that has not served in its term yet has less to lose, and uses firstApplyTimeout.
	applyTimeout, firstApplyTimeout = 1400 * time.Millisecond, time.Second
)

// driver is what a leadership needs of its Replica. Raft's output concerns all parts, so only the Replica steps it.
type driver interface {
	stepRaft(message *raftpb.Message)
	stepFastPath(message *raftpb.Message) bool
	stepLocal(from uint64, message *Message)
	drainReady()
	sendRaft(message *raftpb.Message)
	submitLogWrite(write *LogWrite)
	proposeQueued()
	hasWaitingReads() bool
	abandonRequests(firstIndex uint64)
}

// leadership is one term as the leader: it tracks the followers, grants to readers and hands off.
type leadership struct {
	*core
	leases *leases
	driver driver
	// firstIndex is the leader's first entry of its term.
	firstIndex uint64
	// isEstablished reports that this entry is durable, and with it the term and the write sequences of the voters. Until then, the
	// leader sends nothing to its followers and is not reported, so that after a crash the election has had no effect (rule 21).
	isEstablished bool
	// changeIndex is the last entry that may change the members or the settings.
	changeIndex uint64
	// abandonedIndex is the last entry whose proposal timed out.
	abandonedIndex uint64
	// proposedSettings are acted on before they are applied, since any grant is safe.
	proposedSettings *shard.Settings
	// removedNodes holds the learners that the entry at changeIndex removes. They lose their grants meanwhile.
	removedNodes []topology.NodeID
	// returningNodes is the argument of SetReturningHolders.
	returningNodes []topology.NodeID
	// prefetchIndex is the lowest state that the learners of the entry at changeIndex fetch, or 0. The log must reach it.
	prefetchIndex uint64
	// newVoter is set from the end of a swap until that voter has had the time to grant to the readers.
	newVoter *peerState
	// requiredListVersion is the version of the reader list that every voter must confirm.
	requiredListVersion uint64
	handoff             *handoff
	extensionCount      int
	// isRepairing is set during stepRepair.
	isRepairing bool
	// leaselessSince is 0 while the leader holds a lease.
	leaselessSince  mono.Time
	isSuspended     bool
	isMaintaining   bool
	lastMaintenance mono.Time
	// addedTimerCount is the result of the next TakeTimerEstimate.
	addedTimerCount int
	// countedUntil is the time up to which this term's entries have counted Command.ElapsedMs.
	countedUntil mono.Time
	// lastTimestampMs is the shard's timestamp after the last entry of the log.
	lastTimestampMs int64
	// Until unsharedPopWindowEnd, other shards take no share of the window of pops. Until fullPopWindowEnd, a pop gets the work limit of
	// other writes. Both outlast the instants without requests.
	unsharedPopWindowEnd, fullPopWindowEnd mono.Time
	// resetIndex is the last entry with Command.ResetsTime that may be unapplied.
	resetIndex  uint64
	conditional conditionalCommits
	visibility  visibilityTimes
	// subscriptions holds the caches, and those that were closed recently.
	subscriptions []*subscription
	// The first usedFollowerCount of inlineFollowers are those of the peers at the start of the term.
	usedFollowerCount int
	inlineFollowers   [inlinePeerCount]follower
}

func (l *leadership) allocateFollower() *follower {
	if l.usedFollowerCount == inlinePeerCount {
		return &follower{}
	}
	l.usedFollowerCount++
	return &l.inlineFollowers[l.usedFollowerCount-1]
}

// follower is what a leader knows of a peer in its term.
type follower struct {
	// ack is the peer's highest acknowledgement, and stepped the highest index that Raft was told.
	ack         lease.Ack
	stepped     uint64
	listVersion uint64
	// delayed holds the appends that wait for appendDelay, in order.
	delayed     []delayedAppend
	appendDelay time.Duration
	// sentIndex is the last entry of the last append that has left that queue.
	sentIndex uint64
	// tailIndex is the last entry that sendLogTail has sent, or 0 once Raft has taken over.
	tailIndex       uint64
	commit, applied uint64
	// workBytes is the peer's last reported State.WorkBytes.
	workBytes uint64
	// awaitedIndex is the last index as of awaitedSince, or 0 if the peer has acknowledged all entries.
	awaitedIndex uint64
	awaitedSince mono.Time
	// wasTimely reports that the previous awaitedIndex was acknowledged in time.
	wasTimely bool
	// isPipelined reports that Raft has got an acknowledgement of the whole log since its last repair, so its next append waits for none.
	isPipelined bool
	// isReplicating and isRaftVoter are what adoptProgress has last read from Raft.
	isReplicating, isRaftVoter bool
	wasCaughtUp                bool
	needsContact               bool
	// needsResponse reports that the peer has refused a read grant since its last response.
	needsResponse   bool
	unansweredCount uint8
	lastSent        mono.Time
	// penalty is how long the peer has got no read grant after it was last late, until penalizedUntil.
	penalty        time.Duration
	penalizedUntil mono.Time
	resync         resync
}

// extendFirstAppend sends new entries to the followers that have not answered in this term yet. Raft would wait for
// that answer, which adds a round trip to the writes that were waiting for the election.
func (l *leadership) extendFirstAppend() {
	if l.extensionCount < maxExtensionCount && l.commit < l.firstIndex {
		l.extensionCount++
		for _, peer := range l.peers {
			if peer.follower.ack.Index == 0 {
				l.driver.stepLocal(peer.Replica, &Message{Kind: Kind_KIND_HEARTBEAT_RESPONSE})
			}
		}
	}
}

// recordDurableEntries establishes the leadership if entries end with one of its term.
func (l *leadership) recordDurableEntries(entries []*raftpb.Entry) {
	if !l.isEstablished && len(entries) > 0 && entries[len(entries)-1].GetTerm() == l.term {
		l.isEstablished = true
		l.leases.inviteListedCaches()
	}
}

func (l *leadership) process() {
	switch {
	case !l.isEstablished:
		l.driver.proposeQueued()
	case !l.isSuspended || l.hasResponsiveQuorum():
		l.replicateLog()
	default:
		l.closeSubscriptions(func(*subscription) bool { return true }, false)
		l.leases.grantor.Revoke(l.leases, lease.ReadGrant, isCache)
	}
	if l.isUnableToApply() || l.isIsolated() || l.isTooSlow() {
		l.resignLeadership()
	}
}

func (l *leadership) replicateLog() {
	if l.changeIndex <= l.state.Index {
		l.finishChange()
	}
	l.driver.proposeQueued()
	l.processHandoff()
	l.handOffIfUnableToServe()
	l.processSubscriptions()
	l.updateGrants()
	l.stepWithheldAcks()
	replicatedIndex := cmp.Or(l.prefetchIndex, l.commit)
	for _, peer := range l.peers {
		if peer.isMember {
			l.processFollower(peer)
			replicatedIndex = min(replicatedIndex, peer.follower.ack.Index)
		}
	}
	l.replicatedIndex = max(l.replicatedIndex, replicatedIndex)
	l.sendConditionalCommit()
	l.adjustVisibilitySlack()
	l.scheduleMaintenance()
}

// stepResponse handles a follower's response of the current term.
func (l *leadership) stepResponse(peer *peerState, message *Message) {
	f := peer.follower
	f.resync.hasAnswered = f.resync.hasAnswered || message.Kind == Kind_KIND_HEARTBEAT_RESPONSE
	l.isSuspended = l.isSuspended && !l.hasResponsiveQuorum()
	if !message.IsCatchingUp {
		f.unansweredCount = 0
	}
	if message.HasReadConflict {
		l.recordReadConflict()
	}
	// A restarted follower has a lower commit index than before, and no reader list.
	f.listVersion, f.needsResponse = message.ListVersion, false
	f.commit, f.applied, f.workBytes = message.Commit, message.Commit-min(message.ApplyLag, message.Commit), message.WorkBytes
	if message.Kind == Kind_KIND_HEARTBEAT_RESPONSE && l.isSettled(peer) {
		return
	}
	if message.Kind == Kind_KIND_HEARTBEAT_RESPONSE || message.Reject {
		if message.Kind == Kind_KIND_HEARTBEAT_RESPONSE && !message.IsCatchingUp && (!l.isOnFastPath() || !f.isReplicating) {
			// If Raft waits for a snapshot, the request or the acknowledgement was lost.
			l.syncRaft().ReportSnapshot(peer.Replica, raft.SnapshotFailure)
		}
		if !f.resync.isPaused {
			l.stepRepair(message)
		}
		return
	}
	if message.Index > l.lastIndex {
		return
	}
	l.recordAck(peer, message)
	if l.isSettled(peer) {
		return
	}
	message.Index = min(message.Index, l.computeAckLimit(peer))
	f.stepped, f.isPipelined = max(f.stepped, message.Index), f.isPipelined || message.Index == l.lastIndex
	l.driver.stepRaft(decodeMessageInto(&l.env.stepped, message))
}

// stepRepair steps a response after which even an empty append probes for lost entries.
func (l *leadership) stepRepair(response *Message) {
	l.isRepairing, l.findPeer(response.From).follower.isPipelined = true, false
	l.driver.stepRaft(decodeMessage(response))
	l.isRepairing = false
}

func (l *leadership) isCaughtUp(peer *peerState) bool {
	f := peer.follower
	if f.ack.Index == 0 || !l.env.Liveness.IsResponsive(peer.Node) {
		return false
	}
	// A distant follower of a busy shard never reaches the commit index, so timely acknowledgements count too.
	isLate := f.awaitedIndex != 0 && l.env.Now >= l.computeAckDeadline(peer)
	return f.ack.Index == l.lastIndex || !isLate && !f.resync.isPaused && (f.ack.Index >= l.commit || f.wasTimely)
}

// processFollower sends a heartbeat to a follower that lacks something. A shard whose followers have confirmed its
// log, its commit index and their grants sends nothing and has no timer (rule 24).
func (l *leadership) processFollower(peer *peerState) {
	f := peer.follower
	l.sendDelayedAppends(peer)
	l.awaitAck(peer)
	if f.tailIndex != 0 {
		l.sendLogTail(peer)
	}
	if isCaughtUp := l.isCaughtUp(peer); isCaughtUp != f.wasCaughtUp {
		f.wasCaughtUp = isCaughtUp
		l.ensureOutput().IsChanged = true
	}
	l.pauseIfSilent(peer)
	if f.resync.isPaused && f.resync.hasAnswered {
		l.requestResync(peer)
		return
	}
	// An acknowledgement that a holder limits may have been replaced by one that was lost.
	isAcked := f.ack.Index == l.lastIndex && max(f.stepped, l.commit) == l.lastIndex
	hasGrant := func() bool { return l.leases.holder.HasVoteGrant(l.leases, peer.Replica, l.term) }
	isCurrent := isAcked && f.commit >= l.commit && !f.needsContact && !f.needsResponse && !l.lacksReaderList(peer)
	// After a pause of this node, the next response to a node heartbeat usually makes the grants of all shards valid again.
	if isCurrent && (hasGrant() || !l.pollDeadline(l.env.Liveness.FindPauseEnd(l.env.Now).Add(liveness.SilenceTimeout))) {
		return
	}
	interval := min(resendInterval<<(f.unansweredCount/2), maxContactInterval)
	if f.needsContact && f.unansweredCount == 0 {
		interval = 0
	} else if l.lastIndex == l.firstIndex && l.env.Now.Sub(l.lastActive) > idleContactInterval {
		interval = max(interval, idleContactInterval)
	}
	switch {
	case !l.isRetryDue(peer.Node, f.lastSent, interval):
	case f.resync.isPaused || !hasGrant():
		l.requestResync(peer)
	case l.handoff != nil || !l.deferIfCongested(peer.Node):
		l.contactFollower(peer)
		l.scheduleWakeup(l.env.Now.Add(resendInterval))
	}
}

func (l *leadership) contactFollower(peer *peerState) {
	peer.follower.unansweredCount = min(peer.follower.unansweredCount+1, 8)
	l.sendHeartbeat(peer)
}

// canOmit reports whether message is for a paused follower, or only announces a commit to one that serves nothing. The
// latter learns the commit index from the next append, or from a heartbeat if the shard goes idle.
func (l *leadership) canOmit(message *raftpb.Message) bool {
	peer := l.findPeer(message.GetTo())
	if peer == nil {
		return false
	}
	if isPaused := peer.follower.resync.isPaused; isPaused || len(message.Entries) > 0 || l.isRepairing {
		return isPaused
	}
	return !l.needsCommitIndex(peer)
}

// needsCommitIndex reports whether peer must learn of each commit at once.
func (l *leadership) needsCommitIndex(peer *peerState) bool {
	changeIndex := l.changeIndex
	if changeIndex == l.firstIndex {
		changeIndex-- // That entry is empty.
	}
	return peer.follower.ack.Index == 0 || peer.follower.commit < changeIndex || l.isGrantee(peer) ||
		l.leases.grantor.IsBoundTo(lease.ReadGrant, peer.Replica)
}

func (l *leadership) sendHeartbeat(peer *peerState) {
	message := l.env.spareMessages.take()
	message.Kind, message.Term, message.Commit = Kind_KIND_HEARTBEAT, l.term, min(peer.follower.ack.Index, l.commit)
	l.sendToFollower(peer, message)
}

func (l *leadership) sendToFollower(peer *peerState, message *Message) {
	if !l.isEstablished {
		return
	}
	peer.follower.lastSent, peer.follower.needsContact = l.env.Now, false
	if len(message.Entries) > 0 {
		peer.follower.sentIndex = message.Index + uint64(len(message.Entries))
	}
	message.ReplicationLag = message.Commit - min(l.replicatedIndex, message.Commit)
	if peer.follower.ack.Index < l.changeIndex {
		l.nameVoters(peer, message)
	}
	if list := &l.leases.list; list.term == message.Term && (peer.follower.listVersion < list.version || message.Kind == Kind_KIND_HEARTBEAT) {
		message.ListVersion, message.Holders, message.Caches = list.version, list.replicas, list.caches
	}
	l.send(peer.Peer, message)
}

// announceTruncation lets the followers of a shard that has gone idle discard their logs too.
func (l *leadership) announceTruncation() {
	for _, peer := range l.peers {
		l.sendHeartbeat(peer)
	}
}

// isUnableToApply reports whether committed entries wait for a stalled apply worker. Stepping down then spares the
// followers the wait for their node leases to end.
func (l *leadership) isUnableToApply() bool {
	if l.state.Index >= l.commit {
		return false
	}
	timeout := applyTimeout
	if l.state.Index < l.firstIndex {
		timeout = firstApplyTimeout
	}
	return l.pollDeadline(l.env.Now.Add(timeout - l.env.Host.MeasureApplyStall(l.shardID)))
}

// resignLeadership steps down. Under a lease no other leader exists, so a voter with the whole log may skip the pre-vote.
func (l *leadership) resignLeadership() {
	index := slices.IndexFunc(l.peers, func(peer *peerState) bool {
		return l.state.Config.FindReplica(peer.Replica).GetRole() == shard.Role_ROLE_VOTER && peer.isMember &&
			peer.follower.ack.Index == l.lastIndex && l.isCaughtUp(peer) && l.isViableSuccessor(peer.Node)
	})
	hasLease := l.leases.hasLease()
	l.stepDown()
	if index >= 0 && hasLease {
		l.send(l.peers[index].Peer, &Message{Kind: Kind_KIND_TIMEOUT_NOW, Term: l.term, Index: l.lastIndex, Reject: true})
		l.driver.abandonRequests(0) // Their senders repeat them at the successor, instead of waiting for a timeout.
	}
}

func (l *leadership) stepDown() {
	// Two election timeouts without a response fail the library's quorum check.
	for l.role == raft.StateLeader {
		l.syncRaft().Tick()
		l.driver.drainReady()
	}
}

func (l *leadership) sendSnapshotRequest(peer *peerState, term uint64) {
	config := l.state.Config
	// The state must be within reach of the log, and its configuration must contain the receiver.
	minIndex := max(l.log.StartIndex(), config.MemberIndex)
	l.sendToFollower(peer, &Message{Kind: Kind_KIND_SNAPSHOT, Term: term, Index: minIndex, Config: config.WithTermEpoch(l.appliedTermEpoch())})
}
