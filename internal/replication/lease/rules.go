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

// Rule 1, node lease. A renewing heartbeat extends the grantor's node lease, and one that has expired is never extended.
// liveness.Monitor does that for all shards of a node at once.

// Rule 2, validity. A holder relies on a grant only while liveness.HeldNodeLease proves that its node lease holds.
func isValid(env Environment, grant heldGrant, now mono.Time) bool {
	held := env.FindHeldNodeLease(grant.grantor.Node, grant.message.Epoch)
	return held != nil && held.IsValid(now)
}

// ComputeVotingStart is rule 3, restart. A node that started at startedAt has forgotten its grants, so it neither
// votes nor campaigns before the node leases of its previous boot have expired. A new node id has had no grants.
func ComputeVotingStart(startedAt mono.Time, isFirstBoot bool) mono.Time {
	if isFirstBoot {
		return startedAt
	}
	return startedAt.Add(liveness.NodeLeaseDuration)
}

// Rule 4, grant. A grant binds its grantor in every term, until its node lease ends or the holder releases it. A read grant
// names the grantor's last log entry, and so covers every entry that the grantor has acknowledged without it.
func (g *issuedGrant) isBinding() bool { return !g.issuedLease.HasEnded() }

func (g *issuedGrant) isEndedBy(release Message) bool {
	return release.Class == g.message.Class && release.Epoch == g.message.Epoch && release.Sequence >= g.message.Sequence
}

// MayVoteFor is rule 5, vote restriction. A vote grant makes its grantor ignore every candidate other than the holder.
func (g *Grantor) MayVoteFor(candidate uint64) bool {
	return !g.contains(func(grant *issuedGrant) bool {
		return grant.message.Class == VoteGrant && grant.isBinding() && grant.holder.Replica != candidate
	})
}

// ComputeCommitLimit is rule 6, commit restriction. It returns the lowest index that the holder of a binding grant of
// either class has acknowledged in the leader's term, at most limit. No acknowledgement counts beyond that.
func (g *Grantor) ComputeCommitLimit(limit uint64, findAcked func(replica uint64) uint64) uint64 {
	for index := range g.grants {
		if grant := &g.grants[index]; grant.isBinding() {
			limit = min(limit, findAcked(grant.holder.Replica))
		}
	}
	return limit
}

// Rule 7, accept. A holder accepts no grant that it has released, and a vote grant only while it leads in that term.
func (h *Holder) mayAccept(grant heldGrant, term uint64, isLeader bool) bool {
	return !h.isReleased(grant) && (grant.message.Class == ReadGrant || isLeader && grant.message.Term == term)
}

// Rule 8, release. Holder.release drops a grant before it says so, and remembers its sequence until the epoch is over.
func (h *Holder) isReleased(grant heldGrant) bool {
	record := h.findRelease(grant.grantor, grant.message)
	return record != nil && grant.message.Sequence <= record.sequence
}

// unknownHolder stands for the holders that a restarted node has forgotten. No replica has this id.
const unknownHolder = 0

// AppendHolders is rule 9, named holders. Every acknowledgement names the replicas to which a read grant, even a revoked
// one, binds its sender. Before votingStart it also names a replica that never acknowledges.
func (g *Grantor) AppendHolders(holders []uint64, now, votingStart mono.Time) []uint64 {
	if now < votingStart {
		holders = append(holders, unknownHolder)
	}
	for index := range g.grants {
		if grant := &g.grants[index]; grant.message.Class == ReadGrant && grant.isBinding() {
			holders = append(holders, grant.holder.Replica)
		}
	}
	return holders
}

// Ack is a follower's acknowledgement of its log up to Index, with the holders that the same message named.
type Ack struct {
	Index   uint64
	Holders []uint64
}

// Update keeps the later of two acknowledgements. The holders of an earlier one say nothing about later entries.
func (a *Ack) Update(received Ack) {
	if received.Index >= a.Index {
		*a = received
	}
}

// ComputeLimit is rule 10, acknowledgement limit. An acknowledgement counts only up to the lowest index that its
// holders have acknowledged in the leader's term.
func (a *Ack) ComputeLimit(findAcked func(replica uint64) uint64) uint64 {
	limit := a.Index
	for _, holder := range a.Holders {
		limit = min(limit, findAcked(holder))
	}
	return limit
}

// Rule 11, lease. (a) A valid vote grant is usable while its holder leads in its term. (b) A valid read grant is usable
// while the holder has its entry, or has applied one at that index or of a higher term, which replaces or follows it.
func (g *heldGrant) isUsable(state *HolderState) bool {
	if g.message.Class == VoteGrant {
		return g.message.Term == state.LeaderTerm
	}
	return g.message.Index <= state.AppliedIndex || g.message.Term < state.AppliedTerm || state.HasUnappliedEntry(g.message.Index, g.message.Term)
}

// (c) Usable grants of one class are a lease if their grantors and the holder are a quorum of each configuration.
func isSufficient(state *HolderState, grants []heldGrant) bool {
	isIncluded := func(member *shard.Member) bool {
		return member.ReplicaId == state.Replica ||
			slices.ContainsFunc(grants, func(grant heldGrant) bool { return grant.grantor.Replica == member.ReplicaId })
	}
	return !slices.ContainsFunc(state.Configs, func(config *shard.Config) bool { return !config.HasQuorum(isIncluded) })
}

// FindLease is rule 11 (d). A holder has no lease while it installs a snapshot, which replaces the configurations
// in its log before its records.
func (e *Evaluation) FindLease(isInstalling bool) Lease {
	if isInstalling {
		return Lease{}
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
// its first entry of the term, has committed. Another holder uses math.MaxUint64, or the limit that a leader with a
// lease has computed after the read arrived.
func ComputeVisibleLimit(commitIndex, firstIndex uint64) uint64 {
	if commitIndex < firstIndex {
		return math.MaxUint64
	}
	return commitIndex
}

// Rule 13, log view. An entry counts for rules 11 and 12 before it is acknowledged. replica.Replica.Process publishes
// its ReadState before it returns any message.
