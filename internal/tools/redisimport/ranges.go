package redisimport

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// maxRangeBytes and maxRangeKeyCount limit a range of several keys, so that it usually takes one block.
	maxRangeBytes, maxRangeKeyCount = 1 << 20, 3000
)

// keyRange holds consecutive keys of one shard. It is the unit of parallelism and of resumption.
type keyRange struct {
	shard string
	keys  []sourceKey
	// index counts the earlier ranges of the shard.
	index     int
	sizeBytes int64
}

func (r keyRange) estimateWindowBytes() int64 {
	return min(r.sizeBytes, maxBlockBytes*maxKeyBlockCount)
}

// splitRanges alternates between shards, because each shard applies its writes one at a time.
func splitRanges(keysByShard map[string][]sourceKey) (ranges []keyRange, keyCount int) {
	for _, shard := range slices.Sorted(maps.Keys(keysByShard)) {
		keys := keysByShard[shard]
		keyCount += len(keys)
		for index := 0; len(keys) > 0; index++ {
			count, sizeBytes := 1, keys[0].sizeBytes
			for ; count < min(len(keys), maxRangeKeyCount) && sizeBytes+keys[count].sizeBytes <= maxRangeBytes; count++ {
				sizeBytes += keys[count].sizeBytes
			}
			ranges, keys = append(ranges, keyRange{shard, keys[:count], index, sizeBytes}), keys[count:]
		}
	}
	slices.SortStableFunc(ranges, func(a, b keyRange) int { return cmp.Compare(a.index, b.index) })
	return ranges, keyCount
}
