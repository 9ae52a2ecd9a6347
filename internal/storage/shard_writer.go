package storage

import (
	"bytes"
	"sync"

	"sunkv/internal/kv"
)

// summaryCacheLength is the number of recently used keys whose recordSummary a ShardWriter remembers.
const summaryCacheLength = 8

var shardWriterPool = sync.Pool{New: func() any { return new(ShardWriter) }}

// recordSummary describes the value of a key. Without one, size is SizeAbsent and hash is 0.
type recordSummary struct {
	engineKey []byte
	size      int
	hash      uint64
}

// ShardWriter reads and writes one shard's records through a batch, as kv.Txn does. While it is in use, nothing else
// may write those records. It returns damaged records too, so that a replica can apply entries until it is rebuilt.
type ShardWriter struct {
	records         ShardReader
	batch           RecordBatch
	filter          keyFilter
	index           uint64
	writer          RecordWriter
	summaries       [summaryCacheLength]recordSummary
	nextSlot        int
	recordSum       *uint64
	observer        WriteObserver
	byteDelta       int64
	deletionCount   uint64
	deletedKeyBytes uint64
}

// NewShardWriter returns a writer of the records of shardID.
func NewShardWriter(batch RecordBatch, shardID uint64) *ShardWriter {
	writer := shardWriterPool.Get().(*ShardWriter)
	writer.batch, writer.records.reader, writer.records.shardID = batch, batch, shardID
	writer.writer.batch, writer.writer.shardID, writer.records.toleratesDamage = batch, shardID, true
	return writer
}

// AcceptDamage sets ShardReader.AcceptedIndex.
func (w *ShardWriter) AcceptDamage(acceptedIndex uint64) { w.records.AcceptedIndex = acceptedIndex }

// RequireHashes sets ShardReader.RequiresHashes.
func (w *ShardWriter) RequireHashes(isRequired bool) { w.records.RequiresHashes = isRequired }

// TakeDamage reports whether w has read a damaged record since the last call. Whatever followed from it can be wrong.
func (w *ShardWriter) TakeDamage() (hasReadDamage bool) {
	hasReadDamage, w.records.hasReadDamage = w.records.hasReadDamage, false
	return hasReadDamage
}

// RunMachine returns the result of kv.CatchRecordPanic for run, which uses w. After such a panic it undoes the writes of
// run, without telling the WriteObserver. If the batch is no Reverter, the panic counts as a read of damage instead.
func (w *ShardWriter) RunMachine(run func()) error {
	reverter, canRevert := w.batch.(Reverter)
	var writeCount int
	var recordSum uint64
	if canRevert {
		writeCount = reverter.CountWrites()
	}
	if w.recordSum != nil {
		recordSum = *w.recordSum
	}
	byteDelta, deletionCount, deletedKeyBytes, changes := w.byteDelta, w.deletionCount, w.deletedKeyBytes, w.writer.changes
	err := kv.CatchRecordPanic(run)
	if err != nil && !canRevert {
		w.records.hasReadDamage = true
	} else if err != nil {
		reverter.RevertWrites(writeCount)
		w.byteDelta, w.deletionCount, w.deletedKeyBytes, w.writer.changes = byteDelta, deletionCount, deletedKeyBytes, changes
		if clear(w.summaries[:]); w.recordSum != nil {
			*w.recordSum = recordSum
		}
		// The filter may have scanned the shard while a reverted deletion hid a key.
		w.filter.hashes = nil
	}
	return err
}

// TrackSum makes each write add the hash of its record to *recordSum, and subtract that of the replaced record's stored
// bytes. So the difference that a damaged record causes between *recordSum and ComputeRecordSum outlasts that record.
func (w *ShardWriter) TrackSum(recordSum *uint64) { w.recordSum = recordSum }

// WriteObserver is told of each change of a record. Its arguments are valid only during the call.
type WriteObserver interface {
	ObservePut(key, value []byte)
	ObserveDelete(key []byte)
}

// ObserveWrites reports the later puts and deletions to observer.
func (w *ShardWriter) ObserveWrites(observer WriteObserver) { w.observer = observer }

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
	clear(w.summaries[:])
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
	value, hash, found := w.records.getLive(engineKey)
	if w.findSummary(engineKey) == nil {
		w.rememberSummary(engineKey, value, hash, found)
	}
	return value, found
}

// Scan implements kv.Txn.
func (w *ShardWriter) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) {
	w.records.Scan(lower, upper, reverse, visit)
}

// Put implements kv.Txn.
func (w *ShardWriter) Put(key, value []byte) {
	cached := w.loadSummary(key)
	if cached.size == SizeAbsent {
		w.byteDelta += int64(len(key) + len(value))
	} else {
		w.byteDelta += int64(len(value) - cached.size)
	}
	w.replaceSummary(cached, len(value), HashRecord(key, value))
	w.writer.WriteRecord(key, Record{Index: w.index, Value: value}.withHash(cached.hash, w.writer.hashesIndexes()), SizeUnknown)
	w.filter.addKey(cached.engineKey)
	if w.observer != nil {
		w.observer.ObservePut(key, value)
	}
}

// Insert implements kv.Txn.
func (w *ShardWriter) Insert(key, value []byte) {
	if engineKey := w.records.encodeKey(key); w.findSummary(engineKey) == nil {
		w.rememberSummary(engineKey, nil, 0, false)
	}
	w.Put(key, value)
}

// Delete implements kv.Txn. It leaves a tombstone only if the record exists.
func (w *ShardWriter) Delete(key []byte) {
	cached := w.loadSummary(key)
	if cached.size == SizeAbsent {
		return
	}
	w.byteDelta -= int64(len(key) + cached.size)
	w.deletionCount++
	w.deletedKeyBytes += uint64(len(key))
	w.writer.WriteRecord(key, Record{Index: w.index, IsTombstone: true}, cached.size)
	w.replaceSummary(cached, SizeAbsent, 0)
	if w.observer != nil {
		w.observer.ObserveDelete(key)
	}
}

func (w *ShardWriter) replaceSummary(cached *recordSummary, size int, hash uint64) {
	if w.recordSum != nil {
		*w.recordSum += hash - cached.hash
	}
	cached.size, cached.hash = size, hash
}

func (w *ShardWriter) loadSummary(key []byte) *recordSummary {
	engineKey := w.records.encodeKey(key)
	if cached := w.findSummary(engineKey); cached != nil {
		return cached
	}
	arenaLength := len(w.records.arena)
	value, hash, found := w.records.getLive(engineKey)
	w.records.arena = w.records.arena[:arenaLength]
	return w.rememberSummary(engineKey, value, hash, found)
}

func (w *ShardWriter) findSummary(engineKey []byte) *recordSummary {
	for slot := range w.summaries {
		if bytes.Equal(w.summaries[slot].engineKey, engineKey) {
			return &w.summaries[slot]
		}
	}
	return nil
}

// rememberSummary takes the results of ShardReader.getLive.
func (w *ShardWriter) rememberSummary(engineKey, value []byte, hash uint64, found bool) *recordSummary {
	cached := &w.summaries[w.nextSlot]
	w.nextSlot = (w.nextSlot + 1) % summaryCacheLength
	*cached = recordSummary{engineKey: engineKey, size: SizeAbsent}
	if found {
		if cached.size, cached.hash = len(value), hash; hash == 0 {
			cached.hash = HashRecord(engineKey[ShardPrefixBytes:], value)
		}
	}
	return cached
}
