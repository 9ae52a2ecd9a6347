package pebblestore

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"sunkv/internal/storage"
)

const (
	generationCountLog2 = 16
	// The low bits of a generation count the commits of ranges that are in progress, and the others those that have ended.
	generationStep = 1 << 10
)

// cacheGenerations invalidates the cached records of one shard in constant time. An entry is valid only while its shard
// has the generation with which it was stored. A few shards can share a generation.
type cacheGenerations [1 << generationCountLog2]atomic.Uint32

func isGenerationStable(generation uint32) bool { return generation%generationStep == 0 }

func computeGenerationIndex(key []byte) uint64 {
	if len(key) < storage.ShardPrefixBytes {
		return 0
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	return binary.BigEndian.Uint64(key[1:]) * goldenRatio >> (64 - generationCountLog2)
}

func (g *cacheGenerations) load(key []byte) uint32 { return g[computeGenerationIndex(key)].Load() }

// selectRange returns the generations of all records within keys.
func (g *cacheGenerations) selectRange(keys keyRange) []atomic.Uint32 {
	if !keys.overlaps(keyRange{[]byte{storage.PrefixData}, []byte{storage.PrefixData + 1}}) {
		return nil
	}
	if len(keys.lower) >= storage.ShardPrefixBytes {
		if limit := storage.AppendShardLimit(nil, keys.lower[0], binary.BigEndian.Uint64(keys.lower[1:])); bytes.Compare(keys.upper, limit) <= 0 {
			return g[computeGenerationIndex(keys.lower):][:1]
		}
	}
	return g[:]
}

func (g *cacheGenerations) addToRanges(ranges []keyRange, delta uint32) {
	for _, keys := range ranges {
		generations := g.selectRange(keys)
		for index := range generations {
			generations[index].Add(delta)
		}
	}
}

// commitRanges runs commit, which may change any record within ranges. Their shards are out of the cache meanwhile.
func (c *recordCache) commitRanges(ranges []keyRange, commit func() error) error {
	c.generations.addToRanges(ranges, 1)
	defer c.generations.addToRanges(ranges, generationStep-1)
	return commit()
}
