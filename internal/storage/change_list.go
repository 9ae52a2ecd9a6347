package storage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// listedChange is a key in the arena of a changeList, and the Raft index that wrote or deleted it.
type listedChange struct {
	start, end, position uint32
	index                uint64
	isDeletion           bool
}

// changeList collects changed keys in any order. Of two changes of a key at one index, the later counts.
//
// Its encoding is part of the stored format. It has the distinct keys in order, each as three varints and the rest of the
// key: twice the distance of its index below the highest one, plus 1 for a deletion; the length that it shares with the
// key before; and that of the rest.
type changeList struct {
	arena     []byte
	changes   []listedChange
	highIndex uint64
}

func (l *changeList) add(key []byte, index uint64, isDeletion bool) {
	start := len(l.arena)
	l.arena, l.highIndex = append(l.arena, key...), max(l.highIndex, index)
	l.changes = append(l.changes, listedChange{uint32(start), uint32(len(l.arena)), uint32(len(l.changes)), index, isDeletion})
}

func (l *changeList) findKey(change listedChange) []byte { return l.arena[change.start:change.end] }

// appendTo appends the encoding of the changes from minIndex on to buffer.
func (l *changeList) appendTo(buffer []byte, minIndex uint64) []byte {
	slices.SortFunc(l.changes, func(a, b listedChange) int {
		return cmp.Or(bytes.Compare(l.findKey(a), l.findKey(b)), cmp.Compare(b.index, a.index), cmp.Compare(b.position, a.position))
	})
	var previous []byte
	isFirst := true
	for _, change := range l.changes {
		key := l.findKey(change)
		if change.index < minIndex || !isFirst && bytes.Equal(key, previous) {
			continue
		}
		sharedLength := 0
		for sharedLength < min(len(key), len(previous)) && key[sharedLength] == previous[sharedLength] {
			sharedLength++
		}
		header := (l.highIndex - change.index) << 1
		if change.isDeletion {
			header |= 1
		}
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, header), uint64(sharedLength))
		buffer = append(binary.AppendUvarint(buffer, uint64(len(key)-sharedLength)), key[sharedLength:]...)
		previous, isFirst = key, false
	}
	return buffer
}

// changeDecoder reads an encoded changeList.
type changeDecoder struct {
	rest []byte
	// highIndex is that of the list.
	highIndex uint64
	// key, index and isDeletion describe the current change, if isValid.
	key        []byte
	index      uint64
	isDeletion bool
	isValid    bool
}

// advance moves to the next change, and returns isValid. If that is false and rest is not empty, the list is corrupt.
func (d *changeDecoder) advance() bool {
	d.isValid = false
	var numbers [3]uint64
	rest := d.rest
	for position := range numbers {
		number, length := binary.Uvarint(rest)
		if length <= 0 {
			return false
		}
		numbers[position], rest = number, rest[length:]
	}
	if sharedLength, suffixLength := numbers[1], numbers[2]; sharedLength <= uint64(len(d.key)) && suffixLength <= uint64(len(rest)) {
		d.key, d.rest = append(d.key[:sharedLength], rest[:suffixLength]...), rest[suffixLength:]
		d.index, d.isDeletion, d.isValid = d.highIndex-numbers[0]>>1, numbers[0]&1 == 1, true
	}
	return d.isValid
}
