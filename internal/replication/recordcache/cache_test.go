package recordcache

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
)

func appendNumberedKey(buffer []byte, number int) []byte {
	return append(binary.BigEndian.AppendUint32(append(buffer, 'k'), uint32(number)), "{workspace}key"...)
}

// buildFill covers the keys with numbers in [start, end), and gives each a value of valueBytes.
func buildFill(start, end, valueBytes int) (fill Fill) {
	for value := make([]byte, valueBytes); start < end; start++ {
		fill = appendEntry(fill, entry{appendNumberedKey(nil, start), value, recordFlags | flagGapCovered})
	}
	return appendEntry(fill, entry{key: appendNumberedKey(nil, end)})
}

func newFilledCache(t testing.TB, pool *Pool, recordCount int) *Cache {
	cache := pool.NewCache(1, 0)
	for start := 0; start < recordCount; start += 400 {
		requireNoError(t, cache.Install(0, buildFill(start, min(start+400, recordCount), 300)))
	}
	return cache
}

func isCached(cache *Cache, number int) bool {
	reader := cache.NewReader()
	defer reader.Release()
	reader.Get(appendNumberedKey(nil, number))
	return !reader.IsMiss()
}

func TestTailOfAGrowingStreamMissesOnce(t *testing.T) {
	random, state, cache, missCount := rand.New(rand.NewPCG(0, 0)), kvtest.NewShard(), NewPool(&manualClock{}, 1<<30).NewCache(0, 0), 0
	appendMessage := func() Effects {
		collector := &effectCollector{}
		state.Apply(collector, int64(state.Index()+1), drawPayload(random, "xadd {w}stream * f N"))
		return collector.effects
	}
	appendMessage()
	requireNoError(t, cache.Resume(1, nil))
	for range 500 {
		effects := appendMessage()
		requireNoError(t, cache.Apply(state.Index(), effects))
		payload, reader := drawPayload(random, "xrevrange {w}stream + - count 10"), cache.NewReader()
		(command.Machine{}).Read(reader, 1, payload, nil)
		if reader.IsMiss() {
			missCount++
			recorder := NewRecorder(state, 1<<20)
			command.Machine{}.Read(recorder, 1, payload, nil)
			requireNoError(t, cache.Install(state.Index(), recorder.EncodeFill()))
		}
	}
	if missCount != 1 {
		t.Errorf("%d reads missed, expected 1", missCount)
	}
}

func TestEvictionKeepsThePagesThatReadsUse(t *testing.T) {
	pool := NewPool(&manualClock{}, 4<<20)
	busy, unread := newFilledCache(t, pool, 2000), pool.NewCache(2, 0)
	for start := 0; start < 100_000; start += 100 {
		requireNoError(t, unread.Install(0, buildFill(start, start+100, 300)))
		for number := 0; number < 1000; number += 10 {
			if !isCached(busy, number) {
				t.Fatalf("record %d was evicted after %d records of another cache", number, start)
			}
		}
	}
	if statistics := pool.Statistics(); isCached(busy, 1500) || statistics.SizeBytes > 4<<20 || statistics.SizeBytes < 3<<20 {
		t.Errorf("the pool has %+v, expected 3 to 4 MiB without the unread record 1500", statistics)
	}
}

func TestScatteredEffectsEvictInsteadOfCopyingEveryPage(t *testing.T) {
	const recordCount, step = 40_000, 50
	cache := newFilledCache(t, NewPool(&manualClock{}, 1<<30), recordCount)
	var effects Effects
	for number := 0; number < recordCount; number += step {
		effects = effects.AppendPut(appendNumberedKey(nil, number), []byte("changed"))
	}
	requireNoError(t, cache.Apply(1, effects))
	if cache.SizeBytes() < maxUpdateWorkBytes || cache.SizeBytes() > maxUpdateWorkBytes*5/4 {
		t.Errorf("the cache has %d bytes, expected about %d", cache.SizeBytes(), maxUpdateWorkBytes)
	}
	for number := 0; number < recordCount; number += step {
		reader := cache.NewReader()
		if value, _ := reader.Get(appendNumberedKey(nil, number)); !reader.IsMiss() && string(value) != "changed" {
			t.Fatalf("the cache returned %.20q for record %d, expected the effect or a miss", value, number)
		}
	}
}

func TestConcurrentReadersSeeOneIndex(t *testing.T) {
	const recordCount, step = 2000, 100
	cache := newFilledCache(t, NewPool(&manualClock{}, 1<<30), recordCount)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for !isDone.Load() {
				reader := cache.NewReader()
				for number := 0; number < recordCount; number += step {
					if value, found := reader.Get(appendNumberedKey(nil, number)); !found || binary.BigEndian.Uint64(value) != reader.Index() {
						t.Errorf("record %d is %.8q at index %d", number, value, reader.Index())
						return
					}
				}
				reader.Release()
			}
		})
	}
	for index := uint64(1); index <= 500; index++ {
		var effects Effects
		for number := 0; number < recordCount; number += step {
			effects = effects.AppendPut(appendNumberedKey(nil, number), binary.BigEndian.AppendUint64(nil, index))
		}
		requireNoError(t, cache.Apply(index, effects))
	}
	isDone.Store(true)
	readers.Wait()
}

func TestClosedCacheMisses(t *testing.T) {
	cache := newFilledCache(t, NewPool(&manualClock{}, 1<<30), 10)
	cache.Close()
	requireNoError(t, cache.Install(0, buildFill(0, 10, 1)))
	requireNoError(t, cache.Apply(1, Effects{}.AppendPut(appendNumberedKey(nil, 0), nil)))
	if isCached(cache, 0) || cache.pool.Statistics().SizeBytes != 0 {
		t.Errorf("a closed cache has a record, or its pool has %+v", cache.pool.Statistics())
	}
}

func FuzzMalformedInputIsRefused(f *testing.F) {
	f.Add([]byte(buildFill(3, 5, 2)))
	f.Add([]byte(buildFill(3, 5, 2)[:30]))
	f.Add([]byte(append(buildFill(3, 5, 2), buildFill(1, 2, 2)...)))
	f.Add([]byte{0xff, 0})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		cache := newFilledCache(t, NewPool(&manualClock{}, 1<<30), 10)
		if err := cache.Install(0, encoded); err != nil && (!errors.Is(err, ErrMalformed) || !isCached(cache, 0)) {
			t.Errorf("Install returned %v, expected ErrMalformed and an unchanged cache", err)
		}
		if err := cache.Apply(1, encoded); err != nil && (!errors.Is(err, ErrMalformed) || isCached(cache, 0)) {
			t.Errorf("Apply returned %v, expected ErrMalformed and an empty cache", err)
		}
	})
}

func acceptRecord(_, _ []byte) bool { return true }

// BenchmarkCache measures caches of 3 MB and of 1 GB, with records of 300 bytes.
func BenchmarkCache(b *testing.B) {
	for _, recordCount := range []int{10_000, 3_000_000} {
		clock, random := &manualClock{}, rand.New(rand.NewPCG(0, 0))
		cache := newFilledCache(b, NewPool(clock, 4<<30), recordCount)
		var lower, upper []byte
		measureOperation := func(name string, run func(reader kv.Reader, number int)) {
			b.Run(fmt.Sprint(name, "/", recordCount), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					reader, number := cache.NewReader(), random.IntN(recordCount-400)
					lower, upper = appendNumberedKey(lower[:0], number), appendNumberedKey(upper[:0], number+30)
					run(reader, number)
					reader.Release()
				}
			})
		}
		measureOperation("get", func(reader kv.Reader, _ int) { reader.Get(lower) })
		measureOperation("scan_30", func(reader kv.Reader, _ int) { reader.Scan(lower, upper, true, acceptRecord) })
		measureOperation("collect_garbage", func(kv.Reader, int) { runtime.GC() })
		measureOperation("install_128_KiB", func(_ kv.Reader, number int) {
			requireNoError(b, cache.Install(cache.Index(), buildFill(number, number+400, 300)))
		})
		measureOperation("apply_put", func(kv.Reader, int) {
			clock.Time = clock.Time.Add(time.Millisecond)
			requireNoError(b, cache.Apply(cache.Index()+1, Effects{}.AppendPut(lower, make([]byte, 300))))
		})
		measureOperation("collect_garbage_after_puts", func(kv.Reader, int) { runtime.GC() })
	}
}
