package pebblestore

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
)

// The size of the heap would not show the leak in every build, because memtables are on it without cgo or with the race detector.
func TestCommittedBatchesAreCollected(t *testing.T) {
	const writeCount, valueBytes = 16, 100 << 10
	measureCollectionPrefix := func(key []byte) int { return len(key) - 1 }
	engine, err := Open(t.TempDir(), Options{MeasureCollectionPrefix: measureCollectionPrefix})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	var batches []weak.Pointer[pebble.Batch]
	for number := range writeCount {
		batch := engine.NewBatch().(*pebbleBatch)
		batches = append(batches, weak.Make(batch.batch))
		batch.Put(storage.AppendShardKey(nil, storage.PrefixData, 1, fmt.Append(nil, "collection", number, "/")), make([]byte, valueBytes))
		check(t, batch.Commit(false))
	}
	// Pebble's pool keeps a closed batch for two collections.
	testwait.Until(t, "no committed batch is reachable", func() bool {
		runtime.GC()
		return !slices.ContainsFunc(batches, func(batch weak.Pointer[pebble.Batch]) bool { return batch.Value() != nil })
	})
}
