package replica

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/shard"
)

// RaiseTermEpoch makes the replica a follower in the first term of termEpoch, unless its term is at least that.
func (r *Replica) RaiseTermEpoch(termEpoch uint32) {
	if term := uint64(termEpoch) << shard.TermEpochShift; term > r.term && !r.isRemoved {
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}

func (c *core) appliedTermEpoch() uint32 { return shard.ComputeTermEpoch(c.state.Term) }

// IsSuspect reports whether the history of termEpoch may lack entries that this replica holds as committed.
func (r *Replica) IsSuspect(termEpoch uint32) bool {
	return termEpoch > max(r.matchedTermEpoch, shard.ComputeTermEpoch(r.lastTerm)) && r.IsInitialized()
}

// ClearSuspicion records that a leader of termEpoch has matched the entry at CommitIndex.
func (r *Replica) ClearSuspicion(termEpoch uint32) {
	r.matchedTermEpoch = termEpoch
	r.RaiseTermEpoch(termEpoch)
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
	r.requestContact(message.From)
	return true
}
