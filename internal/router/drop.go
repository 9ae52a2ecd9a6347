package router

import "sunkv/internal/shard"

// ForgetDroppedShard discards the route of name if it leads to shard id. The next write then has time to create the name
// again, instead of first asking the former members. A shard with operations finds that out by itself.
func (r *Router) ForgetDroppedShard(name string, id shard.ID) {
	if state := r.shards[name]; state != nil && state.usage.count == 0 && state.route.GetShardId() == uint64(id) {
		r.forgetRoute(state)
	}
}
