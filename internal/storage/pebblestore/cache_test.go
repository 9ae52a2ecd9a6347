package pebblestore

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"sunkv/internal/storage"
)

// TestCachedReadsAreLinearizable commits increasing versions of two keys by every kind of batch, while readers check
// that no lookup is older than a finished commit, a finished scan or an earlier lookup.
func TestCachedReadsAreLinearizable(t *testing.T) {
	engine, err := Open(t.TempDir(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	keys := [][]byte{storage.AppendShardKey(nil, storage.PrefixData, 1, []byte("a")), storage.AppendShardKey(nil, storage.PrefixData, 1, []byte("b"))}
	upper := storage.AppendShardLimit(nil, storage.PrefixData, 1)
	var observed atomic.Uint64
	observe := func(version uint64) {
		for current := observed.Load(); current < version && !observed.CompareAndSwap(current, version); {
			current = observed.Load()
		}
	}
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for reader := range 4 {
		readers.Go(func() {
			for round := 0; !isDone.Load(); round++ {
				minimum := observed.Load()
				value, found, err := engine.Get(keys[reader%2], nil)
				if err != nil || minimum > 0 && (!found || binary.BigEndian.Uint64(value) < minimum) {
					t.Errorf("lookup returned %v, %v, %v after version %d was observed", value, found, err, minimum)
					return
				}
				if found {
					observe(binary.BigEndian.Uint64(value))
				}
				if round%16 == 0 {
					_ = engine.Scan(keys[0], upper, false, func(_, value []byte) bool {
						observe(binary.BigEndian.Uint64(value))
						return false
					})
				}
			}
		})
	}
	for version := uint64(1); version <= 20_000; version++ {
		batch := engine.NewBatch()
		if version%3 != 0 {
			batch.Discard()
			batch = engine.NewIndexedBatch()
		}
		if version%1000 == 0 {
			batch.DeleteRange(keys[0], upper)
		}
		for _, key := range keys {
			batch.Put(key, make([]byte, 8))
			batch.Put(key, binary.BigEndian.AppendUint64(nil, version))
		}
		if err := batch.Commit(false); err != nil {
			t.Fatal(err)
		}
		observe(version)
	}
	isDone.Store(true)
	readers.Wait()
}

func TestCacheFollowsDeletions(t *testing.T) {
	engine, err := Open(t.TempDir(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer engine.Close()
	key := storage.AppendShardKey(nil, storage.PrefixData, 1, []byte("a"))
	for name, remove := range map[string]func(storage.Batch){
		"point": func(batch storage.Batch) { batch.Delete(key) },
		"range": func(batch storage.Batch) {
			batch.DeleteRange([]byte{storage.PrefixData - 1}, []byte{storage.PrefixData + 1})
		},
	} {
		for _, isPresent := range []bool{true, false} {
			batch := engine.NewIndexedBatch()
			if isPresent {
				batch.Put(key, nil)
			} else {
				remove(batch)
			}
			_, foundInBatch, _ := batch.Get(key, nil)
			if err := batch.Commit(false); err != nil {
				t.Fatal(err)
			}
			if _, found, _ := engine.Get(key, nil); found != isPresent || foundInBatch != isPresent {
				t.Errorf("%s deletion: found %v in the batch and %v after it, expected %v", name, foundInBatch, found, isPresent)
			}
		}
	}
}

func TestLargeBatchCachesAllItsRecords(t *testing.T) {
	engine := openTestStore(t, t.TempDir(), nil)
	defer engine.Close()
	keys, batch := make([][]byte, cacheStripeCount), engine.NewIndexedBatch()
	for index := range keys {
		keys[index] = binary.BigEndian.AppendUint64([]byte{storage.PrefixData}, uint64(index))
		batch.Put(keys[index], nil)
	}
	check(t, batch.Commit(false))
	for _, key := range keys {
		if _, _, isHit := engine.cache.entries.get(xxhash.Sum64(key), 0, key, nil); !isHit {
			t.Fatalf("key %x is not cached", key)
		}
	}
}

func TestRangeDeletionEvictsOnlyItsShardFromTheCache(t *testing.T) {
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	fillShard(t, engine, storage.PrefixData, 1, 1, 10)
	fillShard(t, engine, storage.PrefixData, 2, 1, 10)
	deleteAndPurgeShard(t, engine, 1)
	for shardID, expected := range map[uint64]bool{1: false, 2: true} {
		key, cache := encodeNumberedKey(storage.PrefixData, shardID, 0), &engine.cache
		if _, _, isHit := cache.entries.get(xxhash.Sum64(key), cache.generations.load(key), key, nil); isHit != expected {
			t.Errorf("a lookup in shard %d is a hit: %v, expected %v", shardID, isHit, expected)
		}
	}
}

func TestCachedDeletionHasNoValue(t *testing.T) {
	engine := openTestStore(t, "store", vfs.NewMem())
	defer engine.Close()
	key := storage.AppendShardKey(nil, storage.PrefixData, 1, []byte("a"))
	put(t, engine, string(key), "value", false)
	batch := engine.NewIndexedBatch()
	batch.DeleteSized(key, len("value"))
	check(t, batch.Commit(false))
	if value, found, err := engine.Get(key, nil); len(value) > 0 || found || err != nil {
		t.Errorf("Get of a deleted key returned %q, %v, %v, expected no value", value, found, err)
	}
}
