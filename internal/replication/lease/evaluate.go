package lease

import (
	"slices"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
)

// maxUsableGrantCount bounds the subsets that Evaluate enumerates. Ignoring further grants is safe.
const maxUsableGrantCount = 6

// Lease lists the combinations of node leases that each let a replica read. It is never modified, and heartbeats
// extend it without involving the replica, so any goroutine can check it.
type Lease struct {
	combinations [][]*liveness.HeldNodeLease
	// soleNodeLease is nil, or the only element of the first combination. It saves IsValid two cache misses.
	soleNodeLease *liveness.HeldNodeLease
}

// IsValid reports whether the replica holds a lease at now.
func (l Lease) IsValid(now mono.Time) bool {
	if l.soleNodeLease != nil && l.soleNodeLease.IsValid(now) {
		return true
	}
	for _, nodeLeases := range l.combinations {
		if !slices.ContainsFunc(nodeLeases, func(held *liveness.HeldNodeLease) bool { return !held.IsValid(now) }) {
			return true
		}
	}
	return false
}

// HolderState is what a lease depends on besides the grants.
type HolderState struct {
	Replica uint64
	// LeaderTerm is the current term if the replica leads, and otherwise 0.
	LeaderTerm                uint64
	AppliedIndex, AppliedTerm uint64
	// HasUnappliedEntry reports whether the log contains that entry after AppliedIndex.
	HasUnappliedEntry func(index, term uint64) bool
	// Configs holds the applied configuration, and that of each unapplied membership entry in the log.
	Configs []*shard.Config
}

// HasVoter reports whether replica is a voter in any of Configs.
func (s *HolderState) HasVoter(replica uint64) bool {
	return slices.ContainsFunc(s.Configs, func(config *shard.Config) bool { return config.FindReplica(replica).IsVoter() })
}

// Evaluation is the result of Holder.Evaluate.
type Evaluation struct {
	lease Lease
	// HasReadLease reports that the read grants alone are a lease.
	HasReadLease bool
	// AwaitsEntry reports that appending or applying entries can make another grant usable.
	AwaitsEntry bool
}

// Evaluate finds the leases of rule 11.
func (h *Holder) Evaluate(env Environment, state *HolderState) (evaluation Evaluation) {
	now := env.Now()
	for _, class := range []Class{VoteGrant, ReadGrant} {
		var usable []heldGrant
		for _, grant := range h.grants {
			switch {
			case grant.message.Class != class || !state.HasVoter(grant.grantor.Replica) || !isValid(env, grant, now):
			case !grant.isUsable(state):
				evaluation.AwaitsEntry = class == ReadGrant
			case len(usable) < maxUsableGrantCount:
				usable = append(usable, grant)
			}
		}
		combinations := listSufficientCombinations(env, state, usable)
		evaluation.lease.combinations = append(evaluation.lease.combinations, combinations...)
		evaluation.HasReadLease = class == ReadGrant && len(combinations) > 0
	}
	if all := evaluation.lease.combinations; len(all) > 0 && len(all[0]) == 1 {
		evaluation.lease.soleNodeLease = all[0][0]
	}
	return evaluation
}

// listSufficientCombinations returns the node leases of each minimal subset of usable that is a lease.
func listSufficientCombinations(env Environment, state *HolderState, usable []heldGrant) (combinations [][]*liveness.HeldNodeLease) {
	var minimalMasks []uint
	for mask := uint(1); mask < 1<<len(usable); mask++ {
		if slices.ContainsFunc(minimalMasks, func(minimal uint) bool { return mask&minimal == minimal }) {
			continue
		}
		subset := selectGrants(usable, mask)
		if !isSufficient(state, subset) {
			continue
		}
		nodeLeases := make([]*liveness.HeldNodeLease, len(subset))
		for index, grant := range subset {
			nodeLeases[index] = env.FindHeldNodeLease(grant.grantor.Node, grant.message.Epoch)
		}
		minimalMasks, combinations = append(minimalMasks, mask), append(combinations, nodeLeases)
	}
	return combinations
}

func selectGrants(grants []heldGrant, mask uint) []heldGrant {
	var selected []heldGrant
	for index, grant := range grants {
		if mask&(1<<index) != 0 {
			selected = append(selected, grant)
		}
	}
	return selected
}
