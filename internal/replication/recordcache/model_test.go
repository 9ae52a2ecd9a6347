package recordcache

import (
	"bytes"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/platform/mono"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the model tests")
	seedCount = flag.Uint64("seed-count", 25, "number of seeds of the model tests")
)

func listSeeds() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for index := uint64(0); index < *seedCount && yield(*firstSeed+index); index++ {
		}
	}
}

// manualClock is a mono.Clock that tests advance.
type manualClock struct{ Time mono.Time }

func (c *manualClock) Now() mono.Time      { return c.Time }
func (c *manualClock) WallTime() time.Time { return time.Unix(0, int64(c.Time)) }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// drawKey returns one of 341 keys, among which are the empty key, prefixes and direct successors.
func drawKey(random *rand.Rand) []byte {
	key := make([]byte, min(random.IntN(12), 4))
	for index := range key {
		key[index] = "\x00\x01a\xff"[random.IntN(4)]
	}
	return key
}

// drawAccess returns a read that describes all that it gets.
func drawAccess(random *rand.Rand) func(kv.Reader) []byte {
	lower, upper, isReverse, limit := drawKey(random), drawKey(random), random.IntN(2) == 0, 1<<random.IntN(7)
	switch random.IntN(8) {
	case 0:
		lower = nil
	case 1:
		upper = nil
	case 2:
		upper = append(slices.Clone(lower), 0)
	case 3, 4:
		return func(reader kv.Reader) []byte {
			value, found := reader.Get(lower)
			return fmt.Appendf(nil, "%t %s", found, value)
		}
	}
	return func(reader kv.Reader) (result []byte) {
		visitCount := 0
		reader.Scan(lower, upper, isReverse, func(key, value []byte) bool {
			result, visitCount = fmt.Appendf(result, "%q=%.12s ", key, value), visitCount+1
			return visitCount < limit
		})
		return result
	}
}

func writeRandomRecords(random *rand.Rand, state *kvtest.Shard) (effects Effects) {
	for range random.IntN(5) {
		key := drawKey(random)
		if random.IntN(3) == 0 {
			state.Delete(key)
			effects = effects.AppendDelete(key)
			continue
		}
		value := make([]byte, []int{0, 12, 12, 12, 300, 300, 300, 1500, 1500, MaxEffectValueBytes + 1}[random.IntN(10)])
		copy(value, fmt.Sprint(random.Uint64()))
		state.Put(key, value)
		effects = effects.AppendPut(key, value)
	}
	return effects
}

func TestHitsEqualTheShardForArbitraryKeysAndBounds(t *testing.T) {
	t.Parallel()
	hitCount, readCount := 0, 0
	for seed := range listSeeds() {
		random, clock := rand.New(rand.NewPCG(seed, 0)), &manualClock{}
		limitBytes := 64 << 10 << (seed % 8)
		pool := NewPool(clock, limitBytes)
		cache := pool.NewCache(1, 0)
		states, effects := []*kvtest.Shard{kvtest.NewShard()}, []Effects{nil}
		for range 2000 {
			clock.Time = clock.Time.Add(100 * time.Millisecond)
			switch draw := random.IntN(100); {
			case draw < 25:
				next := states[len(states)-1].Clone()
				states, effects = append(states, next), append(effects, writeRandomRecords(random, next))
			case draw < 45:
				index := min(int(cache.Index())+1+random.IntN(2), len(states)-1)
				requireNoError(t, cache.Apply(uint64(index), slices.Concat(effects[cache.Index()+1:index+1]...)))
			case draw < 47:
				requireNoError(t, cache.Resume(uint64(len(states)-1), slices.Concat(effects[cache.Index()+1:]...)))
			default:
				access, reader := drawAccess(random), cache.NewReader()
				actual, expected := access(reader), access(states[cache.Index()])
				if readCount++; !reader.IsMiss() {
					if hitCount++; !bytes.Equal(actual, expected) {
						t.Fatalf("seed %d: the cache returned %q, expected %q", seed, actual, expected)
					}
					continue
				}
				index := max(len(states)-1-random.IntN(14), 0)
				recorder := NewRecorder(states[index], 100<<random.IntN(14))
				if expected = access(recorder); random.IntN(4) == 0 {
					recorder.Scan(drawKey(random), drawKey(random), random.IntN(2) == 0, func(_, value []byte) bool {
						if len(value) > 1000 {
							recorder.OmitRecord()
						}
						return random.IntN(20) > 0
					})
				}
				fill := recorder.EncodeFill()
				fillOnly := NewPool(clock, 1<<30).NewCache(1, 0)
				requireNoError(t, fillOnly.Install(0, fill))
				reader = fillOnly.NewReader()
				if actual = access(reader); reader.IsMiss() && recorder.IsComplete() || !reader.IsMiss() && !bytes.Equal(actual, expected) {
					t.Fatalf("seed %d: the fill returned %q with IsMiss %t, expected %q", seed, actual, reader.IsMiss(), expected)
				}
				requireNoError(t, cache.Install(uint64(index), fill))
			}
			if sizeBytes := pool.Statistics().SizeBytes; sizeBytes > limitBytes {
				t.Fatalf("seed %d: the pool has %d bytes, expected at most %d", seed, sizeBytes, limitBytes)
			}
		}
		cache.Close()
		if pool.Statistics().SizeBytes != 0 {
			t.Fatalf("seed %d: the pool has %+v after Close, expected 0 bytes", seed, pool.Statistics())
		}
	}
	if hitCount < readCount/2 {
		t.Errorf("%d of %d reads hit, expected at least half", hitCount, readCount)
	}
}
