package router

import (
	"sunkv/internal/kv"
	"sunkv/internal/shard"
)

// FinishAppliedWrite ends the write of this boot with sequence, which the local replica with config has applied. All replicas
// compute the same result, and a distant lease holder can have it long before the leader's reply, which is then ignored.
func (r *Router) FinishAppliedWrite(config *shard.Config, sequence uint64, result []byte) {
	state := r.shards[string(config.Name)]
	if state == nil || state.route.GetShardId() != config.Id {
		return
	}
	if index := state.findWrite(&operation{sequence: sequence}); index < len(state.writes) && state.writes[index].sequence == sequence {
		state.backoff = 0
		r.finish(state.writes[index], kv.Response{Result: result})
	}
}
