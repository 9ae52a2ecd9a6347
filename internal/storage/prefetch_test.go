package storage

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"sunkv/internal/platform/cpucache"
)

// Stale slots point into the middle of later entries, whose bytes then read as the largest lengths.
func TestPrefetchToleratesEvictionAndClose(t *testing.T) {
	table, err := newCacheTable(0)
	check(t, err)
	hashes, value := make([]uint64, prefetchCount), bytes.Repeat([]byte{0xff}, maxCachedValueBytes)
	for index := range hashes {
		hashes[index] = rand.Uint64() * partitionCount
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		var loader cpucache.Loader
		for range 5000 {
			table.prefetch(&loader, hashes)
		}
	})
	for index := range 5000 {
		hash, expected := hashes[index%len(hashes)], value[:rand.IntN(len(value))]
		table.set(hash, nil, expected, true)
		if actual, _, isHit := table.get(hash, nil, nil); !isHit || !bytes.Equal(actual, expected) {
			t.Fatalf("write %d: read %d bytes, expected %d", index, len(actual), len(expected))
		}
	}
	check(t, table.close())
	table.prefetch(&cpucache.Loader{}, hashes)
}
