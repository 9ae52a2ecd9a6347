package storage

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// RecordDigest replaces a Record in a comparison of two states of a shard. If both states include the same
// entries up to an index, a key whose Index is at most that one in both has the same ValueHash.
type RecordDigest struct {
	Index, ValueHash uint64
	IsTombstone      bool
}

// ComputeDigest returns the digest of r.
func (r Record) ComputeDigest() RecordDigest {
	return RecordDigest{Index: r.Index, ValueHash: xxhash.Sum64(r.Value), IsTombstone: r.IsTombstone}
}

// Append appends the encoding of d to buffer.
func (d RecordDigest) Append(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(Record{Index: d.Index, IsTombstone: d.IsTombstone}.Append(buffer), d.ValueHash)
}

// DecodeRecordDigest parses the result of RecordDigest.Append.
func DecodeRecordDigest(encoded []byte) (RecordDigest, error) {
	record, err := DecodeRecord(encoded)
	if err != nil || len(record.Value) != 8 {
		return RecordDigest{}, ErrCorruptRecord
	}
	return RecordDigest{Index: record.Index, ValueHash: binary.BigEndian.Uint64(record.Value), IsTombstone: record.IsTombstone}, nil
}
