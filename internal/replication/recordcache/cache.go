// Package recordcache holds the content of leased caches: parts of shards' records, in memory.
//
// Within its covered key intervals, a Cache equals its shard at the cache's log index, and a covered key without a record
// is absent. A Fill adds intervals, Effects advance the index, and a Pool evicts. Whether a cache may answer a read is
// decided by its lease, outside this package.
package recordcache

import (
	"bytes"
	"container/list"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"sunkv/internal/platform/mono"
)

const (
	// effectRetention and maxRecentEffectBytes bound the effects that a cache keeps for fills that are behind it. They
	// also take at most a quarter of its fair share of memory, unless that is below minRecentEffectBytes.
	effectRetention                            = 3 * time.Second
	minRecentEffectBytes, maxRecentEffectBytes = 32 << 10, 2 << 20
	// These bound the fills that are ahead of a cache.
	maxPendingFillBytes, maxPendingFillCount = 2 << 20, 512
	// maxUpdateWorkBytes bounds the pages that one update copies and the effects that it searches, and so its time, to about 3 ms.
	// Beyond it, fills are discarded, and effects evict their pages.
	maxUpdateWorkBytes = 4 << 20
	// bufferOverheadBytes estimates the memory of a recentEffects or a pendingFill, without its data.
	bufferOverheadBytes = 64
)

// recentEffects lead to index from the index of their predecessor.
type recentEffects struct {
	index     uint64
	appliedAt mono.Time
	effects   Effects
	hash      uint64
}

type pendingFill struct {
	index uint64
	fill  Fill
	hash  uint64
}

// ReadObserver learns of the reads of a Cache.
type ReadObserver interface {
	// ObserveRead is called by NewReader, on its goroutine.
	ObserveRead()
}

// Cache is a part of one shard's records. NewReader may be called from any goroutine, and the other methods only from
// that of the Pool. All indexes must belong to one history of the shard: after a recovery, create another Cache.
type Cache struct {
	pool *Pool
	// element is the cache's entry in pool.caches, or nil after Close.
	element        *list.Element
	published      atomic.Pointer[view]
	observer       atomic.Pointer[ReadObserver]
	tree           pageTree
	shardID, index uint64
	termEpoch      uint32
	// recent holds all effects after recentBaseIndex.
	recent                    []recentEffects
	recentBaseIndex           uint64
	pending                   []pendingFill
	recentBytes, pendingBytes int
	// chargedBytes is the cache's part of pool.sizeBytes.
	chargedBytes int
}

// NewReader returns a Reader of the current content. The caller must release it.
func (c *Cache) NewReader() *Reader {
	if observer := c.observer.Load(); observer != nil {
		(*observer).ObserveRead()
	}
	return c.NewUnobservedReader()
}

// NewUnobservedReader is NewReader for a read that no client has requested.
func (c *Cache) NewUnobservedReader() *Reader { return newReader(c.published.Load()) }

// SetObserver replaces the ReadObserver of c.
func (c *Cache) SetObserver(observer ReadObserver) { c.observer.Store(&observer) }

// ShardID returns the id of the cached shard.
func (c *Cache) ShardID() uint64 { return c.shardID }

// SetTermEpoch sets the result of TermEpoch for later readers.
func (c *Cache) SetTermEpoch(termEpoch uint32) {
	if c.element != nil && c.termEpoch != termEpoch {
		c.termEpoch = termEpoch
		c.publishView()
	}
}

// AcceptsFill reports whether Install would now keep fill, which was recorded at index.
func (c *Cache) AcceptsFill(index uint64, fill Fill) bool {
	if index > c.index {
		return c.pendingBytes+len(fill) <= maxPendingFillBytes && len(c.pending) < maxPendingFillCount
	}
	return index >= c.recentBaseIndex
}

// ComputeFairShareBytes returns an equal share of the Pool's limit.
func (c *Cache) ComputeFairShareBytes() int { return c.pool.limitBytes / max(c.pool.caches.Len(), 1) }

// HasSpareCapacity reports whether c may take records that no read has needed yet: while the Pool is far from its limit, or
// c has less than half of its fair share.
func (c *Cache) HasSpareCapacity() bool {
	return c.pool.sizeBytes < c.pool.limitBytes/4*3 || c.SizeBytes() < c.ComputeFairShareBytes()/2
}

// Index returns the log index of the content.
func (c *Cache) Index() uint64 { return c.index }

// SizeBytes returns the memory that c uses.
func (c *Cache) SizeBytes() int { return c.tree.sizeBytes + c.recentBytes + c.pendingBytes }

// Apply advances c to index. effects are those of all entries after c.Index() up to index, and are copied. After an error,
// c is empty at index.
func (c *Cache) Apply(index uint64, effects Effects) error {
	if c.element == nil {
		return nil
	}
	if len(effects) > 0 {
		c.recent = append(c.recent, recentEffects{index, c.pool.clock.Now(), bytes.Clone(effects), xxh3.Hash(effects)})
		c.recentBytes += len(effects) + bufferOverheadBytes
	}
	return c.advanceTo(index, effects)
}

// Resume advances c to index, where a new subscription starts. changes holds the state at index of every record that was
// written or deleted after c.Index(). After an error, c is empty at index.
func (c *Cache) Resume(index uint64, changes Effects) error {
	if c.element == nil {
		return nil
	}
	c.clearRecent(index)
	return c.advanceTo(index, changes)
}

func (c *Cache) advanceTo(index uint64, effects Effects) error {
	defer c.finishUpdate()
	entries, err := effects.appendEntries(c.pool.takeEntries())
	if err == nil && index < c.index {
		err = fmt.Errorf("the cache is already at index %d", c.index)
	}
	if c.index = index; err != nil {
		c.clearContent()
		return fmt.Errorf("apply effects up to index %d to the cache of shard %x: %w", index, c.shardID, err)
	}
	c.tree.mergeOverlay(sortKeepingLast(entries), overlayEffects, &c.pool.scratch)
	c.pool.recycleEntries(entries)
	c.pending = slices.DeleteFunc(c.pending, func(waiting pendingFill) bool {
		if waiting.index > index {
			return false
		}
		if !c.AcceptsFill(waiting.index, waiting.fill) || c.pool.scratch.workBytes > maxUpdateWorkBytes || xxh3.Hash(waiting.fill) != waiting.hash {
			c.pool.statistics.DiscardedFillCount++
		} else {
			entries, _ := waiting.fill.appendEntries(c.pool.takeEntries())
			c.installEntries(waiting.index, entries)
			c.pool.recycleEntries(entries)
		}
		c.pendingBytes -= len(waiting.fill) + bufferOverheadBytes
		return true
	})
	c.trimRecent()
	return nil
}

// Install adds fill, which was recorded at index, and is copied. A fill that is ahead of c waits for its effects. One that
// is behind is rolled forward, or discarded if c no longer has the effects.
func (c *Cache) Install(index uint64, fill Fill) error {
	if c.element == nil {
		return nil
	}
	entries, err := fill.appendEntries(c.pool.takeEntries())
	switch {
	case err != nil:
		return fmt.Errorf("install a fill of index %d in the cache of shard %x: %w", index, c.shardID, err)
	case !c.AcceptsFill(index, fill):
		c.pool.statistics.DiscardedFillCount++
	case index <= c.index:
		c.installEntries(index, entries)
	default:
		c.pending = append(c.pending, pendingFill{index, bytes.Clone(fill), xxh3.Hash(fill)})
		c.pendingBytes += len(fill) + bufferOverheadBytes
	}
	c.pool.recycleEntries(entries)
	c.finishUpdate()
	return nil
}

// installEntries adds the entries of a fill whose index is not above that of c.
func (c *Cache) installEntries(index uint64, entries []entry) {
	c.pool.statistics.InstalledFillCount++
	c.tree.mergeOverlay(c.rollForward(index, entries), overlayFill, &c.pool.scratch)
}

// rollForward returns the entries of a fill of index as of c.index. Effects that the fill already has are harmless,
// because each key ends with its last effect. It returns nil if an effect has changed in memory.
func (c *Cache) rollForward(index uint64, entries []entry) []entry {
	start := len(c.recent)
	for start > 0 && c.recent[start-1].index > index {
		start--
	}
	var changes []entry
	for _, batch := range c.recent[start:] {
		if xxh3.Hash(batch.effects) != batch.hash {
			return nil
		}
		c.pool.scratch.workBytes += len(batch.effects)
		for rest := []byte(batch.effects); len(rest) > 0; {
			var effect entry
			if rest, _ = effect.decodeFrom(rest); isKeyCovered(entries, effect.key) {
				changes = append(changes, effect)
			}
		}
	}
	if len(changes) == 0 {
		return entries
	}
	return appendMerged(make([]entry, 0, len(entries)+len(changes)), entries, 0, sortKeepingLast(changes), overlayEffects)
}

func isKeyCovered(entries []entry, key []byte) bool {
	index := countBelow(entries, key)
	if index < len(entries) && bytes.Equal(entries[index].key, key) {
		return entries[index].flags&flagCovered != 0
	}
	return index > 0 && entries[index-1].flags&flagGapCovered != 0
}

func (c *Cache) trimRecent() {
	now, limitBytes := c.pool.clock.Now(), min(max(c.ComputeFairShareBytes()/4, minRecentEffectBytes), maxRecentEffectBytes)
	for len(c.recent) > 0 && (c.recentBytes > limitBytes || now.Sub(c.recent[0].appliedAt) > effectRetention) {
		c.recentBaseIndex, c.recentBytes = c.recent[0].index, c.recentBytes-len(c.recent[0].effects)-bufferOverheadBytes
		c.recent[0], c.recent = recentEffects{}, c.recent[1:]
	}
}

func (c *Cache) clearRecent(baseIndex uint64) {
	c.recent, c.recentBytes, c.recentBaseIndex = nil, 0, baseIndex
}

func (c *Cache) clearBuffers() {
	c.clearRecent(c.index)
	c.pending, c.pendingBytes = nil, 0
}

func (c *Cache) clearContent() {
	c.tree = newPageTree()
	c.clearBuffers()
}

// Close erases c. New readers miss on every key, and later updates have no effect.
func (c *Cache) Close() {
	if c.element != nil {
		c.clearContent()
		c.publishView()
		c.pool.removeCache(c)
	}
}

func (c *Cache) publishView() {
	c.published.Store(&view{tree: pageTree{pages: c.tree.pages.Clone()}, shardID: c.shardID, index: c.index, termEpoch: c.termEpoch})
	c.pool.sizeBytes += c.SizeBytes() - c.chargedBytes
	c.chargedBytes = c.SizeBytes()
}

func (c *Cache) finishUpdate() {
	c.pool.scratch.workBytes = 0
	c.publishView()
	c.pool.evictExcess()
}
