package multiraft

import (
	"slices"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
)

// chunkLength is the number of events that are handled before their groups are processed.
const chunkLength = 16

// handleInChunks calls handle for each event. It processes the groups of a full chunk ahead of the flush, while their
// memory is still in the CPU's cache.
func handleInChunks[Event any](h *Host, events []Event, handle func(Event)) {
	for chunk := range slices.Chunk(events, chunkLength) {
		h.config.Loop.Yield()
		for _, event := range chunk {
			handle(event)
		}
		if len(chunk) == chunkLength {
			h.processDirty()
		}
	}
}

// maxBatchShardCount bounds the shards of a batch of jobs, acknowledgments or notifications. One callback can finish three batches.
const maxBatchShardCount = eventloop.MaxVisitCount / 3

// findBatchEnd returns the length of the longest prefix of events that concerns at most maxBatchShardCount shards.
func findBatchEnd[Event any](events []Event, getShardID func(Event) shard.ID) int {
	if len(events) <= maxBatchShardCount {
		return len(events)
	}
	isIncluded := make(map[shard.ID]bool)
	for index, event := range events {
		if isIncluded[getShardID(event)] = true; len(isIncluded) > maxBatchShardCount {
			return index
		}
	}
	return len(events)
}
