package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// raftStorage adds the replica's state to its log. As a single pointer, it fits in an interface value.
type raftStorage struct{ replica *Replica }

// isReplaying reports that the library must see the log as it was before the fast path. It then reads only terms from the commit index
// of that time on, which all equal the current one, although those entries may have been truncated since.
func (s raftStorage) isReplaying() bool { return s.replica.isOnFastPath() }

func (s raftStorage) FirstIndex() (uint64, error) {
	if s.isReplaying() {
		return initialIndex, nil
	}
	return s.replica.log.FirstIndex()
}

func (s raftStorage) LastIndex() (uint64, error) {
	if s.isReplaying() {
		return s.replica.findRaftLastIndex(), nil
	}
	return s.replica.log.LastIndex()
}

func (s raftStorage) Term(index uint64) (uint64, error) {
	if s.isReplaying() {
		return s.replica.term, nil
	}
	return s.replica.log.Term(index)
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	r := s.replica
	return &raftpb.HardState{Term: new(r.term), Vote: new(r.vote), Commit: new(r.commit)}, buildConfState(r.state.Config), nil
}

// Entries reports unreadable entries as compacted, because the library panics on any other error. The node stops.
func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := s.replica.log.Entries(low, high, maxBytes)
	if err != nil && !errors.Is(err, raft.ErrCompacted) {
		s.replica.failLogRead(err)
		return nil, raft.ErrCompacted
	}
	return entries, err
}

func (c *core) failLogRead(err error) {
	c.env.Host.Fail(fmt.Errorf("read the log of shard %x: %w; check the disk, or %s", c.shardID, err, storage.RebuildAdvice))
}

// Snapshot returns only metadata. The receiver copies the records from any member.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) { return buildSnapshot(s.replica.state), nil }

func buildSnapshot(state *shard.State) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(state.Index), Term: new(state.Term), ConfState: buildConfState(state.Config),
	}}
}
