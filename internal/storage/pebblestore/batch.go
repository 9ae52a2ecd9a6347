package pebblestore

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/storage"
	"sunkv/internal/storage/wal"
)

// assumedRecordBytes stands for the size of a deleted record that the caller does not know.
const assumedRecordBytes = 4 << 10

// retainBatchBuffer lets Pebble reuse the memory of a copy's batches, which it would otherwise grow anew from 1 KiB.
var retainBatchBuffer = pebble.WithMaxRetainedSizeBytes(8 << 20)

type pebbleBatch struct {
	engine *pebbleEngine
	batch  *pebble.Batch
	// keepValues puts the written records into the record cache.
	keepValues bool
	// mayBeCopy is set by NewBatch. Copies arrive while a node serves reads, so they must not hold back compactions.
	mayBeCopy bool
	// deletedBytes is the size of the deleted values, and purgeKeys holds the keys under storage.PrefixPurge.
	deletedBytes uint64
	purgeKeys    []string
	// entryChanges is a sequence of entryChange, whose deletions entryDeletions repeats.
	entryChanges   []byte
	entryDeletions []entryChange
	// err is the first failure of a write. Commit returns it.
	err error
}

func (e *pebbleEngine) newBatch(keepValues bool) *pebbleBatch {
	return &pebbleBatch{engine: e, batch: e.db.NewBatch(retainBatchBuffer), keepValues: keepValues}
}

func (e *pebbleEngine) NewBatch() storage.Batch {
	batch := e.newBatch(false)
	batch.mayBeCopy = true
	return batch
}

// maxPooledEntryBytes covers the largest batch of the log writer, which would otherwise grow each one anew.
const maxPooledEntryBytes = 32 << 20

// entryChangesPool holds pointers to empty buffers for pebbleBatch.entryChanges.
var entryChangesPool = sync.Pool{New: func() any { return new([]byte) }}

func (b *pebbleBatch) addEntryChange(change entryChange) {
	if b.entryChanges == nil {
		b.entryChanges = *entryChangesPool.Get().(*[]byte)
	}
	b.entryChanges = change.appendTo(b.entryChanges)
}

func (b *pebbleBatch) AppendEntry(shardID, index uint64, value []byte) {
	b.addEntryChange(entryChange{shardID: shardID, index: index, value: value})
}

func (b *pebbleBatch) DeleteEntries(shardID, low, high uint64) {
	if deletion := (entryChange{shardID: shardID, index: low, deletedCount: high - low}); low < high {
		b.addEntryChange(deletion)
		b.entryDeletions = append(b.entryDeletions, deletion)
	}
}

func (b *pebbleBatch) Put(key, value []byte) {
	if len(key) > 0 && key[0] == storage.PrefixPurge {
		b.purgeKeys = append(b.purgeKeys, string(key))
	}
	b.err = cmp.Or(b.err, b.batch.Set(key, value, nil))
}

func (b *pebbleBatch) DeleteSized(key []byte, valueBytes int) {
	b.deletedBytes += uint64(len(key) + valueBytes)
	b.err = cmp.Or(b.err, b.batch.DeleteSized(key, uint32(valueBytes), nil))
}

func (b *pebbleBatch) Delete(key []byte) {
	if isCacheable(key) {
		b.deletedBytes += assumedRecordBytes
	}
	b.err = cmp.Or(b.err, b.batch.Delete(key, nil))
}

func (b *pebbleBatch) DeleteRange(lower, upper []byte) {
	b.err = cmp.Or(b.err, b.batch.DeleteRange(lower, upper, nil))
}

func (b *pebbleBatch) SizeBytes() int { return b.batch.Len() + len(b.entryChanges) }

func (b *pebbleBatch) Commit(sync bool) error {
	defer b.Discard()
	if len(b.entryChanges) > 0 {
		b.engine.trimmer.waitForSpace(b.SizeBytes())
	}
	b.engine.fileSystem.committedBytes.Add(uint64(b.batch.Len()))
	if !b.mayBeCopy {
		b.engine.hold.writtenBytes.Add(uint64(b.batch.Len()))
	}
	var end wal.Position
	commitBatch := func() error {
		return b.engine.cache.commit(b.batch, b.keepValues, func() (err error) {
			if isCommitConcurrent {
				end, err = b.engine.commitConcurrently(b)
				return err
			}
			b.engine.commitMutex.Lock()
			defer b.engine.commitMutex.Unlock()
			end, err = b.engine.commitLocked(b)
			return err
		})
	}
	if reclaimer := b.engine.reclaimer; b.err == nil && len(b.purgeKeys) > 0 {
		b.err = reclaimer.purges.commit(b.purgeKeys, commitBatch)
		reclaimer.scheduleRound()
	} else if b.err == nil {
		b.err = commitBatch()
	}
	b.engine.reclaimer.countDeletedBytes(b.deletedBytes)
	if b.err != nil {
		return fmt.Errorf("write to store: %w", b.err)
	}
	b.engine.writeLog(end, sync)
	return nil
}

func (b *pebbleBatch) Discard() {
	if b.batch != nil {
		// Close fails only for a batch that is already closed.
		_ = b.batch.Close()
		b.batch = nil
	}
	if b.entryChanges != nil && cap(b.entryChanges) <= maxPooledEntryBytes {
		entryChangesPool.Put(new(b.entryChanges[:0]))
	}
	b.entryChanges = nil
}
