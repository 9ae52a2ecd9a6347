package recordcache

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
)

// ErrMalformed classifies a Fill or Effects that this package has not encoded.
var ErrMalformed = errors.New("encoded cache records are malformed")

type entryFlags uint8

const (
	// flagCovered means that the state of the entry's key is known. Without flagRecord, the key is absent.
	flagCovered entryFlags = 1 << iota
	flagRecord
	// flagGapCovered means that all keys between the entry's key and the next entry's key are absent.
	flagGapCovered

	recordFlags = flagCovered | flagRecord
	absentFlags = flagCovered | flagGapCovered
)

// entry describes one key and the gap after it. A sorted list of entries holds both records and covered intervals, so
// that neither can be changed without the other. The keys before the first entry are not covered.
type entry struct {
	key, value []byte
	flags      entryFlags
}

// computeGapFlags returns the flags that an entry in the gap after one with f would have.
func (f entryFlags) computeGapFlags() entryFlags {
	if f&flagGapCovered != 0 {
		return absentFlags
	}
	return 0
}

func (e *entry) computeEncodedBytes() int {
	sizeBytes := 1 + computeChunkBytes(e.key)
	if e.flags&flagRecord != 0 {
		sizeBytes += computeChunkBytes(e.value)
	}
	return sizeBytes
}

func computeChunkBytes(chunk []byte) int {
	var length [binary.MaxVarintLen64]byte
	return binary.PutUvarint(length[:], uint64(len(chunk))) + len(chunk)
}

func appendEntry(buffer []byte, e entry) []byte {
	buffer = append(binary.AppendUvarint(append(buffer, byte(e.flags)), uint64(len(e.key))), e.key...)
	if e.flags&flagRecord != 0 {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(e.value))), e.value...)
	}
	return buffer
}

func cutChunk(encoded []byte) (chunk, rest []byte, isValid bool) {
	length, start := binary.Uvarint(encoded)
	if start <= 0 || length > uint64(len(encoded)-start) {
		return nil, nil, false
	}
	end := start + int(length)
	return encoded[start:end:end], encoded[end:], true
}

// decodeFrom sets e to the first entry of encoded, which is not empty.
func (e *entry) decodeFrom(encoded []byte) (rest []byte, isValid bool) {
	e.flags, e.value = entryFlags(encoded[0]), nil
	if e.key, rest, isValid = cutChunk(encoded[1:]); isValid && e.flags&flagRecord != 0 {
		e.value, rest, isValid = cutChunk(rest)
	}
	return rest, isValid
}

// appendDecoded appends the entries of encoded, whose memory they share.
func appendDecoded(entries []entry, encoded []byte) ([]entry, error) {
	for len(encoded) > 0 {
		var next entry
		var isValid bool
		if encoded, isValid = next.decodeFrom(encoded); !isValid || next.flags > recordFlags|flagGapCovered || next.flags&recordFlags == flagRecord {
			return entries, ErrMalformed
		}
		entries = append(entries, next)
	}
	return entries, nil
}

// sortKeepingLast sorts entries, and keeps the last one of each key.
func sortKeepingLast(entries []entry) []entry {
	slices.SortStableFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	kept := entries[:0]
	for index, current := range entries {
		if index+1 == len(entries) || !bytes.Equal(current.key, entries[index+1].key) {
			kept = append(kept, current)
		}
	}
	return kept
}

// countBelow returns the number of sorted entries whose key is below key.
func countBelow(entries []entry, key []byte) int {
	return sort.Search(len(entries), func(index int) bool { return bytes.Compare(entries[index].key, key) >= 0 })
}

// isSuccessor reports whether no key lies between key and next.
func isSuccessor(key, next []byte) bool {
	return len(next) == len(key)+1 && next[len(key)] == 0 && bytes.Equal(key, next[:len(key)])
}

// overlayKind says what an entry without flagCovered means in the overlay of appendMerged.
type overlayKind uint8

const (
	// overlayFill leaves the key as it is.
	overlayFill overlayKind = iota
	// overlayPoints uncovers the key.
	overlayPoints
	// overlayEffects uncovers the key, and also a deleted key whose neighbors are not covered.
	overlayEffects
)

// appendMerged appends the entries of base after overlay has replaced what it covers. baseGap holds the flags of the gap
// before both. It omits the entries that equal the gap around them.
func appendMerged(merged, base []entry, baseGap entryFlags, overlay []entry, kind overlayKind) []entry {
	var overlayGap entryFlags
	for len(base) > 0 || len(overlay) > 0 {
		order := len(overlay) - len(base)
		if len(base) > 0 && len(overlay) > 0 {
			order = bytes.Compare(base[0].key, overlay[0].key)
		}
		precedingGap := baseGap | overlayGap
		lower, upper := entry{flags: baseGap}, entry{flags: overlayGap}
		if order <= 0 {
			lower, upper.key, base, baseGap = base[0], base[0].key, base[1:], base[0].flags.computeGapFlags()
		}
		if order >= 0 {
			upper, lower.key, overlay, overlayGap = overlay[0], overlay[0].key, overlay[1:], overlay[0].flags.computeGapFlags()
		}
		result := lower
		if order >= 0 && kind != overlayFill || upper.flags&flagCovered != 0 {
			result = upper
		}
		result.flags = result.flags&recordFlags | (baseGap|overlayGap)&flagGapCovered
		if order >= 0 && kind == overlayEffects && result.flags == flagCovered && precedingGap == 0 {
			continue // Deleted keys outside covered intervals would accumulate.
		}
		if result.flags != precedingGap {
			merged = append(merged, result)
		}
	}
	return merged
}
