package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// leaderlessTimeout is how long a replica keeps its grants without a leader (rule 20).
	leaderlessTimeout = 750 * time.Millisecond
	// A pre-vote is repeated after minCampaignInterval to maxCampaignInterval, and a real election after
	// minElectionTimeout to maxElectionTimeout (rule 21).
	minCampaignInterval = 100 * time.Millisecond
	maxCampaignInterval = 250 * time.Millisecond
	minElectionTimeout  = 750 * time.Millisecond
	maxElectionTimeout  = time.Second
	// tieBreakDuration and deferenceDuration are the periods of rule 22.
	tieBreakDuration  = 4 * time.Second
	deferenceDuration = 500 * time.Millisecond
	// rankDelay lets the voter that would win a tie campaign alone first.
	rankDelay = 200 * time.Millisecond
	// firstElectionDelay is how long the other voters of a new shard leave the election to its first one.
	firstElectionDelay = 1500 * time.Millisecond
)

// campaignPermit is the host's consent to the next campaign of a shard without a waiting request.
type campaignPermit uint8

const (
	permitNone campaignPermit = iota
	permitRequested
	permitGranted
	// permitReturned means that congestion kept the replica from using its permit. It asks again when that has ended.
	permitReturned
)

// election is the state of a replica that does not lead.
type election struct {
	// leaderlessSince is when the replica lost its leader, or 0 while it has one.
	leaderlessSince mono.Time
	// electableSince is the same, but counts only while a quorum is responsive.
	electableSince mono.Time
	termSince      mono.Time
	campaignAt     mono.Time
	permit         campaignPermit
	// firstPermitAt is when the replica could first campaign. Permits are paced, so that can be long after leaderlessSince.
	firstPermitAt mono.Time
	lastCampaign  mono.Time
	lastInquiry   mono.Time
	deferUntil    mono.Time
	// successorUntil is how long the candidate of a handoff is reported as the leader.
	successorUntil mono.Time
	// isFirst marks the voter that starts a new shard's first election.
	isFirst bool
	// yieldsToFirst marks the other voters of a new shard, while they leave the election to that one.
	yieldsToFirst bool
	// wonAfter is set while the replica leads: the time from electableSince to its victory.
	wonAfter time.Duration
}

// isInTieBreak reports whether rule 22 applies. The wait for the first permit does not count against its period.
func (e *election) isInTieBreak(now mono.Time) bool {
	return e.firstPermitAt == 0 && e.permit == permitRequested || now.Sub(max(e.leaderlessSince, e.termSince, e.firstPermitAt)) < tieBreakDuration
}

// votingStart returns when the promises of this node's previous boot have certainly expired (rule 3).
func (r *Replica) votingStart() mono.Time { return r.env.StartedAt.Add(liveness.PromiseDuration) }

// IsLeaderOverdue reports whether the replica has known no leader for longer than a handoff takes.
func (r *Replica) IsLeaderOverdue() bool {
	return r.election.leaderlessSince != 0 && r.env.Now.Sub(r.election.leaderlessSince) >= leaderlessTimeout
}

// ElectionDuration returns how long a leader had known no leader, while a quorum was responsive, before it won.
func (r *Replica) ElectionDuration() time.Duration { return r.election.wonAfter }

func (r *Replica) prepareFirstElection() {
	r.lastActive = r.env.Now
	r.election.isFirst = r.state.Config.Members[0].ReplicaId == r.id
	if !r.election.isFirst {
		r.election.campaignAt, r.election.yieldsToFirst = max(r.env.Now, r.votingStart()).Add(firstElectionDelay), true
	}
	for _, peer := range r.peers {
		r.send(peer.Peer, &Message{Kind: Kind_KIND_CREATE, Config: r.state.Config})
	}
}

// recordElectionState follows a change of term, role or leader.
func (r *Replica) recordElectionState(oldTerm, oldLeader uint64) {
	e, now := &r.election, r.env.Now
	if r.leader != raft.None {
		// Only the winner can tell. Another voter may just have been unable to hear a working leader.
		var wonAfter time.Duration
		if r.leader == r.id && e.electableSince != 0 {
			wonAfter = now.Sub(e.electableSince)
			r.env.MaxLeaderless = max(r.env.MaxLeaderless, wonAfter)
		}
		*e = election{wonAfter: wonAfter}
		return
	}
	if oldLeader != raft.None {
		e.leaderlessSince, e.campaignAt = now, now.Add(r.computeRankDelay(oldLeader))
	}
	if r.term != oldTerm {
		e.termSince, e.campaignAt = now, now.Add(r.drawDuration(minElectionTimeout, maxElectionTimeout))
		e.isFirst, e.yieldsToFirst, e.successorUntil = false, false, 0
	}
}

func (r *Replica) computeRankDelay(oldLeader uint64) time.Duration {
	if slices.ContainsFunc(r.state.Config.GetMembers(), func(member *shard.Member) bool {
		return member.ReplicaId < r.id && member.ReplicaId != oldLeader && member.IsVoter() && r.env.Liveness.IsResponsive(member.Node())
	}) {
		return rankDelay
	}
	return 0
}

// processElection runs while the replica does not lead.
func (r *Replica) processElection() {
	env := r.leaseEnvironment()
	if leader := r.leader; leader != raft.None {
		// Rules 19 and 20.
		r.grantor.Revoke(env, func(holder lease.Peer) bool { return holder.Replica != leader })
		if !r.forgetUnboundLeader() {
			return
		}
	}
	if r.hasReached(r.election.leaderlessSince.Add(leaderlessTimeout)) {
		r.dropAllGrants()
	}
	if r.election.successorUntil != 0 {
		r.hasReached(r.election.successorUntil)
	}
	if !r.isVoter() || !r.hasResponsiveQuorum() {
		r.election.electableSince = 0
		r.queryMembership()
		return
	}
	if r.election.electableSince == 0 {
		r.election.electableSince = r.env.Now
	}
	if r.isCampaignDue() {
		r.campaign()
	}
	if r.election.permit == permitNone {
		r.queryMembership()
	}
}

// forgetUnboundLeader implements rule 20 for a follower, and reports whether no grant binds it to its leader.
func (r *Replica) forgetUnboundLeader() bool {
	leader := r.leader
	if r.grantor.IsBoundTo(func(holder lease.Peer) bool { return holder.Replica == leader }) {
		return false
	}
	r.forgetLeader()
	return true
}

func (r *Replica) forgetLeader() {
	// Until the old leader's node fell silent, the shard had a leader.
	var silence time.Duration
	if peer := r.findPeer(r.leader); peer != nil {
		silence = min(r.env.Liveness.SilentFor(peer.Node), liveness.PromiseDuration)
	}
	_ = r.accessRaft().ForgetLeader()
	r.drainReady()
	r.election.electableSince = r.env.Now.Add(-silence)
}

func (r *Replica) isCampaignDue() bool {
	e := &r.election
	if first := r.state.Config.Members[0]; e.yieldsToFirst && r.isUnableToLead(first.Node()) {
		e.campaignAt, e.yieldsToFirst = min(e.campaignAt, r.env.Now.Add(r.computeRankDelay(first.ReplicaId))), false
	}
	if r.io.isInstalling || r.io.pendingWriteCount > 0 || !r.hasReached(max(e.campaignAt, e.deferUntil, r.votingStart())) {
		return false
	}
	// One voter whose queues are clear is reason enough: the other may be unable to receive.
	switch {
	case r.hasWaitingRequest():
	case !r.hasResponsiveVoter(func(node topology.NodeID) bool { return !r.deferIfCongested(node) }):
		e.permit = permitReturned
		return false
	case e.permit != permitGranted:
		e.permit = permitRequested
		return false
	}
	return r.hasResponsiveVoter(func(node topology.NodeID) bool { return r.isRetryDue(node, e.lastCampaign, 0) })
}

func (r *Replica) hasResponsiveVoter(matches func(topology.NodeID) bool) bool {
	return slices.ContainsFunc(r.peers, func(peer *peerState) bool {
		return r.state.Config.FindReplica(peer.Replica).IsVoter() && r.env.Liveness.IsResponsive(peer.Node) && matches(peer.Node)
	})
}

// NeedsCampaignPermit reports whether the replica waits for PermitCampaign.
func (r *Replica) NeedsCampaignPermit() bool { return r.election.permit == permitRequested }

// PermitCampaign reports whether the replica still needs a permit. If so, Process must run again.
func (r *Replica) PermitCampaign() bool {
	e := &r.election
	e.firstPermitAt = cmp.Or(e.firstPermitAt, r.env.Now)
	if !r.NeedsCampaignPermit() || r.env.Now < max(e.campaignAt, e.deferUntil) {
		e.permit = permitNone
		return false
	}
	e.permit = permitGranted
	return true
}

// isUnableToLead reports whether node is silent, or has had time to ask for a promise and has not (rule 16).
func (r *Replica) isUnableToLead(node topology.NodeID) bool {
	monitor := r.env.Liveness
	return monitor.SilentFor(node) > 0 || monitor.FindIssuedNodeLease(node) == nil && r.hasReached(r.election.leaderlessSince.Add(liveness.SilenceTimeout))
}

func (r *Replica) campaign() {
	e, now := &r.election, r.env.Now
	e.firstPermitAt, e.lastCampaign, e.permit = cmp.Or(e.firstPermitAt, now), now, permitNone
	// After a long time without success, attempts slow down to about one a second.
	backoff := min(max(now.Sub(max(e.electableSince, e.firstPermitAt))-tieBreakDuration, 0)/4, time.Second)
	e.campaignAt = now.Add(r.drawDuration(minCampaignInterval, maxCampaignInterval) + backoff)
	switch {
	case r.env.Liveness.IsApplyStalled():
		// It could not serve, and the term of a lost election would delay the other voters.
	case e.isFirst && r.role == raft.StateFollower && r.isSupportedByQuorum():
		// A new shard has no leader to disturb, so its first election skips the pre-vote.
		r.stepLocal(r.peers[0].Replica, &Message{Kind: Kind_KIND_TIMEOUT_NOW})
	default:
		_ = r.accessRaft().Campaign()
		r.drainReady()
	}
	r.hasReached(e.campaignAt)
}

// isSupportedByQuorum reports whether promises are exchanged with a quorum, so that rule 17 lets a request pass.
func (r *Replica) isSupportedByQuorum() bool {
	return r.state.Config.HasQuorum(func(member *shard.Member) bool {
		return member.ReplicaId == r.id || r.env.Liveness.FindIssuedNodeLease(member.Node()) != nil
	})
}

func (r *Replica) stepVoteRequest(from lease.Peer, message *Message) {
	e, now := &r.election, r.env.Now
	// Rules 3 and 17.
	if now < r.votingStart() || r.env.Liveness.FindIssuedNodeLease(from.Node) == nil {
		return
	}
	r.ensurePeer(from)
	if !message.IsTransfer {
		r.requestContact(from.Replica)
	}
	if r.leader != raft.None && r.leadership == nil && !message.IsTransfer {
		// In a mass failover a request can arrive before Process has seen the promise end, and Raft would ignore it.
		r.forgetUnboundLeader()
	}
	r.stepCommitHint(message)
	// Rule 5.
	if r.grantor.IsBoundTo(func(holder lease.Peer) bool { return holder.Replica != from.Replica }) {
		return
	}
	// Rule 22.
	if r.leader == raft.None && e.isInTieBreak(now) && message.Term > r.term {
		isEqual := message.LogTerm == r.lastTerm && message.Index == r.lastIndex
		if isEqual && r.role == raft.StatePreCandidate && message.Kind == Kind_KIND_PRE_VOTE && from.Replica > r.id {
			return
		}
		if message.LogTerm > r.lastTerm || message.LogTerm == r.lastTerm && message.Index >= r.lastIndex {
			e.deferUntil = now.Add(deferenceDuration)
		}
	}
	wasLeader := r.leadership != nil
	r.stepRaft(decodeMessage(message))
	if wasLeader && message.IsTransfer && r.vote == from.Replica {
		// Requests can travel to the successor right behind the vote that elects it.
		e.successorUntil = now.Add(leaderlessTimeout)
	}
}

func (r *Replica) stepPreVoteResponse(message *Message) {
	if r.env.Now < r.election.deferUntil && !message.Reject {
		return
	}
	r.stepRaft(decodeMessage(message))
	r.stepCommitHint(message)
}

// stepCommitHint implements rule 23. A candidate may count on a voter that has applied its own demotion, and the
// replica with the longest log may not know that it has become a voter.
func (r *Replica) stepCommitHint(message *Message) {
	hintIndex := message.MemberIndex
	hinted := r.findUnapplied(hintIndex)
	if r.leader == raft.None && hintIndex > r.commit && hinted != nil && hinted.term == message.MemberTerm {
		saved := r.election
		r.stepLocal(message.From, &Message{Kind: Kind_KIND_HEARTBEAT, Commit: hintIndex})
		r.forgetLeader()
		r.election = saved
	}
}
