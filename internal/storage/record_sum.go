package storage

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// HashRecord returns the term of a live record in its shard's record sum, which wraps around. It is part of the stored
// format. It omits the record's index, so a restored shard has the sum of its origin.
func HashRecord(key, value []byte) uint64 {
	var hashes [16]byte
	binary.LittleEndian.PutUint64(hashes[:], xxhash.Sum64(key))
	binary.LittleEndian.PutUint64(hashes[8:], xxhash.Sum64(value))
	return xxhash.Sum64(hashes[:])
}

// Hash returns HashRecord of key and r.Value, or 0 for a tombstone.
func (r Record) Hash(key []byte) uint64 {
	if r.IsTombstone {
		return 0
	}
	return HashRecord(key, r.Value)
}

// HashLoader looks up the hashes of the records of ShardID under Prefix.
type HashLoader struct {
	Reader  Reader
	Prefix  byte
	ShardID uint64

	engineKey, value []byte
}

// LoadHash returns Record.Hash of the stored record with key, or 0 if there is none.
func (l *HashLoader) LoadHash(key []byte) (hash uint64, err error) {
	l.engineKey = AppendShardKey(l.engineKey[:0], l.Prefix, l.ShardID, key)
	value, found, err := l.Reader.Get(l.engineKey, l.value[:0])
	if err != nil || !found {
		return 0, err
	}
	l.value = value
	record, err := DecodeRecord(value)
	return record.Hash(key), err
}

// ComputeRecordSum returns the sum of the hashes of a shard's records, in one scan.
func ComputeRecordSum(reader Reader, shardID uint64) (sum uint64, err error) {
	err = ScanRecords(reader, shardID, nil, func(key []byte, record Record) bool {
		sum += record.Hash(key)
		return true
	})
	return sum, err
}
