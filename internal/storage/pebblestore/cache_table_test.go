package pebblestore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"
)

func openCacheTable(t *testing.T, totalBytes int64) *cacheTable {
	table, err := newCacheTable(totalBytes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = table.close() })
	return table
}

// TestCacheTableNeverReturnsAnOldValue uses few hashes, so that keys share tags, sets and rings, which wrap many times.
func TestCacheTableNeverReturnsAnOldValue(t *testing.T) {
	for name, firstPosition := range map[string]uint64{"first positions": 2 * chunkBytes, "last positions": maxPosition - 64*chunkBytes} {
		t.Run(name, func(t *testing.T) {
			table, random := openCacheTable(t, 5<<20), rand.New(rand.NewPCG(1, 2))
			for index := range table.partitions {
				table.partitions[index].tail, table.partitions[index].head = firstPosition, firstPosition
			}
			var generation uint32
			expected, hitCount := make(map[string][]byte), 0
			for step := range 200_000 {
				number := random.Uint64N(60)
				key, hash := bytes.Repeat([]byte{byte(number % 20)}, int(1+number/20)), number%25<<slotPositionBits|number%2
				switch choice := random.IntN(1000); {
				case choice == 0:
					generation++
					clear(expected)
				case choice < 50:
					table.delete(hash)
					delete(expected, string(key))
				case choice < 400:
					value := bytes.Repeat(binary.AppendUvarint(nil, uint64(step)), random.IntN(1<<random.IntN(15)))
					table.set(hash, generation, key, value, len(value) > 0)
					expected[string(key)] = value
				default:
					value, found, isHit := table.get(hash, generation, key, []byte("prefix"))
					if !isHit {
						continue
					}
					hitCount++
					if stored, isStored := expected[string(key)]; !isStored || string(value) != "prefix"+string(stored) || found != (len(stored) > 0) {
						t.Fatalf("step %d: key %x has %d bytes, expected %d (stored: %v)", step, key, len(value)-len("prefix"), len(stored), isStored)
					}
				}
			}
			if hitCount < 10_000 {
				t.Errorf("only %d lookups were hits", hitCount)
			}
		})
	}
}

func TestCacheTableKeepsWhatFits(t *testing.T) {
	const totalBytes, valueBytes, keyCount = 16 << 20, 300, 40_000
	table, value := openCacheTable(t, totalBytes), make([]byte, valueBytes)
	countHits := func(firstKey uint64) (hitCount int) {
		for number := range uint64(keyCount) {
			key := binary.BigEndian.AppendUint64(nil, firstKey+number)
			if _, _, isHit := table.get(xxhash.Sum64(key), 0, key, nil); isHit {
				hitCount++
			}
		}
		return hitCount
	}
	for number := range uint64(3 * keyCount) {
		key := binary.BigEndian.AppendUint64(nil, number)
		table.set(xxhash.Sum64(key), 0, key, value, true)
	}
	if oldest, newest := countHits(0), countHits(2*keyCount); oldest != 0 || newest < keyCount*99/100 || len(table.mapping) > totalBytes {
		t.Errorf("%d bytes hold %d of the oldest and %d of the newest %d keys", len(table.mapping), oldest, newest, keyCount)
	}
	if err := table.close(); err != nil || countHits(2*keyCount) != 0 {
		t.Errorf("a closed table has hits, or close failed: %v", err)
	}
}

func TestVersionsOfOneKeyEvictNoOtherKey(t *testing.T) {
	table, err := newCacheTable(0)
	check(t, err)
	defer func() { check(t, table.close()) }()
	// Both hashes select partition 0.
	const busyHash, otherHash = 1 << slotPositionBits, 2 << slotPositionBits
	table.set(otherHash, 0, []byte("other"), []byte("value"), true)
	for version := range chunkBytes {
		expected := fmt.Append(nil, version)
		table.delete(busyHash)
		if _, _, isHit := table.get(busyHash, 0, []byte("busy"), nil); isHit {
			t.Fatalf("version %d is cached after its deletion", version-1)
		}
		table.set(busyHash, 0, []byte("busy"), expected, true)
		if value, _, _ := table.get(busyHash, 0, []byte("busy"), nil); !bytes.Equal(value, expected) {
			t.Fatalf("get returned %q, expected %q", value, expected)
		}
	}
	if value, _, _ := table.get(otherHash, 0, []byte("other"), nil); string(value) != "value" {
		t.Errorf("the other key has the cached value %q", value)
	}
}
