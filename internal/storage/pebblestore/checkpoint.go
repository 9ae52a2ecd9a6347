package pebblestore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/platform/yield"
	"sunkv/internal/storage"
)

const (
	// maxBufferAge is how long a write stays buffered at most. It frees the memory of a node that has gone idle.
	maxBufferAge = 2 * time.Second
	// checkpointBatchBytes bounds the time for which a checkpoint delays other commits and reads.
	checkpointBatchBytes = 64 << 10
	// stepsPerYield keeps the reading of the clock a small part of sorting.
	stepsPerYield = 512
)

// checkpoint returns when all writes that were buffered before the call are stored under their own keys.
func (e *bufferedEngine) checkpoint() error {
	e.checkpointMutex.Lock()
	defer e.checkpointMutex.Unlock()
	table, firstNumber, nextNumber, err := e.freezeTable()
	if table == nil {
		return err
	}
	if err = e.storeWrites(table); err == nil {
		err = e.deleteRedoRecords(firstNumber, nextNumber)
	}
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	if e.err = err; err == nil {
		e.tables.Store(&bufferTables{active: e.tables.Load().active})
	}
	return err
}

// checkpointAndFlush ends a memtable full of redo records right after their checkpoint. They are
// deleted then, whereas a later flush would write those of the next checkpoint to a table.
func (e *bufferedEngine) checkpointAndFlush() {
	e.commitMutex.Lock()
	isLarge := e.activeBytes >= e.checkpointBytes*3/4
	e.commitMutex.Unlock()
	// The next commit reports a failure.
	if e.checkpoint() != nil || !isLarge {
		return
	}
	e.checkpointMutex.Lock()
	defer e.checkpointMutex.Unlock()
	if e.err == nil {
		_, _ = e.base.db.AsyncFlush()
	}
}

// freezeTable ends the writes to the active table, and returns it with the range of its redo records.
func (e *bufferedEngine) freezeTable() (table *writeTable, firstNumber, nextNumber uint64, err error) {
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	if table = e.tables.Load().active; table == nil || e.err != nil {
		return nil, 0, 0, e.err
	}
	e.checkpointTimer.Stop()
	e.tables.Store(&bufferTables{frozen: table})
	e.epoch.Add(1)
	firstNumber, e.firstNumber, e.activeBytes, e.lastKeyCount = e.firstNumber, e.nextNumber, 0, len(table.keys)
	return table, firstNumber, e.nextNumber, nil
}

// sortableWrite lets most comparisons do without the memory of the key.
type sortableWrite struct {
	*version
	keyStart [2]uint64
}

// listFinalWrites returns the last write of each key of a frozen table, in key order.
func listFinalWrites(table *writeTable, pacer *yield.Pacer) []sortableWrite {
	writes, abbreviate := make([]sortableWrite, 0, len(table.keys)), pebble.DefaultComparer.AbbreviatedKey
	stepCount := 0
	countStep := func() {
		if stepCount++; stepCount%stepsPerYield == 0 {
			pacer.Yield()
		}
	}
	for sequence := range table.writeCount {
		countStep()
		if v := table.findVersionAt(sequence); v.isFinal() {
			writes = append(writes, sortableWrite{v, [2]uint64{abbreviate(v.key), abbreviate(v.key[min(len(v.key), 8):])}})
		}
	}
	slices.SortFunc(writes, func(a, b sortableWrite) int {
		countStep()
		if a.keyStart != b.keyStart {
			return slices.Compare(a.keyStart[:], b.keyStart[:])
		}
		return bytes.Compare(a.key, b.key)
	})
	return writes
}

func (e *bufferedEngine) storeWrites(table *writeTable) error {
	pacer := &yield.Pacer{MinShare: checkpointShare}
	pacer.StartSlice()
	writes := listFinalWrites(table, pacer)
	for len(writes) > 0 {
		pacer.Yield()
		batch := e.base.newBatch(true)
		for ; len(writes) > 0 && batch.SizeBytes() < checkpointBatchBytes; writes = writes[1:] {
			writes[0].addTo(batch)
		}
		if err := batch.Commit(false); err != nil {
			return err
		}
	}
	return nil
}

// deleteRedoRecords needs no sync: a crash that keeps the deletions keeps the writes before them.
func (e *bufferedEngine) deleteRedoRecords(firstNumber, nextNumber uint64) error {
	batch := e.base.newBatch(false)
	for number := firstNumber; number < nextNumber; number++ {
		batch.Delete(encodeRedoKey(number))
	}
	return batch.Commit(false)
}

// replay checkpoints the redo records of an earlier process.
func (e *bufferedEngine) replay() error {
	table := newWriteTable(0)
	addWrite := func(w write) {
		if w.kind == kindInsert {
			// An interrupted checkpoint may have stored the key, so that a later deletion does not cancel it.
			w.kind = kindPut
		}
		table.addLocked(hashKey(w.key), w)
	}
	var recordErr error
	scanErr := e.base.Scan([]byte{storage.PrefixRedo}, []byte{storage.PrefixRedo + 1}, false, func(key, record []byte) bool {
		if e.firstNumber == e.nextNumber && len(key) == len(encodeRedoKey(0)) {
			e.firstNumber = binary.BigEndian.Uint64(key[1:])
			e.nextNumber = e.firstNumber
		}
		if !bytes.Equal(key, encodeRedoKey(e.nextNumber)) {
			recordErr = fmt.Errorf("%w: it lacks redo record %d, and has later ones", storage.ErrCorruptStore, e.nextNumber)
			return false
		}
		e.nextNumber++
		recordErr = decodeWrites(bytes.Clone(record), addWrite)
		return recordErr == nil
	})
	if err := cmp.Or(scanErr, recordErr); err != nil || e.firstNumber == e.nextNumber {
		return err
	}
	e.tables.Store(&bufferTables{active: table})
	return e.checkpoint()
}
