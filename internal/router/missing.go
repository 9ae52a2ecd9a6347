package router

import (
	"errors"
	"slices"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
)

// errShardModified is the panic with which emptyShard ends a call of Apply.
var errShardModified = errors.New("the write modifies the shard")

// emptyShard is the kv.Txn of a shard that does not exist. It cannot read its own writes, so the first one aborts.
type emptyShard struct{ timestampMs int64 }

func (emptyShard) ShardID() uint64                                      { return 0 }
func (emptyShard) Get([]byte) ([]byte, bool)                            { return nil, false }
func (emptyShard) Scan([]byte, []byte, bool, func([]byte, []byte) bool) {}
func (emptyShard) Put(_, _ []byte)                                      { panic(errShardModified) }
func (emptyShard) Insert(_, _ []byte)                                   { panic(errShardModified) }
func (emptyShard) Delete([]byte)                                        {}
func (emptyShard) Index() uint64                                        { return 1 }
func (s emptyShard) TimestampMs() int64                                 { return s.timestampMs }
func (emptyShard) ElapsedMs() int64                                     { return 0 }
func (s emptyShard) HasClusterTime() bool                               { return s.timestampMs != 0 }
func (emptyShard) MaintenanceDue() int64                                { return 0 }
func (emptyShard) SetMaintenanceDue(int64)                              {}

// applyToMissingShard returns the result of a write on an empty shard, unless it would store a record.
func (r *Router) applyToMissingShard(op *operation) (result []byte, needsShard bool) {
	defer func() {
		cause := recover()
		if needsShard = cause != nil; needsShard && cause != any(errShardModified) {
			panic(cause)
		}
	}()
	return r.config.SelectMachine(op.state.name).Apply(emptyShard{timestampMs: r.config.Liveness.ClusterTimeMs(r.loop.Now())}, op.request.Payload), false
}

// needsCreation reports whether a waiting write would store a record in a missing shard.
func (r *Router) needsCreation(state *shardState) bool {
	return slices.ContainsFunc(state.writes, func(op *operation) bool {
		_, needsShard := r.applyToMissingShard(op)
		return needsShard
	})
}

// checkAbsence asks the catalog beside the first round of probes, if this node's own replica can answer. Only the
// answer that the shard is missing counts, so existing shards do not depend on the catalog.
func (r *Router) checkAbsence(state *shardState) {
	if status, _ := r.config.Host.Status(r.catalog.FindRecordShardID(state.name)); !status.HasLease {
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
	for len(state.writes) > 0 && state.writes[0].sequence <= lastSequence && !state.writes[0].mayHaveApplied() {
		result, needsShard := r.applyToMissingShard(state.writes[0])
		if needsShard {
			break
		}
		r.finish(state.writes[0], kv.Response{Result: result})
	}
	for _, op := range slices.Clone(state.unsentReads) {
		if op.sequence <= lastSequence && !op.isFinished && !op.isWrite && op.emptyResponse == nil {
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
	now := r.config.Liveness.ClusterTime().UnixMilli()
	result, status := r.config.SelectMachine(op.state.name).Read(emptyShard{}, now, op.request.Payload, nil)
	switch {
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
