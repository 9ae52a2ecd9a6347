package replica

import "sunkv/internal/shard"

// A generation of the cache holds up to this many results and bytes.
const (
	maxCachedResultCount = 1 << 17
	maxCachedResultBytes = 16 << 20
)

type writeID struct{ session, sequence uint64 }

// ResultCache keeps the results of a node's latest applied writes, so that a new leader can answer a repeated one.
type ResultCache struct {
	current, previous map[writeID][]byte
	currentBytes      int
}

func (c *ResultCache) add(write *shard.Write, result []byte) {
	if c.current == nil || len(c.current) >= maxCachedResultCount || c.currentBytes >= maxCachedResultBytes {
		c.previous, c.current, c.currentBytes = c.current, make(map[writeID][]byte, len(c.current)), 0
	}
	c.current[writeID{write.Session, write.Sequence}] = result
	c.currentBytes += cap(result)
}

func (c *ResultCache) find(write *shard.Write) (result []byte, found bool) {
	id := writeID{write.Session, write.Sequence}
	if result, found = c.current[id]; !found {
		result, found = c.previous[id]
	}
	return result, found
}
