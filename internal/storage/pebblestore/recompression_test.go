package pebblestore

import (
	"errors"
	"fmt"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
)

// runRecompressionRound needs a store whose reclaimer runs no rounds of its own.
func runRecompressionRound(t *testing.T, engine *pebbleEngine, isQuiescent bool) error {
	t.Helper()
	testwait.Until(t, "Pebble has loaded the statistics of all tables", func() bool {
		isPending, err := engine.hasPendingTableStats()
		return err != nil || !isPending
	})
	if engine.reclaimer.isQuiescent(); isQuiescent {
		engine.reclaimer.recompression.activityTime = time.Now().Add(-24 * time.Hour)
	}
	return engine.reclaimer.recompressTables(t.Context())
}

func waitForRecompression(t *testing.T, engine *pebbleEngine) {
	t.Helper()
	testwait.Until(t, "no table awaits its recompression", func() bool { return ReadCompressionStats(engine).PendingBytes == 0 })
	if count := countDenseShards(t, engine, storage.PrefixData, 1, textShardCount); count != textShardCount {
		t.Errorf("%d shards are dense, expected %d", count, textShardCount)
	}
	for shardID := range uint64(textShardCount) {
		check(t, verifyText(t, engine, shardID+1))
	}
}

func TestRecompressionNeedsALargeOrQuiescentStoreAndFreeSpace(t *testing.T) {
	t.Parallel()
	fileSystem := createFastStore(t)
	for _, test := range []struct {
		name                  string
		availableBytes        uint64
		isQuiescent, isPaused bool
		expectedCount         int
	}{
		{"small store", ampleDiskBytes, false, false, 0},
		{"small quiescent store", ampleDiskBytes, true, true, textShardCount},
		{"large store", scarceDiskBytes, false, false, textShardCount},
		{"large store in a pause", scarceDiskBytes, false, true, 0},
		{"full disk", textLogLimitBytes - 1, true, false, 0},
	} {
		engine := openTextStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), test.availableBytes, time.Hour)
		state := &engine.reclaimer.recompression
		for roundCount := 0; roundCount < textShardCount; roundCount++ { // On a slow machine, a round has one rewrite.
			if state.resumeTime = (time.Time{}); test.isPaused {
				state.resumeTime = time.Now().Add(time.Hour)
			}
			check(t, runRecompressionRound(t, engine, test.isQuiescent))
			if roundCount == 0 && test.expectedCount > 0 && state.resumeTime.IsZero() {
				t.Errorf("%s: no pause follows the rewrites", test.name)
			}
		}
		count, stats := countDenseShards(t, engine, storage.PrefixData, 1, textShardCount), ReadCompressionStats(engine)
		if pendingCount := int(stats.PendingBytes / (textKeyCount * textValueBytes)); count != test.expectedCount || pendingCount != textShardCount-count {
			t.Errorf("%s: %d shards are dense and %d pending, expected %d dense ones", test.name, count, pendingCount, test.expectedCount)
		}
		// The prior hides most of the saving of so small a store.
		if savedCount := (1 - stats.Ratio) * ratioPriorBytes / (textKeyCount * textValueBytes / 2); savedCount < float64(count)-0.3 || savedCount > float64(count)+0.3 {
			t.Errorf("%s: the ratio %v stands for %.2f dense shards, expected %d", test.name, stats.Ratio, savedCount, count)
		}
		check(t, engine.Close())
	}
}

func TestWritesEndQuiescence(t *testing.T) {
	t.Parallel()
	engine := openTextStore(t, createFastStore(t), ampleDiskBytes, time.Hour)
	defer engine.Close()
	limitBytes := int(engine.options.MemTableSize / quiescentWriteDivisor)
	for name, test := range map[string]struct {
		write       func()
		isQuiescent bool
	}{
		"a small write": {func() { fillShard(t, engine, storage.PrefixData, 3, 1, 100) }, true},
		"a large write": {func() { fillShard(t, engine, storage.PrefixData, 4, 1, limitBytes) }, false},
		"an ingestion":  {func() { ingestRecords(t, engine, 5, 0, 1, limitBytes) }, false},
	} {
		engine.reclaimer.isQuiescent()
		engine.reclaimer.recompression.activityTime = time.Now().Add(-24 * time.Hour)
		if test.write(); engine.reclaimer.isQuiescent() != test.isQuiescent {
			t.Errorf("isQuiescent() = %v after %s, expected %v", !test.isQuiescent, name, test.isQuiescent)
		}
	}
}

func TestQuiescentStoreRecompressesItsUpperLevelsAndThenRests(t *testing.T) {
	t.Parallel()
	engine := openTextStore(t, vfs.NewMem(), ampleDiskBytes, shortReclaimDelay)
	defer engine.Close()
	batch := engine.NewBatch()
	for number := range textKeyCount {
		batch.Put(encodeNumberedKey(storage.PrefixData, 1, number), createText(1, number))
	}
	check(t, errors.Join(batch.Commit(false), FlushLog(engine)))
	testwait.Until(t, "the tables shrink", func() bool { return engine.db.Metrics().Total().TablesSize < textKeyCount*textValueBytes*6/10 })
	check(t, verifyText(t, engine, 1))
	testwait.Until(t, "no further round runs", func() bool {
		stats := engine.compression.stats.Load()
		time.Sleep(20 * shortReclaimDelay)
		return stats == engine.compression.stats.Load()
	})
}

func TestRecompressionKeepsSnapshotsAndLaterWrites(t *testing.T) {
	t.Parallel()
	engine := openTextStore(t, createFastStore(t), scarceDiskBytes, time.Hour)
	defer engine.Close()
	snapshot, batch := engine.NewSnapshot(), engine.NewBatch()
	deletedKey, changedKey := encodeNumberedKey(storage.PrefixData, 1, 3), encodeNumberedKey(storage.PrefixData, 1, 4)
	batch.Delete(deletedKey)
	batch.Put(changedKey, []byte("changed"))
	check(t, errors.Join(batch.Commit(false), runRecompressionRound(t, engine, true), verifyText(t, snapshot, 1)))
	values := readPrefixes(t, engine, storage.PrefixData)
	if _, exists := values[string(deletedKey)]; exists || values[string(changedKey)] != "changed" || len(values) != textShardCount*textKeyCount-1 {
		t.Errorf("the store has %d records, the deleted one exists: %v, and the changed one is %.20q", len(values), exists, values[string(changedKey)])
	}
	if countDenseShards(t, engine, storage.PrefixData, 1, 1) != 1 {
		t.Error("the shard of the snapshot is not dense")
	}
}

func TestRecompressionResumesAfterACrashAtEveryPoint(t *testing.T) {
	t.Parallel()
	fileSystem := createFastStore(t)
	// Only the log has this record, until the rewrite flushes it.
	engine, loggedKey := openTextStore(t, fileSystem, scarceDiskBytes, time.Hour), encodeNumberedKey(storage.PrefixData, 0, 0)
	put(t, engine, string(loggedKey), "logged", true)
	check(t, engine.Close())
	crashes := recordEveryCrash(fileSystem, func(recorded vfs.FS) {
		engine := openTextStore(t, recorded, scarceDiskBytes, shortReclaimDelay)
		waitForRecompression(t, engine)
		check(t, engine.Close())
	})
	for position, crashed := range crashes {
		t.Run(fmt.Sprint(position), func(t *testing.T) {
			t.Parallel()
			engine := openTextStore(t, crashed, scarceDiskBytes, shortReclaimDelay)
			defer engine.Close()
			waitForRecompression(t, engine)
			if value, _, err := engine.Get(loggedKey, nil); string(value) != "logged" {
				t.Errorf("the logged record is %q, with error %v", value, err)
			}
		})
	}
}

func TestRecompressionIsRepeatedAfterAFailedOperation(t *testing.T) {
	t.Parallel()
	fileSystem := createFastStore(t)
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData, errorfs.OpFileReadAt} {
		var remainingCount atomic.Int32
		engine := openTextStore(t, errorfs.Wrap(fileSystem.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == kind && path.Ext(operation.Path) == ".sst" && remainingCount.Add(-1) == 0 {
				return errorfs.ErrInjected
			}
			return nil
		})), scarceDiskBytes, time.Hour)
		remainingCount.Store(2) // The first creation, write and sync belong to the flush.
		for roundCount := 0; roundCount < 2*textShardCount; roundCount++ {
			if err := runRecompressionRound(t, engine, true); err != nil && !errors.Is(err, errorfs.ErrInjected) {
				t.Fatalf("operation %v: %v", kind, err)
			}
		}
		if remainingCount.Load() > 0 {
			t.Errorf("no operation %v has failed", kind)
		}
		waitForRecompression(t, engine)
		check(t, engine.Close())
	}
}

// findFirstTable returns the path of the first table of the lowest level.
func findFirstTable(t *testing.T, engine *pebbleEngine) string {
	levels, err := engine.db.SSTables()
	check(t, err)
	return engine.findTablePath(&levels[lowestLevel][0])
}

// flipDataBit changes a data block of a table.
func flipDataBit(t *testing.T, fileSystem vfs.FS, tablePath string) {
	const offset = 50 << 10
	file, err := fileSystem.OpenReadWrite(tablePath, vfs.WriteCategoryUnspecified)
	check(t, err)
	content := make([]byte, 1)
	_, readErr := file.ReadAt(content, offset)
	_, writeErr := file.WriteAt([]byte{content[0] ^ 1}, offset)
	check(t, errors.Join(readErr, writeErr, file.Sync(), file.Close()))
}

func TestCorruptTableStopsTheRecompression(t *testing.T) {
	t.Parallel()
	fileSystem := createFastStore(t)
	engine := openTextStore(t, fileSystem, scarceDiskBytes, time.Hour)
	tablePath := findFirstTable(t, engine)
	check(t, engine.Close())
	flipDataBit(t, fileSystem, tablePath)
	options, failures := buildTextStoreOptions(fileSystem, scarceDiskBytes, shortReclaimDelay), make(chan error)
	options.OnFatal = func(err error) {
		failures <- err
		select {} // The store stays as it is at the exit of a node.
	}
	_, err := Open("store", options)
	check(t, err)
	if err := testwait.Receive(t, failures); !errors.Is(err, storage.ErrCorruptStore) {
		t.Errorf("the store stopped with %v, expected ErrCorruptStore", err)
	}
	// The table is still a part of the store, so the rewrite has neither dropped its block nor given that a valid checksum.
	repaired := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	flipDataBit(t, repaired, tablePath)
	engine = openTextStore(t, repaired, scarceDiskBytes, shortReclaimDelay)
	waitForRecompression(t, engine)
	tablePath = findFirstTable(t, engine)
	check(t, engine.Close())

	flipDataBit(t, repaired, tablePath)
	engine = openTextStore(t, repaired, scarceDiskBytes, time.Hour)
	defer engine.Close()
	if err := verifyText(t, engine, 1); !errors.Is(err, storage.ErrCorruptStore) {
		t.Errorf("the scan of a corrupt dense table returned %v, expected ErrCorruptStore", err)
	}
}

// A search of the files' bytes would find no value of a dense table, so this decodes them.
func TestPurgeRemovesAShardFromDenseTables(t *testing.T) {
	t.Parallel()
	for _, waitsForRecompression := range []bool{false, true} {
		fileSystem := createFastStore(t)
		engine := openTextStore(t, fileSystem, scarceDiskBytes, shortReclaimDelay)
		hasShard := func() (isFound bool) {
			names, err := fileSystem.List("store")
			check(t, err)
			for _, name := range names {
				if path.Ext(name) == ".sst" {
					hasKey, err := engine.searchTableFile(t.Context(), path.Join("store", name), listShardRanges([]uint64{1})...)
					isFound = isFound || hasKey || err != nil // A table that is being written cannot be read.
				}
			}
			return isFound
		}
		if waitsForRecompression {
			waitForRecompression(t, engine)
			check(t, engine.rewriteRanges(t.Context(), []keyRange{recordRange})) // Both shards then share a table.
		}
		if !hasShard() {
			t.Fatal("the search finds no record before the deletion")
		}
		deleteAndPurgeShard(t, engine, 1)
		testwait.Until(t, "no table holds a record of the shard", func() bool { return !hasShard() })
		check(t, errors.Join(verifyText(t, engine, 2), engine.Close()))
	}
}
