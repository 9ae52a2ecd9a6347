package router

import (
	"fmt"

	"sunkv/internal/kv"
)

// A shard whose name was dropped recently lacks the ONCE tokens of its predecessor. The catalog has their hashes, so a write with a
// token is looked up there before it is sent. That needs no transfer of the hashes before the shard's first write.

// maxTokenLookupCount limits the writes of one lookup. A shard has one in flight.
const maxTokenLookupCount = 256

// awaitsTokenLookup reports whether op, the next write to send, must wait for the catalog, and starts that lookup.
func (r *Router) awaitsTokenLookup(op *operation) bool {
	state, route := op.state, op.state.route
	if route.DroppedTokenExpiryMs == 0 || op.tokenShardID == route.ShardId || r.config.Liveness.ClusterTimeMs(r.loop.Now()) >= route.DroppedTokenExpiryMs {
		return false
	}
	if finder, hasTokens := r.config.SelectMachine(state.name).(kv.TokenFinder); !hasTokens || finder.FindTokenKey(op.request.Payload) == nil {
		return false
	} else if !state.isTokenLookupPending {
		r.lookUpTokens(state, finder)
	}
	return true
}

func (r *Router) lookUpTokens(state *shardState, finder kv.TokenFinder) {
	var operations []*operation
	var keys [][]byte
	unsent, shardID := state.writes[state.sentWriteCount:], state.route.ShardId
	for _, op := range unsent[:min(len(unsent), maxTokenLookupCount)] {
		if key := finder.FindTokenKey(op.request.Payload); key != nil {
			operations, keys = append(operations, op), append(keys, key)
		}
	}
	state.isTokenLookupPending = true
	r.catalog.FindDroppedTokens(state.name, keys, r.loop.Now().Add(catalogTimeout), func(foundIndexes []uint64, err error) {
		state.isTokenLookupPending = false
		r.markDirty(state)
		if err != nil {
			// The class of the catalog's error must not become that of a client's request.
			state.lastError = fmt.Errorf("the catalog, which has the ONCE tokens of the name's dropped shard, is unavailable: %s", err.Error())
			state.writeRetryAt = r.loop.Now().Add(maxBackoff)
			return
		}
		for _, op := range operations {
			op.tokenShardID = shardID
		}
		for _, index := range foundIndexes {
			if op := operations[index]; !op.isFinished && !op.mayHaveApplied() {
				r.finish(op, kv.Response{Result: finder.EncodeDroppedTokenResult()})
			}
		}
	})
}
