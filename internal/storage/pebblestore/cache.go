package pebblestore

import (
	"sync"

	"sunkv/internal/storage"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

const (
	cacheStripeCount = 4096
	// maxCachedValueBytes keeps large values, whose lookup is a small part of their cost, from evicting small ones.
	maxCachedValueBytes = 8 << 10
)

// cacheStripe orders the cache updates of the keys that hash to it.
type cacheStripe struct {
	mutex sync.Mutex
	// version increases whenever a commit begins.
	version     uint64
	writerCount int
	// soleWriter is the batch that is being committed, or nil if its commit has overlapped another.
	soleWriter *pebble.Batch
}

// recordCache holds recently used records, and the absence of records. A key is in the cache only while no commit
// that changes it is in progress, so a hit always equals what Pebble would return.
type recordCache struct {
	entries *cacheTable
	stripes [cacheStripeCount]cacheStripe
}

func isCacheable(key []byte) bool { return len(key) > 0 && key[0] == storage.PrefixData }

func (c *recordCache) findStripe(hash uint64) *cacheStripe { return &c.stripes[hash%cacheStripeCount] }

// get appends the value of key to buffer. On a miss it reads source, and keeps the result unless a commit interfered.
func (c *recordCache) get(source pebbleReader, key, buffer []byte) (value []byte, found bool, err error) {
	hash := xxhash.Sum64(key)
	if value, found, isHit := c.entries.get(hash, key, buffer); isHit {
		return value, found, nil
	}
	stripe := c.findStripe(hash)
	stripe.mutex.Lock()
	version, isQuiet := stripe.version, stripe.writerCount == 0
	stripe.mutex.Unlock()
	if value, found, err = source.Get(key, buffer); err != nil || !isQuiet {
		return value, found, err
	}
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if stripe.version == version {
		c.store(hash, key, value[len(buffer):], found)
	}
	return value, found, nil
}

func (c *recordCache) store(hash uint64, key, value []byte, found bool) {
	if len(value) <= maxCachedValueBytes {
		c.entries.set(hash, key, value, found)
	}
}

// begin announces the commit of one write of batch.
func (s *cacheStripe) begin(batch *pebble.Batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.version++
	if s.writerCount++; s.writerCount == 1 {
		s.soleWriter = batch
	} else if s.soleWriter != batch {
		s.soleWriter = nil
	}
}

// cacheWrite is a batch's write of one record.
type cacheWrite struct {
	key, value []byte
	isPut      bool
	hash       uint64
}

// commit runs commitBatch, during which the keys of batch are out of the cache. If keepValues is set, it then caches
// their new values, and batch must not write a key twice.
func (c *recordCache) commit(batch *pebble.Batch, keepValues bool, commitBatch func() error) error {
	writes, hasRangeDeletion, err := listCacheWrites(batch)
	if err != nil {
		return err
	}
	if hasRangeDeletion {
		return c.commitUncached(commitBatch)
	}
	for _, write := range writes {
		c.findStripe(write.hash).begin(batch)
		c.entries.delete(write.hash)
	}
	// Pebble takes the memory of a large batch, but does not modify it, so writes stays valid.
	err = commitBatch()
	for _, write := range writes {
		stripe := c.findStripe(write.hash)
		stripe.mutex.Lock()
		if stripe.writerCount--; keepValues && err == nil && stripe.soleWriter == batch {
			c.store(write.hash, write.key, write.value, write.isPut)
		}
		stripe.mutex.Unlock()
	}
	return err
}

// commitUncached runs commitBatch with an empty cache. Ranges of records are deleted rarely.
func (c *recordCache) commitUncached(commitBatch func() error) error {
	for index := range c.stripes {
		c.stripes[index].begin(nil)
	}
	c.entries.deleteAll()
	err := commitBatch()
	for index := range c.stripes {
		stripe := &c.stripes[index]
		stripe.mutex.Lock()
		stripe.writerCount--
		stripe.mutex.Unlock()
	}
	return err
}

// listCacheWrites returns the batch's writes of records.
func listCacheWrites(batch *pebble.Batch) (writes []cacheWrite, hasRangeDeletion bool, err error) {
	for reader := batch.Reader(); ; {
		kind, key, value, ok, err := reader.Next()
		if !ok {
			return writes, false, err
		}
		if kind == pebble.InternalKeyKindRangeDelete {
			if string(key) < string(rune(storage.PrefixData+1)) && string(value) > string(rune(storage.PrefixData)) {
				return nil, true, nil
			}
			continue
		}
		if isCacheable(key) {
			if writes == nil {
				writes = make([]cacheWrite, 0, batch.Count())
			}
			writes = append(writes, cacheWrite{key: key, value: value, isPut: kind == pebble.InternalKeyKindSet, hash: xxhash.Sum64(key)})
		}
	}
}
