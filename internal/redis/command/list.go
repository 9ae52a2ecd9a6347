package command

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
)

// A trim that deletes more than rebuildElementCount elements, and keeps at most as many and maxRebuiltBytes, copies those to a
// new collection. Maintenance deletes the old one.
const rebuildElementCount, maxRebuiltBytes = 50_000, 1 << 20

// list is a loaded list. Modifications take effect with save, so a command can fail before that.
type list struct {
	listTree
	object object
	// lastStoredID is lastRecordID before the modifications.
	lastStoredID uint64
}

func (e *execution) decodeList(current object) *list {
	input := decoder{data: current.body}
	l := &list{listTree: listTree{e: e, id: input.readUvarint(), lastRecordID: input.readUvarint()}, object: current}
	l.root, l.lastStoredID = e.decodeListNode(input.data), l.lastRecordID
	return l
}

// loadList returns an empty list for a missing key.
func (e *execution) loadList(key []byte) (*list, error) {
	current, err := e.loadTyped(key, typeList)
	if err != nil {
		return nil, err
	}
	return e.decodeList(current), nil
}

func (l *list) countElements() int { return l.root.countElements() }

// iterateRange yields the elements whose indexes are in [start, end).
func (l *list) iterateRange(start, end int, from listEnd) iter.Seq[listItem] {
	return func(yield func(listItem) bool) { l.visitRange(l.root, 0, start, end, from, yield) }
}

// iterateMatches yields the indexes of the elements that equal value, among the scanCount at one end.
func (l *list) iterateMatches(value []byte, from listEnd, scanCount int) iter.Seq[int] {
	return func(yield func(int) bool) {
		length, valueHash := l.countElements(), computePosition(value)
		start, index, step := from.findStart(scanCount, length), from.findStart(1, length), 1
		if from == listTail {
			step = -1
		}
		for element := range l.iterateRange(start, start+scanCount, from) {
			mayMatch := element.size == len(value) && (element.kind == itemInlineElement || element.valueHash == valueHash)
			if mayMatch && bytes.Equal(l.loadValue(element), value) && !yield(index) {
				return
			}
			index += step
		}
	}
}

// loadValue returns the value of an element that has been saved.
func (l *list) loadValue(element listItem) []byte {
	if element.kind == itemInlineElement {
		return element.value
	}
	return l.loadRecord(element.recordID)
}

// insertValue adds an element, which then has the given index.
func (l *list) insertValue(index int, value []byte) {
	element := listItem{size: len(value), value: value}
	if len(value) > maxInlineElementBytes {
		l.lastRecordID++
		l.storeValue(l.lastRecordID, value)
		element = listItem{kind: itemExternalElement, size: len(value), recordID: l.lastRecordID, valueHash: computePosition(value)}
	}
	l.e.charge(pointChargeBytes)
	l.root = l.insertInto(l.root, 0, index, element)
	l.balanceRoot()
}

func (l *list) pushValue(end listEnd, value []byte) {
	l.insertValue(end.findStart(0, l.countElements()), value)
}

// deleteRange deletes the elements whose indexes are in [start, end).
func (l *list) deleteRange(start, end int) {
	if end-start == l.countElements() {
		l.listTree, l.lastStoredID = listTree{e: l.e}, 0
	} else if start < end {
		l.root = l.deleteFrom(l.root, 0, start, end)
		l.balanceRoot()
	}
}

// keepRange deletes the elements whose indexes are outside [start, end).
func (l *list) keepRange(start, end int) {
	length := l.countElements()
	if keptCount := end - start; length-keptCount <= rebuildElementCount || keptCount > rebuildElementCount || l.sumValueBytes(start, end) > maxRebuiltBytes {
		l.deleteRange(end, length)
		l.deleteRange(0, start)
		return
	}
	source := *l
	l.deleteRange(0, length)
	for element := range source.iterateRange(start, end, listHead) {
		l.pushValue(listTail, source.loadValue(element))
	}
}

// sumValueBytes counts one byte more per element in [start, end), and reads no external value.
func (l *list) sumValueBytes(start, end int) (valueBytes int) {
	for element := range l.iterateRange(start, end, listHead) {
		valueBytes += 1 + element.size
	}
	return valueBytes
}

// save fails at the work limit, without an effect.
func (l *list) save() error {
	err := l.e.checkWork()
	if err == nil {
		l.flush()
	}
	return err
}

// flush is save for a command that has checked its work.
func (l *list) flush() {
	if len(l.root) == 0 {
		l.e.deleteObject(&l.object)
		return
	}
	if l.id == 0 {
		l.e.discardElements(&l.object)
		if l.lastRecordID != 0 {
			l.id = l.e.allocateCollectionID()
		}
	}
	for _, recordID := range slices.Sorted(maps.Keys(l.changedValues)) {
		l.writeRecord(recordID, l.changedValues[recordID])
	}
	for _, recordID := range slices.Sorted(maps.Keys(l.changedNodes)) {
		l.e.recordScratch = appendListNode(l.e.recordScratch[:0], l.changedNodes[recordID])
		l.writeRecord(recordID, l.e.recordScratch)
	}
	body := binary.AppendUvarint(binary.AppendUvarint(make([]byte, 0, len(l.object.body)+maxInlineElementBytes), l.id), l.lastRecordID)
	l.e.storeObject(&l.object, typeList, appendListNode(body, l.root), l.object.liveExpiry())
}

// writeRecord deletes a record that is empty.
func (l *list) writeRecord(recordID uint64, record []byte) {
	switch key, isStored := l.encodeRecordKey(recordID), recordID <= l.lastStoredID; {
	case isStored && len(record) == 0:
		l.e.deleteRecord(key)
	case isStored:
		l.e.putRecord(key, record)
	case len(record) > 0:
		l.e.insertRecord(key, record)
	}
}
