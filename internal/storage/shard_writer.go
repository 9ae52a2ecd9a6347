package storage

import (
	"bytes"
	"sync"
)

// sizeCacheLength is the number of recently used keys whose size a ShardWriter remembers.
const sizeCacheLength = 8

var shardWriterPool = sync.Pool{New: func() any { return new(ShardWriter) }}

// cachedSize is the length of a key's value, or SizeAbsent.
type cachedSize struct {
	engineKey []byte
	size      int
}

// ShardWriter reads and writes one shard's records through a batch, as kv.Txn does. While it is in use, nothing else
// may write those records.
type ShardWriter struct {
	records         ShardReader
	batch           RecordBatch
	filter          keyFilter
	index           uint64
	writer          RecordWriter
	sizes           [sizeCacheLength]cachedSize
	nextSlot        int
	byteDelta       int64
	deletionCount   uint64
	deletedKeyBytes uint64
}

// NewShardWriter returns a writer of the records of shardID.
func NewShardWriter(batch RecordBatch, shardID uint64) *ShardWriter {
	writer := shardWriterPool.Get().(*ShardWriter)
	writer.batch, writer.records.reader, writer.records.shardID = batch, batch, shardID
	writer.writer.batch, writer.writer.shardID = batch, shardID
	return writer
}

// AllowKeyScan lets w scan the whole shard once, instead of looking up many absent keys.
func (w *ShardWriter) AllowKeyScan() {
	w.filter = keyFilter{Reader: w.batch, shardID: w.records.shardID}
	w.records.reader = &w.filter
}

// Release returns w and its buffers to a pool. The batch stays open.
func (w *ShardWriter) Release() {
	*w = ShardWriter{records: ShardReader{arena: recycleBuffer(w.records.arena)}, writer: w.writer.recycleBuffers()}
	shardWriterPool.Put(w)
}

// RecordWriter returns the writer of the change index.
func (w *ShardWriter) RecordWriter() *RecordWriter { return &w.writer }

// SetIndex starts the entry at a Raft index, which later writes store. It invalidates the values that Get returned.
func (w *ShardWriter) SetIndex(index uint64) {
	w.index = index
	w.records.arena = w.records.arena[:0]
	clear(w.sizes[:])
}

// Index returns the argument of the last SetIndex.
func (w *ShardWriter) Index() uint64 { return w.index }

// Err returns the first storage error. If it is not nil, the batch must be discarded.
func (w *ShardWriter) Err() error { return w.records.Err() }

// ByteDelta returns the change in the size of all live keys and values since NewShardWriter.
func (w *ShardWriter) ByteDelta() int64 { return w.byteDelta }

// DeletionCount returns the number of tombstones written since NewShardWriter.
func (w *ShardWriter) DeletionCount() uint64 { return w.deletionCount }

// DeletedKeyBytes returns the size of the keys of those tombstones.
func (w *ShardWriter) DeletedKeyBytes() uint64 { return w.deletedKeyBytes }

// ShardID implements kv.Txn.
func (w *ShardWriter) ShardID() uint64 { return w.records.shardID }

// Get implements kv.Txn.
func (w *ShardWriter) Get(key []byte) (value []byte, found bool) {
	engineKey := w.records.encodeKey(key)
	value, found = w.records.getLive(engineKey)
	if w.findSize(engineKey) == nil {
		w.rememberSize(engineKey, value, found)
	}
	return value, found
}

// Scan implements kv.Txn.
func (w *ShardWriter) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) {
	w.records.Scan(lower, upper, reverse, visit)
}

// Put implements kv.Txn.
func (w *ShardWriter) Put(key, value []byte) {
	cached := w.loadSize(key)
	if cached.size == SizeAbsent {
		w.byteDelta += int64(len(key) + len(value))
	} else {
		w.byteDelta += int64(len(value) - cached.size)
	}
	cached.size = len(value)
	w.writer.WriteRecord(key, Record{Index: w.index, Value: value}, SizeUnknown)
	w.filter.addKey(cached.engineKey)
}

// Insert implements kv.Txn.
func (w *ShardWriter) Insert(key, value []byte) {
	if engineKey := w.records.encodeKey(key); w.findSize(engineKey) == nil {
		w.rememberSize(engineKey, nil, false)
	}
	w.Put(key, value)
}

// Delete implements kv.Txn. It leaves a tombstone only if the record exists.
func (w *ShardWriter) Delete(key []byte) {
	cached := w.loadSize(key)
	if cached.size == SizeAbsent {
		return
	}
	w.byteDelta -= int64(len(key) + cached.size)
	w.deletionCount++
	w.deletedKeyBytes += uint64(len(key))
	w.writer.WriteRecord(key, Record{Index: w.index, IsTombstone: true}, cached.size)
	cached.size = SizeAbsent
}

func (w *ShardWriter) loadSize(key []byte) *cachedSize {
	engineKey := w.records.encodeKey(key)
	if cached := w.findSize(engineKey); cached != nil {
		return cached
	}
	arenaLength := len(w.records.arena)
	value, found := w.records.getLive(engineKey)
	w.records.arena = w.records.arena[:arenaLength]
	return w.rememberSize(engineKey, value, found)
}

func (w *ShardWriter) findSize(engineKey []byte) *cachedSize {
	for slot := range w.sizes {
		if bytes.Equal(w.sizes[slot].engineKey, engineKey) {
			return &w.sizes[slot]
		}
	}
	return nil
}

func (w *ShardWriter) rememberSize(engineKey, value []byte, found bool) *cachedSize {
	cached := &w.sizes[w.nextSlot]
	w.nextSlot = (w.nextSlot + 1) % sizeCacheLength
	*cached = cachedSize{engineKey, SizeAbsent}
	if found {
		cached.size = len(value)
	}
	return cached
}
