package pebblestore

import (
	"context"
	"encoding/binary"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"sunkv/internal/platform/yield"
	"sunkv/internal/storage"
)

const (
	// One in missSampleInterval lookups of absent records is counted for its shard, with that weight.
	missSampleInterval = 256
	// A shard is scanned once its misses have cost as much: after minFilterMissCount, and one for each missCostBytes of its size.
	minFilterMissCount = 4096
	missCostBytes      = 16 << 10
	// filterIdleTimeout without a sampled miss frees a shard's filter.
	filterIdleTimeout    = 10 * time.Second
	maxSampledShardCount = 1024
	minFilterKeyCount    = 64 << 10
	// filterScanPageLength bounds the time for which a scan keeps memtables and files.
	filterScanPageLength = 1024
	// All filters together take up to the inverse of filterCacheDivisor of the block cache.
	filterCacheDivisor = 4
)

// shardFilter has every record of one shard from when isComplete is set, and while the shard keeps generation.
type shardFilter struct {
	bloomFilter
	generation   uint32
	isComplete   atomic.Bool
	keyCount     atomic.Int64
	releaseCache func()
}

func (f *shardFilter) isFull() bool {
	return int(f.keyCount.Load()) > len(f.bloomFilter)*filterKeysPerWord
}

type shardMisses struct {
	count    uint64
	lastTime time.Time
}

// shardFilters keeps a bloomFilter for each shard that looks up many absent records, as a bulk load does. Pebble searches
// every level for such a key, and reads a block of the lowest: see journal/bulk-load.md.
type shardFilters struct {
	engine *pebbleEngine
	backgroundTask
	// byShard is nil while it would be empty. Only the task replaces it, under the engine's commitMutex.
	byShard   atomic.Pointer[map[uint64]*shardFilter]
	missCount atomic.Uint64

	mutex  sync.Mutex
	misses map[uint64]shardMisses
}

func (s *shardFilters) start(engine *pebbleEngine, onError func(error)) {
	s.engine, s.backgroundTask, s.misses = engine, newBackgroundTask(), make(map[uint64]shardMisses)
	idleTimer := time.AfterFunc(0, s.scheduleRound)
	s.runRounds(0, func(ctx context.Context) {
		if err := s.updateFilters(ctx); err != nil && ctx.Err() == nil {
			onError(err)
		}
		if s.byShard.Load() != nil {
			idleTimer.Reset(filterIdleTimeout)
		}
	})
}

func (s *shardFilters) loadFilters() map[uint64]*shardFilter {
	if filters := s.byShard.Load(); filters != nil {
		return *filters
	}
	return nil
}

func (s *shardFilters) findFilter(key []byte) *shardFilter {
	if len(key) < storage.ShardPrefixBytes || !isCacheable(key) {
		return nil
	}
	return s.loadFilters()[binary.BigEndian.Uint64(key[1:])]
}

// Get is that of storage.Reader for a key under storage.PrefixData.
func (s *shardFilters) Get(key, buffer []byte) (value []byte, found bool, err error) {
	filter := s.findFilter(key)
	if value = buffer; filter == nil || !filter.isComplete.Load() || filter.generation != s.engine.cache.generations.load(key) || filter.mayContain(xxhash.Sum64(key)) {
		s.engine.readPressure.lookupCount.Add(1)
		value, found, err = s.engine.pebbleReader.Get(key, buffer)
	}
	if !found && len(key) >= storage.ShardPrefixBytes && s.missCount.Add(1)%missSampleInterval == 0 {
		s.sampleMiss(binary.BigEndian.Uint64(key[1:]))
	}
	return value, found, err
}

func (s *shardFilters) sampleMiss(shardID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.expireMissesLocked()
	if misses, exists := s.misses[shardID]; exists || len(s.misses) < maxSampledShardCount {
		s.misses[shardID] = shardMisses{misses.count + missSampleInterval, time.Now()}
		if s.misses[shardID].count%minFilterMissCount == 0 {
			s.scheduleRound()
		}
	}
}

func (s *shardFilters) expireMissesLocked() {
	limit := time.Now().Add(-filterIdleTimeout)
	maps.DeleteFunc(s.misses, func(_ uint64, misses shardMisses) bool { return misses.lastTime.Before(limit) })
}

// addBatch must precede the commit of batch, under the engine's commitMutex.
func (s *shardFilters) addBatch(batch *pebble.Batch) error {
	for reader := batch.Reader(); s.byShard.Load() != nil; {
		kind, key, _, ok, err := reader.Next()
		if !ok {
			return err
		}
		if filter := s.findFilter(key); filter != nil && kind == pebble.InternalKeyKindSet && filter.addHash(xxhash.Sum64(key)) {
			filter.keyCount.Add(1)
		}
	}
	return nil
}

// replaceFilter frees the filter of shardID, and publishes filter unless it is nil.
func (s *shardFilters) replaceFilter(shardID uint64, filter *shardFilter) {
	filters := make(map[uint64]*shardFilter)
	maps.Copy(filters, s.loadFilters())
	if filters[shardID] != nil {
		filters[shardID].releaseCache()
	}
	if filters[shardID] = filter; filter == nil {
		delete(filters, shardID)
	}
	s.engine.lockCommits()
	defer s.engine.commitMutex.Unlock()
	s.byShard.Store(&filters)
	if len(filters) == 0 {
		s.byShard.Store(nil)
	}
}

func (s *shardFilters) updateFilters(ctx context.Context) error {
	s.mutex.Lock()
	s.expireMissesLocked()
	sampled := maps.Clone(s.misses)
	s.mutex.Unlock()
	for shardID := range s.loadFilters() {
		if _, isUsed := sampled[shardID]; !isUsed {
			s.replaceFilter(shardID, nil)
		}
	}
	for shardID, misses := range sampled {
		if err := s.buildFilterIfDue(ctx, shardID, misses.count); err != nil {
			s.replaceFilter(shardID, nil)
			return err
		}
	}
	return nil
}

// buildFilterIfDue gives a new filter twice the keys of the last. The first one of a large shard only counts them.
func (s *shardFilters) buildFilterIfDue(ctx context.Context, shardID, missCount uint64) error {
	keys := keyRange{storage.AppendShardKey(nil, storage.PrefixData, shardID, nil), storage.AppendShardLimit(nil, storage.PrefixData, shardID)}
	cache, generation, previous := s.engine.options.Cache, s.engine.cache.generations.load(keys.lower), s.findFilter(keys.lower)
	if missCount < minFilterMissCount || !isGenerationStable(generation) || previous != nil && previous.generation == generation && !previous.isFull() {
		return nil
	}
	wordCount, otherWordCount := minFilterKeyCount/filterKeysPerWord, 0
	for _, filter := range s.loadFilters() {
		if filter == previous {
			wordCount = max(wordCount, 2*int(filter.keyCount.Load())/filterKeysPerWord)
		} else {
			otherWordCount += len(filter.bloomFilter)
		}
	}
	if int64(8*(wordCount+otherWordCount)) > cache.MaxSize()/filterCacheDivisor {
		return nil
	}
	if sizeBytes, err := s.engine.db.EstimateDiskUsage(keys.lower, keys.upper); err != nil || missCount*missCostBytes < sizeBytes {
		return err
	}
	filter := &shardFilter{bloomFilter: make(bloomFilter, wordCount), generation: generation, releaseCache: cache.Reserve(8 * wordCount)}
	s.replaceFilter(shardID, filter)
	err := s.scanKeys(ctx, keys, filter)
	filter.isComplete.Store(err == nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.misses[shardID] = shardMisses{lastTime: time.Now()}
	return err
}

// scanKeys adds the records that were committed before filter was published.
func (s *shardFilters) scanKeys(ctx context.Context, keys keyRange, filter *shardFilter) (err error) {
	pacer := yield.Pacer{MinShare: flushShare}
	for keyCount := filterScanPageLength; keyCount == filterScanPageLength && err == nil; pacer.Yield() {
		if keyCount = 0; ctx.Err() != nil {
			return ctx.Err()
		}
		err = s.engine.Scan(keys.lower, keys.upper, false, func(key, _ []byte) bool {
			filter.addHash(xxhash.Sum64(key))
			if keyCount++; keyCount == filterScanPageLength {
				keys.lower = computeSuccessor(key)
			}
			return keyCount < filterScanPageLength
		})
		filter.keyCount.Add(int64(keyCount))
	}
	return err
}
