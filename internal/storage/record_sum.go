package storage

import "github.com/zeebo/xxh3"

// HashRecord returns the term of a live record in its shard's record sum, which wraps around. It is part of the stored
// format. It omits the record's index, so a restored shard has the sum of its origin.
func HashRecord(key, value []byte) uint64 { return xxh3.HashSeed(key, xxh3.Hash(value)) }

// withHash returns the live record r with hash, its HashRecord, as the stored one.
func (r Record) withHash(hash uint64) Record {
	r.hasHash, r.storedHash = true, uint32(hash)
	return r
}

// IsDamaged reports whether r has a stored hash other than hash, which is the result of r.Hash. The records up to
// acceptedIndex are never damaged, because an operator has kept them as they were.
func (r *Record) IsDamaged(hash, acceptedIndex uint64) bool {
	return r.hasHash && (r.storedHash != uint32(hash) || r.IsTombstone) && (r.Index > acceptedIndex || acceptedIndex == 0)
}

// LacksHash reports whether r is a live record without a stored hash: one of a format before 5, or one with a damaged header.
func (r *Record) LacksHash() bool { return !r.hasHash && !r.IsTombstone }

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
	var record Record
	record.decodeStored(value)
	return record.Hash(key), nil
}

// ComputeRecordSum returns the sum of the hashes of a shard's records, in one scan.
func ComputeRecordSum(reader Reader, shardID uint64) (sum uint64, err error) {
	err = ScanRecords(reader, shardID, nil, func(key []byte, record Record) bool {
		sum += record.Hash(key)
		return true
	})
	return sum, err
}
