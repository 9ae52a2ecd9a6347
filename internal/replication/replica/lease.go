package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// revokeTimeout is how long after a round trip an unanswered Revoke ends the node lease (rule 18).
	revokeTimeout = 600 * time.Millisecond
	// queuedRevokeTimeout replaces it while the Revoke is still queued behind other messages. Ending the node lease
	// then would add the work of every other shard to that queue. idleRevokeTimeout applies while nothing waits for the release.
	queuedRevokeTimeout, idleRevokeTimeout = 1200 * time.Millisecond, 10 * time.Second
	// maxGrantQueueDelay is the queueing delay above which a leader issues no new read grant. Acknowledgements would soon be late.
	maxGrantQueueDelay = ackTimeout / 2
	// After a long pause, vote grants are confirmed within one to two times confirmationDelay, behind the node's backlog.
	confirmationDelay = 10 * time.Second
)

// leases holds the grants of a replica in both directions, and implements lease.Environment for them.
type leases struct {
	*core
	grantor    lease.Grantor
	holder     lease.Holder
	evaluation lease.Evaluation
	// evaluatedInput is what the evaluation is based on. needsEvaluation reports a change of a node lease or a configuration.
	evaluatedInput  evaluationInput
	needsEvaluation bool
	// mayVote reports that the replica is a voter in its applied or a later configuration.
	mayVote bool
	list    readerList
	lastAck sentAck
	// joinDeadline is when a replica that is still uninitialized gives up its read grants.
	joinDeadline mono.Time
}

type evaluationInput struct{ holderVersion, leaderTerm, appliedIndex, lastIndex uint64 }

func (s *leases) Now() mono.Time { return s.env.Now }

func (s *leases) SendLease(to lease.Peer, message lease.Message) {
	s.send(to, &Message{
		Kind: Kind_KIND_GRANT + Kind(message.Kind), Epoch: message.Epoch, Sequence: message.Sequence,
		Term: message.Term, IsReadGrant: message.Class == lease.ReadGrant, Index: message.Index,
	})
}

func (s *leases) IsResendDue(node topology.NodeID, lastSent mono.Time) bool {
	if !s.isRetryDue(node, lastSent, resendInterval) {
		return false
	}
	s.scheduleWakeup(s.env.Now.Add(resendInterval))
	return true
}

func (s *leases) IsRevokeOverdue(node topology.NodeID, firstSent mono.Time) bool {
	timeout := queuedRevokeTimeout
	if !s.AwaitsReleases() && s.env.Liveness.IsResponsive(node) {
		timeout = idleRevokeTimeout
	}
	return s.pollDeadline(s.skipPause(firstSent).Add(timeout+s.env.Liveness.BaseRoundTrip(node))) || s.IsProbeOverdue(node, firstSent)
}

// AwaitsReleases reports whether a revoked grant of this replica can now delay a commit, an election or a fence.
func (c *core) AwaitsReleases() bool {
	return c.leader == raft.None || c.lastIndex > c.commit || !c.IsInService()
}

func (s *leases) IsProbeOverdue(node topology.NodeID, firstSent mono.Time) bool {
	return s.isRetryDue(node, s.skipPause(firstSent), revokeTimeout)
}

func (s *leases) IsConfirmationDue(resumedAt mono.Time) bool {
	return s.pollDeadline(resumedAt.Add(confirmationDelay + time.Duration(uint64(s.shardID)%uint64(confirmationDelay))))
}

func (s *leases) IsDelayed(node topology.NodeID) bool {
	return s.env.Liveness.IsResponsive(node) && s.env.Liveness.RoundTrip(node) >= liveness.SilenceTimeout
}

func (s *leases) FindHeldNodeLease(node topology.NodeID, epoch uint64) *liveness.HeldNodeLease {
	return s.env.Liveness.FindHeldNodeLease(node, epoch)
}

func (s *leases) IsEpochOver(node topology.NodeID, epoch uint64, knownAt mono.Time) bool {
	return s.env.Liveness.IsEpochOver(node, epoch, knownAt)
}

func (r *Replica) stepLease(from lease.Peer, wire *Message) {
	s := &r.leases
	message := lease.Message{Kind: lease.Kind(wire.Kind - Kind_KIND_GRANT), Epoch: wire.Epoch, Sequence: wire.Sequence, Term: wire.Term, Index: wire.Index}
	if wire.IsReadGrant {
		message.Class = lease.ReadGrant
	}
	if message.Kind != lease.KindGrantAck && message.Kind != lease.KindRelease {
		s.holder.Receive(s, from, message, r.term, r.leadership != nil)
		return
	}
	_, hadGrant := s.grantor.FindAcknowledged(from.Replica)
	isRefused := s.grantor.Receive(s, from, message)
	if _, hasGrant := s.grantor.FindAcknowledged(from.Replica); hasGrant != hadGrant && r.leadership != nil {
		r.ensureOutput().IsChanged = true
	}
	if peer := r.findPeer(from.Replica); peer != nil && isRefused && wire.IsReadGrant {
		// The reader is out of service. A leader waits for its next response, and a follower tries again.
		if peer.noGrantUntil = max(peer.noGrantUntil, r.env.Now.Add(resendInterval)); peer.follower != nil {
			peer.follower.needsResponse = true
		}
	}
}

// grantRead reports whether it has issued a read grant to reader.
func (s *leases) grantRead(reader *peerState) bool {
	issuedLease := s.env.Liveness.FindIssuedNodeLease(reader.Node)
	return issuedLease != nil && s.pollDeadline(reader.noGrantUntil) && s.grantor.GrantRead(s, reader.Peer, issuedLease, s.lastIndex, s.lastTerm)
}

func (s *leases) process() {
	if s.role == raft.StateFollower && s.leader != raft.None && s.state.Term == s.term {
		// Rule 19. A follower that has missed the successor would otherwise keep following this replica.
		s.holder.ReleaseVoteGrants(s)
	}
	if !s.IsInitialized() {
		s.holder.Release(s, func(lease.Peer, lease.Class) bool { return s.pollDeadline(s.joinDeadline) })
	}
	s.evaluate()
	if s.role != raft.StateLeader {
		s.followReaderList()
		s.followCacheList()
	}
	s.grantor.Resend(s)
	s.holder.Resend(s)
}

// releaseRemovedGrantors releases the grants of replicas that are no longer members. One that has missed its removal forgets
// its leader when its grant is released, and then asks.
func (s *leases) releaseRemovedGrantors() {
	s.holder.Release(s, func(grantor lease.Peer, _ lease.Class) bool { return s.state.Config.HasRemoved(grantor.Replica) })
}

func (s *leases) dropVoteGrants() {
	s.holder.ReleaseVoteGrants(s)
	s.grantor.Revoke(s, lease.VoteGrant, func(lease.Peer) bool { return true })
}

// revokeSupersededVotes implements rule 19 for a candidate's entry of logTerm, which can prove that a later leader has
// existed. The former one may have been removed while this node was paused, and then sends no further Release.
func (s *leases) revokeSupersededVotes(logTerm uint64) {
	if logTerm > s.term {
		s.grantor.Revoke(s, lease.VoteGrant, func(lease.Peer) bool { return true })
	}
}

// evaluate brings the evaluation up to date.
func (s *leases) evaluate() {
	input := evaluationInput{holderVersion: s.holder.Version(), appliedIndex: s.state.Index, lastIndex: s.lastIndex}
	if s.role == raft.StateLeader {
		input.leaderTerm = s.term
	}
	if !s.evaluation.AwaitsEntry {
		s.evaluatedInput.appliedIndex, s.evaluatedInput.lastIndex = input.appliedIndex, input.lastIndex
	}
	if !s.needsEvaluation && s.evaluatedInput == input {
		return
	}
	state := lease.HolderState{
		Replica: s.id, LeaderTerm: input.leaderTerm, AppliedIndex: s.state.Index, AppliedTerm: s.state.Term,
		HasUnappliedEntry: s.hasUnappliedEntry, Configs: []*shard.Config{s.state.Config},
	}
	for _, entry := range s.unapplied {
		if entry.members != nil {
			state.Configs = append(state.Configs, entry.members)
		}
	}
	s.needsEvaluation, s.evaluatedInput = false, input
	s.evaluation, s.mayVote = s.holder.Evaluate(s, &state), state.HasVoter(s.id)
}

// findLease returns the lease as of the last evaluation.
func (s *leases) findLease() lease.Lease {
	if s.IsRemoved() || s.lacksPreciseTime() {
		return lease.Lease{}
	}
	return s.evaluation.FindLease(s.isInstalling())
}

func (s *leases) hasLease() bool { return s.findLease().IsValid(s.env.Now) }

// processRemoval releases the grants of a removed replica. A grantor that was removed too learns of that in no other way.
func (s *leases) processRemoval() {
	s.holder.Release(s, func(lease.Peer, lease.Class) bool { return true })
	s.holder.Resend(s)
	if s.grantor.IsBoundToAny(isCache) {
		s.grantor.Revoke(s, lease.ReadGrant, isCache)
		s.grantor.Resend(s)
	}
	if s.mayBindGrantor() {
		s.scheduleWakeup(s.env.Now.Add(resendInterval))
	}
}

// mayBindGrantor reports whether a Release is unanswered by a node whose node lease may still be in force.
func (s *leases) mayBindGrantor() bool {
	return s.holder.HasUnansweredRelease(func(node topology.NodeID) bool {
		silence := s.env.Liveness.SilentFor(node)
		return s.env.Liveness.IsResponsive(node) || silence > 0 && silence < 2*liveness.NodeLeaseDuration
	})
}
