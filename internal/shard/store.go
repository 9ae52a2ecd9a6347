package shard

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"sunkv/internal/platform/peer"
	"sunkv/internal/storage"
)

// The last byte of a key under storage.PrefixReplica. These values are part of the stored format.
const (
	SuffixApplied   = 'a'
	SuffixConfig    = 'c'
	SuffixHardState = 'h'
	SuffixLogStart  = 'l'
	SuffixTombstone = 't'
	// SuffixRetired marks a shard that was dropped or replaced. No replica of it starts or takes part again.
	SuffixRetired = 'x'
)

// EncodeReplicaKey returns the key of one part of a replica's state.
func EncodeReplicaKey(id ID, suffix byte) []byte {
	key := append(make([]byte, 0, 10), storage.PrefixReplica)
	return append(binary.BigEndian.AppendUint64(key, uint64(id)), suffix)
}

// LoadReplicaRecord decodes one part of a replica's state into record, which stays empty if that part is absent.
func LoadReplicaRecord(reader storage.Reader, id ID, suffix byte, record interface{ UnmarshalVT([]byte) error }) error {
	if err := storage.LoadMessage(reader, string(EncodeReplicaKey(id, suffix)), record); err != nil {
		return fmt.Errorf("read record %q of the replica of shard %x: %w", suffix, id, err)
	}
	return nil
}

// LoadState returns the applied state of the initialized replica of id, or nil if there is none. If reader is a
// snapshot, its records of the shard are exactly that state, unless the Copier is installing.
func LoadState(reader storage.Reader, id ID) (*State, error) {
	applied, found, err := reader.Get(EncodeReplicaKey(id, SuffixApplied), nil)
	if err != nil || !found {
		return nil, err
	}
	config, _, err := reader.Get(EncodeReplicaKey(id, SuffixConfig), nil)
	if err != nil {
		return nil, err
	}
	state := &State{Config: &Config{}}
	if err := state.UnmarshalVT(applied); err != nil {
		return nil, fmt.Errorf("applied state of shard %x is corrupt: %w", id, err)
	}
	if err := state.Config.UnmarshalVT(config); err != nil {
		return nil, fmt.Errorf("configuration of shard %x is corrupt: %w", id, err)
	}
	return state, nil
}

// PutState writes state to batch. Its Config is written only if includeConfig is set.
func PutState(batch storage.Writer, state *State, includeConfig bool) {
	id := state.Config.ShardID()
	applied := state.CopyShallow()
	applied.Config = nil
	encoded, _ := applied.MarshalVT() // It has no failure case. Unlike peer.Marshal, it leaves applied on the stack.
	batch.Put(EncodeReplicaKey(id, SuffixApplied), encoded)
	if includeConfig {
		batch.Put(EncodeReplicaKey(id, SuffixConfig), peer.Marshal(state.Config))
	}
}

// CopyShallow returns a State that shares the Config and the Sessions of s.
func (s *State) CopyShallow() *State {
	return &State{
		Version: s.Version,
		Index:   s.Index, Term: s.Term, TimestampMs: s.TimestampMs, MaintenanceDue: s.MaintenanceDue, UserBytes: s.UserBytes,
		DeletionCount: s.DeletionCount, Sessions: s.Sessions, EvictedIndex: s.EvictedIndex, Config: s.Config, ElapsedMs: s.ElapsedMs,
		DeletedKeyBytes: s.DeletedKeyBytes, ChangeIndexStart: s.ChangeIndexStart, ChangeIndexBytes: s.ChangeIndexBytes, WorkBytes: s.WorkBytes,
		RecordSum: s.RecordSum, HasRecordSum: s.HasRecordSum, HasReadDamage: s.HasReadDamage, AcceptedIndex: s.AcceptedIndex,
		ChangeIndexHigh: s.ChangeIndexHigh,
	}
}

// IsRetired reports whether this node has stored the mark SuffixRetired for id.
func IsRetired(reader storage.Reader, id ID) (bool, error) {
	_, found, err := reader.Get(EncodeReplicaKey(id, SuffixRetired), nil)
	return found, err
}

// TxnIndex returns the index that state machines see. In a restored shard it continues from that of its origin.
func (s *State) TxnIndex() uint64 { return s.Index + s.Config.GetSettings().GetOrigin().GetIndex() }

// ChangeIndex describes the replica's index of changes.
func (s *State) ChangeIndex() storage.ChangeIndex {
	return storage.ChangeIndex{Start: s.ChangeIndexStart, SizeBytes: s.ChangeIndexBytes, High: s.ChangeIndexHigh}
}

// SetChangeIndex sets the result of ChangeIndex.
func (s *State) SetChangeIndex(index storage.ChangeIndex) {
	s.ChangeIndexStart, s.ChangeIndexBytes, s.ChangeIndexHigh = index.Start, index.SizeBytes, index.High
}

// BeginWrites returns a writer for the entries that follow s. Each write changes s.RecordSum at once.
func (s *State) BeginWrites(batch storage.RecordBatch) *storage.ShardWriter {
	writer := storage.NewShardWriter(batch, s.Config.Id)
	writer.RecordWriter().TrackChanges(s.ChangeIndex(), s.Index, s.UserBytes)
	writer.RecordWriter().TrackVersion(&s.Version)
	writer.TrackSum(&s.RecordSum)
	writer.AcceptDamage(s.AcceptedIndex)
	writer.RequireHashes(s.RequiresHashes())
	return writer
}

// FinishWrites adds the effects of writer to s. After an error, batch must be discarded.
func (s *State) FinishWrites(batch storage.RecordBatch, writer *storage.ShardWriter) error {
	s.UserBytes += uint64(writer.ByteDelta())
	s.DeletionCount += writer.DeletionCount()
	s.DeletedKeyBytes += writer.DeletedKeyBytes()
	index, err := writer.RecordWriter().FinishChanges(batch, s.UserBytes)
	s.SetChangeIndex(index)
	return cmp.Or(writer.Err(), err)
}
