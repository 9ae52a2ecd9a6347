package multiraft

import (
	"slices"

	"sunkv/internal/platform/cpucache"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
)

// chunkLength is the number of events that are handled before their groups are processed.
const chunkLength = 16

// handleInChunks calls handle for each event. It processes the groups of a full chunk ahead of the flush, while their
// memory is still in the CPU's cache.
func handleInChunks[Event any](h *Host, events []Event, findGroup func(Event) *group, handle func(Event)) {
	for chunk := range slices.Chunk(events, chunkLength) {
		h.config.Loop.Yield()
		preloadGroups(chunk, findGroup)
		for _, event := range chunk {
			handle(event)
		}
		if len(chunk) == chunkLength {
			h.processDirty()
		}
	}
}

// preloadGroups brings the groups of a chunk into the CPU's cache. findGroup may return nil.
func preloadGroups[Event any](chunk []Event, findGroup func(Event) *group) {
	groups, replicas := make([]*group, 0, chunkLength), make([]*replica.Replica, 0, chunkLength)
	for _, event := range chunk {
		if g := findGroup(event); g != nil {
			groups = append(groups, g)
		}
	}
	var loader cpucache.Loader
	for _, g := range groups {
		loader, replicas = loader+cpucache.Load(g), append(replicas, g.Replica)
	}
	loader.Finish()
	replica.Preload(replicas)
}

// PreloadReplicas brings the replicas of a few shards into the CPU's cache. It ignores the ids without one.
func (h *Host) PreloadReplicas(ids []shard.ID) {
	preloadGroups(ids, func(id shard.ID) *group { return h.groups[id] })
}

// findReceiver returns the group that message is for, or nil.
func (h *Host) findReceiver(message *replica.Message) *group {
	return h.groups[shard.ID(message.ShardId)]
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
