package lease

import (
	"math"
	"slices"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
)

// This file holds the safety rules of docs/internals/leases.md, in the order of their numbers. test/mutation removes
// each of them, and requires a stale read.

// Rule 1, promise. A renewing heartbeat extends the grantor's promise, and one that has expired is never extended.
// liveness.Monitor does that for all shards of a node at once.

// Rule 2, validity. A holder relies on a grant only while liveness.HeldNodeLease proves that its promise holds.
func isValid(env Environment, grant heldGrant, now mono.Time) bool {
	held := env.FindHeldNodeLease(grant.grantor.Node, grant.message.Epoch)
	return held != nil && held.IsValid(now)
}

// ComputeVotingStart is rule 3, restart. A node that started at startedAt has forgotten its grants, so it neither
// votes nor campaigns before the promises of its previous boot have expired.
func ComputeVotingStart(startedAt mono.Time) mono.Time {
	return startedAt.Add(liveness.PromiseDuration)
}

// Rule 4, grant. A grant binds its grantor in every term, until its promise ends or the holder releases it.
func (g *issuedGrant) isBinding() bool { return !g.promise.HasEnded() }

func (g *issuedGrant) isEndedBy(release Message) bool { return release.Sequence >= g.message.Sequence }

// MayVoteFor is rule 5, vote restriction. A grantor ignores every candidate other than its holder.
func (g *Grantor) MayVoteFor(candidate uint64) bool {
	return !g.IsBoundTo(func(holder Peer) bool { return holder.Replica != candidate })
}

// ComputeCommitLimit is rule 6, commit restriction. It returns the lowest index that a binding holder has
// acknowledged in the leader's term, at most limit. No later entry may commit.
func (g *Grantor) ComputeCommitLimit(limit uint64, findAcked func(replica uint64) uint64) uint64 {
	for index := range g.grants {
		if grant := &g.grants[index]; grant.isBinding() {
			limit = min(limit, findAcked(grant.holder.Replica))
		}
	}
	return limit
}

// Rule 7, accept. A holder accepts only a grant of its current term that it has not released, and a follower's grant
// only while it leads.
func (h *Holder) mayAccept(grant heldGrant, term uint64, isLeader bool) bool {
	return grant.message.Term == term && !h.isReleased(grant) && (isLeader || grant.message.FromLeader)
}

// Rule 8, release. Holder.release drops a grant before it says so, and remembers its sequence until the epoch is over.
func (h *Holder) isReleased(grant heldGrant) bool {
	record := h.findRelease(grant.grantor, grant.message.Epoch)
	return record != nil && grant.message.Sequence <= record.sequence
}

// RecordVote is rule 9, holder's vote. From before a vote for candidate is sent, each existing set needs its grant.
func (h *Holder) RecordVote(candidate uint64) {
	for index := range h.sets {
		if set := &h.sets[index]; !slices.Contains(set.required, candidate) {
			set.required = append(set.required, candidate)
			h.version++
		}
	}
}

// ReleaseOlderTerms is rule 10, member change. A holder calls it when it applies a membership entry or installs a
// snapshot, because a leader of a later term may have been elected by voters that it no longer knows.
func (h *Holder) ReleaseOlderTerms(env Environment, currentTerm uint64) {
	h.Release(env, func(_ Peer, term uint64) bool { return term < currentTerm })
}

// Rule 11, lease. A valid grant is usable once the holder has applied its index.
func (g *heldGrant) isCovered(appliedIndex uint64) bool { return g.message.Index <= appliedIndex }

// Usable grants of one set are a lease if their grantors and self include (a) the term's leader, (b) the candidates of
// rule 9, and (c) a quorum of each of configs.
func (s *grantSet) isSufficient(self uint64, grants []heldGrant, configs []*shard.Config) bool {
	includes := func(replica uint64) bool {
		return replica == self || slices.ContainsFunc(grants, func(grant heldGrant) bool { return grant.grantor.Replica == replica })
	}
	includesLeader := s.wasLeader || slices.ContainsFunc(grants, func(grant heldGrant) bool { return grant.message.FromLeader })
	if !includesLeader {
		return false
	}
	for _, replica := range s.required {
		if !includes(replica) {
			return false
		}
	}
	for _, config := range configs {
		if !config.HasQuorum(func(member *shard.Member) bool { return includes(member.ReplicaId) }) {
			return false
		}
	}
	return true
}

// FindLease is rule 11 (d). A holder has no lease while it installs a snapshot, which replaces the configurations
// in its log before its records.
func (e *Evaluation) FindLease(isInstalling bool) Lease {
	if isInstalling {
		return nil
	}
	return e.lease
}

// FindWaitIndex is rule 12, read. Under a lease, a read waits for the last unapplied entry that can change its reply,
// but at most for visibleLimit. findLastConflict and the result are 0 if there is no such entry.
func FindWaitIndex(appliedIndex, visibleLimit uint64, findLastConflict func() uint64) uint64 {
	if visibleLimit <= appliedIndex {
		return 0
	}
	return min(findLastConflict(), visibleLimit)
}

// ComputeVisibleLimit returns the highest index that any replica may have applied. A leader knows it once firstIndex,
// its first entry of the term, has committed. For other holders it is math.MaxUint64.
func ComputeVisibleLimit(commitIndex, firstIndex uint64) uint64 {
	if commitIndex < firstIndex {
		return math.MaxUint64
	}
	return commitIndex
}

// Rule 13, log view. An entry counts for rules 11 and 12 before it is acknowledged. replica.Replica.Process publishes
// its ReadState before it returns any message.
