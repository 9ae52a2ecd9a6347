package recordcache

import (
	"container/list"
	"time"

	"golang.org/x/time/rate"

	"sunkv/internal/platform/mono"
)

const (
	// maxSparedPageCount bounds the referenced pages that one eviction passes. It evicts later ones regardless.
	maxSparedPageCount = 2048
)

// Statistics describes a Pool. The counts of fills and EvictedBytes only increase.
type Statistics struct {
	CacheCount, SizeBytes, LimitBytes                    int
	InstalledFillCount, DiscardedFillCount, EvictedBytes uint64
}

// Pool holds the caches of a node to one memory limit, by CLOCK eviction over all their pages. It belongs to one goroutine.
type Pool struct {
	clock                 mono.Clock
	sizeBytes, limitBytes int
	// Eviction continues in the first of caches, at the first page from handKey.
	caches     list.List
	handKey    []byte
	statistics Statistics
	scratch    mergeScratch
	entries    []entry
	// lookupLimiter implements AdmitLookups.
	lookupLimiter *rate.Limiter
}

// NewPool returns a Pool without caches.
func NewPool(clock mono.Clock, limitBytes int) *Pool {
	return &Pool{clock: clock, limitBytes: limitBytes, lookupLimiter: rate.NewLimiter(lookupsPerSecond, lookupBurstCount)}
}

// These limits give the lookups of AdmitLookups about a tenth of a processor.
const lookupsPerSecond, lookupBurstCount = 200_000, 16384

// AdmitLookups reports whether the goroutine of p may look up count keys between two updates. Otherwise it must leave that
// read to another goroutine, because every cache waits for it.
func (p *Pool) AdmitLookups(count int) bool {
	return p.lookupLimiter.AllowN(time.Unix(0, int64(p.clock.Now())), count)
}

// NewCache returns an empty cache of a shard at a log index. The caller must close it.
func (p *Pool) NewCache(shardID, index uint64) *Cache {
	created := &Cache{pool: p, tree: newPageTree(), shardID: shardID, index: index, recentBaseIndex: index}
	created.element = p.caches.PushBack(created)
	created.publishView()
	return created
}

// SetLimit replaces the memory limit, and evicts any excess at once.
func (p *Pool) SetLimit(limitBytes int) {
	p.limitBytes = limitBytes
	p.evictExcess()
}

// Statistics returns the current statistics.
func (p *Pool) Statistics() Statistics {
	p.statistics.CacheCount, p.statistics.SizeBytes, p.statistics.LimitBytes = p.caches.Len(), p.sizeBytes, p.limitBytes
	return p.statistics
}

func (p *Pool) removeCache(removed *Cache) {
	if p.caches.Front() == removed.element {
		p.handKey = p.handKey[:0]
	}
	p.caches.Remove(removed.element)
	removed.element = nil
}

// takeEntries returns an empty buffer, which recycleEntries can return to p.
func (p *Pool) takeEntries() (entries []entry) {
	entries, p.entries = p.entries, nil
	return entries
}

func (p *Pool) recycleEntries(entries []entry) {
	clear(entries)
	p.entries = entries[:0]
}

// evictExcess follows each update, so it frees no more than that has added.
func (p *Pool) evictExcess() {
	for sparedCount := 0; p.sizeBytes > p.limitBytes; {
		victim := p.caches.Front().Value.(*Cache)
		formerBytes := victim.SizeBytes()
		keptBytes := formerBytes - (p.sizeBytes - p.limitBytes)
		for victim.trimRecent(); victim.SizeBytes() > keptBytes; {
			current, found := p.advanceHand(victim)
			if !found {
				if sparedCount++; sparedCount > maxSparedPageCount {
					victim.clearBuffers()
				}
				break
			}
			if sparedCount < maxSparedPageCount && current.referenceFlag().Swap(0) != 0 {
				sparedCount++
			} else {
				victim.tree.evictPage(current)
			}
		}
		if formerBytes > 0 {
			p.statistics.EvictedBytes += uint64(formerBytes - victim.SizeBytes())
			victim.publishView()
		}
	}
}

// advanceHand returns the next page of victim, which is the first cache. After its last page, it makes victim the last cache.
func (p *Pool) advanceHand(victim *Cache) (current page, found bool) {
	victim.tree.pages.AscendGreaterOrEqual(newPivot(p.handKey), func(candidate page) bool {
		current, found = candidate, true
		return false
	})
	if p.handKey = p.handKey[:0]; found {
		p.handKey = append(append(p.handKey, current.firstKey...), 0)
	} else {
		p.caches.MoveToBack(victim.element)
	}
	return current, found
}
