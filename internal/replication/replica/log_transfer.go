package replica

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3"

	"sunkv/internal/topology"
)

// absentReplica is the sender of an append that no leader has sent. It is no peer, so the response is dropped.
const absentReplica = math.MaxInt64

// EntryID identifies a log entry.
type EntryID struct{ Term, Index uint64 }

// Precedes reports whether a log that ends with e is less up to date than one that ends with other.
func (e EntryID) Precedes(other EntryID) bool {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index)) < 0
}

// EntryID returns the entry that Index and LogTerm identify.
func (m *Message) EntryID() EntryID { return EntryID{Term: m.GetLogTerm(), Index: m.GetIndex()} }

// LastDurableEntry returns the last entry of the synced log.
func (c *core) LastDurableEntry() (last EntryID) {
	last.Index, _ = c.log.LastIndex()
	last.Term, _ = c.log.Term(last.Index)
	return last
}

// ListLearnerNodes returns the other learners' nodes in the applied and in every logged configuration, sorted.
func (c *core) ListLearnerNodes() []topology.NodeID {
	nodes := c.state.Config.ListLearnerNodes()
	for _, entry := range c.unapplied {
		nodes = append(nodes, entry.members.ListLearnerNodes()...)
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node topology.NodeID) bool { return node == c.env.Node })
}

// ReadLogSuffix returns the next entries for the replica whose last entry and commit index are those of query. It
// returns nil if the log has none, or has truncated them.
func (r *Replica) ReadLogSuffix(query *Message) *Message {
	suffix, maxBytes := &Message{Index: query.Index, LogTerm: query.LogTerm, Commit: r.commit}, uint64(maxApplyingBytes)
	if term, err := r.log.Term(query.Index); err != nil || term != query.LogTerm {
		// The entries must reach the first one that differs, or the next query would be the same.
		suffix.Index = max(query.Commit, r.log.StartIndex())
		if suffix.LogTerm, err = r.log.Term(suffix.Index); err != nil || suffix.Index >= query.Index {
			return nil
		}
		maxBytes += uint64(r.log.SizeBytesAfter(suffix.Index) - r.log.SizeBytesAfter(query.Index))
	}
	entries, err := raftStorage{r}.Entries(suffix.Index+1, r.LastDurableEntry().Index+1, maxBytes)
	if err != nil || len(entries) == 0 {
		return nil
	}
	r.encodeEntries(suffix, entries)
	return suffix
}

// AppendLogSuffix appends the result of ReadLogSuffix of a log that ends with sourceLast, unless a leader is known.
// A more up-to-date log has every committed entry that this one has, so no such entry is replaced. The source's commit
// index comes with the entries, because a candidate must know all membership entries but the last to be committed.
func (r *Replica) AppendLogSuffix(suffix *Message, sourceLast EntryID) {
	last := EntryID{Term: r.lastTerm, Index: r.lastIndex}
	if r.leader != raft.None || r.IsRemoved() || r.isInstalling() || r.catchUp != nil || !r.IsInitialized() || !last.Precedes(sourceLast) {
		return
	}
	// The leader of a later term than the source's may count on the entries that this append replaces.
	r.raiseTerm(sourceLast.Term)
	if r.term > sourceLast.Term && suffix.EntryID() != last {
		r.raiseTerm(r.term + 1)
	}
	saved := r.election
	r.stepAppend(decodeMessage(&Message{
		Kind: Kind_KIND_APPEND, From: absentReplica, To: r.id, Term: r.term, Index: suffix.Index, LogTerm: suffix.LogTerm, Entries: suffix.Entries,
		Commit: suffix.Commit,
	}))
	r.forgetLeader()
	r.election = saved
}
