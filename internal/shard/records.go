package shard

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformedRecords classifies bytes that AppendRecord did not produce.
var ErrMalformedRecords = errors.New("a key or a value is truncated")

// AppendRecord appends a length-prefixed key and value to records. Logs and backups store this format.
func AppendRecord(records, key, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendBytes(records, key), value)
}

// VisitRecords calls visit for each record that AppendRecord appended, up to the first malformed one.
func VisitRecords(records []byte, visit func(key, value []byte)) error {
	for len(records) > 0 {
		key, keyLength := protowire.ConsumeBytes(records)
		if keyLength < 0 {
			return ErrMalformedRecords
		}
		value, valueLength := protowire.ConsumeBytes(records[keyLength:])
		if valueLength < 0 {
			return ErrMalformedRecords
		}
		visit(key, value)
		records = records[keyLength+valueLength:]
	}
	return nil
}

// MergeFragment returns a copy of value in which fragment ends at the offset end. Missing bytes before it are zero, so
// the fragments of one value may be merged in any order, and more than once.
func MergeFragment(value, fragment []byte, end int) []byte {
	merged := make([]byte, max(len(value), end))
	copy(merged, value)
	copy(merged[max(end-len(fragment), 0):], fragment)
	return merged
}
