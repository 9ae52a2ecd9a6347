package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/raftlog"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

const (
	// A log is truncated once this many entries, or all entries of a log of this size, are no longer needed.
	truncationEntryCount = 16
	truncationBytes      = 32 << 10
	// appendTruncationEntryCount applies instead if the truncation can share the write of an append. That saves a sync.
	appendTruncationEntryCount = 12
)

// storageProgress tracks the work that the replica has handed to its host.
type storageProgress struct {
	storedTerm, storedVote uint64
	pendingWriteCount      int32
	// replacingWriteCount is the number of pending writes that replace entries.
	replacingWriteCount int32
	isApplying          bool
	// hasDroppedAppend reports that admitAppend refused the last append.
	hasDroppedAppend bool
	fastPath         fastPath
	// installCount increases whenever the records change other than by applying entries.
	installCount uint32
	// refusedEntry holds the index of the last committed entry that the disk had no free space for, first at refusedSince, and
	// the term of the leader that sent it.
	refusedEntry EntryID
	refusedSince mono.Time
	// applyLimit is the argument of LimitApply.
	applyLimit uint64
	// unbatchedIndex is the last entry that deferApply must not delay. applyDeadline is 0 unless it delays any.
	unbatchedIndex uint64
	applyDeadline  mono.Time
}

// LogWrite is a synced write of one replica.
type LogWrite struct {
	raftlog.Write
	// State, if set, replaces the applied state.
	State *shard.State
	// IsInstall reports that State comes from the Copier. The host adds PrepareInstall to the batch, and calls
	// FinishInstall on the Copier and then on the replica.
	IsInstall bool
	// ArchivedState, if set, describes the records that the installation replaces, and is for Copier.PrepareArchive.
	ArchivedState *shard.State

	isReplacing bool
	// responses are delivered once the write is durable.
	responses []*raftpb.Message
	// isFast reports that the write comes from the fast path, which has fastMessages instead of responses.
	isFast       bool
	fastMessages []fastMessage
}

// AddTo adds the write to batch.
func (w *LogWrite) AddTo(batch storage.Batch) {
	w.Write.AddTo(batch)
	if w.State != nil {
		shard.PutState(batch, w.State, true)
	}
}

func (w *LogWrite) isEmpty() bool {
	return len(w.Entries) == 0 && w.HardState == nil && w.State == nil
}

// NeedsSync is false for a write that only holds responses back until the replica's earlier writes are durable.
func (w *LogWrite) NeedsSync() bool { return !w.isEmpty() || w.Start != nil || w.DeleteTo != 0 }

// drainReady takes all output of the RawNode and updates the replica's mirror of it.
func (r *Replica) drainReady() {
	for !r.isOnFastPath() && r.rawNode.HasReady() {
		ready := r.rawNode.Ready()
		write := &LogWrite{Write: raftlog.Write{Shard: r.shardID}}
		if !raft.IsEmptySnap(ready.Snapshot) {
			r.beginInstall(write)
		}
		hasMemberChange := r.recordEntries(write, ready.Entries)
		r.recordState(&ready)
		// The commit index is stored only where a restart depends on it: with a snapshot, and with a membership entry,
		// whose predecessor must be known to be committed.
		if r.term != r.io.storedTerm || r.vote != r.io.storedVote || hasMemberChange || write.IsInstall {
			write.HardState = r.buildHardState()
		}
		for _, message := range ready.Messages {
			r.routeRaftMessage(write, message)
		}
		r.submitLogWrite(write)
	}
}

// submitLogWrite delivers the responses of write once it and all earlier writes are durable.
func (r *Replica) submitLogWrite(write *LogWrite) {
	if !write.isEmpty() || len(write.responses) > 0 && r.io.pendingWriteCount > 0 {
		// The copy keeps the many empty writes off the heap.
		queued := r.env.spareLogWrites.take()
		write.fastMessages = queued.fastMessages
		*queued = *write
		r.queueLogWrite(queued)
	} else {
		r.deliverResponses(write.responses)
	}
}

func (r *Replica) routeRaftMessage(write *LogWrite, message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		write.responses = joinMessages(write.responses, message.Responses)
	case raftpb.MsgStorageApply:
		// The replica has these entries already. FinishApply reports when they are applied.
	case raftpb.MsgVote:
		// The candidate's term is synced beside the votes, since it cannot use them before it is established. The request must
		// describe a durable log, because a vote can outlast a crash. A handoff waits, so that a stalled disk deposes no leader.
		if r.io.pendingWriteCount > 0 || len(write.Entries) > 0 || len(message.Context) > 0 {
			write.responses = append(write.responses, message)
		} else {
			r.sendRaft(message)
		}
	case raftpb.MsgApp:
		// It waits for the sync, because a follower that has an entry must know a write sequence of the leader that covers it.
		if r.admitOutgoingAppend(message) {
			write.responses = append(write.responses, message)
		}
	default:
		r.sendRaft(message)
	}
}

// admitOutgoingAppend reports whether message is sent after the next sync.
func (r *Replica) admitOutgoingAppend(message *raftpb.Message) bool {
	if r.leadership != nil && r.leadership.canOmit(message) {
		return false
	}
	if peer := r.findPeer(message.GetTo()); peer != nil && peer.follower != nil {
		// Otherwise a follower of a shard that was idle would seem overdue during the sync.
		peer.follower.lastSent = r.env.Now
	}
	return true
}

// joinMessages appends second to first, and may take the memory of either.
func joinMessages(first, second []*raftpb.Message) []*raftpb.Message {
	if len(first) == 0 {
		return second
	}
	return append(first, second...)
}

// recordEntries adds new log entries to write, and reports whether one of them changes the members.
func (r *Replica) recordEntries(write *LogWrite, entries []*raftpb.Entry) (hasMemberChange bool) {
	if len(entries) == 0 {
		return false
	}
	first, last := entries[0].GetIndex(), entries[len(entries)-1]
	if first <= r.lastIndex {
		write.DeleteFrom, write.DeleteTo, write.isReplacing = first, r.lastIndex+1, true
		r.io.replacingWriteCount++
		// The ReadState may still be reading the replaced elements.
		r.unapplied = slices.Clip(r.unapplied[:first-r.state.Index-1])
		r.leases.needsEvaluation = true
		r.abandonRequests(first)
	}
	if err := r.appendUnapplied(entries); err != nil {
		panic(err)
	}
	write.Entries, r.lastIndex, r.lastTerm = entries, last.GetIndex(), last.GetTerm()
	return containsMemberChange(entries)
}

func containsMemberChange(entries []*raftpb.Entry) bool {
	return slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChangeV2 })
}

func (r *Replica) recordState(ready *raft.Ready) {
	oldTerm, oldRole, oldLeader := r.term, r.role, r.leader
	if ready.HardState != nil {
		r.term, r.vote, r.commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
	}
	if ready.SoftState != nil {
		r.role, r.leader = ready.RaftState, ready.Lead
	}
	if r.term == oldTerm && r.role == oldRole && r.leader == oldLeader {
		return
	}
	if r.role == raft.StateLeader {
		r.beginLeadership()
	} else if r.leadership != nil {
		r.endLeadership(r.term == oldTerm)
	}
	r.election.recordState(oldTerm, oldLeader)
}

func (c *core) buildHardState() *raftlog.HardState {
	c.io.storedTerm, c.io.storedVote = c.term, c.vote
	state := &raftlog.HardState{ReplicaId: c.id, Term: c.term, Vote: c.vote, Commit: c.commit}
	if !c.IsInitialized() && len(c.peers) > 0 {
		contact := c.peers[len(c.peers)-1]
		state.ContactReplica, state.ContactNode = contact.Replica, uint64(contact.Node)
	}
	return state
}

func (c *core) queueLogWrite(write *LogWrite) {
	c.io.pendingWriteCount++
	output := c.ensureOutput()
	output.LogWrites = append(output.LogWrites, write)
}

// FinishLogWrite reports that write is durable, and takes its memory back.
func (r *Replica) FinishLogWrite(write *LogWrite) {
	r.io.pendingWriteCount--
	if write.isReplacing {
		r.io.replacingWriteCount--
	}
	if write.IsInstall {
		r.log = raftlog.NewLog(r.env.Reader, r.shardID, write.State.Index, write.State.Term)
	}
	r.log.Append(write.Entries)
	if !r.IsRemoved() {
		if r.leadership != nil {
			r.leadership.recordDurableEntries(write.Entries)
		}
		r.deliverResponses(write.responses)
		r.finishFastWrite(write)
		r.drainReady()
	}
	r.env.recycleLogWrite(write)
}

func (e *Environment) recycleLogWrite(write *LogWrite) {
	*write = LogWrite{fastMessages: write.fastMessages[:0]}
	e.spareLogWrites.put(write)
}

func (r *Replica) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() != r.id {
			r.sendRaft(response)
		} else if !r.isOnFastPath() { // Otherwise syncRaft reports the durable entries.
			_ = r.rawNode.Step(response)
		}
	}
}

// truncateLog discards the applied entries that every member has, and others if the log exceeds its limits.
func (r *Replica) truncateLog() {
	start, applied := r.log.StartIndex(), r.state.Index
	if r.isInstalling() || applied <= start {
		return
	}
	index := min(r.replicatedIndex, applied)
	isLarge, queuedAppend := r.log.SizeBytes() >= truncationBytes, r.findQueuedAppend()
	switch {
	case applied-start > r.env.MaxLogEntryCount || r.log.SizeBytes() > r.env.MaxLogBytes:
		index = max(index, start+(applied-start+3)/4)
	case index >= start+truncationEntryCount, index >= start+appendTruncationEntryCount && queuedAppend != nil:
	case isLarge && index == r.lastIndex:
		if r.leadership != nil {
			r.leadership.announceTruncation()
		}
	default:
		return
	}
	r.reportAppliedIndex()
	if write := r.log.Truncate(index); queuedAppend != nil {
		queuedAppend.DeleteFrom, queuedAppend.DeleteTo, queuedAppend.Start = write.DeleteFrom, write.DeleteTo, write.Start
	} else {
		r.queueLogWrite(&LogWrite{Write: write})
	}
}

// findQueuedAppend returns the last write of the pending output if it adds entries and removes none, or else nil.
func (c *core) findQueuedAppend() *LogWrite {
	if c.output == nil || len(c.output.LogWrites) == 0 {
		return nil
	}
	if write := c.output.LogWrites[len(c.output.LogWrites)-1]; len(write.Entries) > 0 && write.DeleteTo == 0 && write.Start == nil {
		return write
	}
	return nil
}

func (r *Replica) beginLeadership() {
	r.leadership = &leadership{core: &r.core, leases: &r.leases, driver: r, firstIndex: r.lastIndex, changeIndex: r.lastIndex, countedUntil: r.env.Now}
	for _, peer := range r.peers {
		peer.follower, peer.noGrantUntil = r.leadership.allocateFollower(), 0
	}
	r.leadership.lastTimestampMs = r.state.TimestampMs
	for _, entry := range r.unapplied {
		r.leadership.lastTimestampMs = entry.command.advanceTimestamp(r.leadership.lastTimestampMs)
		if entry.command.ResetsTime {
			r.leadership.resetIndex = entry.index
		}
		r.leadership.proposedSettings = cmp.Or(entry.command.Settings, r.leadership.proposedSettings)
	}
}

func (r *Replica) endLeadership(isSameTerm bool) {
	r.leadership.closeSubscriptions(func(*subscription) bool { return true }, false)
	r.leadership = nil
	for _, peer := range r.peers {
		peer.follower = nil
	}
	if isSameTerm {
		// No successor exists, and the followers elect none until their grants end.
		r.leases.dropVoteGrants()
	}
}
