package raftlog

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// Write is one atomic change of a replica's stored Raft state. Its parts take effect in the order of its fields.
type Write struct {
	Shard shard.ID
	// The entries in [DeleteFrom, DeleteTo) are deleted.
	DeleteFrom, DeleteTo uint64
	// Start, if set, becomes the position before the first entry.
	Start *Position
	// Entries must not replace stored entries, other than those that this write deletes.
	Entries   []*raftpb.Entry
	HardState *HardState
}

// encoder holds the buffers of a Write's entries.
type encoder struct {
	value []byte
	entry Entry
}

var encoderPool = sync.Pool{New: func() any { return new(encoder) }}

func (e *encoder) encodeEntry(entry *raftpb.Entry) []byte {
	e.value = peer.AppendMarshal(e.value[:0], e.entry.Encode(entry))
	e.entry.Data = nil
	return e.value
}

// AddTo adds the write to batch.
func (w *Write) AddTo(batch storage.Batch) {
	buffers := encoderPool.Get().(*encoder)
	defer encoderPool.Put(buffers)
	batch.DeleteEntries(uint64(w.Shard), w.DeleteFrom, w.DeleteTo)
	if w.Start != nil {
		batch.Put(shard.EncodeReplicaKey(w.Shard, shard.SuffixLogStart), peer.Marshal(w.Start))
	}
	for _, entry := range w.Entries {
		batch.AppendEntry(uint64(w.Shard), entry.GetIndex(), buffers.encodeEntry(entry))
	}
	if w.HardState != nil {
		batch.Put(shard.EncodeReplicaKey(w.Shard, shard.SuffixHardState), peer.Marshal(w.HardState))
	}
}

// Encode sets e to the stored and transmitted form of entry, and returns e.
func (e *Entry) Encode(entry *raftpb.Entry) *Entry {
	e.Term, e.IsMemberChange, e.Data = entry.GetTerm(), entry.GetType() == raftpb.EntryConfChangeV2, entry.Data
	return e
}

// Decode returns the Raft entry at index. It shares memory with e.
func (e *Entry) Decode(index uint64) *raftpb.Entry {
	decoded := &struct {
		entry       raftpb.Entry
		term, index uint64
	}{term: e.Term, index: index}
	entry := &decoded.entry
	entry.Term, entry.Index, entry.Data = &decoded.term, &decoded.index, e.Data
	if e.IsMemberChange {
		entry.Type = raftpb.EntryConfChangeV2.Enum()
	}
	return entry
}
