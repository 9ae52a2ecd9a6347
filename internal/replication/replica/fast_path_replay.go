package replica

import (
	"fmt"

	"sunkv/internal/replication/raftlog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// This file passes a replica's state between the Raft library and the fast path.

// adoptProgress reports whether the leader may enter the fast path, and records the followers that the library sends all entries to.
func (l *leadership) adoptProgress() bool {
	if l.commit < l.firstIndex || l.changeIndex > l.state.Index || l.summary.isJoint || l.handoff != nil || !l.isVoter() ||
		l.rawNode.BasicStatus().LeadTransferee != raft.None {
		return false
	}
	for _, peer := range l.peers {
		peer.follower.isReplicating, peer.follower.isRaftVoter = false, false
	}
	isSteady := true
	l.rawNode.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		peer := l.findPeer(id)
		if peer == nil {
			isSteady = isSteady && id == l.id
			return
		}
		f := peer.follower
		f.isRaftVoter = !progress.IsLearner
		f.isReplicating = progress.State == tracker.StateReplicate && progress.Next == l.lastIndex+1 && !progress.IsPaused()
		isSteady = isSteady && progress.Match == f.stepped && (f.isReplicating || progress.IsPaused() && f.resync.isPaused)
	})
	return isSteady
}

// syncRaft ends the fast path, and returns the RawNode. It panics if the library reaches another state from the same inputs.
func (c *core) syncRaft() *raft.RawNode {
	if !c.isOnFastPath() {
		return &c.rawNode
	}
	if c.role == raft.StateLeader {
		c.replayLeaderSteps()
	} else {
		_ = c.rawNode.Step(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(c.leader), Term: &c.term, Index: new(c.findRaftLastIndex()), LogTerm: &c.term, Commit: &c.commit,
			Entries: c.listReplayedEntries(),
		})
	}
	c.reportDurableEntry(c.term, c.LastDurableEntry())
	c.io.fastPath = fastPath{}
	if status := c.rawNode.BasicStatus(); status.GetTerm() != c.term || status.GetCommit() != c.commit || status.RaftState != c.role {
		panic(fmt.Sprintf("shard %x has term %d, commit index %d and role %v on the fast path, and the Raft library has %+v", c.shardID, c.term, c.commit, c.role, status))
	}
	c.reportAppliedIndex()
	// The fast path has already stored these entries and sent these messages.
	for c.rawNode.HasReady() {
		c.rawNode.Ready()
	}
	return &c.rawNode
}

func (c *core) replayLeaderSteps() {
	if entries := c.listReplayedEntries(); len(entries) > 0 {
		if err := c.rawNode.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &c.id, Entries: entries}); err != nil {
			panic(fmt.Sprintf("the Raft library refuses the entries of shard %x after index %d: %v", c.shardID, c.findRaftLastIndex(), err))
		}
	}
	for _, peer := range c.peers {
		if f := peer.follower; f.isReplicating {
			_ = c.rawNode.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &peer.Replica, Term: &c.term, Index: &f.stepped})
		}
	}
}

// listReplayedEntries returns the entries that the library lacks. The durable ones have no data, since the library reads them from the log.
func (c *core) listReplayedEntries() []*raftpb.Entry {
	durableIndex, _ := c.log.LastIndex()
	entries := make([]*raftpb.Entry, 0, c.io.fastPath.entryCount)
	for index := c.findRaftLastIndex() + 1; index <= c.lastIndex; index++ {
		if index <= durableIndex {
			entries = append(entries, (&raftlog.Entry{Term: c.term}).Decode(index))
		} else {
			entries = append(entries, c.findUnapplied(index).logged)
		}
	}
	return entries
}

// reportDurableEntry stands in for the responses to a MsgStorageAppend of term, whose entries end with last.
func (c *core) reportDurableEntry(term uint64, last EntryID) {
	if c.role == raft.StateLeader {
		_ = c.rawNode.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &c.id, Term: &term, Index: &last.Index})
	}
	_ = c.rawNode.Step(&raftpb.Message{
		Type: raftpb.MsgStorageAppendResp.Enum(), From: new(raft.LocalAppendThread), Term: &term, Index: &last.Index, LogTerm: &last.Term,
	})
}
