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

// leaseEnvironment implements lease.Environment.
type leaseEnvironment Replica

func (r *Replica) leaseEnvironment() *leaseEnvironment { return (*leaseEnvironment)(r) }

func (e *leaseEnvironment) Now() mono.Time { return e.env.Now }

func (e *leaseEnvironment) SendLease(to lease.Peer, message lease.Message) {
	(*Replica)(e).send(to, &Message{
		Kind: Kind_KIND_GRANT + Kind(message.Kind), Epoch: message.Epoch, Sequence: message.Sequence,
		Term: message.Term, FromLeader: message.FromLeader, Index: message.Index,
	})
}

func (e *leaseEnvironment) IsResendDue(node topology.NodeID, lastSent mono.Time) bool {
	r := (*Replica)(e)
	if !r.isRetryDue(node, lastSent, resendInterval) {
		return false
	}
	r.hasReached(r.env.Now.Add(resendInterval))
	return true
}

func (e *leaseEnvironment) IsRevokeOverdue(node topology.NodeID, firstSent mono.Time) bool {
	r := (*Replica)(e)
	return r.hasReached(firstSent.Add(queuedRevokeTimeout+r.env.Liveness.BaseRoundTrip(node))) || r.isRetryDue(node, firstSent, revokeTimeout)
}

func (e *leaseEnvironment) FindHeldNodeLease(node topology.NodeID, epoch uint64) *liveness.HeldNodeLease {
	return e.env.Liveness.FindHeldNodeLease(node, epoch)
}

func (e *leaseEnvironment) IsEpochOver(node topology.NodeID, epoch uint64, knownAt mono.Time) bool {
	return e.env.Liveness.IsEpochOver(node, epoch, knownAt)
}

func (r *Replica) stepLease(from lease.Peer, wire *Message) {
	message := lease.Message{
		Kind: lease.Kind(wire.Kind - Kind_KIND_GRANT), Epoch: wire.Epoch, Sequence: wire.Sequence,
		Term: wire.Term, FromLeader: wire.FromLeader, Index: wire.Index,
	}
	if message.Kind != lease.KindGrantAck && message.Kind != lease.KindRelease {
		r.holder.Receive(r.leaseEnvironment(), from, message, r.term, r.leadership != nil)
		return
	}
	_, hadGrant := r.grantor.FindAcknowledged(from.Replica, r.term)
	r.grantor.Receive(r.leaseEnvironment(), from, message)
	if _, hasGrant := r.grantor.FindAcknowledged(from.Replica, r.term); hasGrant != hadGrant {
		r.ensureOutput().IsChanged = true
	}
	isBound := r.grantor.IsBoundTo(func(holder lease.Peer) bool { return holder == from })
	if peer := r.findPeer(from.Replica); peer != nil && r.leadership != nil && !isBound && r.isGrantee(from) && message.Kind == lease.KindRelease {
		// A reader that gives up its grant has lost track of this leader. It needs a heartbeat before another grant.
		peer.follower.noGrantUntil = max(peer.follower.noGrantUntil, r.env.Now.Add(resendInterval))
		r.requestContact(from.Replica)
	}
}

func (r *Replica) processLease() {
	env := r.leaseEnvironment()
	r.evaluateLease()
	if r.evaluation.NewestTerm == r.term {
		// Rule 19.
		r.holder.Release(env, r.isOlderTerm)
		r.evaluateLease()
	}
	r.grantor.Resend(env)
	r.holder.Resend(env)
}

func (r *Replica) isOlderTerm(_ lease.Peer, term uint64) bool { return term < r.term }

// releaseOlderTerms implements rule 10.
func (r *Replica) releaseOlderTerms() {
	r.holder.Release(r.leaseEnvironment(), r.isOlderTerm)
	r.needsEvaluation = true
}

func (r *Replica) dropAllGrants() {
	r.holder.Release(r.leaseEnvironment(), func(lease.Peer, uint64) bool { return true })
	r.grantor.Revoke(r.leaseEnvironment(), func(lease.Peer) bool { return true })
}

// evaluateLease brings the evaluation up to date.
func (r *Replica) evaluateLease() {
	if !r.needsEvaluation && r.evaluatedVersion == r.holder.Version() && r.state.Index < r.evaluation.AwaitedIndex {
		return
	}
	r.needsEvaluation, r.evaluatedVersion = false, r.holder.Version()
	configs := []*shard.Config{r.state.Config}
	for _, entry := range r.unapplied {
		if entry.members != nil {
			configs = append(configs, entry.members)
		}
	}
	r.evaluation = r.holder.Evaluate(r.leaseEnvironment(), r.id, r.state.Index, configs)
}

// findLease returns the lease as of the last evaluation, with rule 11 (d).
func (r *Replica) findLease() lease.Lease {
	if r.io.isInstalling || r.isRemoved {
		return nil
	}
	return r.evaluation.Lease
}

func (r *Replica) hasLease() bool { return r.findLease().IsValid(r.env.Now) }
