package router

import (
	"sunkv/internal/platform/cpucache"
	"sunkv/internal/shard"
)

// preloadCount is the number of shards whose cache misses overlap.
const preloadCount = 16

// preloadShards brings states, their routes and their local replicas into the CPU's cache.
func (r *Router) preloadShards(states []*shardState) {
	var loader cpucache.Loader
	for _, state := range states {
		loader += cpucache.Load(state)
	}
	loader.Finish()
	ids := r.preloadedIDs[:0]
	for _, state := range states {
		ids = append(ids, shard.ID(state.route.GetShardId()))
	}
	if r.config.PreloadReplicas != nil {
		r.config.PreloadReplicas(ids)
	}
}
