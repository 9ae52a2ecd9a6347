package pebblestore

import (
	"fmt"
	"runtime"
	"testing"

	"sunkv/internal/storage"
)

// measureLiveHeapBytes collects twice, because a sync.Pool keeps its elements for one collection.
func measureLiveHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestLiveHeapReturnsToItsLevelAfterLargeWrites(t *testing.T) {
	const writeCount, valueBytes = 64, 1 << 20
	measureCollectionPrefix := func(key []byte) int { return len(key) - 1 }
	engine, err := Open(t.TempDir(), Options{MeasureCollectionPrefix: measureCollectionPrefix})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	value := make([]byte, valueBytes)
	initialBytes := measureLiveHeapBytes()
	for number := range writeCount {
		batch := engine.NewBatch()
		batch.Put(storage.AppendShardKey(nil, storage.PrefixData, 1, fmt.Append(nil, "collection", number, "/")), value)
		if err := batch.Commit(false); err != nil {
			t.Fatal(err)
		}
		measureLiveHeapBytes() // This empties Pebble's pool, so that each write gets a new batch.
	}
	if addedBytes := measureLiveHeapBytes() - initialBytes; addedBytes > writeCount*valueBytes/2 {
		t.Errorf("the live heap has grown by %d bytes after %d writes of %d bytes, expected less than half of their size", addedBytes, writeCount, valueBytes)
	}
}
