package pebblestore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"sunkv/internal/storage"
)

// openPagedEngine returns a store in which the first byte of a shard's key names its collection.
func openPagedEngine(t testing.TB) *pebbleEngine {
	engine, err := Open("store", Options{FileSystem: vfs.NewMem(), CacheBytes: 64 << 20, MeasureCollectionPrefix: func([]byte) int { return 1 }})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { engine.Close() })
	return engine.(*pebbleEngine)
}

func encodeElementKey(shardID uint64, collection byte, element int) []byte {
	return binary.BigEndian.AppendUint32(storage.AppendShardKey(nil, storage.PrefixData, shardID, []byte{collection}), uint32(element))
}

// scanToEnd returns the keys and values of up to limit records, between lower and the end of its collection.
func scanToEnd(reader storage.Reader, lower []byte, reverse bool, limit int) (records []string, err error) {
	upper := bytes.Clone(lower[:storage.ShardPrefixBytes+1])
	upper[storage.ShardPrefixBytes]++
	err = reader.Scan(lower, upper, reverse, func(key, value []byte) bool {
		records = append(records, string(key), string(value))
		return len(records) < 2*limit
	})
	return records, err
}

func TestPagesEqualUncachedScans(t *testing.T) {
	engine, shardID := openPagedEngine(t), uint64(0)
	rapid.Check(t, func(t *rapid.T) {
		shardID++
		drawKey := func(t *rapid.T) []byte {
			return encodeElementKey(shardID, rapid.ByteMax(1).Draw(t, "collection"), rapid.IntRange(0, 30).Draw(t, "element"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"commit": func(t *rapid.T) {
				var batch storage.Batch = engine.NewIndexedBatch()
				if rapid.IntRange(0, 7).Draw(t, "kind") == 5 {
					batch.Discard()
					if batch = engine.NewBatch(); rapid.Bool().Draw(t, "deletesRange") {
						batch.DeleteRange(drawKey(t), storage.AppendShardLimit(nil, storage.PrefixData, shardID))
					}
				}
				for range rapid.IntRange(1, 12).Draw(t, "writeCount") {
					if valueBytes := rapid.SampledFrom([]int{1, -1, 2, 0, 3, 300, 4, 12_000, 5, 70_000, 6}).Draw(t, "valueBytes"); valueBytes < 0 {
						batch.Delete(drawKey(t))
					} else {
						batch.Put(drawKey(t), bytes.Repeat([]byte{rapid.Byte().Draw(t, "value")}, valueBytes))
					}
				}
				if err := batch.Commit(false); err != nil {
					t.Fatal(err)
				}
			},
			"": func(t *rapid.T) {
				for range 3 {
					lower, reverse, limit := drawKey(t), rapid.Bool().Draw(t, "reverse"), rapid.IntRange(1, 12).Draw(t, "limit")
					expected, _ := scanToEnd(engine.pebbleReader, lower, reverse, limit)
					if records, err := scanToEnd(engine, lower, reverse, limit); err != nil || !slices.Equal(records, expected) {
						t.Fatalf("the scan from %q returned %.20q and %v, expected %.20q", lower, records, err, expected)
					}
				}
			},
		})
	})
}

func appendElement(t testing.TB, batch storage.Batch, element int) {
	batch.Put(encodeElementKey(1, 0, element), make([]byte, 300))
	if err := batch.Commit(false); err != nil {
		t.Error(err)
	}
}

func TestPageStaysCachedAcrossAppends(t *testing.T) {
	engine, lower := openPagedEngine(t), encodeElementKey(1, 0, 0)
	if _, err := scanToEnd(engine, lower, true, 10); err != nil {
		t.Fatal(err)
	}
	collection, upper := lower[:storage.ShardPrefixBytes+1], storage.AppendShardKey(nil, storage.PrefixData, 1, []byte{1})
	for element := range 100 {
		appendElement(t, engine.NewIndexedBatch(), element)
		visitedCount := 0
		// A miss would panic, because there is no source.
		err := engine.cache.scanPage(pebbleReader{}, collection, lower, upper, true, func(key, _ []byte) bool {
			if expected := encodeElementKey(1, 0, element-visitedCount); !bytes.Equal(key, expected) {
				t.Errorf("record %d has the key %q, expected %q", visitedCount, key, expected)
			}
			visitedCount++
			return visitedCount < 10
		})
		if err != nil || visitedCount != min(element+1, 10) {
			t.Fatalf("the scan after element %d visited %d records, and returned %v", element, visitedCount, err)
		}
	}
}

func TestPagesAreLinearizableDuringAppends(t *testing.T) {
	const pageLength = 4
	engine, lower := openPagedEngine(t), encodeElementKey(1, 0, 0)
	for element := range pageLength {
		appendElement(t, engine.NewBatch(), element)
	}
	var newestElement atomic.Int64
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for limit := 1; limit <= pageLength; limit++ {
		readers.Go(func() {
			for !isDone.Load() && !t.Failed() {
				minElement := newestElement.Load()
				records, err := scanToEnd(engine, lower, true, limit)
				if err != nil || len(records) != 2*limit {
					t.Errorf("a scan of %d records returned %q and %v", limit, records, err)
					return
				}
				element := int(binary.BigEndian.Uint32([]byte(records[0][len(lower)-4:])))
				if element < int(minElement) || records[2*limit-2] != string(encodeElementKey(1, 0, element-limit+1)) {
					t.Errorf("a scan returned %q after element %d was visible", records, minElement)
				}
				newestElement.CompareAndSwap(minElement, int64(element))
			}
		})
	}
	for element := pageLength; element < 10_000; element++ {
		if element%4 == 0 {
			appendElement(t, engine.NewBatch(), element)
		} else {
			appendElement(t, engine.NewIndexedBatch(), element)
		}
		newestElement.Store(int64(element))
	}
	isDone.Store(true)
	readers.Wait()
}

func BenchmarkScanOfTenRecords(b *testing.B) {
	const elementCount = 10_000
	engine := openPagedEngine(b)
	for element := range elementCount {
		appendElement(b, engine.NewBatch(), element)
	}
	lower, upper := encodeElementKey(1, 0, elementCount-10), storage.AppendShardKey(nil, storage.PrefixData, 1, []byte{1})
	for _, reverse := range []bool{false, true} {
		for index, reader := range []storage.Reader{engine.pebbleReader, engine} {
			b.Run(fmt.Sprintf("reverse=%v/cached=%v", reverse, index == 1), func(b *testing.B) {
				for b.Loop() {
					if err := reader.Scan(lower, upper, reverse, func(_, _ []byte) bool { return true }); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
