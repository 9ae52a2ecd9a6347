package pebblestore

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
)

func appendEntry(t reporter, engine storage.Engine, shardID uint64, index, valueBytes int) {
	t.Helper()
	batch := engine.NewBatch()
	batch.AppendEntry(shardID, uint64(index), createValue(shardID, index, valueBytes))
	check(t, batch.Commit(false))
}

// expectEntries requires the results of appendEntry for the indexes below entryCount.
func expectEntries(t *testing.T, engine storage.Engine, shardID uint64, entryCount, valueBytes int) {
	t.Helper()
	nextIndex := 0
	check(t, engine.ScanEntries(shardID, 0, math.MaxUint64, func(index uint64, value []byte) bool {
		if index != uint64(nextIndex) || !bytes.Equal(value, createValue(shardID, nextIndex, valueBytes)) {
			t.Errorf("entry %d of shard %d has the index %d or a wrong value", nextIndex, shardID, index)
		}
		nextIndex++
		return true
	}))
	if nextIndex != entryCount {
		t.Errorf("shard %d has %d entries, expected %d", shardID, nextIndex, entryCount)
	}
}

func listSegments(t *testing.T, fileSystem vfs.FS) []string {
	t.Helper()
	names, err := fileSystem.List("store")
	check(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") })
}

// cycleEntries appends entryCount entries, and deletes each one at once.
func cycleEntries(t *testing.T, engine storage.Engine, shardID uint64, entryCount, valueBytes int) {
	t.Helper()
	for index := range entryCount {
		appendEntry(t, engine, shardID, index, valueBytes)
		batch := engine.NewBatch()
		batch.DeleteEntries(shardID, uint64(index), uint64(index+1))
		check(t, batch.Commit(false))
	}
}

func TestShortLivedEntriesNeverReachPebble(t *testing.T) {
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	cycleEntries(t, engine, 1, 10, 100)
	check(t, FlushLog(engine))
	statistics, err := engine.db.ScanStatistics(t.Context(), []byte{storage.PrefixLog}, []byte{storage.PrefixLog + 1}, pebble.ScanStatisticsOptions{})
	check(t, err)
	if statistics.Accumulated != (pebble.KeyStatistics{}) {
		t.Errorf("Pebble holds %+v, expected no values and no tombstones", statistics.Accumulated)
	}
}

// The busy shard never fills a memtable, so only the size of the log causes a flush.
func TestIdleShardKeepsNoSegment(t *testing.T) {
	const valueBytes = 8 << 10
	fileSystem := vfs.NewMem()
	engine := openSegmentedStore(t, fileSystem)
	appendEntry(t, engine, 1, 0, 100)
	firstSegment := listSegments(t, fileSystem)[0]
	cycleEntries(t, engine, 2, int(engine.trimmer.maxSegmentCount)+1, valueBytes)
	testwait.Until(t, "the first segment is removed", func() bool { return !slices.Contains(listSegments(t, fileSystem), firstSegment) })
	expectEntries(t, engine, 1, 1, 100)
	check(t, engine.Close())
	engine = openSegmentedStore(t, fileSystem)
	defer engine.Close()
	expectEntries(t, engine, 1, 1, 100)
	if count := len(engine.entries.shards); count > 0 {
		t.Errorf("the index holds %d idle shards", count)
	}
}

func TestSpilledEntriesAreDurableBeforeTheirSegmentIsRemoved(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	engine := openSegmentedStore(t, fileSystem)
	defer engine.Close()
	appendEntry(t, engine, 1, 0, 100)
	check(t, errors.Join(FlushLog(engine), engine.fileSystem.syncDirectory("store")))
	restarted := openSegmentedStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	defer restarted.Close()
	expectEntries(t, restarted, 1, 1, 100)
}
