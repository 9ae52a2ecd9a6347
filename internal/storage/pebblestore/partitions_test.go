package pebblestore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
)

func TestFlushEndsItsTablesAtPartitions(t *testing.T) {
	const expectedCount = 8
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	engine.hold.stop()
	engine.hold.isLoading.Store(true)
	earlierCount := engine.db.Metrics().Levels[0].TablesFlushed
	for idPrefix := range uint64(256) {
		put(t, engine, string(encodeNumberedKey(storage.PrefixData, idPrefix<<56, 0)), "value", false)
	}
	check(t, engine.db.Flush())
	if tableCount := engine.db.Metrics().Levels[0].TablesFlushed - earlierCount; tableCount != expectedCount {
		t.Errorf("the flush wrote %d tables, expected %d", tableCount, expectedCount)
	}
}
