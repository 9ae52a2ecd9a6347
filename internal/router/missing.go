package router

import (
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// checkAbsence asks the catalog beside the first round of probes, if a reader in this region can answer. Only the
// answer that the shard is missing counts, so existing shards do not depend on the catalog.
func (r *Router) checkAbsence(state *shardState) {
	clusterView, recordShardID := r.config.Topology, r.catalog.FindRecordShardID(state.name)
	status, hasReplica := r.config.Host.Status(recordShardID)
	isOnNeighbor := recordShardID != 0 && !hasReplica && len(topology.ListRegionNodes(clusterView, clusterView.Self().Region)) > 1
	if !status.HasLease && !isOnNeighbor {
		return
	}
	lastSequence := r.lastSequence
	r.catalog.Lookup(state.name, r.loop.Now().Add(catalogTimeout), func(config *shard.Config, err error) {
		r.loop.Defer(func() {
			if err == nil && config == nil && state.route == nil && !state.search.isCatalogPending {
				state.search.activeRound = nil
				r.handleCatalogReply(state, lastSequence, nil, nil)
			}
		})
	})
}

// answerMissingShard answers the operations up to lastSequence, which arrived before a lookup that found no shard.
// Writes keep their order, so none passes one that needs the shard.
func (r *Router) answerMissingShard(state *shardState, lastSequence uint64) {
	state.search.isCatalogPending = true
	r.answerDryRuns(state, lastSequence, r.planDryRuns(slices.Concat(state.writes, state.unsentReads), lastSequence))
}

// answerDryRuns delivers the results of each job before it starts the next.
func (r *Router) answerDryRuns(state *shardState, lastSequence uint64, runs []*dryRun) {
	r.runOnEmptyShard(state, runs, func(remaining []*dryRun) {
		remaining = slices.DeleteFunc(remaining, func(run *dryRun) bool { return run.op.sequence > lastSequence })
		continues := state.route == nil && len(remaining) > 0
		state.search.isCatalogPending = continues
		r.markDirty(state)
		if state.route == nil {
			r.finishDryRuns(state, lastSequence)
		}
		if continues {
			r.answerDryRuns(state, lastSequence, remaining)
		}
	})
}

func (r *Router) finishDryRuns(state *shardState, lastSequence uint64) {
	for len(state.writes) > 0 {
		op := state.writes[0]
		if op.sequence > lastSequence || op.mayHaveApplied() || !op.hasDryRunResult() || op.needsShard() {
			break
		}
		r.finish(op, kv.Response{Result: op.dryRun.result})
	}
	for _, op := range slices.Clone(state.unsentReads) {
		if op.sequence <= lastSequence && !op.isFinished && !op.isWrite && op.emptyResponse == nil && (op.isResolve || op.hasDryRunResult()) {
			r.readMissingShard(op)
		}
	}
}

func (r *Router) readMissingShard(op *operation) {
	// No replica can wake a blocking read of a missing shard, so it returns early and its caller repeats it.
	const maxBlockFor = 500 * time.Millisecond
	if op.isResolve {
		r.finish(op, kv.Response{Err: ErrShardNotFound})
		return
	}
	result, status := op.dryRun.result, op.dryRun.status
	switch {
	case status == kv.ReadNeedsWrite && op.request.CreatesNoShard:
		r.finish(op, kv.Response{Err: kv.ErrWouldCreateShard})
	case status == kv.ReadNeedsWrite:
		r.convertToWrite(op)
	case status == kv.ReadEmpty && op.request.BlockFor > 0:
		op.emptyResponse = &kv.Response{Result: result, Empty: true}
		op.deadline = min(op.deadline, r.loop.Now().Add(min(op.request.BlockFor, maxBlockFor)))
		r.scheduleCheck(op.state, op.deadline.Add(-checkGranularity))
	default:
		r.finish(op, kv.Response{Result: result, Empty: status == kv.ReadEmpty})
	}
}
