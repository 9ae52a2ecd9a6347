package pebblestore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
)

const shortReclaimDelay = 5 * time.Millisecond

func openReclaimingStore(t *testing.T, fileSystem vfs.FS, delay time.Duration) *pebbleEngine {
	t.Helper()
	engine, err := Open("store", Options{FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler), ReclaimDelay: delay})
	check(t, err)
	return engine.(*pebbleEngine)
}

// createValue returns incompressible bytes, which therefore appear unchanged in a table.
func createValue(shardID uint64, number, byteCount int) []byte {
	value := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{byte(shardID), byte(number), byte(number >> 8), byte(number >> 16)}).Read(value)
	return value
}

func encodeNumberedKey(prefix byte, shardID uint64, number int) []byte {
	return storage.AppendShardKey(nil, prefix, shardID, fmt.Appendf(nil, "%08d", number))
}

func fillShard(t *testing.T, engine storage.Engine, prefix byte, shardID uint64, keyCount, valueBytes int) {
	t.Helper()
	batch := engine.NewIndexedBatch()
	for number := range keyCount {
		batch.Put(encodeNumberedKey(prefix, shardID, number), createValue(shardID, number, valueBytes))
	}
	check(t, batch.Commit(true))
}

// readFiles returns the contents of all files of the store, or false if one was deleted meanwhile.
func readFiles(t *testing.T, fileSystem vfs.FS) (contents []byte, isComplete bool) {
	t.Helper()
	names, err := fileSystem.List("store")
	check(t, err)
	for _, name := range names {
		file, err := fileSystem.Open(fileSystem.PathJoin("store", name))
		if err != nil {
			return nil, false
		}
		content, _ := io.ReadAll(file) // It fails for a directory.
		check(t, file.Close())
		contents = append(contents, content...)
	}
	return contents, true
}

func areValuesErased(t *testing.T, fileSystem vfs.FS, shardID uint64, keyCount int) bool {
	contents, isComplete := readFiles(t, fileSystem)
	for number := range keyCount {
		if bytes.Contains(contents, createValue(shardID, number, 32)[8:]) {
			return false
		}
	}
	return isComplete
}

func deleteAndPurgeShard(t *testing.T, engine storage.Engine, shardID uint64) {
	t.Helper()
	batch := engine.NewBatch()
	for _, prefix := range storage.ShardPrefixes {
		batch.DeleteRange(storage.AppendShardKey(nil, prefix, shardID, nil), storage.AppendShardLimit(nil, prefix, shardID))
	}
	storage.RequestPurge(batch, shardID)
	check(t, batch.Commit(true))
}

func compactStore(t reporter, engine *pebbleEngine) {
	t.Helper()
	check(t, engine.db.Compact(context.Background(), []byte{0}, []byte{255}, false))
}

func TestPurgeRemovesValuesFromEveryFile(t *testing.T) {
	const keyCount = 40
	locations := map[string]func(*testing.T, *pebbleEngine){
		"write-ahead log": func(*testing.T, *pebbleEngine) {},
		"level 0":         func(t *testing.T, engine *pebbleEngine) { check(t, engine.db.Flush()) },
		"lowest level":    func(t *testing.T, engine *pebbleEngine) { compactStore(t, engine) },
	}
	for name, moveValues := range locations {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/restarts=%v", name, restarts), func(t *testing.T) {
				fileSystem := vfs.NewMem()
				engine := openReclaimingStore(t, fileSystem, map[bool]time.Duration{false: shortReclaimDelay, true: time.Hour}[restarts])
				defer func() { check(t, engine.Close()) }()
				for shardID := range uint64(3) {
					for _, prefix := range storage.ShardPrefixes {
						fillShard(t, engine, prefix, shardID, keyCount, 100)
					}
				}
				moveValues(t, engine)
				if areValuesErased(t, fileSystem, 1, keyCount) {
					t.Fatal("the search finds no value before the deletion")
				}
				deleteAndPurgeShard(t, engine, 1)
				if restarts {
					check(t, engine.Close())
					engine = openReclaimingStore(t, fileSystem, shortReclaimDelay)
				}
				testwait.Until(t, "no file holds a value of the shard", func() bool { return areValuesErased(t, fileSystem, 1, keyCount) })
				for _, shardID := range []uint64{0, 2} {
					if value, _, err := engine.Get(encodeNumberedKey(storage.PrefixLog, shardID, 7), nil); !bytes.Equal(value, createValue(shardID, 7, 100)) {
						t.Errorf("shard %d has the value %x, with error %v", shardID, value, err)
					}
				}
			})
		}
	}
}

func TestPurgeRemovesEntriesFromEveryFile(t *testing.T) {
	const entryCount = 40
	fileSystem := vfs.NewMem()
	engine := openReclaimingStore(t, fileSystem, shortReclaimDelay)
	defer engine.Close()
	for index := range entryCount {
		appendEntry(t, engine, 1, index, 100)
		appendEntry(t, engine, 2, index, 100)
		if index == entryCount/2 {
			check(t, FlushLog(engine))
		}
	}
	batch := engine.NewBatch()
	batch.DeleteEntries(1, 0, entryCount)
	storage.RequestPurge(batch, 1)
	check(t, batch.Commit(true))
	testwait.Until(t, "no file holds an entry of the shard", func() bool { return areValuesErased(t, fileSystem, 1, entryCount) })
	expectEntries(t, engine, 2, entryCount, 100)
}

func TestPurgeWaitsForOlderSnapshots(t *testing.T) {
	fileSystem := vfs.NewMem()
	engine := openReclaimingStore(t, fileSystem, shortReclaimDelay)
	defer engine.Close()
	fillShard(t, engine, storage.PrefixData, 1, 1, 100)
	fillShard(t, engine, storage.PrefixData, 2, 1000, 100)
	snapshot := engine.NewSnapshot()
	deleteAndPurgeShard(t, engine, 1)
	compactStore(t, engine)
	time.Sleep(20 * shortReclaimDelay)
	if value, _, err := snapshot.Get(encodeNumberedKey(storage.PrefixData, 1, 0), nil); !bytes.Equal(value, createValue(1, 0, 100)) {
		t.Errorf("the snapshot has the value %x, with error %v", value, err)
	}
	snapshot.Close()
	testwait.Until(t, "no file holds the value", func() bool { return areValuesErased(t, fileSystem, 1, 1) })
}

func TestIdleStoreFreesTheSpaceOfDeletedKeys(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 12, 1 << 20
	deletions := map[string]func(storage.Batch){
		"range": func(batch storage.Batch) {
			batch.DeleteRange(encodeNumberedKey(storage.PrefixData, 1, 0), encodeNumberedKey(storage.PrefixData, 1, keyCount))
		},
		"large keys among small ones": func(batch storage.Batch) {
			for number := range keyCount {
				batch.DeleteSized(encodeNumberedKey(storage.PrefixData, 1, number), valueBytes)
			}
		},
	}
	for name, deleteKeys := range deletions {
		// Pebble opens a new table to load its statistics, so with openDelay they follow the rounds that its flush schedules.
		for _, openDelay := range []time.Duration{0, 40 * shortReclaimDelay} {
			t.Run(fmt.Sprintf("%s/openDelay=%v", name, openDelay), func(t *testing.T) {
				t.Parallel()
				fileSystem := vfs.NewMem()
				engine := openReclaimingStore(t, delayTableOpens(fileSystem, openDelay), shortReclaimDelay)
				defer engine.Close()
				fillShard(t, engine, storage.PrefixData, 0, 2000, 10)
				fillShard(t, engine, storage.PrefixData, 1, keyCount, valueBytes)
				fillShard(t, engine, storage.PrefixData, 2, 2000, 10)
				compactStore(t, engine)
				batch := engine.NewBatch()
				deleteKeys(batch)
				check(t, batch.Commit(false))
				testwait.Until(t, "the files shrink", func() bool {
					contents, isComplete := readFiles(t, fileSystem)
					return isComplete && len(contents) < minGarbageLimitBytes
				})
			})
		}
	}
}

func delayTableOpens(fileSystem vfs.FS, delay time.Duration) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".sst") {
			time.Sleep(delay)
		}
		return nil
	}))
}

func TestRepeatedScansStopSkippingDeletedKeys(t *testing.T) {
	const keyCount = 5000
	engine := openReclaimingStore(t, vfs.NewMem(), shortReclaimDelay)
	defer engine.Close()
	fillShard(t, engine, storage.PrefixData, 1, keyCount+1, 1)
	compactStore(t, engine)
	batch := engine.NewBatch()
	for number := range keyCount {
		batch.DeleteSized(encodeNumberedKey(storage.PrefixData, 1, number), 1)
	}
	check(t, batch.Commit(false))
	lower, upper := encodeNumberedKey(storage.PrefixData, 1, 0), storage.AppendShardLimit(nil, storage.PrefixData, 1)
	testwait.Until(t, "a scan steps only on the live key", func() bool {
		check(t, engine.Scan(lower, upper, false, func(_, _ []byte) bool { return false }))
		iterator, err := engine.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		check(t, err)
		defer iterator.Close()
		return iterator.First() && iterator.Stats().InternalStats.PointCount == 1
	})
}
