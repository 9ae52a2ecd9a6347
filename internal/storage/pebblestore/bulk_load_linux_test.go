package pebblestore

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/storage"
)

var (
	loadedShardCount   = flag.Int("load-shards", 43, "number of shards that BenchmarkBulkLoad fills at once")
	loadCacheMebibytes = flag.Int64("load-cache-mib", 500, "cache of BenchmarkBulkLoad")
)

const loadedValueBytes, loadBatchLength = 300, 800

func readCPUSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// encodeHashedKey returns a key that sorts by the hash of its name, like that of a string.
func encodeHashedKey(shardID uint64, number int) []byte {
	name := fmt.Appendf(nil, "{workspace}%d", number)
	return append(binary.BigEndian.AppendUint64(storage.AppendShardKey(nil, storage.PrefixData, shardID, nil), xxhash.Sum64(name)), name...)
}

// loadEntry logs and applies the entry at index, which looks up and then writes new keys.
func loadEntry(b *testing.B, engine storage.Engine, shardID uint64, index int, payload []byte) {
	logged := engine.NewBatch()
	logged.DeleteEntries(shardID, uint64(max(index, 1)), uint64(index+1))
	logged.AppendEntry(shardID, uint64(index+1), payload)
	check(b, logged.Commit(false))
	applied := engine.NewIndexedBatch()
	for number := index * loadBatchLength; number < (index+1)*loadBatchLength; number++ {
		key := encodeHashedKey(shardID, number)
		if _, found, err := applied.Get(key, nil); found || err != nil {
			b.Fatalf("new key %x: found is %v, with error %v", key, found, err)
		}
		applied.Put(key, createValue(shardID, number, loadedValueBytes))
	}
	check(b, applied.Commit(false))
}

// BenchmarkBulkLoad fills shards in turn with strings, and then checks a sample of them.
func BenchmarkBulkLoad(b *testing.B) {
	engine, err := Open(b.TempDir(), Options{CacheBytes: *loadCacheMebibytes << 20, Logger: slog.New(slog.DiscardHandler)})
	check(b, err)
	defer engine.Close()
	totalBytes, payload := float64(*storeMegabytes)*1e6, make([]byte, loadBatchLength*(loadedValueBytes+30))
	entryCount := int(totalBytes) / loadedValueBytes / loadBatchLength / *loadedShardCount
	shardIDs := make([]uint64, *loadedShardCount)
	for index := range shardIDs {
		shardIDs[index] = rand.Uint64()
	}
	before, startCPUSeconds, startTime := readProcessIO(b), readCPUSeconds(b), time.Now()
	for index := range entryCount {
		for _, shardID := range shardIDs {
			loadEntry(b, engine, shardID, index, payload)
		}
	}
	b.ReportMetric(totalBytes/1e6/time.Since(startTime).Seconds(), "MB/s")
	for db := engine.(*pebbleEngine).db; db.Metrics().Compact.NumInProgress > 0 || db.Metrics().Levels[0].Score > 0; {
		time.Sleep(100 * time.Millisecond)
	}
	b.ReportMetric((readCPUSeconds(b)-startCPUSeconds)/totalBytes*1e9, "CPU-s/GB")
	b.ReportMetric(float64(readProcessIO(b).WChar-before.WChar)/totalBytes, "written/byte")
	b.ReportMetric(float64(readProcessIO(b).RChar-before.RChar)/totalBytes, "read/byte")
	for level, metrics := range engine.(*pebbleEngine).db.Metrics().Levels {
		if metrics.TableBytesCompacted > 0 {
			b.ReportMetric(float64(metrics.TableBytesCompacted)/totalBytes, fmt.Sprintf("level%d-written/byte", level))
		}
	}
	for range 20_000 {
		shardID, number := shardIDs[rand.IntN(len(shardIDs))], rand.IntN(entryCount*loadBatchLength)
		if value, _, err := engine.Get(encodeHashedKey(shardID, number), nil); !bytes.Equal(value, createValue(shardID, number, loadedValueBytes)) {
			b.Fatalf("record %d of shard %d has the value %x, with error %v", number, shardID, value, err)
		}
	}
}
