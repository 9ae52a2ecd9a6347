package pebblestore

import (
	"slices"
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
	// soleWriter is the batch that is being committed, or nil if there is none or its commit has overlapped another.
	soleWriter *pebble.Batch
}

// recordCache holds recently used records and pages, and the absence of records. A key is in the cache only while no
// commit that changes it is in progress, so a hit always equals what Pebble would return.
type recordCache struct {
	entries     *cacheTable
	stripes     [cacheStripeCount]cacheStripe
	generations cacheGenerations
	// measureCollectionPrefix is Options.MeasureCollectionPrefix.
	measureCollectionPrefix func(key []byte) int
}

func isCacheable(key []byte) bool { return len(key) > 0 && key[0] == storage.PrefixData }

func (c *recordCache) findStripe(hash uint64) *cacheStripe { return &c.stripes[hash%cacheStripeCount] }

// get appends the value of key to buffer. On a miss it reads source, and keeps the result unless a commit interfered.
// With isAdmitted, it does so even for a first miss.
func (c *recordCache) get(source *shardFilters, key, buffer []byte, isAdmitted bool) (value []byte, found bool, err error) {
	hash, generation := xxhash.Sum64(key), c.generations.load(key)
	if value, found, isHit := c.entries.get(hash, generation, key, buffer); isHit {
		return value, found, nil
	}
	stripe := c.findStripe(hash)
	version, isQuiet := stripe.readVersion()
	if value, found, err = source.Get(key, buffer); err != nil || !isQuiet {
		return value, found, err
	}
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	if stripe.version == version && (isAdmitted || c.entries.admit(hash)) {
		c.store(hash, generation, key, value[len(buffer):], found)
	}
	return value, found, nil
}

func (c *recordCache) store(hash uint64, generation uint32, key, value []byte, found bool) {
	if !found {
		value = nil // In a Pebble batch, the value of a sized deletion is its size.
	}
	if len(value) <= maxCachedValueBytes && isGenerationStable(generation) {
		c.entries.set(hash, generation, key, value, found)
	}
}

// readVersion also reports whether no commit is in progress. What is read afterwards may then be cached while version lasts.
func (s *cacheStripe) readVersion() (version uint64, isQuiet bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.version, s.writerCount == 0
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

// endLocked ends the commit of one write of batch, and reports whether no other commit has overlapped it. It drops the
// last reference to batch, which keeps a buffer of several MiB after it is closed.
func (s *cacheStripe) endLocked(batch *pebble.Batch) (isSoleWriter bool) {
	isSoleWriter = s.soleWriter == batch
	if s.writerCount--; s.writerCount == 0 {
		s.soleWriter = nil
	}
	return isSoleWriter
}

// cacheWrite is a batch's write of one record.
type cacheWrite struct {
	key, value []byte
	isPut      bool
	hash       uint64
	generation uint32
}

// maxPooledCacheWriteCount covers the batches of a copy.
const maxPooledCacheWriteCount = 32 << 10

var cacheWritesPool = sync.Pool{New: func() any { return new([]cacheWrite) }}

// commit runs commitBatch, during which the keys of batch are out of the cache. If keepValues is set, it then caches
// their new values, and the keys of batch must strictly ascend.
func (c *recordCache) commit(batch *pebble.Batch, keepValues bool, commitBatch func() error) error {
	buffer := cacheWritesPool.Get().(*[]cacheWrite)
	defer cacheWritesPool.Put(buffer)
	writes, deletedRanges, err := c.listWrites(batch, *buffer)
	defer clear(writes)
	if writes != nil && cap(writes) <= maxPooledCacheWriteCount {
		*buffer = writes[:0]
	}
	if err != nil {
		return err
	}
	for _, write := range writes {
		c.findStripe(write.hash).begin(batch)
		c.entries.delete(write.hash)
	}
	var scratch *page
	if keepValues {
		scratch = pagePool.Get().(*page)
		defer scratch.release()
	}
	updates := c.evictPages(make([]pageUpdate, 0, 32), batch, writes, scratch)
	// Pebble takes the memory of a large batch, but does not modify it, so writes stays valid.
	err = c.commitRanges(deletedRanges, commitBatch)
	c.updatePages(updates, batch, err == nil, scratch)
	for _, write := range writes {
		stripe := c.findStripe(write.hash)
		stripe.mutex.Lock()
		if stripe.endLocked(batch) && keepValues && err == nil {
			c.store(write.hash, write.generation, write.key, write.value, write.isPut)
		}
		stripe.mutex.Unlock()
	}
	return err
}

// listWrites returns the batch's writes of records, in the empty buffer if they fit.
func (c *recordCache) listWrites(batch *pebble.Batch, buffer []cacheWrite) (writes []cacheWrite, deletedRanges []keyRange, err error) {
	for reader := batch.Reader(); ; {
		kind, key, value, ok, err := reader.Next()
		if !ok {
			return writes, deletedRanges, err
		}
		if kind == pebble.InternalKeyKindRangeDelete {
			deletedRanges = append(deletedRanges, keyRange{key, value})
			continue
		}
		if isCacheable(key) {
			if writes == nil {
				writes = slices.Grow(buffer, int(batch.Count()))
			}
			writes = append(writes, cacheWrite{key, value, kind == pebble.InternalKeyKindSet, xxhash.Sum64(key), c.generations.load(key)})
		}
	}
}
