package lease

import (
	"math"
	"slices"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/shard"
)

// maxUsableGrantCount bounds the subsets that Evaluate enumerates. Ignoring further grants is safe.
const maxUsableGrantCount = 6

// Lease lists the combinations of promises that each let a replica read. It is never modified, and heartbeats
// extend it without involving the replica, so any goroutine can check it.
type Lease [][]*liveness.HeldNodeLease

// IsValid reports whether the replica holds a lease at now.
func (l Lease) IsValid(now mono.Time) bool {
	for _, nodeLeases := range l {
		if !slices.ContainsFunc(nodeLeases, func(held *liveness.HeldNodeLease) bool { return !held.IsValid(now) }) {
			return true
		}
	}
	return false
}

// Evaluation is the result of Holder.Evaluate.
type Evaluation struct {
	lease Lease
	// NewestTerm is the term of the newest grant set that is a lease, or 0.
	NewestTerm uint64
	// AwaitedIndex is the lowest applied index at which another grant becomes usable, or math.MaxUint64.
	AwaitedIndex uint64
}

// Evaluate finds the leases of rule 11 for the replica self. configs holds its applied configuration and that of
// each unapplied membership entry in its log.
func (h *Holder) Evaluate(env Environment, self, appliedIndex uint64, configs []*shard.Config) Evaluation {
	evaluation := Evaluation{AwaitedIndex: math.MaxUint64}
	now := env.Now()
	for _, set := range h.sets {
		var usable []heldGrant
		for _, grant := range set.grants {
			if !grant.isCovered(appliedIndex) {
				evaluation.AwaitedIndex = min(evaluation.AwaitedIndex, grant.message.Index)
			} else if len(usable) < maxUsableGrantCount && isValid(env, grant, now) {
				usable = append(usable, grant)
			}
		}
		var minimalMasks []uint
		for mask := uint(1); mask < 1<<len(usable); mask++ {
			if slices.ContainsFunc(minimalMasks, func(minimal uint) bool { return mask&minimal == minimal }) {
				continue
			}
			subset := selectGrants(usable, mask)
			if !set.isSufficient(self, subset, configs) {
				continue
			}
			minimalMasks = append(minimalMasks, mask)
			nodeLeases := make([]*liveness.HeldNodeLease, len(subset))
			for index, grant := range subset {
				nodeLeases[index] = env.FindHeldNodeLease(grant.grantor.Node, grant.message.Epoch)
			}
			evaluation.lease, evaluation.NewestTerm = append(evaluation.lease, nodeLeases), set.term
		}
	}
	return evaluation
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
