package pebblestore

import (
	"errors"
	"sync"
	"sync/atomic"

	"sunkv/internal/storage"
)

// maxPinnedTableCount is the number of tables in open snapshots from which batches are no longer buffered. It bounds
// the memory that long-lived snapshots keep.
const maxPinnedTableCount = 6

// errViewChanged means that Pebble may hold writes that are newer than the tables on top of it.
var errViewChanged = errors.New("the write buffer changed during a scan")

// Scan takes a snapshot only if a checkpoint or a direct batch interferes.
func (e *bufferedEngine) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	below := &epochReader{Reader: e.base, current: &e.epoch, expected: e.epoch.Load()}
	if err := e.tables.Load().overlay(below).Scan(lower, upper, reverse, visit); !errors.Is(err, errViewChanged) {
		return err
	}
	snapshot := e.NewSnapshot()
	defer snapshot.Close()
	return snapshot.Scan(lower, upper, reverse, visit)
}

// epochReader scans Pebble, unless the epoch has changed by the time that Pebble's iterator has fixed its view.
type epochReader struct {
	storage.Reader
	current  *atomic.Uint64
	expected uint64
	isValid  bool
}

func (r *epochReader) validate() bool {
	r.isValid = r.isValid || r.current.Load() == r.expected
	return r.isValid
}

func (r *epochReader) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	err := r.Reader.Scan(lower, upper, reverse, func(key, value []byte) bool { return r.validate() && visit(key, value) })
	if err == nil && !r.validate() {
		return errViewChanged
	}
	return err
}

// bufferedSnapshot is a view of the tables on top of a Pebble snapshot of the same epoch.
type bufferedSnapshot struct {
	storage.Reader
	base   struct{ storage.Snapshot }
	pins   *tablePins
	tables *bufferTables
}

func (e *bufferedEngine) NewSnapshot() storage.Snapshot {
	for {
		epoch := e.epoch.Load()
		snapshot := &bufferedSnapshot{pins: &e.pins, tables: e.tables.Load()}
		e.pins.add(snapshot.tables, 1)
		snapshot.Reader = snapshot.tables.overlay(&snapshot.base)
		if snapshot.base.Snapshot = e.base.NewSnapshot(); e.epoch.Load() == epoch {
			return snapshot
		}
		snapshot.Close()
	}
}

func (s *bufferedSnapshot) Close() {
	if s.tables != nil {
		s.base.Close()
		s.pins.add(s.tables, -1)
		s.Reader, s.tables = nil, nil
	}
}

// tablePins counts the open snapshots of each table.
type tablePins struct {
	mutex  sync.Mutex
	counts map[*writeTable]int
}

func (p *tablePins) add(tables *bufferTables, delta int) {
	for _, table := range [...]*writeTable{tables.active, tables.frozen} {
		if table != nil {
			p.mutex.Lock()
			if p.counts[table] += delta; p.counts[table] == 0 {
				delete(p.counts, table)
			}
			p.mutex.Unlock()
		}
	}
}

func (p *tablePins) isFull() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.counts) >= maxPinnedTableCount
}
