package replica

import "sunkv/internal/shard"

// A generation of the cache holds up to this many results and bytes.
const (
	maxCachedResultCount = 1 << 17
	maxCachedResultBytes = 16 << 20
	// A result above maxCopiedResultBytes is shared with its receiver, which must not modify it.
	maxCopiedResultBytes = 64 << 10
)

type writeID struct{ session, sequence uint64 }

// resultGeneration is a list of results. Only a repeated write looks one up, so the list is indexed on demand.
type resultGeneration struct {
	ids []writeID
	// ends holds the offset in data at which each result ends.
	ends []int
	data []byte
	// shared holds the results that are not in data, by their position.
	shared      map[int][]byte
	sharedBytes int
	// positions indexes the first indexedCount results.
	positions    map[writeID]int
	indexedCount int
}

// ResultCache keeps the results of a node's latest applied writes, so that a new leader can answer a repeated one.
type ResultCache struct {
	current, previous resultGeneration
	pops              popResultCache
}

func (c *ResultCache) add(write *shard.Write, result []byte) {
	g := &c.current
	if len(g.ids) >= maxCachedResultCount || len(g.data)+g.sharedBytes >= maxCachedResultBytes {
		c.previous, c.current = c.current, resultGeneration{ids: c.previous.ids[:0], ends: c.previous.ends[:0], data: make([]byte, 0, len(g.data))}
	}
	if len(result) <= maxCopiedResultBytes {
		g.data = append(g.data, result...)
	} else {
		if g.shared == nil {
			g.shared = make(map[int][]byte)
		}
		g.shared[len(g.ids)], g.sharedBytes = result[:len(result):len(result)], g.sharedBytes+len(result)
	}
	g.ids, g.ends = append(g.ids, writeID{write.Session, write.Sequence}), append(g.ends, len(g.data))
}

func (c *ResultCache) find(write *shard.Write) (result []byte, found bool) {
	id := writeID{write.Session, write.Sequence}
	if result, found = c.current.find(id); !found {
		result, found = c.previous.find(id)
	}
	return result, found
}

func (g *resultGeneration) find(id writeID) (result []byte, found bool) {
	if g.positions == nil {
		g.positions = make(map[writeID]int, len(g.ids))
	}
	for ; g.indexedCount < len(g.ids); g.indexedCount++ {
		g.positions[g.ids[g.indexedCount]] = g.indexedCount
	}
	position, found := g.positions[id]
	if !found {
		return nil, false
	}
	if shared := g.shared[position]; shared != nil {
		return shared, true
	}
	start, end := 0, g.ends[position]
	if position > 0 {
		start = g.ends[position-1]
	}
	return g.data[start:end:end], true
}
