package pebblestore

import (
	"bytes"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
)

const firstAbsentNumber = 10_000_000

func requireRecord(t *testing.T, engine storage.Engine, number, valueBytes int) {
	t.Helper()
	if value, _, err := engine.Get(encodeNumberedKey(storage.PrefixData, 1, number), nil); !bytes.Equal(value, createValue(1, number, valueBytes)) {
		t.Errorf("record %d has the value %x, with error %v", number, value, err)
	}
}

// waitForFilter looks up absent records of shard 1 until it has a current filter.
func waitForFilter(t *testing.T, engine *pebbleEngine) (filter *shardFilter) {
	t.Helper()
	number := firstAbsentNumber
	testwait.Until(t, "the shard has a filter", func() bool {
		var key []byte
		for range minFilterMissCount {
			key, number = encodeNumberedKey(storage.PrefixData, 1, number), number+1
			if _, found, err := engine.Get(key, nil); found || err != nil {
				t.Fatalf("absent key %q: found is %v, with error %v", key, found, err)
			}
		}
		filter = engine.filters.findFilter(key)
		return filter != nil && filter.isComplete.Load() && !filter.isFull() && filter.generation == engine.cache.generations.load(key)
	})
	return filter
}

func TestShardFilterHidesNoRecordOfConcurrentWrites(t *testing.T) {
	const keyCount, batchLength = 2 * minFilterKeyCount, 256
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	var writer sync.WaitGroup
	writer.Go(func() {
		// Descending keys arrive behind the scan that builds a filter.
		for end := keyCount; end > 0; end -= batchLength {
			batch := engine.NewBatch()
			for number := end - batchLength; number < end; number++ {
				key := encodeNumberedKey(storage.PrefixData, 1, number)
				_, _, _ = engine.Get(key, nil)
				batch.Put(key, createValue(1, number, 8))
			}
			if err := batch.Commit(false); err != nil {
				t.Error(err)
			}
			requireRecord(t, engine, end-1, 8)
		}
	})
	waitForFilter(t, engine)
	writer.Wait()
	filter, positiveCount := waitForFilter(t, engine), 0
	for number := 0; number < keyCount && !t.Failed(); number++ {
		requireRecord(t, engine, number, 8)
		if filter.mayContain(xxhash.Sum64(encodeNumberedKey(storage.PrefixData, 1, keyCount+number))) {
			positiveCount++
		}
	}
	if positiveCount > keyCount/10 {
		t.Errorf("%d of %d absent keys pass the filter: expected at most a tenth", positiveCount, keyCount)
	}
}

func TestShardFilterHidesNoIngestedRecord(t *testing.T) {
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	waitForFilter(t, engine)
	ingestRecords(t, engine, 1, 0, 2, 10)
	requireRecord(t, engine, 0, 10)
	waitForFilter(t, engine)
	requireRecord(t, engine, 1, 10)
}

func TestUnusedShardFilterIsFreed(t *testing.T) {
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	waitForFilter(t, engine)
	engine.filters.stop()
	engine.filters.misses[1] = shardMisses{}
	check(t, engine.filters.updateFilters(t.Context()))
	if engine.filters.byShard.Load() != nil {
		t.Error("a filter outlasts its last miss")
	}
}
