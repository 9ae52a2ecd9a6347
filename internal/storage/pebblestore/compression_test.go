package pebblestore

import (
	"bytes"
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
)

const (
	// A shard of ingestText is one table, and one run at textLogLimitBytes.
	textKeyCount, textValueBytes = 50, 4000
	textLogLimitBytes            = 1 << 20
	// With these amounts of free space, a store of textShardCount shards counts as large or small, and may be rewritten.
	textShardCount                  = 2
	scarceDiskBytes, ampleDiskBytes = textLogLimitBytes, smallDiskBytes
)

// createText returns random letters out of 16, which zstd halves and fastProfile does not shrink.
func createText(shardID uint64, number int) []byte {
	value := createValue(shardID, number, textValueBytes)
	for index := range value {
		value[index] = 'a' + value[index]%16
	}
	return value
}

func ingestText(t *testing.T, engine storage.Engine, prefix byte, shardID uint64) {
	t.Helper()
	batch := engine.NewBulkBatch()
	for number := range textKeyCount {
		batch.Put(encodeNumberedKey(prefix, shardID, number), createText(shardID, number))
	}
	check(t, batch.Commit())
}

// verifyText returns the error of the scan of a shard, and fails the test if the scan has returned a wrong record, or too few.
func verifyText(t *testing.T, reader storage.Reader, shardID uint64) error {
	t.Helper()
	count := 0
	err := reader.Scan(storage.AppendShardKey(nil, storage.PrefixData, shardID, nil), storage.AppendShardLimit(nil, storage.PrefixData, shardID), false, func(key, value []byte) bool {
		if !bytes.Equal(key, encodeNumberedKey(storage.PrefixData, shardID, count)) || !bytes.Equal(value, createText(shardID, count)) {
			t.Errorf("record %d of shard %d differs, and has the key %q", count, shardID, key)
		}
		count++
		return true
	})
	if err == nil && count != textKeyCount {
		t.Errorf("shard %d has %d records, expected %d", shardID, count, textKeyCount)
	}
	return err
}

// buildTextStoreOptions gives the cache for the encoders of two bulk batches.
func buildTextStoreOptions(base vfs.FS, availableBytes uint64, delay time.Duration) Options {
	fileSystem := &smallDiskFS{FS: base}
	fileSystem.availableBytes.Store(availableBytes)
	return Options{
		FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler), ReclaimDelay: delay, CacheBytes: int64(2 * encoderBytes * runtime.GOMAXPROCS(0)),
		LogLimitBytes: textLogLimitBytes, LogSegmentBytes: 32 << 10, QuiescenceDelay: 4 * delay,
	}
}

func openTextStore(t *testing.T, base vfs.FS, availableBytes uint64, delay time.Duration) *pebbleEngine {
	t.Helper()
	engine, err := Open("store", buildTextStoreOptions(base, availableBytes, delay))
	check(t, err)
	return engine.(*pebbleEngine)
}

// createFastStore returns the file system of a closed store whose shards from 1 to textShardCount are in tables with fastProfile.
func createFastStore(t *testing.T) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	engine := openTextStore(t, fileSystem, ampleDiskBytes, time.Hour)
	for shardID := range uint64(textShardCount) {
		ingestText(t, engine, storage.PrefixData, shardID+1)
	}
	check(t, engine.Close())
	return fileSystem
}

// countDenseShards returns how many shards from firstID to lastID take less than 70% of their size under prefix. It fails if one takes 70% to 95%.
func countDenseShards(t *testing.T, engine *pebbleEngine, prefix byte, firstID, lastID uint64) (count int) {
	t.Helper()
	for shardID := firstID; shardID <= lastID; shardID++ {
		sizeBytes, err := engine.db.EstimateDiskUsage(encodeNumberedKey(prefix, shardID, 0), encodeNumberedKey(prefix, shardID, textKeyCount))
		check(t, err)
		if ratio := float64(sizeBytes) / (textKeyCount * textValueBytes); ratio < 0.7 {
			count++
		} else if ratio < 0.95 {
			t.Errorf("shard %d takes %.2f of its size, expected one profile for all its tables", shardID, ratio)
		}
	}
	return count
}

func TestOnlyALargeStoreWritesDenseTables(t *testing.T) {
	t.Parallel()
	for availableBytes, expectedCount := range map[uint64]int{scarceDiskBytes: 1, ampleDiskBytes: 0} {
		engine := openTextStore(t, createFastStore(t), availableBytes, time.Hour)
		ingestText(t, engine, storage.PrefixData, 3)
		ingestText(t, engine, storage.PrefixSpool, 3)
		check(t, engine.rewriteRanges(t.Context(), []keyRange{{encodeNumberedKey(storage.PrefixData, 1, 0), encodeNumberedKey(storage.PrefixData, 1, 1)}}))
		compactedCount, ingestedCount := countDenseShards(t, engine, storage.PrefixData, 1, 1), countDenseShards(t, engine, storage.PrefixData, 3, 3)
		if spoolCount := countDenseShards(t, engine, storage.PrefixSpool, 3, 3); compactedCount != expectedCount || ingestedCount != expectedCount || spoolCount != 0 {
			t.Errorf("with %d free bytes, %d compacted shards, %d ingested ones and %d spools are dense, expected %d, %[5]d and 0",
				availableBytes, compactedCount, ingestedCount, spoolCount, expectedCount)
		}
		for shardID := range uint64(3) {
			check(t, verifyText(t, engine, shardID+1))
		}
		check(t, engine.Close())
	}
}

func TestCompressionKeepsAStoreLarge(t *testing.T) {
	t.Parallel()
	engine := openTextStore(t, createFastStore(t), ampleDiskBytes, time.Hour)
	defer engine.Close()
	engine.options.LBaseMaxBytes = textShardCount * textKeyCount * textValueBytes * 9 / 10 / denseWeight
	for range textShardCount {
		engine.reclaimer.recompression.resumeTime = time.Time{}
		check(t, runRecompressionRound(t, engine, false))
	}
	if count := countDenseShards(t, engine, storage.PrefixData, 1, textShardCount); count != textShardCount || !engine.compression.isLargeStore.Load() {
		t.Errorf("%d shards are dense and isLargeStore is %v, expected %d and true", count, engine.compression.isLargeStore.Load(), textShardCount)
	}
}

func TestCacheSizeLimitsTheDenseWritersOfBulkBatches(t *testing.T) {
	t.Parallel()
	engine := openTextStore(t, createFastStore(t), scarceDiskBytes, time.Hour)
	defer engine.Close()
	var held []storage.BulkBatch
	for shardID := range uint64(2) {
		held = append(held, engine.NewBulkBatch())
		held[shardID].Put(encodeNumberedKey(storage.PrefixData, 10+shardID, 0), nil)
	}
	ingestText(t, engine, storage.PrefixData, 3)
	held[0].Discard()
	ingestText(t, engine, storage.PrefixData, 4)
	ingestText(t, engine, storage.PrefixData, 5)
	held[1].Discard()
	if beyondCount, withinCount := countDenseShards(t, engine, storage.PrefixData, 3, 3), countDenseShards(t, engine, storage.PrefixData, 4, 5); beyondCount != 0 || withinCount != 2 {
		t.Errorf("%d tables beyond the limit and %d within it are dense, expected 0 and 2", beyondCount, withinCount)
	}
}

// Random values cannot repay the decoding of zstd.
func TestIncompressibleBlocksStayUncompressed(t *testing.T) {
	t.Parallel()
	engine := openTextStore(t, createFastStore(t), scarceDiskBytes, time.Hour)
	defer engine.Close()
	ingestRecords(t, engine, 3, 0, 100, 1000)
	levels, err := engine.db.SSTables(pebble.WithProperties(), pebble.WithKeyRangeFilter(encodeNumberedKey(storage.PrefixData, 3, 0), encodeNumberedKey(storage.PrefixData, 4, 0)))
	check(t, err)
	table := levels[lowestLevel][0]
	if stats := table.Properties.CompressionStats; !hasDenseProfile(table) || strings.Contains(stats, "ZSTD") {
		t.Errorf("the table has the profile %q and the blocks %q, expected denseProfile without zstd", table.Properties.CompressionName, stats)
	}
}
