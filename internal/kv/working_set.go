package kv

import (
	"encoding/binary"
	"iter"
)

// Part is a group of a shard's records that a cache can fetch before any read needs them. Its estimates affect only speed.
type Part struct {
	// Spec identifies the records to the WorkingSet. One that starts with a zero byte belongs to the store.
	Spec []byte
	// ReadShare estimates the share of the shard's reads that need the records, and SizeBytes their size.
	ReadShare, SizeBytes float64
}

// PartReader is the Reader of WorkingSet.ReadPart. All that is read through it is cached.
type PartReader interface {
	Reader
	// OmitRecord keeps the record that a scan is visiting from being cached.
	OmitRecord()
	// IsMiss reports that the reader is a cache, and that it has ended an access because it lacks a key.
	IsMiss() bool
}

// OmittedCostDivisor divides the size of an omitted value, as which it counts toward a limit. That bounds the reads from the disk.
const OmittedCostDivisor = 4

// KeyPrefix is the first 8 bytes of a record's key, padded with zeros, as a big-endian number.
type KeyPrefix uint64

// NewKeyPrefix returns the KeyPrefix of key.
func NewKeyPrefix(key []byte) KeyPrefix {
	if len(key) >= 8 {
		return KeyPrefix(binary.BigEndian.Uint64(key))
	}
	var padded [8]byte
	copy(padded[:], key)
	return KeyPrefix(binary.BigEndian.Uint64(padded[:]))
}

// WorkingSet is implemented by a StateMachine that can tell from the shape of a shard's data which records reads will need.
// Reading a part reveals further ones, so that no step reads more than a bounded piece of the shard.
type WorkingSet interface {
	// ListRootParts returns the parts from which all others can be reached.
	ListRootParts() []Part
	// ReadPart reads about limitBytes of part at most, and returns the parts that replace it: its remainder, and those that
	// its records refer to. If isDone is false, a miss has prevented all progress. It must tolerate any Spec.
	ReadPart(reader PartReader, part Part, limitBytes int) (nextParts []Part, isDone bool)
	// FindKeyPart returns the part that has the record with prefix, unless no read looks up such a record by its key.
	FindKeyPart(prefix KeyPrefix, readShare float64) (part Part, found bool)
	// ListNeighborParts returns the parts that tend to be read after a read of the sorted records, which had readShare.
	ListNeighborParts(records iter.Seq2[[]byte, []byte], readShare float64) []Part
}
