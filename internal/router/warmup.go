package router

import (
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// Warmup is the part of warmup.Service that knows the leaders of this node's replicas before those have heard from them.
type Warmup interface {
	FindLeader(id shard.ID) (leader topology.NodeID, term uint64, isPending bool)
	RecordRequest(id shard.ID)
}

// consultWarmup merges the leader that a summary has named for the local replica. It reports whether such a summary is due,
// which makes probes needless. Its arrival calls OnShardChange.
func (r *Router) consultWarmup(state *shardState, local shard.Status) (isPending bool) {
	if r.warmup == nil || local.HasLease {
		return false
	}
	id := local.Config.ShardID()
	r.warmup.RecordRequest(id)
	local.Leader, local.Term, isPending = r.warmup.FindLeader(id)
	if local.Term > state.route.GetTerm() {
		r.mergeStatus(state, local)
	}
	return isPending
}

// SetWarmup must be called before the loop runs.
func (r *Router) SetWarmup(warmup Warmup) { r.warmup = warmup }
