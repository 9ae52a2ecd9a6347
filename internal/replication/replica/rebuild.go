package replica

import (
	"slices"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// LimitApply keeps the replica from starting to apply entries after index. 0 removes the limit.
func (r *Replica) LimitApply(index uint64) { r.io.applyLimit = index }

func (r *Replica) limitApplyCount(entryCount int) int {
	if limit := r.io.applyLimit; limit != 0 {
		return int(min(uint64(entryCount), limit-min(limit, r.state.Index)))
	}
	return entryCount
}

// SetDamaged makes the replica act as a quarantined one, whatever its configuration says, until it is cleared or the node restarts.
// Neither ends that while its state has HasReadDamage.
func (r *Replica) SetDamaged(isDamaged bool) (hasChanged bool) {
	switch isDamaged = isDamaged || r.state.HasReadDamage; {
	case isDamaged == r.isDamaged():
		return false
	case isDamaged:
		r.applyEvent(eventSetDamage)
		r.publishReadState() // A view without a lease is safe to publish before Process.
	default:
		r.applyEvent(eventClearDamage)
	}
	return true
}

// SetHashedEpoch sets the argument of shard.State.RequiresHashesIn.
func (r *Replica) SetHashedEpoch(epoch uint64) (hasChanged bool) {
	hasChanged, r.hashedEpoch = uint32(epoch) != r.hashedEpoch, uint32(epoch)
	r.summary.isHashedEpoch = r.state.Config.IsSumEpoch(uint64(r.hashedEpoch))
	return hasChanged
}

// discardResults leaves the writes and the blocked reads of t to other replicas.
func (t *ApplyTask) discardResults() {
	for position, entry := range t.entries {
		if entry.command.Write != nil {
			t.results[position] = entryResult{outcome: shard.OutcomeUnknown}
		}
	}
	for _, w := range t.watches {
		w.isEnded, w.result = true, nil
	}
}

// StartRebuild makes a follower replace all its records with a copy from the members on sources. Raft accepts only a
// state beyond the log, so the follower takes no entries meanwhile, and the leader must commit the returned index.
// The old records and the log stay until the whole copy is installed.
func (r *Replica) StartRebuild(sources []topology.NodeID) (minIndex uint64, err error) {
	status := r.Status()
	if status.Leader == 0 || status.IsLeader || r.catchUp != nil || r.isInstalling() {
		return 0, shard.ErrBusy
	}
	config := status.Config.CloneVT()
	config.Members = slices.DeleteFunc(config.Members, func(member *shard.Member) bool {
		return member.ReplicaId != r.id && !slices.Contains(sources, member.Node())
	})
	lastIndex, _ := r.LastEntry()
	r.catchUp = &catchUp{term: status.Term, minIndex: lastIndex + 1, isRebuild: true}
	r.ensureOutput().CatchUp = &shard.CatchUpRequest{Config: config, Leader: status.Leader, MinIndex: lastIndex + 1, IsInitialized: true}
	return lastIndex + 1, nil
}

// IsRebuilding reports whether a rebuild is still copying.
func (r *Replica) IsRebuilding() bool { return r.catchUp != nil && r.catchUp.isRebuild }

// CancelRebuild makes a rebuilding follower take entries again, on its old records.
func (r *Replica) CancelRebuild() {
	if r.IsRebuilding() {
		r.cancelCatchUp()
	}
}
