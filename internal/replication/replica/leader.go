package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// ackTimeout is how long after a round trip a lease holder's acknowledgement is late, and grantPenalty how long it
	// then gets no grant (rule 18).
	ackTimeout   = 750 * time.Millisecond
	grantPenalty = 5 * time.Second
	// maxContactInterval bounds the backoff between heartbeats to a follower that is behind.
	maxContactInterval = 2 * time.Second
	// idleContactInterval replaces shorter intervals after an election, in a shard without a request for that long. In a
	// mass failover, its heartbeats would compete with the remaining elections.
	idleContactInterval = 1500 * time.Millisecond
	// maxExtensionCount bounds the repeats of a leader's first append, each of which carries all its entries again.
	maxExtensionCount = 3
	// stepDownTimeout is how long a leader stays one without a lease.
	stepDownTimeout = 2 * time.Second
	// applyTimeout is the stall of the apply worker after which a leader steps down, shortly before its lease would end
	// (rule 16). One that has not served in its term yet has less to lose, and uses firstApplyTimeout.
	applyTimeout, firstApplyTimeout = 1400 * time.Millisecond, time.Second
)

// leadership is the state of one term as the leader.
type leadership struct {
	// firstIndex is the leader's first entry of its term.
	firstIndex uint64
	// changeIndex is the last entry that may change the members or the settings.
	changeIndex uint64
	// abandonedIndex is the last entry whose proposal timed out.
	abandonedIndex uint64
	// proposedSettings are acted on before they are applied, since any grant is safe.
	proposedSettings *shard.Settings
	handoff          *handoff
	extensionCount   int
	// isRepairing is set during stepRepair.
	isRepairing bool
	// leaselessSince is 0 while the leader holds a lease.
	leaselessSince  mono.Time
	isMaintaining   bool
	lastMaintenance mono.Time
}

// follower is what a leader knows of a peer in its term.
type follower struct {
	// acked is the highest index that the peer has acknowledged, and stepped the highest that Raft was told (rule 6).
	acked, stepped  uint64
	commit, applied uint64
	// awaitedIndex is the last index as of awaitedSince, or 0 if the peer has acknowledged all entries.
	awaitedIndex uint64
	awaitedSince mono.Time
	// wasTimely reports that the previous awaitedIndex was acknowledged in time.
	wasTimely       bool
	wasCaughtUp     bool
	needsContact    bool
	unansweredCount uint8
	lastSent        mono.Time
	noGrantUntil    mono.Time
	resync          resync
}

func (r *Replica) beginLeadership() {
	r.leadership = &leadership{firstIndex: r.lastIndex, changeIndex: r.lastIndex}
	for _, peer := range r.peers {
		peer.follower = follower{}
	}
}

func (r *Replica) endLeadership(isSameTerm bool) {
	r.leadership = nil
	if isSameTerm {
		// No successor exists, and the followers elect none until their grants end.
		r.dropAllGrants()
	}
}

// extendFirstAppend sends new entries to the followers that have not answered in this term yet. Raft would wait for
// that answer, which adds a round trip to the writes that were waiting for the election.
func (r *Replica) extendFirstAppend() {
	if l := r.leadership; l.extensionCount < maxExtensionCount && r.commit < l.firstIndex {
		l.extensionCount++
		for _, peer := range r.peers {
			if peer.follower.acked == 0 {
				r.stepLocal(peer.Replica, &Message{Kind: Kind_KIND_HEARTBEAT_RESPONSE})
			}
		}
	}
}

func (r *Replica) isChanging() bool {
	l := r.leadership
	return l != nil && (l.handoff != nil || l.changeIndex > r.state.Index || r.summary.isJoint)
}

func (r *Replica) canChange() bool { return r.leadership != nil && !r.isRemoved && !r.isChanging() }

func (r *Replica) processLeadership() {
	l := r.leadership
	if l.changeIndex <= r.state.Index {
		l.proposedSettings = nil
		if r.summary.isJoint {
			r.leaveJoint()
		}
	}
	r.proposeQueued()
	r.processHandoff()
	r.updateGrants()
	r.stepWithheldAcks()
	replicatedIndex := r.commit
	for _, peer := range r.peers {
		if peer.isMember {
			r.processFollower(peer)
			replicatedIndex = min(replicatedIndex, peer.follower.acked)
		}
	}
	r.replicatedIndex = max(r.replicatedIndex, replicatedIndex)
	r.scheduleMaintenance()
	if r.isUnableToApply() || r.isCutOff() {
		r.stepDown()
	}
}

func (r *Replica) stepFromFollower(message *Message) {
	peer := r.findPeer(message.From)
	if r.leadership == nil || message.Term != r.term || peer == nil {
		// A response of another term only matters for its term. An acknowledgement never bypasses rule 6.
		if message.Term > r.term {
			r.stepRaft(decodeMessage(message))
		}
		return
	}
	f := &peer.follower
	f.resync.hasAnswered = f.resync.hasAnswered || message.Kind == Kind_KIND_HEARTBEAT_RESPONSE
	if !message.IsCatchingUp {
		f.unansweredCount = 0
	}
	// A restarted follower has a lower commit index than before.
	f.commit, f.applied = message.Commit, message.Commit-min(message.ApplyLag, message.Commit)
	if message.Kind == Kind_KIND_HEARTBEAT_RESPONSE || message.Reject {
		if message.Kind == Kind_KIND_HEARTBEAT_RESPONSE && !message.IsCatchingUp {
			// If Raft waits for a snapshot, the request or the acknowledgement was lost.
			r.accessRaft().ReportSnapshot(peer.Replica, raft.SnapshotFailure)
		}
		if !f.resync.isPaused {
			r.stepRepair(message)
		}
		return
	}
	if message.Index > r.lastIndex {
		return
	}
	r.recordAck(peer, message.Index)
	message.Index = min(message.Index, r.computeAckLimit())
	isDeferred := r.deferAck(peer, message.Index)
	if f.stepped = max(f.stepped, message.Index); !isDeferred {
		r.stepRaft(decodeMessageInto(&r.env.stepped, message))
	}
}

// stepRepair steps a response after which even an empty append probes for lost entries.
func (r *Replica) stepRepair(response *Message) {
	l := r.leadership
	l.isRepairing = true
	r.stepRaft(decodeMessage(response))
	l.isRepairing = false
}

func (r *Replica) recordAck(peer *peerState, index uint64) {
	f := &peer.follower
	f.acked = max(f.acked, index)
	if f.awaitedIndex != 0 && f.acked >= f.awaitedIndex {
		f.wasTimely, f.awaitedIndex = r.env.Now < r.computeAckDeadline(peer), 0
	}
}

func (r *Replica) computeAckDeadline(peer *peerState) mono.Time {
	return peer.follower.awaitedSince.Add(ackTimeout + r.env.Liveness.BaseRoundTrip(peer.Node))
}

// computeAckLimit implements rule 6: no entry commits before every holder that binds this leader has it.
func (r *Replica) computeAckLimit() uint64 {
	return max(r.commit, r.grantor.ComputeCommitLimit(r.lastIndex, func(replica uint64) uint64 {
		if peer := r.findPeer(replica); peer != nil {
			return peer.follower.acked
		}
		return 0
	}))
}

func (r *Replica) stepWithheldAcks() {
	for _, peer := range r.peers {
		f := &peer.follower
		if f.stepped == f.acked {
			continue
		}
		if index := min(f.acked, r.computeAckLimit()); index > f.stepped {
			f.stepped = index
			r.stepLocal(peer.Replica, &Message{Kind: Kind_KIND_APPEND_RESPONSE, Index: index})
		}
	}
}

func (r *Replica) isCaughtUp(peer *peerState) bool {
	f := &peer.follower
	if f.acked == 0 || !r.env.Liveness.IsResponsive(peer.Node) {
		return false
	}
	// A distant follower of a busy shard never reaches the commit index, so timely acknowledgements count too.
	isLate := f.awaitedIndex != 0 && r.env.Now >= r.computeAckDeadline(peer)
	return f.acked == r.lastIndex || !isLate && (f.acked >= r.commit || f.wasTimely)
}

// Progress implements shard.Host.Progress.
func (r *Replica) Progress(node topology.NodeID) shard.Progress {
	peer := r.findPeer(r.state.Config.FindNode(node).GetReplicaId())
	if r.leadership == nil || peer == nil {
		return shard.Progress{}
	}
	_, hasGrant := r.grantor.FindAcknowledged(peer.Replica, r.term)
	return shard.Progress{IsCaughtUp: r.isCaughtUp(peer), HasGrant: hasGrant}
}

// isGrantee reports whether the leader wants peer to hold a lease.
func (r *Replica) isGrantee(peer lease.Peer) bool {
	l := r.leadership
	if l.handoff != nil {
		return peer.Replica == l.handoff.target
	}
	settings := l.proposedSettings
	if settings == nil && r.summary.hasReaders {
		settings = r.state.Config.Settings
	}
	return slices.Contains(settings.GetReaderNodes(), uint64(peer.Node)) && r.state.Config.FindReplica(peer.Replica).IsVoter()
}

// updateGrants implements the leader's part of rules 14, 18 and 19.
func (r *Replica) updateGrants() {
	env := r.leaseEnvironment()
	r.grantor.Revoke(env, func(holder lease.Peer) bool {
		peer := r.findPeer(holder.Replica)
		if peer == nil || !r.isGrantee(holder) {
			return true
		}
		r.awaitAck(peer)
		if peer.follower.awaitedIndex == 0 || !r.hasReached(r.computeAckDeadline(peer)) {
			return false
		}
		peer.follower.noGrantUntil = r.env.Now.Add(grantPenalty)
		return true
	})
	for _, peer := range r.peers {
		if !r.isGrantee(peer.Peer) || !r.isCaughtUp(peer) || !r.hasReached(peer.follower.noGrantUntil) {
			continue
		}
		if promise := r.env.Liveness.FindIssuedNodeLease(peer.Node); promise != nil {
			if r.grantor.Grant(env, peer.Peer, promise, r.term, true, r.lastIndex) && peer.follower.commit < r.commit {
				r.sendHeartbeat(peer)
			}
		}
	}
}

func (r *Replica) awaitAck(peer *peerState) {
	if f := &peer.follower; f.awaitedIndex == 0 && f.acked < r.lastIndex {
		f.awaitedIndex, f.awaitedSince = r.lastIndex, r.env.Now
	}
}

// processFollower sends a heartbeat to a follower that lacks something. A shard whose followers have confirmed its
// log, its commit index and their grants sends nothing and has no timer (rule 24).
func (r *Replica) processFollower(peer *peerState) {
	f := &peer.follower
	r.awaitAck(peer)
	if isCaughtUp := r.isCaughtUp(peer); isCaughtUp != f.wasCaughtUp {
		f.wasCaughtUp = isCaughtUp
		r.ensureOutput().IsChanged = true
	}
	if r.pauseIfSilent(peer); f.resync.isPaused && f.resync.hasAnswered {
		r.requestResync(peer)
		return
	}
	hasGrant := func() bool { return r.holder.HasGrant(r.leaseEnvironment(), peer.Replica, r.term) }
	if f.acked == r.lastIndex && f.commit >= r.commit && hasGrant() && !f.needsContact {
		return
	}
	interval := min(resendInterval<<(f.unansweredCount/2), maxContactInterval)
	if f.needsContact && f.unansweredCount == 0 {
		interval = 0
	} else if r.lastIndex == r.leadership.firstIndex && r.env.Now.Sub(r.lastActive) > idleContactInterval {
		interval = max(interval, idleContactInterval)
	}
	switch {
	case !r.isRetryDue(peer.Node, f.lastSent, interval):
	case f.resync.isPaused || !hasGrant():
		r.requestResync(peer)
	case !r.deferIfCongested(peer.Node):
		r.contactFollower(peer)
		r.hasReached(r.env.Now.Add(resendInterval))
	}
}

func (r *Replica) contactFollower(peer *peerState) {
	peer.follower.unansweredCount = min(peer.follower.unansweredCount+1, 8)
	r.sendHeartbeat(peer)
}

// canOmit reports whether message is for a paused follower, or only announces a commit to one that serves nothing. The
// latter learns the commit index from the next append, or from a heartbeat if the shard goes idle.
func (r *Replica) canOmit(message *raftpb.Message) bool {
	l, peer := r.leadership, r.findPeer(message.GetTo())
	if l == nil || peer == nil {
		return false
	}
	if isPaused := peer.follower.resync.isPaused; isPaused || len(message.Entries) > 0 || l.isRepairing {
		return isPaused
	}
	return !r.needsCommitIndex(peer)
}

// needsCommitIndex reports whether peer must learn of each commit at once.
func (r *Replica) needsCommitIndex(peer *peerState) bool {
	l := r.leadership
	changeIndex := l.changeIndex
	if changeIndex == l.firstIndex {
		changeIndex-- // That entry is empty.
	}
	return peer.follower.acked == 0 || peer.follower.commit < changeIndex || r.isGrantee(peer.Peer) ||
		r.grantor.IsBoundTo(func(holder lease.Peer) bool { return holder == peer.Peer })
}

func (r *Replica) sendHeartbeat(peer *peerState) {
	message := r.env.spareMessages.take()
	message.Kind, message.Term, message.Commit = Kind_KIND_HEARTBEAT, r.term, min(peer.follower.acked, r.commit)
	r.sendToFollower(peer, message)
}

func (r *Replica) sendToFollower(peer *peerState, message *Message) {
	peer.follower.lastSent, peer.follower.needsContact = r.env.Now, false
	message.ReplicationLag = message.Commit - min(r.replicatedIndex, message.Commit)
	if r.leadership != nil && peer.follower.acked < r.leadership.changeIndex {
		r.nameVoters(peer, message)
	}
	r.send(peer.Peer, message)
}

// requestContact makes a leader send a heartbeat to a replica that seems not to know it.
func (r *Replica) requestContact(replica uint64) {
	if peer := r.findPeer(replica); peer != nil && r.leadership != nil {
		peer.follower.needsContact, peer.follower.unansweredCount = true, 0
	}
}

// announceTruncation lets the followers of a shard that has gone idle discard their logs too.
func (r *Replica) announceTruncation() {
	if r.leadership != nil {
		for _, peer := range r.peers {
			r.sendHeartbeat(peer)
		}
	}
}

// isUnableToApply reports whether committed entries wait for a stalled apply worker. Stepping down then spares the
// followers the wait for their promises to end.
func (r *Replica) isUnableToApply() bool {
	if r.state.Index >= r.commit {
		return false
	}
	timeout := applyTimeout
	if r.state.Index < r.leadership.firstIndex {
		timeout = firstApplyTimeout
	}
	return r.hasReached(r.env.Now.Add(timeout - r.env.Liveness.MeasureApplyStall(r.env.Now)))
}

// isCutOff reports whether the leader has had no lease for stepDownTimeout, and cannot reach a quorum.
func (r *Replica) isCutOff() bool {
	l := r.leadership
	if r.evaluateLease(); r.hasLease() {
		l.leaselessSince = 0
		return false
	}
	if l.leaselessSince == 0 {
		l.leaselessSince = r.env.Now
	}
	return r.hasReached(l.leaselessSince.Add(stepDownTimeout)) && !r.hasResponsiveQuorum()
}

func (r *Replica) stepDown() {
	// Two election timeouts without a response fail the library's quorum check.
	for r.leadership != nil {
		r.accessRaft().Tick()
		r.drainReady()
	}
}
