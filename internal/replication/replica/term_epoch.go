package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"

	"sunkv/internal/shard"
)

// RaiseTermEpoch makes the replica a follower in the first term of termEpoch, unless its term is at least that.
func (r *Replica) RaiseTermEpoch(termEpoch uint32) {
	r.raiseTerm(uint64(termEpoch) << shard.TermEpochShift)
}

func (r *Replica) raiseTerm(term uint64) {
	if term > r.term && !r.IsRemoved() {
		r.stepRaft(buildTermIncrease(term))
	}
}

func (c *core) appliedTermEpoch() uint32 { return shard.ComputeTermEpoch(c.state.Term) }

// lastTermEpoch returns the term epoch of the last entry.
func (c *core) lastTermEpoch() uint32 {
	if count := len(c.unapplied); count > 0 {
		return shard.ComputeTermEpoch(c.unapplied[count-1].term)
	}
	return c.appliedTermEpoch()
}

// IsSuspect reports whether the history of termEpoch may lack entries that this replica holds as committed. That history
// is settled only by its first committed entry.
func (r *Replica) IsSuspect(termEpoch uint32) bool {
	return r.IsInitialized() && termEpoch > shard.ComputeTermEpoch(r.CommitTerm())
}

// RecordMatch records that the leader of term has matched the entry at CommitIndex.
func (r *Replica) RecordMatch(term uint64) {
	r.matchedTerm = max(r.matchedTerm, term)
	r.raiseTerm(term)
}

// NeedsMatch reports whether a suspect replica must ask the leader of term first. All histories share the initial entry.
func (r *Replica) NeedsMatch(term uint64) bool {
	return term > r.matchedTerm && r.commit > initialIndex
}

// excludeLostEntries keeps the catch-up that message asks for from using records of an earlier term epoch.
func (r *Replica) excludeLostEntries(request *shard.CatchUpRequest, message *Message) {
	if r.appliedTermEpoch() < message.TermEpoch {
		request.BaseIndex = 0
	}
	// The leader may need this replica to commit the first entry of its term epoch. Until then, only its own records are safe.
	if request.DiscardsCopy = message.Config.TermEpoch < message.TermEpoch; request.DiscardsCopy {
		request.Config = message.Config.CloneVT()
		request.Config.Members = slices.DeleteFunc(request.Config.Members, func(member *shard.Member) bool {
			return member.ReplicaId != r.id && member.ReplicaId != message.From
		})
	}
}

// CommitTerm returns the term of the entry at CommitIndex.
func (c *core) CommitTerm() uint64 {
	if c.commit > c.state.Index {
		return c.unapplied[c.commit-c.state.Index-1].term
	}
	return c.state.Term
}

// MatchSuspect reports whether a leader may replicate to the sender of a KIND_SUSPECT message, and if so contacts it. If
// the log no longer has the entry, the sender must match a later one or copy all records, and both are safe.
func (r *Replica) MatchSuspect(message *Message) bool {
	if term, err := r.log.Term(message.Index); (err != nil || term != message.LogTerm) && !errors.Is(err, raft.ErrCompacted) {
		return false
	}
	if peer := r.findPeer(message.From); peer != nil && r.leadership != nil {
		r.leadership.sendHeartbeat(peer)
	}
	return true
}
