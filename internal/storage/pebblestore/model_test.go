package pebblestore

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"sunkv/internal/storage"
)

// contents is the expected state of an engine. It has each Raft log entry under its storage.AppendEntryKey.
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

func readContents(t reporter, reader storage.Engine) contents {
	t.Helper()
	actual := contents{}
	check(t, reader.Scan([]byte{storage.PrefixData}, testKeyLimit, false, func(key, value []byte) bool {
		actual[string(key)] = string(value)
		return true
	}))
	for shardID := range uint64(modelShardCount) {
		check(t, reader.ScanEntries(shardID, 0, math.MaxUint64, func(index uint64, value []byte) bool {
			actual[string(storage.AppendEntryKey(nil, shardID, index))] += string(value)
			return true
		}))
	}
	// No spilled entry may outlive its deletion.
	maps.Copy(actual, readPrefixes(t, reader, storage.PrefixLog))
	return actual
}

const modelShardCount = 4

// changeEntries truncates, replaces or appends entries. A shard with a higher id is idle for longer.
func (c contents) changeEntries(random *rand.Rand, batch storage.Batch) {
	shardID := random.Uint64N(1 + random.Uint64N(modelShardCount))
	first, next := uint64(math.MaxUint64), uint64(0)
	for key := range c {
		if suffix, isEntry := strings.CutPrefix(key, string(storage.AppendShardKey(nil, storage.PrefixLog, shardID, nil))); isEntry {
			index := binary.BigEndian.Uint64([]byte(suffix))
			first, next = min(first, index), max(next, index+1)
		}
	}
	if next == 0 {
		first = 1 + random.Uint64N(50)
		next = first
	}
	low, high, middle := first, first, first+random.Uint64N(next-first+1)
	if choice := random.IntN(4); choice == 0 {
		high = middle
	} else if choice == 1 {
		low, high, next = middle, next, middle
	}
	for batch.DeleteEntries(shardID, low, high); low < high; low++ {
		delete(c, string(storage.AppendEntryKey(nil, shardID, low)))
	}
	for offset := range random.Uint64N(5) {
		value := fmt.Append(nil, random.Uint64())
		batch.AppendEntry(shardID, next+offset, value)
		c[string(storage.AppendEntryKey(nil, shardID, next+offset))] = string(value)
	}
}

// openSegmentedStore returns a store whose segments hold only a few batches.
func openSegmentedStore(t reporter, fileSystem vfs.FS) *pebbleEngine {
	t.Helper()
	engine, err := Open("store", Options{FileSystem: fileSystem, CacheBytes: 1 << 20, LogSegmentBytes: 6 << 10, Logger: slog.New(slog.DiscardHandler)})
	check(t, err)
	return engine.(*pebbleEngine)
}

func flushAtRandom(t reporter, random *rand.Rand, engine *pebbleEngine) {
	t.Helper()
	if choice := random.IntN(60); choice == 0 {
		check(t, FlushLog(engine))
	} else if choice < 4 {
		_, err := engine.db.AsyncFlush()
		check(t, err)
	}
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
	for range []int{1, 3, 128}[random.IntN(3)] {
		key, value := drawKey(random), fmt.Append(nil, random.Uint64())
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
		default:
			batch.Put(key, value)
			c[string(key)] = string(value)
		}
	}
	for range random.IntN(4) {
		c.changeEntries(random, batch)
	}
	if reader, isIndexed := batch.(storage.Reader); isIndexed {
		c.checkReads(t, random, reader)
	}
	return batch, c
}

func TestEngineAndItsSnapshotsMatchModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, fileSystem := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
			engine, expected, snapshots := openSegmentedStore(t, fileSystem), contents{}, map[storage.Snapshot]contents{}
			for range 200 {
				var batch storage.Batch
				batch, expected = expected.fillBatch(t, random, engine)
				check(t, batch.Commit(false))
				flushAtRandom(t, random, engine)
				expected.checkReads(t, random, engine)
				if actual := readContents(t, engine); !maps.Equal(actual, expected) {
					t.Fatalf("seed %d: the store holds %q, expected %q", seed, actual, expected)
				}
				if random.IntN(4) == 0 {
					snapshots[engine.NewSnapshot()] = expected
				}
				for snapshot, expected := range snapshots {
					expected.checkReads(t, random, snapshot)
					if random.IntN(12) == 0 {
						snapshot.Close()
						delete(snapshots, snapshot)
					}
				}
			}
			check(t, engine.Close())
			engine = openSegmentedStore(t, fileSystem)
			if actual := readContents(t, engine); !maps.Equal(actual, expected) {
				t.Fatalf("seed %d: the reopened store holds %q, expected %q", seed, actual, expected)
			}
			check(t, engine.Close())
		})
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
		config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * r.random.IntN(3), RNG: r.random}
		r.crashes[r.fileSystem.CrashClone(config)] = r.syncedCount
	}
	return nil
}

// TestCrashKeepsAPrefixOfTheBatches crashes during commits, seals, flushes, spills and replays.
func TestCrashKeepsAPrefixOfTheBatches(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		recorder := &crashRecorder{fileSystem: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(seed, 1)), crashes: map[*vfs.MemFS]int{}}
		history := []contents{{}}
		for range 3 {
			engine := openSegmentedStore(t, errorfs.Wrap(recorder.fileSystem, errorfs.InjectorFunc(recorder.recordCrash)))
			for range 60 {
				batch, next := history[len(history)-1].fillBatch(t, random, engine)
				isSynced := random.IntN(2) == 0
				check(t, batch.Commit(isSynced))
				if history = append(history, next); isSynced {
					recorder.mutex.Lock()
					recorder.syncedCount = len(history) - 1
					recorder.mutex.Unlock()
				}
				flushAtRandom(t, random, engine)
			}
			check(t, engine.Close())
		}
		for crashed, syncedCount := range recorder.crashes {
			engine := openSegmentedStore(t, crashed)
			actual := readContents(t, engine)
			check(t, engine.Close())
			if !slices.ContainsFunc(history[syncedCount:], func(expected contents) bool { return maps.Equal(actual, expected) }) {
				t.Fatalf("seed %d: after %d synced batches, a crash left contents that no longer prefix has: %q", seed, syncedCount, actual)
			}
		}
	}
}
