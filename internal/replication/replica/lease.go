package replica

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/lease"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

const (
	// revokeTimeout is how long after a round trip an unanswered Revoke ends the promise (rule 18).
	revokeTimeout = 600 * time.Millisecond
	// queuedRevokeTimeout replaces it while the Revoke is still queued behind other messages. Ending the promise
	// then would add the work of every other shard to that queue.
	queuedRevokeTimeout = 1200 * time.Millisecond
)

// leases holds the grants of a replica in both directions, and implements lease.Environment for them.
type leases struct {
	*core
	grantor    lease.Grantor
	holder     lease.Holder
	evaluation lease.Evaluation
	// evaluatedVersion is the holder's version at the last evaluation.
	evaluatedVersion uint64
	needsEvaluation  bool
}

func (s *leases) Now() mono.Time { return s.env.Now }

func (s *leases) SendLease(to lease.Peer, message lease.Message) {
	s.send(to, &Message{
		Kind: Kind_KIND_GRANT + Kind(message.Kind), Epoch: message.Epoch, Sequence: message.Sequence,
		Term: message.Term, FromLeader: message.FromLeader, Index: message.Index,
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
	return s.pollDeadline(firstSent.Add(queuedRevokeTimeout+s.env.Liveness.BaseRoundTrip(node))) || s.isRetryDue(node, firstSent, revokeTimeout)
}

func (s *leases) FindHeldNodeLease(node topology.NodeID, epoch uint64) *liveness.HeldNodeLease {
	return s.env.Liveness.FindHeldNodeLease(node, epoch)
}

func (s *leases) IsEpochOver(node topology.NodeID, epoch uint64, knownAt mono.Time) bool {
	return s.env.Liveness.IsEpochOver(node, epoch, knownAt)
}

func (r *Replica) stepLease(from lease.Peer, wire *Message) {
	message := lease.Message{
		Kind: lease.Kind(wire.Kind - Kind_KIND_GRANT), Epoch: wire.Epoch, Sequence: wire.Sequence,
		Term: wire.Term, FromLeader: wire.FromLeader, Index: wire.Index,
	}
	if message.Kind != lease.KindGrantAck && message.Kind != lease.KindRelease {
		r.leases.holder.Receive(&r.leases, from, message, r.term, r.leadership != nil)
		return
	}
	_, hadGrant := r.leases.grantor.FindAcknowledged(from.Replica, r.term)
	r.leases.grantor.Receive(&r.leases, from, message)
	if _, hasGrant := r.leases.grantor.FindAcknowledged(from.Replica, r.term); hasGrant != hadGrant {
		r.ensureOutput().IsChanged = true
	}
	isBound := r.leases.grantor.IsBoundTo(func(holder lease.Peer) bool { return holder == from })
	if peer := r.findPeer(from.Replica); peer != nil && r.leadership != nil && !isBound && r.leadership.isGrantee(from) && message.Kind == lease.KindRelease {
		// A reader that gives up its grant has lost track of this leader. It needs a heartbeat before another grant.
		peer.follower.noGrantUntil = max(peer.follower.noGrantUntil, r.env.Now.Add(resendInterval))
		r.requestContact(from.Replica)
	}
}

func (s *leases) process() {
	s.evaluate()
	if s.evaluation.NewestTerm == s.term {
		// Rule 19.
		s.holder.ReleaseOlderTerms(s, s.term)
		s.evaluate()
	}
	s.grantor.Resend(s)
	s.holder.Resend(s)
}

// releaseOlderTerms follows a membership entry or a snapshot.
func (s *leases) releaseOlderTerms() {
	s.holder.ReleaseOlderTerms(s, s.term)
	s.needsEvaluation = true
}

func (s *leases) dropAllGrants() {
	s.holder.Release(s, func(lease.Peer, uint64) bool { return true })
	s.grantor.Revoke(s, func(lease.Peer) bool { return true })
}

// evaluate brings the evaluation up to date.
func (s *leases) evaluate() {
	if !s.needsEvaluation && s.evaluatedVersion == s.holder.Version() && s.state.Index < s.evaluation.AwaitedIndex {
		return
	}
	s.needsEvaluation, s.evaluatedVersion = false, s.holder.Version()
	configs := []*shard.Config{s.state.Config}
	for _, entry := range s.unapplied {
		if entry.members != nil {
			configs = append(configs, entry.members)
		}
	}
	s.evaluation = s.holder.Evaluate(s, s.id, s.state.Index, configs)
}

// findLease returns the lease as of the last evaluation.
func (s *leases) findLease() lease.Lease {
	if s.isRemoved {
		return nil
	}
	return s.evaluation.FindLease(s.io.isInstalling)
}

func (s *leases) hasLease() bool { return s.findLease().IsValid(s.env.Now) }

// processRemoval releases the grants of a removed replica. A grantor that was removed too learns of that in no other way.
func (s *leases) processRemoval() {
	s.holder.Release(s, func(lease.Peer, uint64) bool { return true })
	s.holder.Resend(s)
	if s.mayBindGrantor() {
		s.scheduleWakeup(s.env.Now.Add(resendInterval))
	}
}

// mayBindGrantor reports whether a Release is unanswered by a node whose promise may still be in force.
func (s *leases) mayBindGrantor() bool {
	return s.holder.HasUnansweredRelease(func(node topology.NodeID) bool {
		silence := s.env.Liveness.SilentFor(node)
		return s.env.Liveness.IsResponsive(node) || silence > 0 && silence < 2*liveness.PromiseDuration
	})
}
