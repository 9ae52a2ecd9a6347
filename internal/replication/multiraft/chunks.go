package multiraft

import (
	"slices"

	"sunkv/internal/platform/cpucache"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

// chunkLength is the number of events whose memory is loaded together. All of it must fit the CPU's cache.
const chunkLength = 16

var groupPlan = cpucache.NewPlan[group]()

// handleInChunks calls handle for each event, after it has loaded the memory that prefetch queues for its chunk. It
// processes the groups of a full chunk ahead of the flush, while their memory is still in the CPU's cache.
func handleInChunks[Event any](h *Host, events []Event, prefetch, handle func(Event)) {
	for chunk := range slices.Chunk(events, chunkLength) {
		h.config.Loop.Yield()
		for _, event := range chunk {
			prefetch(event)
		}
		h.loader.Run()
		for _, event := range chunk {
			handle(event)
		}
		if len(chunk) == chunkLength {
			h.processDirty()
		}
	}
}

func (h *Host) prefetchGroup(g *group, plan *cpucache.Plan[replica.Replica]) {
	groupPlan.Queue(&h.loader, g)
	plan.Queue(&h.loader, g.Replica)
}

func (h *Host) prefetchShard(id shard.ID) {
	if g := h.groups[id]; g != nil {
		h.prefetchGroup(g, replica.StepPlan)
	}
}
