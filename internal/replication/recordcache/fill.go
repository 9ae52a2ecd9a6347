package recordcache

import (
	"bytes"
	"iter"
)

// Fill is the wire format of key intervals of a shard, with their records. A Recorder produces it.
type Fill []byte

// appendEntries appends the sorted entries of f.
func (f Fill) appendEntries(entries []entry) ([]entry, error) {
	start := len(entries)
	entries, err := appendDecoded(entries, f)
	for index := start + 1; index < len(entries); index++ {
		if bytes.Compare(entries[index-1].key, entries[index].key) >= 0 {
			return entries, ErrMalformed
		}
	}
	return entries, err
}

// Records returns the records of f in key order, up to the first malformed one. They share its memory.
func (f Fill) Records() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for rest := []byte(f); len(rest) > 0; {
			var current entry
			var isValid bool
			if rest, isValid = current.decodeFrom(rest); !isValid || current.flags&flagRecord != 0 && !yield(current.key, current.value) {
				return
			}
		}
	}
}
