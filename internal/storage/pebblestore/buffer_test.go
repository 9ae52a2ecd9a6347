package pebblestore

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
)

// contents is the expected state of an engine.
type contents map[string]string

var testKeyLimit = []byte{storage.PrefixData + 1}

// drawKey returns a key of one of three shards, or one that is shorter than a shard's prefix.
func drawKey(random *rand.Rand) []byte {
	key := storage.AppendShardKey(nil, storage.PrefixData, 254+random.Uint64N(3), fmt.Append(nil, random.IntN(1+random.IntN(60))))
	if random.IntN(10) == 0 {
		return key[:1+random.IntN(storage.ShardPrefixBytes)]
	}
	return key
}

func readContents(t reporter, reader storage.Reader) contents {
	t.Helper()
	actual := contents{}
	check(t, reader.Scan([]byte{storage.PrefixData}, testKeyLimit, false, func(key, value []byte) bool {
		actual[string(key)] = string(value)
		return true
	}))
	return actual
}

// checkReads compares a random lookup and a random scan, which may stop early, with c.
func (c contents) checkReads(t reporter, random *rand.Rand, reader storage.Reader) {
	t.Helper()
	lower, upper, reverse, limit := drawKey(random), drawKey(random), random.IntN(2) == 0, 1+random.IntN(100)
	value, found, err := reader.Get(lower, nil)
	if expected, exists := c[string(lower)]; err != nil || found != exists || string(value) != expected {
		t.Fatalf("Get(%q) = %q, %v, %v; expected %q, %v", lower, value, found, err, expected, exists)
	}
	var expected, actual []string
	for _, key := range slices.Sorted(maps.Keys(c)) {
		if key >= string(lower) && key < string(upper) {
			expected = append(expected, key+"="+c[key])
		}
	}
	if reverse {
		slices.Reverse(expected)
	}
	check(t, reader.Scan(lower, upper, reverse, func(key, value []byte) bool {
		actual = append(actual, string(key)+"="+string(value))
		return len(actual) < limit
	}))
	if expected = expected[:min(limit, len(expected))]; !slices.Equal(expected, actual) {
		t.Fatalf("Scan(%q, %q, %v) returned %q, expected %q", lower, upper, reverse, actual, expected)
	}
}

// fillBatch returns a batch of random writes, and the contents after it.
func (c contents) fillBatch(t reporter, random *rand.Rand, engine storage.Engine) (storage.Batch, contents) {
	var batch storage.Batch
	if random.IntN(3) == 0 {
		batch = engine.NewIndexedBatch()
	} else {
		batch = engine.NewBatch()
	}
	c = maps.Clone(c)
	for range []int{1, 3, 8 * minBufferedPutCount}[random.IntN(3)] {
		key, value := drawKey(random), fmt.Append(nil, random.Uint64())
		_, exists := c[string(key)]
		switch choice := random.IntN(1000); {
		case choice < 2:
			upper := drawKey(random)
			if string(key) < string(upper) {
				batch.DeleteRange(key, upper)
				maps.DeleteFunc(c, func(other, _ string) bool { return other >= string(key) && other < string(upper) })
			}
		case choice < 500:
			batch.Delete(key)
			delete(c, string(key))
		case exists:
			batch.Put(key, value)
			c[string(key)] = string(value)
		default:
			batch.Insert(key, value)
			c[string(key)] = string(value)
		}
	}
	if reader, isIndexed := batch.(storage.Reader); isIndexed {
		c.checkReads(t, random, reader)
	}
	return batch, c
}

func TestBufferAndItsSnapshotsMatchModel(t *testing.T) {
	for seed := range uint64(20) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
		engine, expected, snapshots := openTestStore(t, "store", fileSystem), contents{}, map[storage.Snapshot]contents{}
		engine.checkpointBytes = 16 << 10 << (seed % 4)
		for range 200 {
			var batch storage.Batch
			batch, expected = expected.fillBatch(t, random, engine)
			check(t, batch.Commit(false))
			expected.checkReads(t, random, engine)
			if random.IntN(4) == 0 {
				snapshots[engine.NewSnapshot()] = expected
			}
			for snapshot, expected := range snapshots {
				if expected.checkReads(t, random, snapshot); random.IntN(12) == 0 {
					snapshot.Close()
					delete(snapshots, snapshot)
				}
			}
		}
		check(t, engine.Close())
		engine = openTestStore(t, "store", fileSystem)
		if actual := readContents(t, engine); !maps.Equal(actual, expected) {
			t.Fatalf("seed %d: the reopened store holds %q, expected %q", seed, actual, expected)
		}
		check(t, engine.Close())
	}
}

// crashRecorder clones a file system before some of its writes and syncs, with a random part of the unsynced data.
type crashRecorder struct {
	fileSystem *vfs.MemFS
	mutex      sync.Mutex
	random     *rand.Rand
	// syncedCount is the number of batches up to the last one whose synced commit has returned.
	syncedCount int
	crashes     map[*vfs.MemFS]int
}

func (r *crashRecorder) recordCrash(operation errorfs.Op) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && r.random.IntN(8) == 0 {
		config := vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * r.random.IntN(2), RNG: r.random}
		r.crashes[r.fileSystem.CrashClone(config)] = r.syncedCount
	}
	return nil
}

// TestCrashKeepsAPrefixOfBufferedAndDirectBatches crashes during commits, checkpoints, flushes and replays.
func TestCrashKeepsAPrefixOfBufferedAndDirectBatches(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		recorder := &crashRecorder{fileSystem: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(seed, 1)), crashes: map[*vfs.MemFS]int{}}
		history := []contents{{}}
		for range 3 {
			engine := openTestStore(t, "store", errorfs.Wrap(recorder.fileSystem, errorfs.InjectorFunc(recorder.recordCrash)))
			engine.checkpointBytes = 16 << 10
			for range 60 {
				batch, next := history[len(history)-1].fillBatch(t, random, engine)
				isSynced := random.IntN(2) == 0
				check(t, batch.Commit(isSynced))
				if history = append(history, next); isSynced {
					recorder.mutex.Lock()
					recorder.syncedCount = len(history) - 1
					recorder.mutex.Unlock()
				}
				if random.IntN(20) == 0 {
					check(t, engine.base.db.Flush())
				}
			}
			check(t, engine.Close())
		}
		for crashed, syncedCount := range recorder.crashes {
			engine := openTestStore(t, "store", crashed)
			actual := readContents(t, engine)
			check(t, engine.Close())
			if !slices.ContainsFunc(history[syncedCount:], func(expected contents) bool { return maps.Equal(actual, expected) }) {
				t.Fatalf("seed %d: after %d synced batches, a crash left contents that no longer prefix has: %q", seed, syncedCount, actual)
			}
		}
	}
}

// insertKeys commits a batch that is large enough to be buffered.
func insertKeys(t reporter, engine storage.Engine, prefix string) {
	t.Helper()
	batch := engine.NewBatch()
	for number := range minBufferedPutCount {
		batch.Insert(fmt.Append([]byte{storage.PrefixData}, prefix, number), nil)
	}
	check(t, batch.Commit(true))
}

func deleteKeys(t reporter, engine storage.Engine) {
	t.Helper()
	batch := engine.NewBatch()
	for key := range readContents(t, engine) {
		batch.Delete([]byte(key))
	}
	check(t, batch.Commit(true))
}

func TestShortLivedKeysNeverReachPebble(t *testing.T) {
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	engine.checkpointMutex.Lock()
	insertKeys(t, engine, "a")
	deleteKeys(t, engine)
	engine.checkpointMutex.Unlock()
	check(t, engine.checkpoint())
	check(t, engine.base.db.Flush())
	statistics, err := engine.base.db.ScanStatistics(t.Context(), []byte{storage.PrefixData}, testKeyLimit, pebble.ScanStatisticsOptions{})
	check(t, err)
	if statistics.Accumulated != (pebble.KeyStatistics{}) {
		t.Errorf("Pebble holds %+v, expected no values and no tombstones", statistics.Accumulated)
	}
}

func TestRedoRecordsOfAFullBufferReachNoTable(t *testing.T) {
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	engine.checkpointBytes = 128 << 10
	value := make([]byte, 1<<10)
	engine.checkpointMutex.Lock()
	for engine.activeBytes < engine.checkpointBytes {
		batch := engine.NewIndexedBatch()
		for range minBufferedPutCount {
			cryptorand.Read(value)
			batch.Put([]byte{storage.PrefixData}, value)
		}
		check(t, batch.Commit(false))
	}
	engine.checkpointMutex.Unlock()
	readFlushedBytes := func() uint64 { return engine.base.db.Metrics().Levels[0].TableBytesFlushed }
	testwait.Until(t, "the memtable is flushed", func() bool { return readFlushedBytes() > 0 })
	if flushedBytes := readFlushedBytes(); flushedBytes > 8<<10 {
		t.Errorf("flushed %d bytes, expected little more than one value of %d", flushedBytes, len(value))
	}
}

func TestReplayDeletesKeysOfAnInterruptedCheckpoint(t *testing.T) {
	fileSystem := vfs.NewMem()
	engine := openTestStore(t, "store", fileSystem)
	engine.checkpointMutex.Lock()
	insertKeys(t, engine, "a")
	table, _, _, err := engine.freezeTable()
	check(t, errors.Join(err, engine.storeWrites(table)))
	deleteKeys(t, engine)
	engine.checkpointTimer.Stop()
	engine.checkpointMutex.Unlock()
	check(t, engine.Close())
	engine = openTestStore(t, "store", fileSystem)
	defer engine.Close()
	if actual := readContents(t, engine); len(actual) > 0 {
		t.Errorf("the store holds the deleted keys %q", actual)
	}
}

func TestDamagedRedoRecordsAreRefused(t *testing.T) {
	record := (&write{key: []byte("key"), value: []byte("value")}).appendTo(nil)
	for name, records := range map[string]map[uint64][]byte{
		"missing":   {1: record, 3: record},
		"truncated": {1: record[:len(record)-1]},
		"header":    {1: append(slices.Clone(record), 0)},
	} {
		fileSystem := vfs.NewMem()
		engine := openTestStore(t, "store", fileSystem)
		for number, record := range records {
			put(t, engine, string(encodeRedoKey(number)), string(record), true)
		}
		check(t, engine.Close())
		if _, err := Open("store", Options{FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler)}); !errors.Is(err, storage.ErrCorruptStore) {
			t.Errorf("%s: Open returned %v, expected storage.ErrCorruptStore", name, err)
		}
	}
}

func TestSnapshotsPinABoundedNumberOfTables(t *testing.T) {
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	for round := range 2 * maxPinnedTableCount {
		insertKeys(t, engine, fmt.Sprint(round, "/"))
		defer engine.NewSnapshot().Close()
		check(t, engine.checkpoint())
	}
	if count := len(engine.pins.counts); count > maxPinnedTableCount {
		t.Errorf("snapshots pin %d tables, expected at most %d", count, maxPinnedTableCount)
	}
}

// TestConcurrentScansSeeAPrefixOfBatches alternates a buffered batch, which sets its keys to a new version, with a
// direct one, which sets a key after them to that version.
func TestConcurrentScansSeeAPrefixOfBatches(t *testing.T) {
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	engine.checkpointBytes = 8 << 10
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for reader := range 2 {
		readers.Go(func() {
			for !isDone.Load() && !t.Failed() {
				var versions []uint64
				snapshot := engine.NewSnapshot()
				err := []storage.Reader{engine, snapshot}[reader].Scan([]byte{storage.PrefixData}, testKeyLimit, false, func(_, value []byte) bool {
					versions = append(versions, binary.BigEndian.Uint64(value))
					return true
				})
				snapshot.Close()
				if len(versions) <= minBufferedPutCount {
					continue
				}
				buffered, direct := versions[:minBufferedPutCount], versions[minBufferedPutCount]
				if err != nil || slices.Min(buffered) != slices.Max(buffered) || buffered[0]-direct > 1 {
					t.Errorf("a scan returned the versions %v and error %v", versions, err)
				}
			}
		})
	}
	for version := range uint64(10_000) {
		batch, value := engine.NewIndexedBatch(), binary.BigEndian.AppendUint64(nil, version)
		for key := range byte(minBufferedPutCount) {
			batch.Put([]byte{storage.PrefixData, key}, value)
		}
		check(t, batch.Commit(false))
		put(t, engine, string([]byte{storage.PrefixData, minBufferedPutCount}), string(value), false)
	}
	isDone.Store(true)
	readers.Wait()
}
