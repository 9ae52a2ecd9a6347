package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/storage"
)

// bufferTables are the writes that Pebble holds only as redo records. Either table is nil while it is empty.
type bufferTables struct {
	// active takes new writes, and frozen is being checkpointed.
	active, frozen *writeTable
}

func (t *bufferTables) findLatest(key []byte) *version {
	if *t == (bufferTables{}) {
		return nil
	}
	hash := hashKey(key)
	if found := t.active.findLatest(hash, key); found != nil {
		return found
	}
	return t.frozen.findLatest(hash, key)
}

// overlay returns a Reader of the tables' current writes on top of below.
func (t *bufferTables) overlay(below storage.Reader) storage.Reader {
	return t.active.overlay(t.frozen.overlay(below))
}

// bufferedEngine is a write buffer in front of Pebble. A buffered batch is committed to Pebble as the value of one
// key, its redo record, and stays readable in a hash table. A checkpoint later stores the last value of each key and
// deletes the redo records, so overwritten values and short-lived keys never reach Pebble's sorted structures.
//
// Redo records and direct batches share Pebble's write-ahead log, so a crash keeps a prefix of all batches. A direct
// batch never writes a buffered key, so neither a checkpoint nor a replay can undo it.
type bufferedEngine struct {
	base *pebbleEngine
	// checkpointBytes is the size of the active table from which a checkpoint starts, and that of a memtable.
	checkpointBytes int

	tables atomic.Pointer[bufferTables]
	// epoch increases before Pebble gets writes that are newer than a reader's view of the tables.
	epoch atomic.Uint64
	pins  tablePins

	// commitMutex gives redo records and the active table one order. It is not held during a sync.
	commitMutex sync.Mutex
	// The redo records in [firstNumber, nextNumber) belong to the active table.
	firstNumber, nextNumber uint64
	// redoBytes is the size of those records, and activeBytes the larger of what the table takes in memory and in a memtable.
	redoBytes, activeBytes int
	// lastKeyCount is the size of the table that was frozen last.
	lastKeyCount    int
	checkpointTimer *time.Timer
	// err is the failure of a checkpoint, or the reason why none may start. Every later buffered commit returns it.
	// It changes only under both mutexes.
	err error

	// checkpointMutex is held during a checkpoint, and taken before commitMutex.
	checkpointMutex sync.Mutex
}

// newBufferedEngine returns an engine that ignores the redo records of base until replay is called.
func newBufferedEngine(base *pebbleEngine, checkpointBytes int) *bufferedEngine {
	e := &bufferedEngine{base: base, checkpointBytes: checkpointBytes}
	e.tables.Store(&bufferTables{})
	e.pins.counts = make(map[*writeTable]int)
	e.checkpointTimer = time.AfterFunc(time.Hour, e.checkpointAndFlush)
	e.checkpointTimer.Stop()
	return e
}

func encodeRedoKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{storage.PrefixRedo}, number)
}

func (e *bufferedEngine) Get(key, buffer []byte) ([]byte, bool, error) {
	if found := e.tables.Load().findLatest(key); found != nil {
		return found.appendValue(buffer)
	}
	return e.base.Get(key, buffer)
}

func (e *bufferedEngine) NewBatch() storage.Batch { return newBufferedBatch(e) }

func (e *bufferedEngine) NewIndexedBatch() storage.IndexedBatch {
	return &indexedBatch{bufferedBatch: *newBufferedBatch(e)}
}

// Close leaves the redo records to the next replay.
func (e *bufferedEngine) Close() error {
	e.base.reclaimer.stop()
	e.checkpointMutex.Lock()
	defer e.checkpointMutex.Unlock()
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	e.checkpointTimer.Stop()
	e.err = errors.New("the store is closed")
	return e.base.Close()
}

// overlaps reports whether any of the encoded writes concerns a buffered key.
func (e *bufferedEngine) overlaps(encoded []byte) (isOverlapping bool, err error) {
	tables := e.tables.Load()
	if *tables == (bufferTables{}) {
		return false, nil
	}
	err = decodeWrites(encoded, func(w write) {
		if w.kind == kindDeleteRange {
			isOverlapping = isOverlapping || len(tables.active.listKeys(w.key, w.value))+len(tables.frozen.listKeys(w.key, w.value)) > 0
		} else {
			isOverlapping = isOverlapping || tables.findLatest(w.key) != nil
		}
	})
	return isOverlapping, err
}

// commitDirect commits writes that overlap no buffered key.
func (e *bufferedEngine) commitDirect(encoded []byte, keepValues, sync bool) error {
	batch := e.base.newBatch(keepValues)
	if err := decodeWrites(encoded, func(w write) { w.addTo(batch) }); err != nil {
		batch.Discard()
		return err
	}
	e.epoch.Add(1)
	return batch.Commit(sync)
}

// commitBuffered commits writeCount point writes as a redo record.
func (e *bufferedEngine) commitBuffered(encoded []byte, writeCount int, sync bool) error {
	isFull, err := e.appendRecord(bytes.Clone(encoded), writeCount)
	if err == nil && sync {
		err = e.base.newBatch(false).Commit(true)
	}
	if err == nil && isFull {
		err = e.checkpoint()
	}
	return err
}

// appendRecord stores record and publishes its writes. isFull reports that checkpoints lag, and the caller must wait.
func (e *bufferedEngine) appendRecord(record []byte, writeCount int) (isFull bool, err error) {
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	if e.err != nil {
		return false, e.err
	}
	batch := e.base.newBatch(false)
	batch.Put(encodeRedoKey(e.nextNumber), record)
	if err := batch.Commit(false); err != nil {
		return false, err
	}
	e.nextNumber++
	tables := e.tables.Load()
	if tables.active == nil {
		tables = &bufferTables{active: newWriteTable(e.lastKeyCount), frozen: tables.frozen}
		e.tables.Store(tables)
		e.checkpointTimer.Reset(maxBufferAge)
		e.redoBytes = 0
	}
	err = tables.active.addRecord(record)
	e.redoBytes += len(record)
	// An eighth of the memtable is left for what is committed during the checkpoint.
	memTableBytes := e.redoBytes + tables.active.latestBytes + e.checkpointBytes/8
	wasDue := e.activeBytes >= e.checkpointBytes
	e.activeBytes = max(e.activeBytes, memTableBytes, e.redoBytes+tables.active.writeCount*versionOverheadBytes)
	if !wasDue && e.activeBytes >= e.checkpointBytes {
		e.checkpointTimer.Reset(0)
	}
	return e.activeBytes >= 2*e.checkpointBytes, err
}
