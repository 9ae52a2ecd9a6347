package storage

import "github.com/zeebo/xxh3"

// HashRecord returns the term of a live record in its shard's record sum, which wraps around. It is part of the stored
// format. It omits the record's index, so a restored shard has the sum of its origin.
func HashRecord(key, value []byte) uint64 { return xxh3.HashSeed(key, xxh3.Hash(value)) }

// IndexHashVersion is the format from which a stored hash also covers the index, and from which tombstones have one.
const IndexHashVersion = 6

// hashIndex returns what index adds to a stored hash. The multiplier is odd, so a change of its low 32 bits always shows.
func hashIndex(index uint64) uint32 { return uint32(index^index>>32) * 0x9e3779b1 }

// withHash returns r with a stored hash, from hash, which is HashRecord of its key and value.
func (r Record) withHash(hash uint64, coversIndex bool) Record {
	if r.hasHash, r.storedHash = true, uint32(hash); coversIndex {
		r.storedHash ^= hashIndex(r.Index)
	}
	return r
}

// matchesHash accepts both results of withHash, because a record does not show its format.
func (r *Record) matchesHash(hash uint64) bool {
	return r.storedHash == uint32(hash)^hashIndex(r.Index) || r.storedHash == uint32(hash)
}

// IsDamaged reports whether r, which is from PrefixData, has a stored hash that does not match hash, the result of r.Hash,
// or is a tombstone with a hash or a value. Only those of format 2 are there, and they have neither.
// The records up to acceptedIndex are never damaged, because an operator has kept them as they were.
func (r *Record) IsDamaged(hash, acceptedIndex uint64) bool {
	isChanged := r.hasHash && !r.matchesHash(hash) || r.IsTombstone && (r.hasHash || len(r.Value) > 0)
	return isChanged && (r.Index > acceptedIndex || acceptedIndex == 0)
}

// IsDamagedTombstone reports whether r, which is from PrefixTombstone, is no tombstone or does not match its stored hash.
func (r *Record) IsDamagedTombstone(key []byte) bool {
	return !r.IsTombstone || len(r.Value) > 0 || r.hasHash && !r.matchesHash(HashRecord(key, nil))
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
