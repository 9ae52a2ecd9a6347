package command

import (
	"encoding/binary"
)

// maxDirectTrimCount is the most entries that a trim deletes itself. It leaves more to maintenance.
const maxDirectTrimCount = 256

// stream is a loaded stream. Modifications take effect with saveStream.
type stream struct {
	object object
	// id is the collection id, or 0 for a missing key.
	id         uint64
	entryCount int64
	// first is the id of the oldest entry while entryCount is not 0. Records below it are deleted or await deletion,
	// so no scan may start below it.
	first streamID
	// last is the highest id ever added.
	last streamID
	// lastTrimmed is the highest id that a trim has deleted.
	lastTrimmed streamID
	// removedCount counts trimmed and deleted entries, and maxDeleted is the highest id of an XDEL. Both omit legacy payloads.
	removedCount int64
	maxDeleted   streamID
	// groupsID is the collection id of the consumer groups, or 0 if the stream never had one.
	groupsID   uint64
	groupCount int64
}

func decodeStream(current object) stream {
	if !current.exists() {
		return stream{object: current}
	}
	input := decoder{data: current.body}
	return stream{
		object:       current,
		id:           input.readUvarint(),
		entryCount:   int64(input.readUvarint()),
		first:        streamID{input.readUvarint(), input.readUvarint()},
		last:         streamID{input.readUvarint(), input.readUvarint()},
		lastTrimmed:  streamID{input.readUvarint(), input.readUvarint()},
		removedCount: int64(input.readUvarint()),
		maxDeleted:   streamID{input.readUvarint(), input.readUvarint()},
		groupsID:     input.readUvarint(),
		groupCount:   input.readInteger(),
	}
}

// loadStream returns an empty stream for a missing key.
func (e *execution) loadStream(key []byte) (stream, error) {
	current, err := e.loadTyped(key, typeStream)
	if err != nil {
		return stream{}, err
	}
	return decodeStream(current), nil
}

func (e *execution) saveStream(s *stream) {
	e.storeObject(&s.object, typeStream, s.encodeBody(), s.object.liveExpiry())
}

func (s *stream) encodeBody() []byte {
	fields := [...]uint64{s.id, uint64(s.entryCount), s.first.milliseconds, s.first.sequence, s.last.milliseconds, s.last.sequence}
	body := make([]byte, 0, 32)
	for _, field := range fields {
		body = binary.AppendUvarint(body, field)
	}
	if s.removedCount != 0 || s.groupsID != 0 || s.maxDeleted != (streamID{}) || s.lastTrimmed != (streamID{}) {
		for _, field := range [...]uint64{s.lastTrimmed.milliseconds, s.lastTrimmed.sequence, uint64(s.removedCount), s.maxDeleted.milliseconds, s.maxDeleted.sequence} {
			body = binary.AppendUvarint(body, field)
		}
	}
	if s.groupsID != 0 {
		body = appendIntegers(body, int64(s.groupsID), s.groupCount)
	}
	return body
}

// scanEntries visits the entries from first to last inclusive, until visit returns false.
func (e *execution) scanEntries(s *stream, first, last streamID, reverse bool, visit func(id streamID, fields []byte) bool) {
	if e.setEntryBounds(s, first, last) {
		e.scanRecords(e.lowerBound, e.upperBound, reverse, func(key, value []byte) bool { return visit(decodeEntryKey(key), value) })
	}
}

// setEntryBounds sets the bounds of a scan from first to last inclusive, and reports whether any entry can be within them.
func (e *execution) setEntryBounds(s *stream, first, last streamID) bool {
	if first.isBefore(s.first) {
		first = s.first
	}
	if s.last.isBefore(last) {
		last = s.last
	}
	if s.entryCount == 0 || last.isBefore(first) {
		return false
	}
	e.lowerBound = appendEntryKey(e.lowerBound[:0], s.id, first)
	e.upperBound = appendKeyAfterEntry(e.upperBound[:0], s.id, last)
	if last == s.last && e.txn == nil {
		// No record follows the last entry, and the store caches scans up to the end of a collection.
		e.upperBound = appendCollectionPrefix(e.upperBound[:0], s.id)
		e.upperBound[len(e.upperBound)-1]++
	}
	return true
}

// findEntry returns the id of the entry that is skipCount entries from the oldest, or from the newest if reverse is set.
// It stops at an earlier entry once the request's work exceeds workLimit, and returns the number that it skipped.
func (e *execution) findEntry(s *stream, skipCount int64, reverse bool, workLimit int) (found streamID, skippedCount int64) {
	skippedCount = -1
	e.scanEntries(s, s.first, s.last, reverse, func(id streamID, _ []byte) bool {
		found, skippedCount = id, skippedCount+1
		return skippedCount < skipCount && e.isWithinWork(workLimit)
	})
	return found, skippedCount
}

func (e *execution) addEntry(s *stream, id streamID, fields [][]byte) {
	if s.id == 0 {
		s.id = e.allocateCollectionID()
	}
	if s.entryCount == 0 {
		s.first = id
	}
	s.entryCount, s.last = s.entryCount+1, id
	e.keyScratch = appendEntryKey(e.keyScratch[:0], s.id, id)
	e.recordScratch = appendChunks(e.recordScratch[:0], fields)
	// The record is absent, because id is above every earlier id of the collection.
	e.insertRecord(e.keyScratch, e.recordScratch)
}

// loadEntry leaves the key of an existing entry in e.keyScratch.
func (e *execution) loadEntry(s *stream, id streamID) (fields []byte, found bool) {
	if s.entryCount == 0 || id.isBefore(s.first) {
		return nil, false
	}
	e.keyScratch = appendEntryKey(e.keyScratch[:0], s.id, id)
	return e.getRecord(e.keyScratch)
}

// deleteEntry reports whether the entry existed.
func (e *execution) deleteEntry(s *stream, id streamID) bool {
	if _, found := e.loadEntry(s, id); !found {
		return false
	}
	e.deleteRecord(e.keyScratch)
	if e.version >= 3 {
		if s.removedCount++; s.maxDeleted.isBefore(id) {
			s.maxDeleted = id
		}
	}
	if s.entryCount--; s.entryCount > 0 && id == s.first {
		s.first, _ = e.findEntry(s, 0, false, maxWorkBytes)
	}
	return true
}

// findFirstKept returns the first entry after the oldest count entries, which must not be all. It scans those or the
// others, whichever are fewer. If the work limit stops it, it returns an earlier entry and the count before that.
func (e *execution) findFirstKept(s *stream, count int64) (first streamID, precedingCount int64) {
	if keptCount := s.entryCount - count; keptCount <= count {
		if first, skippedCount := e.findEntry(s, keptCount-1, true, e.computeHalfwayWork()); skippedCount == keptCount-1 {
			return first, count
		}
	}
	return e.findEntry(s, count, false, maxWorkBytes)
}

// findLastTrimmed returns the id of the newest entry that deleteOldestEntries is about to delete.
func (e *execution) findLastTrimmed(s *stream, count int64, firstKept streamID) streamID {
	found := s.last
	switch {
	case count == 1:
		return s.first
	case count < s.entryCount:
		found = firstKept.decrement()
	case e.version < 4:
		return s.last // XDEL may have deleted this entry.
	}
	e.scanEntries(s, s.first, found, true, func(id streamID, _ []byte) bool {
		found = id
		return false
	})
	return found
}

// deleteOldestEntries deletes count entries. firstKept is the entry after them, unless they are all.
func (e *execution) deleteOldestEntries(s *stream, count int64, firstKept streamID) {
	if e.version >= 3 {
		s.lastTrimmed, s.removedCount = e.findLastTrimmed(s, count, firstKept), s.removedCount+count
	}
	lower, upper := appendEntryKey(nil, s.id, s.first), appendEntryKey(nil, s.id, firstKept)
	if s.entryCount, s.first = s.entryCount-count, firstKept; s.entryCount == 0 {
		s.first, upper = s.last, appendKeyAfterEntry(nil, s.id, s.last)
	}
	if count <= maxDirectTrimCount {
		e.collectGarbage(lower, upper, maxDirectTrimCount)
	} else {
		e.scheduleGarbage(lower, upper)
	}
}
