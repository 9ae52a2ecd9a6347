package multiraft

import (
	"slices"

	"sunkv/internal/platform/cpucache"
)

// chunkLength is the number of events that are handled before their groups are processed.
const chunkLength = 16

// handleInChunks calls handle for each event. It processes the groups of a full chunk ahead of the flush, while their
// memory is still in the CPU's cache.
func handleInChunks[Event any](p *Partition, events []Event, findGroup func(Event) *group, handle func(Event)) {
	for chunk := range slices.Chunk(events, chunkLength) {
		p.loop.Yield()
		var groups [chunkLength]*group
		for index, event := range chunk {
			groups[index] = findGroup(event)
		}
		prefetchGroups(groups[:len(chunk)]...)
		for _, event := range chunk {
			handle(event)
		}
		if len(chunk) == chunkLength {
			p.processDirty()
		}
	}
}

// prefetchGroups loads the memory of groups, which may include nil. Each stage overlaps the cache misses of all of them.
func prefetchGroups(groups ...*group) {
	for _, g := range groups {
		cpucache.Prefetch(g)
	}
	for _, g := range groups {
		if g != nil {
			cpucache.Prefetch(g.Replica)
		}
	}
	for _, g := range groups {
		if g != nil {
			g.PrefetchParts()
		}
	}
}
