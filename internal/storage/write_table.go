package storage

import (
	"bytes"
	"sync"
	"unsafe"
)

const (
	// versionOverheadBytes estimates the memory of a version and of its entry in writeTable.latest.
	versionOverheadBytes = 128
	slabLength           = 256
)

// version is a point write in a writeTable. Only isReplaced ever changes.
type version struct {
	write
	// sequence is the number of earlier writes in the table.
	sequence int
	// previous is the preceding write of the same key, or nil.
	previous *version
	// wasAbsent reports that the key was absent before the table's first write of it.
	wasAbsent bool
	// isReplaced reports that the table has a later write of the key.
	isReplaced bool
}

// appendValue returns the results of Reader.Get.
func (v *version) appendValue(buffer []byte) ([]byte, bool, error) {
	return append(buffer, v.value...), v.kind != kindDelete, nil
}

// isFinal reports whether a checkpoint must store v. No write may be added to its table any more.
func (v *version) isFinal() bool { return !v.isReplaced && (v.kind != kindDelete || !v.wasAbsent) }

// writeTable holds point writes with all their versions. It is a hash table, and sorts only the keys of the shards
// that are scanned. It is safe for concurrent use.
type writeTable struct {
	mutex  sync.RWMutex
	latest map[string]*version
	// keys lists the keys of latest in the order of their first writes.
	keys []string
	// slabs holds the versions in order. Their addresses never change.
	slabs      []*[slabLength]version
	writeCount int

	order keyOrder
}

func newWriteTable(expectedKeyCount int) *writeTable {
	return &writeTable{latest: make(map[string]*version, expectedKeyCount), keys: make([]string, 0, expectedKeyCount)}
}

// reset empties a table that nothing refers to any more.
func (t *writeTable) reset() {
	if t.writeCount > 0 {
		clear(t.latest)
		*t = writeTable{latest: t.latest, keys: t.keys[:0], slabs: t.slabs}
	}
}

// addLocked adds w, whose memory must never change. The caller holds the mutex, unless the table is not shared.
func (t *writeTable) addLocked(w write) {
	if t.writeCount == len(t.slabs)*slabLength {
		t.slabs = append(t.slabs, new([slabLength]version))
	}
	key, added := unsafe.String(unsafe.SliceData(w.key), len(w.key)), t.findVersionAt(t.writeCount)
	*added = version{write: w, sequence: t.writeCount, previous: t.latest[key], wasAbsent: w.kind == kindInsert}
	if previous := added.previous; previous != nil {
		previous.isReplaced, added.wasAbsent = true, previous.wasAbsent
	} else {
		t.keys = append(t.keys, key)
	}
	t.latest[key] = added
	t.writeCount++
}

func (t *writeTable) findVersionAt(sequence int) *version {
	return &t.slabs[sequence/slabLength][sequence%slabLength]
}

// addRecord adds the writes of a redo record atomically, and keeps its memory.
func (t *writeTable) addRecord(record []byte) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return decodeWrites(record, t.addLocked)
}

// findLatest returns the last write of key, or nil. A nil table is empty.
func (t *writeTable) findLatest(key []byte) *version {
	if t == nil {
		return nil
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.latest[string(key)]
}

// listKeys returns the keys in [lower, upper) in ascending order. The result must not be modified.
func (t *writeTable) listKeys(lower, upper []byte) []string {
	if t == nil {
		return nil
	}
	t.mutex.RLock()
	keys := t.keys
	t.mutex.RUnlock()
	return t.order.selectRange(keys, string(lower), string(upper))
}

// overlay returns a Reader of the table's current writes on top of below. It does not see later writes.
func (t *writeTable) overlay(below Reader) Reader {
	if t == nil {
		return below
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return &tableReader{table: t, writeCount: t.writeCount, below: below}
}

// tableReader reads the first writeCount writes of a table on top of another Reader.
type tableReader struct {
	table      *writeTable
	writeCount int
	below      Reader
}

func (r *tableReader) findVersion(key []byte) *version {
	found := r.table.findLatest(key)
	for found != nil && found.sequence >= r.writeCount {
		found = found.previous
	}
	return found
}

func (r *tableReader) Get(key, buffer []byte) ([]byte, bool, error) {
	if found := r.findVersion(key); found != nil {
		return found.appendValue(buffer)
	}
	return r.below.Get(key, buffer)
}

// Scan merges the table's keys with those below. It visits nothing before the Reader below has visited a key or
// succeeded.
func (r *tableReader) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	keys := r.table.listKeys(lower, upper)
	if len(keys) == 0 {
		return r.below.Scan(lower, upper, reverse, visit)
	}
	merge := tableMerge{reader: r, keys: keys, reverse: reverse, visit: visit}
	merge.advance()
	err := r.below.Scan(lower, upper, reverse, merge.visitBelow)
	for err == nil && merge.next != nil && !merge.isStopped {
		merge.visitNext()
	}
	return err
}

// tableMerge is the state of one tableReader.Scan.
type tableMerge struct {
	reader *tableReader
	// next is the table's next write in scan order, or nil. keys holds the keys that follow it.
	next      *version
	keys      []string
	reverse   bool
	visit     func(key, value []byte) bool
	isStopped bool
}

func (m *tableMerge) advance() {
	for m.next = nil; m.next == nil && len(m.keys) > 0; {
		var key string
		if last := len(m.keys) - 1; m.reverse {
			key, m.keys = m.keys[last], m.keys[:last]
		} else {
			key, m.keys = m.keys[0], m.keys[1:]
		}
		m.next = m.reader.findVersion([]byte(key))
	}
}

func (m *tableMerge) visitNext() {
	m.isStopped = m.next.kind != kindDelete && !m.visit(m.next.key, m.next.value)
	m.advance()
}

// visitBelow visits the table's writes that precede key, and then key unless the table replaces it.
func (m *tableMerge) visitBelow(key, value []byte) bool {
	for m.next != nil {
		order := bytes.Compare(m.next.key, key)
		if order > 0 && !m.reverse || order < 0 && m.reverse {
			break
		}
		if m.visitNext(); m.isStopped || order == 0 {
			return !m.isStopped
		}
	}
	m.isStopped = !m.visit(key, value)
	return !m.isStopped
}
