package pebblestore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
)

// incomingDirectory holds the tables of uncommitted bulk batches. Open empties it.
const incomingDirectory = "incoming"

// bulkBatch streams its records into a table, which Pebble links into its lowest free level. The other keys get a
// table for each prefix, so that no table spans keys of other shards.
type bulkBatch struct {
	engine *pebbleEngine
	// table writes the last of paths. It is nil between tables.
	table *sstable.Writer
	paths []string
	// hasWriterPermit reports that table has denseProfile.
	hasWriterPermit bool
	// others holds the writes that are not records.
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

func (e *pebbleEngine) NewBulkBatch() storage.BulkBatch {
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
	if b.sizeBytes += len(key) + len(write.value); key[0] != storage.PrefixData && key[0] != storage.PrefixSpool {
		const memoryOverheadBytes = 256
		b.others[string(key)], b.sizeBytes = bulkWrite{bytes.Clone(write.value), write.isDeletion}, b.sizeBytes+memoryOverheadBytes
		return
	}
	if write.isDeletion {
		b.err = cmp.Or(b.err, fmt.Errorf("a bulk batch deletes the record %x", key))
	}
	if b.lastKey = append(b.lastKey[:0], key...); b.firstKey == nil {
		b.firstKey = bytes.Clone(key)
	}
	b.appendToTable(key, write)
}

func (b *bulkBatch) appendToTable(key []byte, write bulkWrite) {
	if b.err == nil && b.table == nil {
		b.err = b.createTable(key[0])
	}
	if b.err == nil && write.isDeletion {
		b.err = b.table.Delete(key)
	} else if b.err == nil {
		b.err = b.table.Set(key, write.value)
	}
}

// createTable starts a table for keys under prefix. Only those under storage.PrefixData last long enough for denseProfile.
func (b *bulkBatch) createTable(prefix byte) error {
	engine := b.engine
	path := engine.options.FS.PathJoin(engine.directory, incomingDirectory, fmt.Sprintf("%d.sst", engine.incomingCount.Add(1)))
	file, err := engine.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := engine.options.MakeWriterOptions(lowestLevel, engine.db.TableFormat())
	options.Compression = fastProfile
	if b.hasWriterPermit = prefix == storage.PrefixData && engine.compression.acquireWriterPermit(); b.hasWriterPermit {
		options.Compression = denseProfile
	}
	b.table, b.paths = sstable.NewWriter(&incomingTable{file: file}, options), append(b.paths, path)
	return nil
}

func (b *bulkBatch) closeTable() {
	if b.table != nil {
		b.err, b.table = cmp.Or(b.err, b.table.Close()), nil
	}
	if b.hasWriterPermit {
		b.hasWriterPermit = false
		b.engine.compression.releaseWriterPermit()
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
	b.closeTable()
	if b.err == nil {
		b.err = b.ingestTables()
	}
	if b.err != nil {
		return fmt.Errorf("write tables to store: %w", classifyError(b.err))
	}
	b.paths = nil
	return nil
}

// ingestTables bypasses the log. A replay cannot undo it: Pebble first flushes every earlier write to its key ranges.
func (b *bulkBatch) ingestTables() error {
	e := b.engine
	e.ingestionMutex.RLock()
	defer e.ingestionMutex.RUnlock()
	// A crash must not keep an ingestion without the batches before it.
	e.writeLog(e.log.End(), true)
	var statistics pebble.IngestOperationStats
	err := e.cache.commitRanges([]keyRange{{b.firstKey, computeSuccessor(b.lastKey)}}, func() (err error) {
		statistics, err = e.db.IngestWithStats(context.Background(), b.paths)
		return err
	})
	if err == nil && statistics.MemtableOverlappingFiles > 0 {
		err = e.db.Flush() // The tables are queued behind a memtable, and only Pebble's own log would make that durable.
	}
	if err != nil || b.lastKey == nil {
		return err
	}
	witness := e.newBatch(false)
	witness.err = witness.batch.LogData(b.lastKey, nil)
	return witness.Commit(false)
}

// checkIngestion fails if batch is the one that follows an ingestion in the log, and the record that it names is absent.
// Pebble takes a damaged record for the end of its manifest, and later batches would describe the lost tables as present.
func (e *pebbleEngine) checkIngestion(batch *pebble.Batch) error {
	reader := batch.Reader()
	kind, key, _, ok, err := reader.Next()
	if !ok || kind != pebble.InternalKeyKindLogData {
		return classifyError(err)
	}
	if _, found, err := e.pebbleReader.Get(key, nil); found || err != nil {
		return err
	}
	return fmt.Errorf("%w: its tables lack an ingestion that its write-ahead log follows", storage.ErrCorruptStore)
}

func (b *bulkBatch) Discard() {
	b.closeTable()
	for _, path := range b.paths {
		_ = b.engine.options.FS.Remove(path) // The next Open removes what this leaves.
	}
	b.paths = nil
}
