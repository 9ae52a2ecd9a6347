package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/replication/lease"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// This file shortens the time from the proposal of a learner to its first read (rule 29). The learner's final pass runs
// while the proposal commits. The entries after that pass and the read grants then arrive together.

// joinTimeout is how long a new learner keeps read grants without a state. Writes wait for it meanwhile.
const joinTimeout = 400 * time.Millisecond

// requestPrefetches asks the learners that next adds to copy the state. Their replica ids are not committed, so no replica may start yet.
func (l *leadership) requestPrefetches(next *shard.Config) {
	for _, member := range next.Members {
		if l.state.Config.FindReplica(member.ReplicaId) == nil {
			l.prefetchIndex = l.commit
			l.send(lease.Peer{Replica: member.ReplicaId, Node: member.Node()}, &Message{Kind: Kind_KIND_PREFETCH, Index: l.commit, Config: l.state.Config})
		}
	}
}

// startLearner sends an added learner all that it needs besides the prefetched state.
func (l *leadership) startLearner(learner *peerState) {
	if l.prefetchIndex < l.log.StartIndex() || l.log.SizeBytesAfter(l.prefetchIndex) > maxMessageBytes {
		l.sendSnapshotRequest(learner, l.term)
		return
	}
	tail := l.buildAppend(learner, l.prefetchIndex, maxMessageBytes)
	if tail == nil {
		return
	}
	request := &Message{Kind: Kind_KIND_SNAPSHOT, Term: l.term, Index: l.prefetchIndex, Commit: l.commit, Config: l.state.Config.WithTermEpoch(l.appliedTermEpoch())}
	l.encodeEntries(request, tail.Entries)
	l.sendToFollower(learner, request)
	if l.isGrantee(learner) && l.env.Liveness.IsResponsive(learner.Node) && l.env.Links.MaySend(learner.Node) && l.leases.grantRead(learner) {
		learner.follower.tailIndex = l.prefetchIndex + uint64(len(tail.Entries))
	}
}

// sendLogTail sends new entries to a learner that holds a grant before its first acknowledgement, for which Raft waits.
func (l *leadership) sendLogTail(learner *peerState) {
	f := learner.follower
	if f.ack.Index != 0 || !l.leases.grantor.HasReader(learner.Replica) || f.tailIndex < l.log.StartIndex() {
		f.tailIndex = 0
	} else if durableIndex, _ := l.log.LastIndex(); durableIndex > f.tailIndex {
		if tail := l.buildAppend(learner, f.tailIndex, maxMessageBytes); tail != nil {
			f.tailIndex += uint64(len(tail.Entries))
			l.driver.sendRaft(tail)
		}
	}
}

// bufferAppend reports whether message is an append that waits for the state. If so, it keeps the entries that continue
// those of the request, up to maxMessageBytes. c may be nil.
func (c *catchUp) bufferAppend(message *Message) bool {
	if c == nil || c.request == nil || message.Kind != Kind_KIND_APPEND || message.Term != c.request.Term {
		return false
	}
	for offset, entry := range message.Entries {
		if message.Index+uint64(offset) == c.request.Index+uint64(len(c.request.Entries)) && c.bufferedBytes < maxMessageBytes {
			c.request.Entries = append(c.request.Entries, entry.CloneVT())
			c.bufferedBytes += len(entry.Data) + entryOverheadBytes
		}
	}
	return true
}

// stepLogTail appends the entries of request that follow the state which was just installed.
func (r *Replica) stepLogTail(request *Message) {
	skippedCount := r.state.Index - request.Index
	if request.Term == r.term && skippedCount < uint64(len(request.Entries)) {
		// The state is a committed one, of at most the request's term, so it is a prefix of that leader's log.
		request.Kind, request.Index, request.LogTerm, request.Entries = Kind_KIND_APPEND, r.state.Index, r.state.Term, request.Entries[skippedCount:]
		r.stepAppend(decodeMessage(request))
	}
}

// skipCommittedEntries makes an append with new entries start at the commit index, because Raft ignores one that starts
// below it. The append that answers a learner's acknowledgement of its prefetched state does.
func (c *core) skipCommittedEntries(message *raftpb.Message) {
	if index := message.GetIndex(); index < c.commit && c.commit-index < uint64(len(message.Entries)) {
		skippedCount := c.commit - index
		message.Index, message.LogTerm, message.Entries = new(c.commit), new(message.Entries[skippedCount-1].GetTerm()), message.Entries[skippedCount:]
	}
}

// buildOwnSnapshot describes state to Raft, which refuses a snapshot without its receiver. A prefetched state precedes
// the entry that adds this learner.
func (c *core) buildOwnSnapshot(state *shard.State) *raftpb.Snapshot {
	snapshot := buildSnapshot(state)
	if members := snapshot.Metadata.ConfState; state.Config.FindReplica(c.id) == nil {
		members.Learners = append(members.Learners, c.id)
	}
	return snapshot
}

// FindMemberNode returns the node of this replica in its applied or a logged configuration, or 0.
func (c *core) FindMemberNode() topology.NodeID {
	node := c.state.Config.FindReplica(c.id).Node()
	for _, entry := range c.unapplied {
		node = cmp.Or(node, entry.members.FindReplica(c.id).Node())
	}
	return node
}

// IsCatchingUp reports whether the replica has asked the Copier for a state.
func (r *Replica) IsCatchingUp() bool { return r.catchUp != nil }
