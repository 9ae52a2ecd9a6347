package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"strconv"

	"sunkv/internal/redis/spec"
)

const (
	errInvalidStreamID = spec.Error("ERR Invalid stream ID specified as stream command argument")

	streamIDBytes        = 16
	maxStreamIDTextBytes = 41
)

// streamID identifies a stream entry. No entry has the zero id.
type streamID struct{ milliseconds, sequence uint64 }

var maxStreamID = streamID{math.MaxUint64, math.MaxUint64}

func (id streamID) isBefore(other streamID) bool {
	return id.milliseconds < other.milliseconds || id.milliseconds == other.milliseconds && id.sequence < other.sequence
}

// increment returns the next id. It wraps around at maxStreamID.
func (id streamID) increment() streamID {
	if id.sequence == math.MaxUint64 {
		return streamID{id.milliseconds + 1, 0}
	}
	return streamID{id.milliseconds, id.sequence + 1}
}

// decrement returns the previous id. It wraps around at the zero id.
func (id streamID) decrement() streamID {
	if id.sequence == 0 {
		return streamID{id.milliseconds - 1, math.MaxUint64}
	}
	return streamID{id.milliseconds, id.sequence - 1}
}

func (id streamID) appendText(buffer []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(buffer, id.milliseconds, 10), '-'), id.sequence, 10)
}

// parseStreamID parses "milliseconds-sequence", or "milliseconds" with defaultSequence.
func parseStreamID(text []byte, defaultSequence uint64) (id streamID, err error) {
	if len(text) > maxStreamIDTextBytes {
		return id, errInvalidStreamID
	}
	milliseconds, sequence, hasSequence := bytes.Cut(text, []byte("-"))
	id.sequence = defaultSequence
	if id.milliseconds, err = strconv.ParseUint(string(milliseconds), 10, 64); err == nil && hasSequence {
		id.sequence, err = strconv.ParseUint(string(sequence), 10, 64)
	}
	if err != nil {
		return id, errInvalidStreamID
	}
	return id, nil
}

// parseRangeBound parses a bound of XRANGE, which can also be "-", "+", or an id after "(" to exclude it.
func parseRangeBound(text []byte, defaultSequence uint64) (id streamID, exclusive bool, err error) {
	switch string(text) {
	case "-":
		return streamID{}, false, nil
	case "+":
		return maxStreamID, false, nil
	}
	text, exclusive = bytes.CutPrefix(text, []byte("("))
	id, err = parseStreamID(text, defaultSequence)
	return id, exclusive, err
}

// parseRange returns the inclusive bounds of XRANGE.
func parseRange(firstText, lastText []byte) (first, last streamID, err error) {
	first, exclusive, err := parseRangeBound(firstText, 0)
	if err != nil {
		return first, last, err
	}
	if exclusive {
		if first == maxStreamID {
			return first, last, spec.Error("ERR invalid start ID for the interval")
		}
		first = first.increment()
	}
	last, exclusive, err = parseRangeBound(lastText, math.MaxUint64)
	if err != nil || !exclusive {
		return first, last, err
	}
	if last == (streamID{}) {
		return first, last, spec.Error("ERR invalid end ID for the interval")
	}
	return first, last.decrement(), nil
}

func appendEntryKey(buffer []byte, collectionID uint64, id streamID) []byte {
	return id.appendBinary(appendCollectionPrefix(buffer, collectionID))
}

func (id streamID) appendBinary(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, id.milliseconds), id.sequence)
}

// appendKeyAfterEntry appends the smallest key above that of an entry.
func appendKeyAfterEntry(buffer []byte, collectionID uint64, id streamID) []byte {
	return append(appendEntryKey(buffer, collectionID, id), 0)
}

func decodeEntryKey(key []byte) streamID {
	encoded := key[len(key)-streamIDBytes:]
	return streamID{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])}
}
