package pebblestore

import (
	"bytes"
	"flag"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"sunkv/internal/storage"
)

var storeMegabytes = flag.Int("store-mb", 3000, "size of the values in BenchmarkUncachedGet")

func readProcessIO(b *testing.B) procfs.ProcIO {
	process, err := procfs.Self()
	check(b, err)
	counters, err := process.IO()
	check(b, err)
	return counters
}

// BenchmarkUncachedGet reads random records of a store in which a tenth was overwritten. Its cache has the share of
// the store that 8 GB have of 1.9 TB.
func BenchmarkUncachedGet(b *testing.B) {
	const valueBytes, keysPerShard, storeToCacheRatio = 300, 100_000, 240
	directory, shardCount := b.TempDir(), uint64(*storeMegabytes*1e6/valueBytes/keysPerShard)
	engine := openTestStore(b, directory, nil)
	for shardID := range shardCount {
		ingestRecords(b, engine, shardID, 0, keysPerShard, valueBytes)
	}
	drawRecord := func() (key, value []byte) {
		shardID, number := rand.Uint64N(shardCount), rand.IntN(keysPerShard)
		return encodeNumberedKey(storage.PrefixData, shardID, number), createValue(shardID, number, valueBytes)
	}
	for range shardCount * keysPerShard / 10 {
		batch := engine.NewBatch()
		batch.Put(drawRecord())
		check(b, batch.Commit(false))
	}
	for check(b, engine.db.Flush()); engine.db.Metrics().Compact.NumInProgress > 0; {
		time.Sleep(time.Second)
	}
	check(b, engine.Close())
	reopened, err := Open(directory, Options{CacheBytes: int64(*storeMegabytes) * 1e6 / storeToCacheRatio, Logger: slog.New(slog.DiscardHandler)})
	check(b, err)
	defer reopened.Close()
	before := readProcessIO(b)
	for b.Loop() {
		key, expected := drawRecord()
		if value, _, err := reopened.Get(key, nil); !bytes.Equal(value, expected) {
			b.Fatalf("key %x has the value %x, with error %v", key, value, err)
		}
	}
	after := readProcessIO(b)
	b.ReportMetric(float64(after.RChar-before.RChar)/float64(b.N), "read-bytes/op")
	b.ReportMetric(float64(after.SyscR-before.SyscR)/float64(b.N), "reads/op")
}
