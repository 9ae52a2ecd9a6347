package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/replication/lease"
	"sunkv/internal/topology"
)

// IsFromLeader reports whether only a leader sends messages of this kind.
func (k Kind) IsFromLeader() bool {
	return k == Kind_KIND_APPEND || k == Kind_KIND_HEARTBEAT || k == Kind_KIND_SNAPSHOT
}

// IsVoteRequest reports whether the kind asks for a vote or a pre-vote.
func (k Kind) IsVoteRequest() bool { return k == Kind_KIND_VOTE || k == Kind_KIND_PRE_VOTE }

func (k Kind) isLease() bool { return k >= Kind_KIND_GRANT && k <= Kind_KIND_RELEASE_ACK }

// Step handles a message from a replica on node. The replica keeps message only if it is a vote request.
func (r *Replica) Step(node topology.NodeID, message *Message) {
	from := lease.Peer{Replica: message.From, Node: node}
	switch {
	case r.IsRemoved() && message.Kind != Kind_KIND_RELEASE_ACK:
	case message.From == r.id || message.From == raft.None || raft.IsLocalMsgTarget(message.From):
	case message.Kind == Kind_KIND_GRANT && r.hasRemoved(message.From):
		// A removed replica sends no inquiry while a grant binds it to its leader, so the grant is released.
		message.Kind = Kind_KIND_REVOKE
		r.stepLease(from, message)
	case message.Kind.isLease():
		if !r.IsInitialized() && !r.IsRemoved() {
			r.ensurePeer(from) // A replica that a grant has created knows nobody else to ask about its membership.
		}
		r.stepLease(from, message)
	case message.Kind == Kind_KIND_MEMBERS:
		r.learnConfig(message.Config)
	// A leader or candidate of a lost history must not learn a term of the current one.
	case message.Kind == Kind_KIND_INQUIRY, message.TermEpoch < r.appliedTermEpoch() && (message.Kind.IsFromLeader() || message.Kind.IsVoteRequest()):
		r.answerMembershipQuery(from)
	case r.hasRemoved(message.From):
		r.sendMembers(from)
	case message.Kind == Kind_KIND_READ_INDEX:
		r.answerCommitIndex(from, message)
	case message.Kind == Kind_KIND_READ_INDEX_RESPONSE:
		r.requests.lowerWaitIndexes(message)
	case message.Term == 0:
	case message.Kind.IsFromLeader():
		r.stepFromLeader(from, message)
	case message.Kind.IsVoteRequest() && r.CanVote():
		r.stepVoteRequest(from, message)
	case message.Kind == Kind_KIND_APPEND_RESPONSE || message.Kind == Kind_KIND_HEARTBEAT_RESPONSE:
		r.stepFromFollower(message)
	case message.Kind == Kind_KIND_PRE_VOTE_RESPONSE:
		r.stepPreVoteResponse(message)
	case message.Kind == Kind_KIND_VOTE_RESPONSE:
		r.stepRaft(decodeMessage(message))
	case message.Kind == Kind_KIND_TIMEOUT_NOW:
		// Rule 3.
		if r.env.Now >= r.env.VotingStart && !r.isUnableToServe() && message.Index <= r.lastIndex {
			r.stepTimeoutNow(message)
		}
	}
}

func (r *Replica) stepFromLeader(from lease.Peer, message *Message) {
	// Rule 17.
	issuedLease := r.env.Liveness.FindIssuedNodeLease(from.Node)
	if issuedLease == nil {
		return
	}
	r.ensurePeer(from)
	r.leases.list.adopt(message)
	if message.Kind == Kind_KIND_SNAPSHOT {
		r.stepSnapshotRequest(from, message)
	} else if !r.catchUp.bufferAppend(message) {
		if message.Kind == Kind_KIND_HEARTBEAT && message.Commit > r.lastIndex {
			// Only a node that lost acknowledged entries gets here. The library would panic.
			return
		}
		if len(message.Entries) > 0 && (r.IsRebuilding() || !r.admitAppend(message)) {
			// To the leader this is a lost append, which it repeats after a heartbeat.
			return
		}
		if !r.stepAppend(decodeMessageInto(&r.env.stepped, message)) {
			return
		}
	}
	if r.leader != from.Replica || r.term != message.Term {
		return
	}
	if len(message.Entries) > 0 && message.Entries[0].Data != nil {
		r.lastActive = r.env.Now
	}
	r.replicatedIndex = max(r.replicatedIndex, message.Commit-min(message.ReplicationLag, message.Commit))
	// Rule 14.
	r.leases.grantor.GrantVote(&r.leases, from, issuedLease, r.term)
}

func (r *Replica) stepFromFollower(message *Message) {
	if peer := r.findPeer(message.From); r.leadership != nil && message.Term == r.term && peer != nil {
		if message.NeedsState && !message.IsCatchingUp && peer.isMember {
			r.leadership.sendSnapshotRequest(peer, r.term)
		}
		r.leadership.stepResponse(peer, message)
	} else if message.Term > r.term {
		// A response of another term only matters for its term. An acknowledgement never bypasses rule 6.
		r.stepRaft(decodeMessage(message))
	}
}

// stepAppend steps message unless one of its entries is malformed. Once in the log, that would stop every replica.
func (r *Replica) stepAppend(message *raftpb.Message) bool {
	r.skipCommittedEntries(message)
	received, err := decodeEntries(r.env.received[:0], message.Entries)
	if err != nil {
		return false
	}
	// To the leader, the entries that do not fit are lost.
	count := r.countFittingEntries(received, message.GetCommit())
	isStepped := count > 0 || len(received) == 0
	if isStepped {
		r.env.received, message.Entries = received[:count], message.Entries[:count]
		r.stepRaft(message)
	}
	clear(received)
	r.env.received = received[:0]
	return isStepped
}

// stepRaft steps message. The library's errors only say that a message is of no use.
func (r *Replica) stepRaft(message *raftpb.Message) {
	if !r.stepFastPath(message) {
		_ = r.syncRaft().Step(message)
		r.drainReady()
	}
}

// stepLocal steps a message that this replica makes up in the name of another, in the current term.
func (r *Replica) stepLocal(from uint64, message *Message) {
	message.From, message.To, message.Term = from, r.id, r.term
	r.stepRaft(decodeMessage(message))
}

// decodeMessage returns a Raft message that points into message.
func decodeMessage(message *Message) *raftpb.Message {
	return decodeMessageInto(&raftpb.Message{}, message)
}

// decodeMessageInto overwrites decoded. Of a message other than a vote request, Raft keeps only From and the entries.
func decodeMessageInto(decoded *raftpb.Message, message *Message) *raftpb.Message {
	*decoded = raftpb.Message{
		Type: (*raftpb.MessageType)(&message.Kind), From: new(message.From), To: &message.To, Term: &message.Term,
		Index: &message.Index, LogTerm: &message.LogTerm, Commit: &message.Commit,
		Reject: &message.Reject, RejectHint: &message.RejectHint,
	}
	if message.IsTransfer {
		decoded.Context = transferContext
	}
	if len(message.Entries) > 0 {
		decoded.Entries = make([]*raftpb.Entry, len(message.Entries))
		for offset, entry := range message.Entries {
			decoded.Entries[offset] = entry.Decode(message.Index + 1 + uint64(offset))
		}
	}
	return decoded
}

// sendRaft sends a message of the library, with what this protocol adds to it.
func (r *Replica) sendRaft(raftMessage *raftpb.Message) {
	peer := r.findPeer(raftMessage.GetTo())
	kind := Kind(raftMessage.GetType())
	if peer == nil || (kind == Kind_KIND_APPEND || kind == Kind_KIND_PRE_VOTE) && r.env.Liveness.SilentFor(peer.Node) > 0 {
		return
	}
	if kind == Kind_KIND_HEARTBEAT {
		return // Only the ticks of stepDown make the library send one.
	}
	message := r.env.spareMessages.take()
	*message = Message{
		Entries: message.Entries, Kind: kind, Term: raftMessage.GetTerm(), Index: raftMessage.GetIndex(),
		LogTerm: raftMessage.GetLogTerm(), Commit: raftMessage.GetCommit(),
		Reject: raftMessage.GetReject(), RejectHint: raftMessage.GetRejectHint(),
	}
	switch message.Kind {
	case Kind_KIND_APPEND:
		r.encodeEntries(message, raftMessage.Entries)
	case Kind_KIND_SNAPSHOT:
		if r.leadership != nil {
			r.leadership.sendSnapshotRequest(peer, message.Term)
		}
		return
	case Kind_KIND_APPEND_RESPONSE, Kind_KIND_HEARTBEAT_RESPONSE:
		message.Commit, message.ApplyLag, message.WorkBytes = r.commit, r.commit-r.findReadableIndex(), r.state.WorkBytes
		message.HasReadConflict = r.readState.takeConflict()
		// An earlier leader may have asked for an index that this one cannot reach without this replica.
		message.IsCatchingUp, message.NeedsState = r.catchUp != nil && r.catchUp.term == r.term, r.needsState()
		if message.ListVersion = r.leases.list.findVersion(message.Term); kind == Kind_KIND_APPEND_RESPONSE && !message.Reject {
			r.leases.nameHolders(message)
		}
	case Kind_KIND_VOTE:
		message.IsTransfer = len(raftMessage.Context) > 0
	case Kind_KIND_PRE_VOTE, Kind_KIND_PRE_VOTE_RESPONSE:
		if message.Kind == Kind_KIND_PRE_VOTE || message.Reject {
			// Rule 23.
			message.MemberIndex, message.MemberTerm = r.state.Config.GetMemberIndex(), r.state.Config.GetMemberTerm()
		}
		if message.Kind == Kind_KIND_PRE_VOTE {
			message.Preference = uint32(r.election.sentPreference)
		}
	}
	if message.Kind.IsVoteRequest() && r.lastIndex == initialIndex {
		// A first leader elected by voters without a state would be the only replica that can ever lead.
		message.Config = r.state.Config
	}
	switch {
	case message.Kind.IsFromLeader() && r.leadership != nil:
		if kind != Kind_KIND_APPEND || !r.leadership.delayAppend(peer, message) {
			r.leadership.sendToFollower(peer, message)
		}
	case message.Kind.IsVoteRequest():
		r.nameVoters(peer, message)
		fallthrough
	default:
		r.send(peer.Peer, message)
	}
}

func (c *core) encodeEntries(message *Message, entries []*raftpb.Entry) {
	for _, entry := range entries {
		message.Entries = append(message.Entries, c.env.spareEntries.take().Encode(entry))
	}
}

// nameVoters adds the third parties to message. A receiver on an old disk may have forgotten one, with which it formed a quorum.
func (c *core) nameVoters(receiver *peerState, message *Message) {
	for _, node := range c.ListVoterNodes() {
		if node != receiver.Node && !slices.Contains(message.VoterNodes, uint64(node)) {
			message.VoterNodes = append(message.VoterNodes, uint64(node))
		}
	}
}

// requestContact makes a leader send a heartbeat to a replica that seems not to know it.
func (r *Replica) requestContact(replica uint64) {
	if peer := r.findPeer(replica); peer != nil && r.leadership != nil {
		peer.follower.needsContact, peer.follower.unansweredCount = true, 0
	}
}
