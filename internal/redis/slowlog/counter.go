package slowlog

import (
	"maps"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/mono"
)

const (
	windowDuration = 30 * time.Second
	maxKeyCount    = 512
	stripeCount    = 16
)

type counterKey struct{ shard, cause string }

// topCounter finds the most frequent keys of the current and the previous window with the Misra-Gries algorithm.
// A count is never too high, and is exact while a window has at most maxKeyCount keys.
type topCounter struct {
	mutex             sync.Mutex
	windowIndex       int64
	current, previous map[counterKey]uint64
}

func (c *topCounter) advanceWindow(now mono.Time) {
	index := int64(now.Sub(0) / windowDuration)
	if c.current != nil && index <= c.windowIndex {
		return
	}
	if c.previous = nil; index == c.windowIndex+1 {
		c.previous = c.current
	}
	c.windowIndex, c.current = index, make(map[counterKey]uint64)
}

func (c *topCounter) addCount(now mono.Time, key counterKey, count uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.advanceWindow(now)
	c.current[key] += count
	for len(c.current) > maxKeyCount {
		for other := range c.current {
			if c.current[other]--; c.current[other] == 0 {
				delete(c.current, other)
			}
		}
	}
}

// appendCounts appends the sums of both windows to entries.
func (c *topCounter) appendCounts(entries []adminapi.RankedShard, now mono.Time) []adminapi.RankedShard {
	c.mutex.Lock()
	c.advanceWindow(now)
	counts := maps.Clone(c.current)
	for key, count := range c.previous {
		counts[key] += count
	}
	c.mutex.Unlock()
	for key, count := range counts {
		entries = append(entries, adminapi.RankedShard{Shard: key.shard, Cause: key.cause, Value: count})
	}
	return entries
}

// stripedCounter divides the shards among topCounters, because every write of a node would contend for the mutex of one.
type stripedCounter [stripeCount]topCounter

func (c *stripedCounter) addCount(now mono.Time, key counterKey, count uint64) {
	c[xxhash.Sum64String(key.shard)%stripeCount].addCount(now, key, count)
}

func (c *stripedCounter) rankShards(now mono.Time) []adminapi.RankedShard {
	var entries []adminapi.RankedShard
	for index := range c {
		entries = c[index].appendCounts(entries, now)
	}
	return adminapi.RankShards(entries)
}
