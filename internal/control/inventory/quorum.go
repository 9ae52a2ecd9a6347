package inventory

import (
	"slices"

	"sunkv/internal/shard"
)

// HasQuorum reports whether the shard with this first configuration serves, or could elect a leader. A damaged replica
// does not count: it serves nothing, and no other can catch up from it.
func (v Inventory) HasQuorum(first *shard.Config) bool {
	newest := first
	for _, replicaInfo := range v.ReplicaInfos {
		if replicaInfo.IsRetired {
			return false
		}
		if replicaInfo.Config.GetGeneration() > newest.Generation {
			newest = replicaInfo.Config
		}
	}
	return slices.ContainsFunc(v.ReplicaInfos, func(held Answer) bool { return held.HasLease && !held.IsDamaged }) ||
		!v.isLearnerAhead(newest) && newest.HasQuorum(func(member *shard.Member) bool {
			replicaInfo := v.FindReplicaInfo(member.Node())
			return replicaInfo.GetConfig() != nil && !replicaInfo.IsOrphan && !replicaInfo.IsDamaged
		})
}

// isLearnerAhead reports whether a learner of config has committed entries that no responding voter has. Those voters
// are a quorum only after an undetected rollback, and then elect no leader.
func (v Inventory) isLearnerAhead(config *shard.Config) bool {
	var lastVoterIndex, learnerCommitIndex uint64
	for _, member := range config.Members {
		if replicaInfo := v.FindReplicaInfo(member.Node()); member.IsVoter() {
			lastVoterIndex = max(lastVoterIndex, replicaInfo.GetIndex())
		} else {
			learnerCommitIndex = max(learnerCommitIndex, replicaInfo.GetCommitIndex())
		}
	}
	return learnerCommitIndex > lastVoterIndex
}
