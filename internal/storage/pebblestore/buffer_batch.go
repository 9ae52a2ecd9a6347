package pebblestore

import (
	"cmp"
	"encoding/binary"
	"sync"
)

const (
	// minBufferedPutCount is the number of log entries or applied records from which a batch is buffered. A smaller
	// batch shows a low load, at which too few writes would merge to pay for a redo record.
	minBufferedPutCount = 16
	// maxPooledBatchBytes limits the capacity of a batchMemory that returns to its pool.
	maxPooledBatchBytes = 2 << 20
)

// batchMemory is the part of a batch that is reused.
type batchMemory struct {
	encoded, merged []byte
	// table indexes the writes of an indexedBatch.
	table *writeTable
}

var batchMemoryPool = sync.Pool{New: func() any { return &batchMemory{table: newWriteTable(0)} }}

// bufferedBatch is the Batch of a bufferedEngine.
type bufferedBatch struct {
	engine *bufferedEngine
	*batchMemory
	writeCount, insertCount int
	hasRangeDeletion        bool
}

func newBufferedBatch(engine *bufferedEngine) *bufferedBatch {
	return &bufferedBatch{engine: engine, batchMemory: batchMemoryPool.Get().(*batchMemory)}
}

// add returns the batch's copy of w.
func (b *bufferedBatch) add(w write) write {
	b.encoded = w.appendTo(b.encoded)
	b.writeCount++
	end := len(b.encoded)
	valueStart := end - len(w.value)
	return write{key: b.encoded[valueStart-len(w.key) : valueStart : valueStart], value: b.encoded[valueStart:end:end], kind: w.kind}
}

func (b *bufferedBatch) Put(key, value []byte) { b.add(write{key, value, kindPut}) }

func (b *bufferedBatch) Insert(key, value []byte) {
	b.add(write{key, value, kindInsert})
	b.insertCount++
}

func (b *bufferedBatch) Delete(key []byte) { b.add(write{key, nil, kindDelete}) }

func (b *bufferedBatch) DeleteSized(key []byte, valueBytes int) {
	b.add(write{key, binary.AppendUvarint(nil, uint64(valueBytes)), kindDelete})
}

func (b *bufferedBatch) DeleteRange(lower, upper []byte) {
	b.add(write{lower, upper, kindDeleteRange})
	b.hasRangeDeletion = true
}

func (b *bufferedBatch) SizeBytes() int { return len(b.encoded) }

func (b *bufferedBatch) Commit(sync bool) error {
	return b.commit(b.encoded, b.insertCount >= minBufferedPutCount, false, sync)
}

// commit buffers encoded if that is preferred or necessary. keepValues asks the record cache to keep its values.
func (b *bufferedBatch) commit(encoded []byte, prefersBuffer, keepValues, sync bool) error {
	defer b.Discard()
	mayBuffer := !b.hasRangeDeletion && !b.engine.pins.isFull()
	if mayBuffer && prefersBuffer {
		return b.engine.commitBuffered(encoded, b.writeCount, sync)
	}
	isOverlapping, err := b.engine.overlaps(encoded)
	if isOverlapping && err == nil {
		if mayBuffer {
			return b.engine.commitBuffered(encoded, b.writeCount, sync)
		}
		err = b.engine.checkpoint()
	}
	if err != nil {
		return err
	}
	return b.engine.commitDirect(encoded, keepValues, sync)
}

func (b *bufferedBatch) Discard() {
	if memory := b.batchMemory; memory != nil && cap(memory.encoded) <= maxPooledBatchBytes {
		memory.encoded, memory.merged = memory.encoded[:0], memory.merged[:0]
		memory.table.reset()
		batchMemoryPool.Put(memory)
	}
	b.batchMemory = nil
}

// indexedBatch is the IndexedBatch of a bufferedEngine. It commits only the last write of each key.
type indexedBatch struct {
	bufferedBatch
	// err is the failure of DeleteRange. Commit returns it.
	err error
}

func (b *indexedBatch) Put(key, value []byte) {
	b.table.addLocked(hashKey(key), b.add(write{key, value, kindPut}))
}

func (b *indexedBatch) Insert(key, value []byte) { b.Put(key, value) }

func (b *indexedBatch) Delete(key []byte) {
	b.table.addLocked(hashKey(key), b.add(write{key, nil, kindDelete}))
}

func (b *indexedBatch) DeleteSized(key []byte, valueBytes int) {
	b.table.addLocked(hashKey(key), b.add(write{key, binary.AppendUvarint(nil, uint64(valueBytes)), kindDelete}))
}

// DeleteRange deletes the keys that exist now, one by one.
func (b *indexedBatch) DeleteRange(lower, upper []byte) {
	b.err = cmp.Or(b.err, b.Scan(lower, upper, false, func(key, _ []byte) bool {
		b.Delete(key)
		return true
	}))
}

func (b *indexedBatch) Get(key, buffer []byte) ([]byte, bool, error) {
	if _, found := b.table.findSlotLocked(hashKey(key), key); found != nil {
		return found.appendValue(buffer)
	}
	return b.engine.Get(key, buffer)
}

func (b *indexedBatch) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	return b.table.overlay(b.engine).Scan(lower, upper, reverse, visit)
}

func (b *indexedBatch) Commit(sync bool) error {
	if b.err != nil {
		b.Discard()
		return b.err
	}
	for sequence := range b.table.writeCount {
		if v := b.table.findVersionAt(sequence); v.isFinal() {
			b.merged = v.appendTo(b.merged)
		}
	}
	prefersBuffer := b.writeCount >= minBufferedPutCount
	b.writeCount = len(b.table.keys)
	// An indexed batch holds what clients have just written, and the others logs and bulk copies.
	return b.commit(b.merged, prefersBuffer, true, sync)
}
