package pebblestore

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
)

func countOpenFiles(directory string) (fileCount int) {
	links, _ := filepath.Glob("/proc/self/fd/*")
	for _, link := range links {
		if path, _ := os.Readlink(link); strings.HasPrefix(path, directory) {
			fileCount++
		}
	}
	return fileCount
}

func TestOpenFileLimitCoversSegmentsAndBulkBatches(t *testing.T) {
	t.Parallel()
	const maxFileCount, segmentCount = 256, 24
	directory := t.TempDir()
	engine, err := Open(directory, Options{MaxOpenFiles: maxFileCount, Logger: slog.New(slog.DiscardHandler)})
	check(t, err)
	defer engine.Close()
	openBulkBatch := func(shardID uint64) storage.BulkBatch {
		batch := engine.NewBulkBatch()
		batch.Put(encodeNumberedKey(storage.PrefixData, shardID, 0), nil)
		return batch
	}
	for shardID := range uint64(maxFileCount) {
		check(t, openBulkBatch(shardID).Commit())
	}
	if recordCount := len(readPrefixes(t, engine, storage.PrefixData)); recordCount != maxFileCount {
		t.Fatalf("the store has %d records, expected %d", recordCount, maxFileCount)
	}
	for range segmentCount {
		check(t, engine.(*pebbleEngine).log.Seal())
	}
	for range storage.MaxBulkBatchCount {
		defer openBulkBatch(0).Discard()
	}
	testwait.Until(t, "the store is within its limit of open files", func() bool { return countOpenFiles(directory) <= maxFileCount })
}
