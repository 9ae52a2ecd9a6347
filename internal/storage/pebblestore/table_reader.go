package pebblestore

import (
	"bytes"

	"sunkv/internal/storage"
)

// overlay returns a Reader of the table's current writes on top of below. It does not see later writes.
func (t *writeTable) overlay(below storage.Reader) storage.Reader {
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
	below      storage.Reader
}

func (r *tableReader) findVersion(key []byte) *version {
	found := r.table.findLatest(hashKey(key), key)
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
