package replica

import (
	"strconv"
	"testing"

	"sunkv/internal/shard"
)

func TestResultCacheKeepsTwoGenerations(t *testing.T) {
	var cache ResultCache
	for sequence := range 3 * maxCachedResultCount {
		cache.add(&shard.Write{Session: 1, Sequence: uint64(sequence)}, []byte(strconv.Itoa(sequence)))
		if sequence%(maxCachedResultCount/2) > 1 {
			continue
		}
		for _, age := range []int{0, 1, maxCachedResultCount, 2 * maxCachedResultCount} {
			result, found := cache.find(&shard.Write{Session: 1, Sequence: uint64(sequence - age)})
			if isExpected := age <= min(sequence, maxCachedResultCount); found != isExpected || found && string(result) != strconv.Itoa(sequence-age) {
				t.Fatalf("after write %d, the lookup of write %d returned %q, %v", sequence, sequence-age, result, found)
			}
		}
	}
}
