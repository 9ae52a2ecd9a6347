package pebblestore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
)

// incomingDirectory holds the tables of uncommitted bulk batches. Open empties it.
const incomingDirectory = "incoming"

// bulkBatch streams its records into a table, which Pebble links into its lowest free level. The other keys get a
// table for each prefix, so that no table spans keys of other shards.
type bulkBatch struct {
	engine *bufferedEngine
	// table writes the last of paths. It is nil between tables.
	table *sstable.Writer
	paths []string
	// others holds the writes outside storage.PrefixData.
	others    map[string]bulkWrite
	sizeBytes int
	// firstKey and lastKey bound the records.
	firstKey, lastKey []byte
	// err is the first failure of a write. Commit returns it.
	err error
}

type bulkWrite struct {
	value      []byte
	isDeletion bool
}

func (e *bufferedEngine) NewBulkBatch() storage.BulkBatch {
	return &bulkBatch{engine: e, others: make(map[string]bulkWrite)}
}

func (e *pebbleEngine) clearIncomingDirectory() error {
	path := e.options.FS.PathJoin(e.directory, incomingDirectory)
	return cmp.Or(e.options.FS.RemoveAll(path), e.options.FS.MkdirAll(path, 0o700))
}

func (b *bulkBatch) Put(key, value []byte)         { b.add(key, bulkWrite{value: value}) }
func (b *bulkBatch) Delete(key []byte)             { b.add(key, bulkWrite{isDeletion: true}) }
func (b *bulkBatch) DeleteSized(key []byte, _ int) { b.Delete(key) }
func (b *bulkBatch) SizeBytes() int                { return b.sizeBytes }

func (b *bulkBatch) add(key []byte, write bulkWrite) {
	if b.sizeBytes += len(key) + len(write.value); !isCacheable(key) {
		const memoryOverheadBytes = 256
		b.others[string(key)], b.sizeBytes = bulkWrite{bytes.Clone(write.value), write.isDeletion}, b.sizeBytes+memoryOverheadBytes
		return
	}
	if b.lastKey = append(b.lastKey[:0], key...); b.firstKey == nil {
		b.firstKey = bytes.Clone(key)
	}
	b.appendToTable(key, write)
}

func (b *bulkBatch) appendToTable(key []byte, write bulkWrite) {
	if b.err == nil && b.table == nil {
		b.err = b.createTable()
	}
	if b.err == nil && write.isDeletion {
		b.err = b.table.Delete(key)
	} else if b.err == nil {
		b.err = b.table.Set(key, write.value)
	}
}

func (b *bulkBatch) createTable() error {
	base := b.engine.base
	path := base.options.FS.PathJoin(base.directory, incomingDirectory, fmt.Sprintf("%d.sst", base.incomingCount.Add(1)))
	file, err := base.options.FS.Create(path, compactionCategory)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: base.options.BytesPerSync})
	options := base.options.MakeWriterOptions(lowestLevel, base.db.TableFormat())
	b.table, b.paths = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options), append(b.paths, path)
	return nil
}

func (b *bulkBatch) closeTable() {
	if b.table != nil {
		b.err, b.table = cmp.Or(b.err, b.table.Close()), nil
	}
}

func (b *bulkBatch) Commit() error {
	defer b.Discard()
	keys := slices.Sorted(maps.Keys(b.others))
	for position, key := range keys {
		if position == 0 || key[0] != keys[position-1][0] {
			b.closeTable()
		}
		b.appendToTable([]byte(key), b.others[key])
	}
	if b.closeTable(); b.err == nil {
		b.err = b.ingestTables(keys)
	}
	if b.err != nil {
		return fmt.Errorf("write tables to store: %w", classifyError(b.err))
	}
	b.paths = nil
	return nil
}

func (b *bulkBatch) ingestTables(otherKeys []string) error {
	base, records := b.engine.base, keyRange{b.firstKey, computeSuccessor(b.lastKey)}
	encoded := (&write{records.lower, records.upper, kindDeleteRange}).appendTo(nil)
	for _, key := range otherKeys {
		encoded = (&write{key: []byte(key)}).appendTo(encoded)
	}
	isBuffered, err := b.engine.overlaps(encoded)
	if isBuffered && err == nil {
		err = b.engine.checkpoint()
	}
	// An ingestion is durable at once, and a crash must not keep it without the batches before it.
	if err = cmp.Or(err, base.newBatch(false).Commit(true)); err != nil {
		return err
	}
	defer base.reclaimer.scheduleFlush()
	return base.cache.commitRanges([]keyRange{records}, func() error { return base.db.Ingest(context.Background(), b.paths) })
}

func (b *bulkBatch) Discard() {
	b.closeTable()
	for _, path := range b.paths {
		_ = b.engine.base.options.FS.Remove(path) // The next Open removes what this leaves.
	}
	b.paths = nil
}
