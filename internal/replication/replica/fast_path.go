package replica

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/replication/raftlog"
)

// The Raft library's state of a shard spans 17 objects, which are rarely in the CPU's cache, and each of its messages takes
// seven allocations. In a stable term, a replica therefore extends its log and advances its commit index without the library, with
// the same messages. Any other input first replays those steps in the library: see fast_path_replay.go.

const (
	// maxFastEntryCount bounds the entries of one replay. With maxFastEntryBytes each, they fit in one of the library's appends.
	maxFastEntryCount, maxFastEntryBytes = 48, 4 << 10
	// maxFastInflightCount replaces the library's limits on the appends in flight to a follower.
	maxFastInflightCount = maxInflightCount
)

// fastPath is the distance between a replica and its RawNode. While it is active, the term, the role and the members are
// constant, and the log ends with entries of that term.
type fastPath struct {
	isActive bool
	// entryCount is the number of entries that the RawNode lacks.
	entryCount uint8
}

func (c *core) isOnFastPath() bool { return c.io.fastPath.isActive }

// findRaftLastIndex returns the last entry that the RawNode has.
func (c *core) findRaftLastIndex() uint64 { return c.lastIndex - uint64(c.io.fastPath.entryCount) }

// fastMessage is a Raft message of the fast path. An append carries the entries of the LogWrite that holds it.
type fastMessage struct {
	kind                             raftpb.MessageType
	to, term, index, logTerm, commit uint64
}

// fastMessageBuffer is the memory of the fastMessage that is being sent.
type fastMessageBuffer struct {
	fastMessage
	converted raftpb.Message
}

// convertMessage returns message in the library's form, which is valid until the next call.
func (b *fastMessageBuffer) convertMessage(message fastMessage, entries []*raftpb.Entry) *raftpb.Message {
	if b.fastMessage = message; b.converted.Type == nil {
		b.converted = raftpb.Message{Type: &b.kind, To: &b.to, Term: &b.term, Index: &b.index, LogTerm: &b.logTerm, Commit: &b.commit}
	}
	b.converted.Entries = entries
	return &b.converted
}

// stepFastPath reports whether it has handled message. If not, it has had no effect on the log or on other replicas.
func (r *Replica) stepFastPath(message *raftpb.Message) bool {
	switch kind := message.GetType(); {
	case kind == raftpb.MsgProp:
		return r.leadership != nil && r.proposeFast(message.Entries)
	case message.GetTerm() != r.term:
		return false
	case r.role == raft.StateFollower && message.GetFrom() == r.leader:
		return kind == raftpb.MsgApp && r.appendFast(message) || kind == raftpb.MsgHeartbeat && r.answerHeartbeatFast(message)
	case r.leadership != nil && r.isOnFastPath() && !message.GetReject():
		return r.stepResponseFast(kind, r.findPeer(message.GetFrom()))
	}
	return false
}

// prepareFastPath reports whether the fast path is active and can take entries. It may replay the earlier ones for that.
func (r *Replica) prepareFastPath(entries []*raftpb.Entry) bool {
	if len(entries) > maxFastEntryCount || slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		return len(entry.Data) > maxFastEntryBytes || entry.GetType() != raftpb.EntryNormal
	}) {
		return false
	}
	if r.isOnFastPath() && int(r.io.fastPath.entryCount)+len(entries) <= maxFastEntryCount {
		return true
	}
	if len(entries) == 0 || r.lastTerm != r.term || r.io.replacingWriteCount > 0 || !r.IsInitialized() || r.isInstalling() || r.catchUp != nil {
		return false
	}
	if r.syncRaft().HasReady() || r.leadership != nil && !r.leadership.adoptProgress() {
		return false
	}
	r.io.fastPath.isActive = true
	return true
}

// appendFast takes an append that continues the follower's log with entries of the current term.
func (r *Replica) appendFast(message *raftpb.Message) bool {
	isOtherTerm := func(entry *raftpb.Entry) bool { return entry.GetTerm() != r.term }
	if message.GetIndex() != r.lastIndex || message.GetLogTerm() != r.lastTerm || slices.ContainsFunc(message.Entries, isOtherTerm) ||
		!r.prepareFastPath(message.Entries) {
		return false
	}
	write := r.beginFastWrite(message.Entries)
	r.commit = max(r.commit, min(message.GetCommit(), r.lastIndex))
	write.fastMessages = append(write.fastMessages, fastMessage{kind: raftpb.MsgAppResp, to: r.leader, term: r.term, index: r.lastIndex})
	r.submitFastWrite(write)
	return true
}

func (r *Replica) answerHeartbeatFast(message *raftpb.Message) bool {
	if !r.isOnFastPath() || message.GetCommit() > r.lastIndex {
		return false
	}
	r.commit = max(r.commit, message.GetCommit())
	r.sendRaft(r.env.fastMessage.convertMessage(fastMessage{kind: raftpb.MsgHeartbeatResp, to: r.leader, term: r.term}, nil))
	return true
}

// proposeFast copies the data of proposed into new entries, and sends those to the followers once they are durable.
func (r *Replica) proposeFast(proposed []*raftpb.Entry) bool {
	if !r.prepareFastPath(proposed) || slices.ContainsFunc(r.peers, r.leadership.needsFlowControl) {
		return false
	}
	previous, entries := r.describeLogEnd(), make([]*raftpb.Entry, len(proposed))
	for position, entry := range proposed {
		entries[position] = (&raftlog.Entry{Term: r.term, Data: bytes.Clone(entry.Data)}).Decode(r.lastIndex + 1 + uint64(position))
	}
	write := r.beginFastWrite(entries)
	for _, peer := range r.peers {
		r.addFastAppend(write, peer, previous)
	}
	r.submitFastWrite(write)
	return true
}

// needsFlowControl reports whether the library must decide what peer gets of further entries.
func (l *leadership) needsFlowControl(peer *peerState) bool {
	f := peer.follower
	return peer.isMember && !f.resync.isPaused && (!f.isReplicating || l.lastIndex-f.stepped >= maxFastInflightCount)
}

// stepResponseFast handles a response of peer, which may be nil. follower.stepped already includes an acknowledgement.
func (r *Replica) stepResponseFast(kind raftpb.MessageType, peer *peerState) bool {
	switch {
	case peer == nil || !peer.follower.isReplicating:
		return false
	case kind == raftpb.MsgAppResp:
		r.advanceCommitFast()
	case kind != raftpb.MsgHeartbeatResp:
		return false
	case peer.follower.stepped < r.lastIndex:
		// The follower rejects this append if it has lost an earlier one.
		r.sendEmptyAppends(peer)
	}
	return true
}

// advanceCommitFast commits what a majority of the voters has stored, and announces that.
func (r *Replica) advanceCommitFast() {
	durableIndex, _ := r.log.LastIndex()
	storedIndexes := append(make([]uint64, 0, maxMemberCount), durableIndex)
	for _, peer := range r.peers {
		if peer.follower.isRaftVoter {
			storedIndexes = append(storedIndexes, peer.follower.stepped)
		}
	}
	slices.Sort(storedIndexes)
	// adoptProgress has ensured that all uncommitted entries are of this term.
	if index := storedIndexes[(len(storedIndexes)-1)/2]; index > r.commit {
		r.commit = index
		r.sendEmptyAppends(r.peers...)
	}
}

// describeLogEnd returns an append without a receiver that follows the last entry.
func (c *core) describeLogEnd() fastMessage {
	return fastMessage{kind: raftpb.MsgApp, term: c.term, index: c.lastIndex, logTerm: c.lastTerm, commit: c.commit}
}

func (r *Replica) sendEmptyAppends(peers ...*peerState) {
	write := r.beginFastWrite(nil)
	for _, peer := range peers {
		r.addFastAppend(write, peer, r.describeLogEnd())
	}
	r.submitFastWrite(write)
}

func (r *Replica) addFastAppend(write *LogWrite, peer *peerState, message fastMessage) {
	if message.to = peer.Replica; peer.follower.isReplicating && r.admitOutgoingAppend(r.env.fastMessage.convertMessage(message, write.Entries)) {
		write.fastMessages = append(write.fastMessages, message)
	}
}

// beginFastWrite appends entries, which may be empty, to the log in memory.
func (r *Replica) beginFastWrite(entries []*raftpb.Entry) *LogWrite {
	write := r.env.spareLogWrites.take()
	write.Shard, write.isFast = r.shardID, true
	r.recordEntries(write, entries)
	r.io.fastPath.entryCount += uint8(len(entries))
	r.env.FastEntryCount += uint64(len(entries))
	return write
}

// submitFastWrite is submitLogWrite for the result of beginFastWrite.
func (r *Replica) submitFastWrite(write *LogWrite) {
	if !write.isEmpty() || len(write.fastMessages) > 0 && r.io.pendingWriteCount > 0 {
		r.queueLogWrite(write)
	} else {
		r.sendFastMessages(write)
		r.env.recycleLogWrite(write)
	}
}

func (r *Replica) sendFastMessages(write *LogWrite) {
	for _, message := range write.fastMessages {
		r.sendRaft(r.env.fastMessage.convertMessage(message, write.Entries))
	}
}

// finishFastWrite follows each durable write, of the fast path or not.
func (r *Replica) finishFastWrite(write *LogWrite) {
	r.sendFastMessages(write)
	switch {
	case len(write.Entries) == 0:
	case r.isOnFastPath() && r.leadership != nil:
		r.advanceCommitFast()
	case !r.isOnFastPath() && write.isFast:
		// A replay has given the library these entries.
		last := write.Entries[len(write.Entries)-1]
		r.reportDurableEntry(last.GetTerm(), EntryID{Term: last.GetTerm(), Index: last.GetIndex()})
	}
}
