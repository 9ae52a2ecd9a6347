package multiraft

import (
	"slices"
)

// chunkLength is the number of events that are handled before their groups are processed.
const chunkLength = 16

// handleInChunks calls handle for each event. It processes the groups of a full chunk ahead of the flush, while their
// memory is still in the CPU's cache.
func handleInChunks[Event any](p *Partition, events []Event, handle func(Event)) {
	for chunk := range slices.Chunk(events, chunkLength) {
		p.loop.Yield()
		for _, event := range chunk {
			handle(event)
		}
		if len(chunk) == chunkLength {
			p.processDirty()
		}
	}
}
