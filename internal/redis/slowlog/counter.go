package slowlog

import (
	"maps"
	"sync"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/mono"
)

const (
	windowDuration = 30 * time.Second
	maxKeyCount    = 512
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

func (c *topCounter) rankShards(now mono.Time) []adminapi.RankedShard {
	c.mutex.Lock()
	c.advanceWindow(now)
	counts := maps.Clone(c.current)
	for key, count := range c.previous {
		counts[key] += count
	}
	c.mutex.Unlock()
	entries := make([]adminapi.RankedShard, 0, len(counts))
	for key, count := range counts {
		entries = append(entries, adminapi.RankedShard{Shard: key.shard, Cause: key.cause, Value: count})
	}
	return adminapi.RankShards(entries)
}
