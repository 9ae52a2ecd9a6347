package pebblestore

// These tests state what the store assumes of Pebble beyond its documentation. journal/pebble-contracts.md lists the others.

import (
	"errors"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
)

// ingestTables flushes only after an ingestion whose statistics report an overlap.
func TestPebbleIngestionIsDurableUnlessItReportsMemtableOverlap(t *testing.T) {
	for _, hasOverlap := range []bool{false, true} {
		fileSystem := vfs.NewCrashableMem()
		engine, key := openTestStore(t, "store", fileSystem), encodeNumberedKey(storage.PrefixData, 1, 0)
		if hasOverlap {
			put(t, engine, string(key), "old", true)
		}
		batch := engine.NewBulkBatch().(*bulkBatch)
		batch.Put(key, createValue(1, 0, 10))
		batch.closeTable()
		statistics, err := engine.db.IngestWithStats(t.Context(), batch.paths)
		check(t, err)
		if count := statistics.MemtableOverlappingFiles; (count > 0) != hasOverlap {
			t.Fatalf("MemtableOverlappingFiles = %d with hasOverlap = %v", count, hasOverlap)
		}
		if hasOverlap {
			check(t, engine.db.Flush())
		}
		restarted := openTestStore(t, "store", fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		requireRecord(t, restarted, 0, 10)
		check(t, errors.Join(restarted.Close(), engine.Close()))
	}
}

// Every apply of the node would otherwise wait for the flush. Experimental.DisableIngestAsFlushable has that effect.
func TestPebbleCommitsWhileAnIngestionWaitsForAFlush(t *testing.T) {
	var isStalling, isFlushing atomic.Bool
	resumed := make(chan struct{})
	engine := openTestStore(t, "store", errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isStalling.Load() && operation.Kind == errorfs.OpCreate && path.Dir(operation.Path) == "store" && path.Ext(operation.Path) == ".sst" {
			isFlushing.Store(true)
			<-resumed
		}
		return nil
	})))
	defer engine.Close()
	var writers sync.WaitGroup
	defer writers.Wait()
	defer close(resumed)
	fillShard(t, engine, storage.PrefixData, 1, 1, 10)
	isStalling.Store(true)
	writers.Go(func() { ingestRecords(t, engine, 1, 0, 1, 10) })
	testwait.Until(t, "the ingestion has started a flush", isFlushing.Load)
	var isCommitted atomic.Bool
	writers.Go(func() {
		put(t, engine, "key", "value", true)
		isCommitted.Store(true)
	})
	testwait.Until(t, "a write has committed during the flush", isCommitted.Load)
}

// searchTableFile takes a missing file for a replaced table, so a wrong path would cause no error.
func TestPebbleTablesAreAtTheExpectedPaths(t *testing.T) {
	fileSystem := vfs.NewMem()
	engine := openTestStore(t, "store", fileSystem)
	defer engine.Close()
	splitTable(t, engine, 100)
	levels, err := engine.db.SSTables()
	check(t, err)
	for _, table := range levels[lowestLevel] {
		if _, err := fileSystem.Stat(engine.findTablePath(&table)); err != nil {
			t.Errorf("table %v with Virtual = %v: %v", table.FileNum, table.Virtual, err)
		}
	}
}

// An export keeps reading its snapshot after the replica is deleted.
func TestPebbleExcisesADeletedRangeOnlyAfterOlderSnapshots(t *testing.T) {
	const keyCount = 10
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	for shardID := range uint64(3) {
		fillShard(t, engine, storage.PrefixData, shardID+1, keyCount, 100)
	}
	compactStore(t, engine)
	snapshot, batch := engine.NewSnapshot(), engine.NewBatch()
	batch.DeleteRange([]byte{0}, storage.AppendShardLimit(nil, storage.PrefixData, 1))
	check(t, batch.Commit(false))
	check(t, engine.db.Flush())
	testwait.Until(t, "Pebble has examined the deletion", func() bool {
		metrics := engine.db.Metrics()
		return metrics.Table.InitialStatsCollectionComplete && metrics.Table.PendingStatsCollectionCount == 0 && metrics.Compact.NumInProgress == 0
	})
	if count := len(readPrefixes(t, snapshot, storage.PrefixData)); count != 3*keyCount {
		t.Errorf("the snapshot has %d records, expected %d", count, 3*keyCount)
	}
	if count := engine.db.Metrics().Compact.DeleteOnlyCount; count != 0 {
		t.Errorf("DeleteOnlyCount = %d while the snapshot is open, expected 0", count)
	}
	snapshot.Close()
	testwait.Until(t, "the range is excised", func() bool {
		// Only a flush or a compaction makes Pebble pick the next compaction.
		check(t, engine.db.Flush())
		return engine.db.Metrics().Compact.DeleteOnlyCount > 0
	})
}

// BenchmarkWriteDuringIngestion reports the slowest write during an ingestion that overlaps a memtable of 30 MB.
func BenchmarkWriteDuringIngestion(b *testing.B) {
	engine := openTestStore(b, b.TempDir(), nil)
	defer engine.Close()
	var maxLatencySum time.Duration
	for b.Loop() {
		b.StopTimer()
		for number := range 30_000 {
			put(b, engine, string(encodeNumberedKey(storage.PrefixData, 1, number)), string(createValue(1, number, 1000)), false)
		}
		put(b, engine, "key", "value", true)
		b.StartTimer()
		var isIngested atomic.Bool
		go func() {
			defer isIngested.Store(true)
			ingestRecords(b, engine, 1, 0, 4000, 1000)
		}()
		var maxLatency time.Duration
		for ; !isIngested.Load(); time.Sleep(200 * time.Microsecond) {
			start := time.Now()
			put(b, engine, "key", "value", false)
			maxLatency = max(maxLatency, time.Since(start))
		}
		maxLatencySum += maxLatency
	}
	b.ReportMetric(1000*maxLatencySum.Seconds()/float64(b.N), "slowest-write-ms")
}
