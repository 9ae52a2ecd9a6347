package pebblestore

import (
	"math/bits"
	"sync/atomic"
)

// filterKeysPerWord gives a full bloomFilter 6% false positives, and a half-full one 1.5%.
const filterKeysPerWord = 10

// bloomFilter is a set of key hashes that sets three bits of one word for each. It is safe for concurrent use.
type bloomFilter []atomic.Uint64

func (f bloomFilter) locateHash(hash uint64) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[index], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

// addHash reports whether mayContain was false before.
func (f bloomFilter) addHash(hash uint64) (isNew bool) {
	word, mask := f.locateHash(hash)
	return word.Or(mask)&mask != mask
}

func (f bloomFilter) mayContain(hash uint64) bool {
	word, mask := f.locateHash(hash)
	return word.Load()&mask == mask
}
