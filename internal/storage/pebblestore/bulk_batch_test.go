package pebblestore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
)

// ingestRecords commits keyCount records from firstNumber on, with a tombstone and a cursor.
func ingestRecords(t reporter, engine storage.Engine, shardID uint64, firstNumber, keyCount, valueBytes int) {
	t.Helper()
	batch := engine.NewBulkBatch()
	for number := firstNumber; number < firstNumber+keyCount; number++ {
		batch.Put(encodeNumberedKey(storage.PrefixData, shardID, number), createValue(shardID, number, valueBytes))
	}
	batch.Put(encodeNumberedKey(storage.PrefixTombstone, shardID, firstNumber), nil)
	batch.Put(encodeNumberedKey(storage.PrefixCopy, shardID, 0), []byte{byte(firstNumber)})
	check(t, batch.Commit())
}

func TestBulkBatchesSurviveACrashAtEveryPoint(t *testing.T) {
	t.Parallel()
	readState := func(engine storage.Engine) map[string]string {
		return readPrefixes(t, engine, storage.PrefixData, storage.PrefixTombstone, storage.PrefixCopy)
	}
	history, fileSystem := []map[string]string{{}}, vfs.NewCrashableMem()
	check(t, openTestStore(t, "store", fileSystem).Close())
	crashes := recordEveryCrash(fileSystem, func(recorded vfs.FS) {
		engine := openTestStore(t, "store", recorded)
		for _, commit := range []func(){
			func() { put(t, engine, string(encodeNumberedKey(storage.PrefixData, 2, 0)), "unsynced", false) },
			func() { ingestRecords(t, engine, 1, 0, 20, 30) },
			func() { fillShard(t, engine, storage.PrefixCopy, 1, 20, 1) },
			func() { ingestRecords(t, engine, 1, 20, 20, 30) },
			func() { deleteAndPurgeShard(t, engine, 1) },
			func() { ingestRecords(t, engine, 1, 10, 20, 40) },
		} {
			commit()
			history = append(history, readState(engine))
		}
		check(t, engine.Close())
	})
	for position, crashed := range crashes {
		t.Run(fmt.Sprint(position), func(t *testing.T) {
			t.Parallel()
			engine := openTestStore(t, "store", crashed)
			actual := readState(engine)
			keptCount := slices.IndexFunc(history, func(expected map[string]string) bool { return maps.Equal(actual, expected) })
			if keptCount < 0 {
				t.Fatalf("crash %d of %d left %d keys, which no prefix of the batches has", position, len(crashes), len(actual))
			}
			if names, _ := crashed.List("store/" + incomingDirectory); len(names) > 0 {
				t.Fatalf("files %q remain after crash %d", names, position)
			}
			check(t, engine.Close())
			if position == len(crashes)-1 && keptCount != len(history)-1 {
				t.Errorf("the last crash kept %d of %d batches", keptCount, len(history)-1)
			}
		})
	}
}

func TestBulkBatchReplacesCachedAbsence(t *testing.T) {
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	key := encodeNumberedKey(storage.PrefixData, 1, 3)
	_, wasFound, _ := engine.Get(key, nil)
	ingestRecords(t, engine, 1, 0, 5, 10)
	if value, _, err := engine.Get(key, nil); wasFound || !bytes.Equal(value, createValue(1, 3, 10)) {
		t.Errorf("Get returned %x and error %v", value, err)
	}
}

func TestBulkBatchRefusesRecordsOutOfOrder(t *testing.T) {
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	batch := engine.NewBulkBatch()
	batch.Put(encodeNumberedKey(storage.PrefixData, 1, 2), nil)
	batch.Put(encodeNumberedKey(storage.PrefixData, 1, 1), nil)
	if err := batch.Commit(); err == nil || len(readPrefixes(t, engine, storage.PrefixData)) > 0 {
		t.Errorf("Commit returned %v, or stored records", err)
	}
}

// splitTable stores shards 1 and 3 in one file, and splits it into two virtual tables.
func splitTable(t *testing.T, engine *pebbleEngine, firstValueBytes int) {
	t.Helper()
	fillShard(t, engine, storage.PrefixData, 1, 10, firstValueBytes)
	fillShard(t, engine, storage.PrefixData, 3, 10, 100)
	compactStore(t, engine)
	ingestRecords(t, engine, 2, 0, 10, 100)
	if level := engine.db.Metrics().Levels[lowestLevel]; level.VirtualTablesCount != 2 {
		t.Fatalf("the lowest level has %d virtual tables, expected 2", level.VirtualTablesCount)
	}
}

func TestPurgeRewritesTheOtherHalfOfASplitTable(t *testing.T) {
	fileSystem := vfs.NewMem()
	engine := openReclaimingStore(t, fileSystem, shortReclaimDelay)
	defer engine.Close()
	splitTable(t, engine, 100)
	deleteAndPurgeShard(t, engine, 1)
	testwait.Until(t, "no file holds a value of the shard", func() bool { return areValuesErased(t, fileSystem, 1, 10) })
	if keyCount := len(readPrefixes(t, engine, storage.PrefixData)); keyCount != 20 {
		t.Errorf("%d records remain, expected 20", keyCount)
	}
}

func TestIdleStoreFreesTheDeletedHalfOfASplitTable(t *testing.T) {
	fileSystem := vfs.NewMem()
	engine := openReclaimingStore(t, fileSystem, shortReclaimDelay)
	defer engine.Close()
	splitTable(t, engine, minGarbageLimitBytes/8)
	batch := engine.NewBatch()
	batch.DeleteRange(storage.AppendShardKey(nil, storage.PrefixData, 1, nil), storage.AppendShardLimit(nil, storage.PrefixData, 1))
	check(t, batch.Commit(false))
	check(t, engine.db.Flush())
	testwait.Until(t, "the files shrink", func() bool {
		contents, isComplete := readFiles(t, fileSystem)
		return isComplete && len(contents) < minGarbageLimitBytes
	})
}

func TestLogAfterALostIngestionIsRefused(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	engine := openTestStore(t, "store", fileSystem)
	before := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	ingestRecords(t, engine, 1, 0, 20, 30)
	put(t, engine, "installed", "value", true)
	check(t, engine.Close())
	mixed := mixDirectories(t, fileSystem, before)
	for range 2 {
		if _, err := Open("store", Options{FileSystem: mixed, Logger: slog.New(slog.DiscardHandler)}); !errors.Is(err, storage.ErrCorruptStore) {
			t.Fatalf("Open returned %v: expected storage.ErrCorruptStore", err)
		}
	}
}

func TestBulkBatchOfSeveralBuffersReachesTheDisk(t *testing.T) {
	const keyCount, valueBytes = 7, tableBufferBytes/2 + 1
	engine := openTestStore(t, t.TempDir(), nil)
	defer engine.Close()
	ingestRecords(t, engine, 1, 0, keyCount, valueBytes)
	for number := range keyCount {
		requireRecord(t, engine, number, valueBytes)
	}
}
