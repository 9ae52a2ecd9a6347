package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
)

// IsLeaderOverdue reports whether the replica has known no leader for longer than a handoff takes.
func (r *Replica) IsLeaderOverdue() bool {
	return r.IsSuspendedLeader() || r.election.leaderlessSince != 0 && r.env.Now.Sub(r.election.leaderlessSince) >= leaderlessTimeout
}

// ElectionDuration returns how long a leader had known no leader, while a quorum was responsive, before it won.
func (r *Replica) ElectionDuration() time.Duration { return r.election.wonAfter }

// NeedsCampaignPermit reports whether the replica waits for PermitCampaign.
func (r *Replica) NeedsCampaignPermit() bool { return r.election.permit == permitRequested }

// PermitCampaign reports whether the replica still needs a permit. If so, Process must run again.
func (r *Replica) PermitCampaign() bool { return r.election.grantPermit() }

// processElection makes a replica that does not lead forget a leader without a grant, and campaign when that is due.
func (r *Replica) processElection() {
	r.retryTransferRequest()
	env := &r.leases
	if leader := r.leader; leader != raft.None {
		// Rules 19 and 20.
		r.leases.grantor.Revoke(env, lease.VoteGrant, func(holder lease.Peer) bool { return holder.Replica != leader })
		if !r.forgetUnboundLeader() {
			return
		}
	}
	if r.pollDeadline(r.election.leaderlessSince.Add(leaderlessTimeout)) {
		r.leases.dropVoteGrants()
	}
	if r.election.successorUntil != 0 {
		r.scheduleWakeup(r.election.successorUntil)
	}
	if !r.CanVote() || !r.isVoter() || !r.hasResponsiveQuorum() {
		r.election.electableSince = 0
		r.election.queryMembership()
		return
	}
	if r.election.electableSince == 0 {
		r.election.electableSince = r.env.Now
	}
	if r.election.isCampaignDue(r.hasWaitingRequest()) {
		r.campaign()
	}
	if r.election.permit == permitNone {
		r.election.queryMembership()
	}
}

// forgetUnboundLeader implements rule 20 for a follower, and reports whether no grant binds it to its leader.
func (r *Replica) forgetUnboundLeader() bool {
	if r.leases.grantor.IsBoundTo(lease.VoteGrant, r.leader) {
		return false
	}
	r.forgetLeader()
	r.leases.grantor.Probe(&r.leases, func(holder lease.Peer) bool { return !r.state.Config.FindReplica(holder.Replica).IsVoter() })
	return true
}

func (r *Replica) forgetLeader() {
	// Until the old leader's node fell silent, the shard had a leader.
	var silence time.Duration
	if peer := r.findPeer(r.leader); peer != nil {
		silence = min(r.env.Liveness.SilentFor(peer.Node), liveness.NodeLeaseDuration)
	}
	_ = r.syncRaft().ForgetLeader()
	r.drainReady()
	r.election.electableSince = r.env.Now.Add(-silence)
}

func (r *Replica) campaign() {
	e := &r.election
	e.recordCampaign(r.hasWaitingRequest())
	r.reportAppliedIndex()
	switch {
	case r.env.Host.MeasureApplyStall(r.shardID) >= liveness.SilenceTimeout:
		// It could not serve, and the term of a lost election would delay the other voters.
	case e.isFirst && r.role == raft.StateFollower && r.hasNodeLeasesWithQuorum():
		// A new shard has no leader to disturb, so its first election skips the pre-vote.
		r.stepLocal(r.peers[0].Replica, &Message{Kind: Kind_KIND_TIMEOUT_NOW})
	default:
		_ = r.syncRaft().Campaign()
		r.drainReady()
	}
	r.scheduleWakeup(e.campaignAt)
}

// stepTimeoutNow campaigns without a pre-vote. message.Reject reports that its sender has stepped down instead of handing off.
func (r *Replica) stepTimeoutNow(message *Message) {
	if !message.Reject {
		r.election.handoffTerm = message.Term + 1
	}
	if !message.Reject || r.env.Host.MeasureApplyStall(r.shardID) < liveness.SilenceTimeout {
		r.reportAppliedIndex()
		r.stepRaft(decodeMessage(message))
	}
}

// transferRequest is the vote request of a handoff's target. With more than three voters it needs the vote of a
// follower, which its grant binds until the former leader has stepped down (rule 25).
type transferRequest struct {
	from     lease.Peer
	message  *Message
	deadline mono.Time
}

// retryTransferRequest handles the request again, like a delayed message, once no grant forbids the vote.
func (r *Replica) retryTransferRequest() {
	request := r.election.transferRequest
	if request == nil || !r.leases.grantor.MayVoteFor(request.from.Replica) {
		return
	}
	if r.election.transferRequest = nil; r.env.Now < request.deadline {
		r.Step(request.from.Node, request.message)
	}
}

func (r *Replica) stepVoteRequest(from lease.Peer, message *Message) {
	r.leases.revokeSupersededVotes(message.LogTerm)
	if r.leadership != nil && message.LogTerm > r.term {
		// Rule 24. A later leader has existed, and may have replaced every voter that could report its term.
		r.leadership.stepDown()
	}
	e, now := &r.election, r.env.Now
	// Rules 3 and 17.
	if now < r.env.VotingStart || r.env.Liveness.FindIssuedNodeLease(from.Node) == nil {
		return
	}
	r.ensurePeer(from)
	if !message.IsTransfer {
		r.requestContact(from.Replica)
	}
	if r.leader != raft.None && r.leadership == nil && !message.IsTransfer {
		// In a mass failover a request can arrive before Process has seen the node lease end, and Raft would ignore it.
		r.forgetUnboundLeader()
	}
	r.stepCommitHint(message)
	needsFollowerVote := message.IsTransfer && len(r.state.Config.ListVoterNodes(0)) > shard.VoterCount
	if needsFollowerVote && !r.leases.grantor.MayVoteFor(from.Replica) {
		e.transferRequest = &transferRequest{from: from, message: message.CloneVT(), deadline: now.Add(transferTimeout)}
	}
	if !r.leases.grantor.MayVoteFor(from.Replica) || e.breakTie(message) {
		return
	}
	wasLeader := r.leadership != nil
	r.stepRaft(decodeMessage(message))
	if message.Kind == Kind_KIND_VOTE && r.role == raft.StatePreCandidate && r.vote == from.Replica {
		// The answers to this replica's own pre-vote would make it depose the candidate that it has just voted for.
		e.deferUntil = now.Add(campaignBackoff)
	}
	if needsFollowerVote && r.vote == from.Replica {
		r.leases.holder.ReleaseVoteGrants(&r.leases)
	}
	isDecidingVote := message.Kind == Kind_KIND_VOTE && message.Term == r.term && r.leader == raft.None &&
		r.state.Config.HasQuorum(func(member *shard.Member) bool { return member.ReplicaId == r.id || member.ReplicaId == from.Replica })
	if (isDecidingVote || wasLeader && message.IsTransfer) && r.vote == from.Replica {
		// Requests can travel to the successor right behind the vote that elects it.
		e.successorUntil = now.Add(leaderlessTimeout)
	}
}

func (r *Replica) stepPreVoteResponse(message *Message) {
	e, voter := &r.election, r.findPeer(message.From)
	// The vote of an impaired node would arrive after the election timeout, and each attempt would delay the voter that can win.
	isVoteTooLate := e.wasRefused && e.isInTieBreak(r.env.Now) && voter != nil && r.env.Liveness.IsImpaired(voter.Node)
	if (r.env.Now < e.deferUntil || isVoteTooLate) && !message.Reject {
		return
	}
	e.wasRefused = e.wasRefused || message.Reject && message.Term <= r.term
	term := r.term
	r.stepRaft(decodeMessage(message))
	if r.term > term && message.Reject {
		// Nobody has asked for this replica's vote in that term, so there is no election to wait for.
		r.election.campaignAt = r.env.Now
	}
	r.stepCommitHint(message)
}

// stepCommitHint implements rule 23. A candidate may count on a voter that has applied its own demotion, and the
// replica with the longest log may not know that it has become a voter.
func (r *Replica) stepCommitHint(message *Message) {
	if r.role == raft.StateCandidate && r.env.Now < r.election.campaignAt {
		return // The hint would end an election that is under way, and the next pre-vote brings it again.
	}
	hintIndex := message.MemberIndex
	if r.leader == raft.None && hintIndex > r.commit && r.hasUnappliedEntry(hintIndex, message.MemberTerm) {
		saved := r.election
		r.stepLocal(message.From, &Message{Kind: Kind_KIND_HEARTBEAT, Commit: hintIndex})
		r.forgetLeader()
		r.election = saved
	}
}
