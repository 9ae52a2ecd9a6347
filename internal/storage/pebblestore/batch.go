package pebblestore

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/storage"
)

// assumedRecordBytes stands for the size of a deleted record that the caller does not know.
const assumedRecordBytes = 4 << 10

type pebbleBatch struct {
	engine *pebbleEngine
	batch  *pebble.Batch
	// keepValues puts the written records into the record cache.
	keepValues bool
	// deletedBytes is the size of the deleted values, and purgeKeys holds the keys under storage.PrefixPurge.
	deletedBytes uint64
	purgeKeys    []string
	// err is the first failure of a write. Commit returns it.
	err error
}

func (e *pebbleEngine) newBatch(keepValues bool) *pebbleBatch {
	return &pebbleBatch{engine: e, batch: e.db.NewBatch(), keepValues: keepValues}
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

func (b *pebbleBatch) SizeBytes() int { return b.batch.Len() }

func (b *pebbleBatch) Commit(sync bool) error {
	defer b.Discard()
	options := pebble.NoSync
	if sync {
		options = pebble.Sync
		if b.batch.Empty() {
			// Pebble skips an empty batch, which would leave earlier batches unsynced.
			b.err = cmp.Or(b.err, b.batch.LogData(nil, nil))
		}
	}
	commitBatch := func() error {
		return b.engine.cache.commit(b.batch, b.keepValues, func() error { return b.engine.markers.commit(b.engine.db, b.batch, options) })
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
	return nil
}

func (b *pebbleBatch) Discard() {
	if b.batch != nil {
		// Close fails only for a batch that is already closed.
		_ = b.batch.Close()
		b.batch = nil
	}
}
