package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// deferredInput is what the Raft library has not been told yet. Its state is rarely in the CPU's cache, so an input
// that can cause no output waits for the next call. It precedes that call, so the library behaves as without the delay.
type deferredInput struct {
	// responses are those of durable writes to this replica itself.
	responses []*raftpb.Message
	// ackIndex is the acknowledgement of the follower ackFrom, or 0. It follows responses.
	ackFrom, ackIndex uint64
	// appliedIndex is 0 unless entries were applied.
	appliedIndex uint64
}

// deferredMessages is the memory in which deferred input is stepped.
type deferredMessages struct {
	message Message
	decoded raftpb.Message
	applied raftpb.Entry
	entries [1]*raftpb.Entry
}

func (m *deferredMessages) build(messageType raftpb.MessageType, from, term, index uint64) *raftpb.Message {
	m.message.Kind, m.message.From, m.message.Term, m.message.Index = Kind(messageType), from, term, index
	m.decoded = raftpb.Message{Type: (*raftpb.MessageType)(&m.message.Kind), From: &m.message.From, Term: &m.message.Term, Index: &m.message.Index}
	if messageType == raftpb.MsgStorageApplyResp {
		m.applied.Index, m.entries[0], m.decoded.Entries = &m.message.Index, &m.applied, m.entries[:]
	}
	return &m.decoded
}

// accessRaft returns the RawNode, after it has received the deferred input.
func (c *core) accessRaft() *raft.RawNode {
	input := c.deferred
	c.deferred = deferredInput{}
	for _, response := range input.responses {
		_ = c.raw.Step(response)
	}
	if input.ackIndex != 0 {
		_ = c.raw.Step(c.env.deferredMessages.build(raftpb.MsgAppResp, input.ackFrom, c.term, input.ackIndex))
	}
	if input.appliedIndex != 0 {
		_ = c.raw.Step(c.env.deferredMessages.build(raftpb.MsgStorageApplyResp, raft.LocalApplyThread, 0, input.appliedIndex))
	}
	return c.raw
}

// deferResponses sends the responses of a durable write to the peers and defers the others, if these can neither
// commit an entry nor make a committed one applicable. It reports whether it did.
func (r *Replica) deferResponses(write *LogWrite) bool {
	// No follower has the entries yet, because a leader's appends wait for its own sync.
	isUncommitted := write.firstIndex > r.commit && !r.summary.isSoleVoter
	if !isUncommitted || write.HardState != nil || r.deferred.ackIndex != 0 {
		return false
	}
	local := write.responses[:0]
	for _, response := range write.responses {
		if response.GetTo() == r.id {
			local = append(local, response)
		} else {
			r.sendRaft(response)
		}
	}
	r.deferred.responses = joinMessages(r.deferred.responses, local)
	return true
}

// deferAck defers an acknowledgement of the whole log that arrives after its commit, and reports whether it did.
func (l *leadership) deferAck(peer *peerState, index uint64) bool {
	if index != l.lastIndex || index != l.commit || peer.follower.stepped == 0 || l.deferred.ackIndex != 0 ||
		l.handoff != nil || l.needsCommitIndex(peer) {
		return false
	}
	l.deferred.ackFrom, l.deferred.ackIndex = peer.Replica, index
	return true
}
