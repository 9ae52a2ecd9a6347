package recordcache

// MaxEffectValueBytes is the largest value that Effects carry. A put of a larger one uncovers its key.
const MaxEffectValueBytes = 16 << 10

// Effects is the wire format of puts and deletions of records, in the order in which they happened. The concatenation of
// two is valid.
type Effects []byte

// AppendPut appends a put of key, whose arguments it copies.
func (e Effects) AppendPut(key, value []byte) Effects {
	if len(value) > MaxEffectValueBytes {
		return appendEntry(e, entry{key: key})
	}
	return appendEntry(e, entry{key: key, value: value, flags: recordFlags})
}

// AppendDelete appends a deletion of key.
func (e Effects) AppendDelete(key []byte) Effects {
	return appendEntry(e, entry{key: key, flags: flagCovered})
}

// OmitValuesAbove returns a copy of e in which each put of a value above maxValueBytes uncovers its key. e must be well-formed.
func (e Effects) OmitValuesAbove(maxValueBytes int) (reduced Effects) {
	for rest := []byte(e); len(rest) > 0; {
		var effect entry
		if rest, _ = effect.decodeFrom(rest); len(effect.value) > maxValueBytes {
			effect = entry{key: effect.key}
		}
		reduced = appendEntry(reduced, effect)
	}
	return reduced
}

// appendEntries appends one entry per effect.
func (e Effects) appendEntries(entries []entry) ([]entry, error) {
	start := len(entries)
	entries, err := appendDecoded(entries, e)
	for _, effect := range entries[start:] {
		if effect.flags&flagGapCovered != 0 {
			return entries, ErrMalformed
		}
	}
	return entries, err
}
