package replica

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/shard"
)

// A leader sends each entry to a cache twice: as a notice when it appends the entry, and as effects when it has applied it.

// maxNoticeBytes bounds the payload of a notice, and its key hashes.
const maxNoticeBytes = 4 << 10

// buildNotice returns an entry with only what reads need to know of e. tester may be nil.
func (e *entry) buildNotice(tester kv.ConflictTester) *raftpb.Entry {
	notice := &raftpb.Entry{Term: &e.term, Index: &e.index}
	if e.change != nil {
		notice.Type = raftpb.EntryConfChangeV2.Enum()
		notice.Data, _ = proto.Marshal(e.change) // It was decoded from the same format.
		return notice
	}
	command := &Command{
		TimestampMs: e.command.TimestampMs, Settings: e.command.Settings, ResetsTime: e.command.ResetsTime, Version: e.command.Version,
		VisibleAtNs: e.command.VisibleAtNs, VisibilityDelayUs: e.command.VisibilityDelayUs,
	}
	if write := e.command.Write; write != nil {
		command.Write = &shard.Write{KeyHashes: write.KeyHashes, AllKeys: write.AllKeys, Payload: write.Payload}
		if 8*len(write.KeyHashes) > maxNoticeBytes {
			command.Write.KeyHashes, command.Write.AllKeys = nil, true
		}
		if command.Write.AllKeys != write.AllKeys || write.IsLoad || len(write.Payload) > maxNoticeBytes || tester == nil || tester.AlwaysConflicts(write.Payload) {
			// Reads wait for a load without interpreting its payload.
			command.Write.Payload, command.Write.IsLoad = nil, true
		}
	}
	notice.Data = peer.Marshal(command)
	return notice
}

// effectCapture collects the effects of the entries of an ApplyTask.
type effectCapture struct {
	// finished has one element per applied entry.
	finished [][]byte
	current  recordcache.Effects
	// sizeBytes counts finished. Above maxUnackedBytes, effects are missing.
	sizeBytes int
}

func (c *effectCapture) isFull() bool { return c.sizeBytes+len(c.current) > maxUnackedBytes }

// ObservePut implements storage.WriteObserver.
func (c *effectCapture) ObservePut(key, value []byte) {
	if !c.isFull() {
		c.current = c.current.AppendPut(key, value)
	}
}

// ObserveDelete implements storage.WriteObserver.
func (c *effectCapture) ObserveDelete(key []byte) {
	if !c.isFull() {
		c.current = c.current.AppendDelete(key)
	}
}

// finishEntry ends the effects of one entry. c may be nil.
func (c *effectCapture) finishEntry() {
	if c != nil {
		c.finished, c.sizeBytes, c.current = append(c.finished, c.current), c.sizeBytes+len(c.current), nil
	}
}
