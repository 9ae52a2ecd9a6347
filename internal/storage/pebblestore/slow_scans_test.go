package pebblestore

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/testwait"
)

func TestVerySlowScansStartTheirCompactionAtOnce(t *testing.T) {
	const keyCount = minCompactedSkipCount + 1000
	engine := openReclaimingStore(t, vfs.NewMem(), time.Hour)
	defer engine.Close()
	batch := engine.NewBatch()
	for number := range keyCount + 1 {
		batch.Put(encodeNumberedKey(storage.PrefixData, 1, number), []byte{1})
	}
	check(t, batch.Commit(false))
	compactStore(t, engine)
	// It keeps an automatic compaction from removing the deleted keys before the first scan.
	snapshot := engine.db.NewSnapshot()
	batch = engine.NewBatch()
	for number := range keyCount {
		batch.DeleteSized(encodeNumberedKey(storage.PrefixData, 1, number), 1)
	}
	check(t, batch.Commit(false))
	lower, upper := encodeNumberedKey(storage.PrefixData, 1, 0), storage.AppendShardLimit(nil, storage.PrefixData, 1)
	countScanSteps := func() uint64 {
		check(t, engine.Scan(lower, upper, false, func(_, _ []byte) bool { return false }))
		iterator, err := engine.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		check(t, err)
		defer iterator.Close()
		iterator.First()
		return iterator.Stats().InternalStats.PointCount
	}
	knownbug.ExpectFailure(t, "journal/bugs/commands/old_pending_entry_stalls_shard.md", `first scan took`, func() error {
		if stepCount := countScanSteps(); stepCount > minSkippedCount {
			return fmt.Errorf("the first scan took %d steps, expected at most %d", stepCount, minSkippedCount)
		}
		return nil
	})
	check(t, snapshot.Close())
	testwait.Until(t, "a scan steps only on the live key", func() bool { return countScanSteps() == 1 })
}
