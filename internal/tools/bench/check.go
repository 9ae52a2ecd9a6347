package bench

import (
	"context"
	"math/rand/v2"
	"slices"

	"sunkv/internal/tools/history"
	"sunkv/internal/tools/loadgen"
)

// rankShards returns each shard's position in the order of selection for the check: at random, multi-region ones first.
func (w *Workload) rankShards(isMultiRegion []bool) []uint32 {
	if w.pack != nil {
		return w.checkRanks
	}
	ranks, nextRank := make([]uint32, len(w.Shards)), uint32(0)
	order := rand.New(rand.NewPCG(uint64(w.Seed), 0)).Perm(len(w.Shards))
	for _, selectsMultiRegion := range []bool{true, false} {
		for _, shard := range order {
			if isMultiRegion[shard] == selectsMultiRegion {
				ranks[shard] = nextRank
				nextRank++
			}
		}
	}
	return ranks
}

// limitHistory makes the generator record only the canaries and shardCount other shards of the whole scenario, or
// all for 0. It drops the session probes of the rest, which nothing would check.
func (g *generator) limitHistory(shardCount int) {
	g.IsRecorded = slices.Repeat([]bool{true}, len(g.workload.shards))
	if shardCount == 0 {
		return
	}
	for shard, rank := range g.workload.rankShards(g.plan.isMultiRegion) {
		g.IsRecorded[shard] = int(rank) < shardCount
	}
	for index := range g.plan.requests {
		if scheduled := &g.plan.requests[index]; scheduled.followUpRegion != noRegion && !g.IsRecorded[g.plan.findKey(scheduled).Shard] {
			scheduled.followUpRegion = noRegion
		}
	}
}

// recordedShard is a shard whose operations a generator recorded.
type recordedShard struct {
	Number        uint32
	IsMultiRegion bool
}

func (g *generator) listRecordedShards() (shards []recordedShard) {
	for index, isRecorded := range g.IsRecorded {
		if layout := &g.workload.shards[index]; isRecorded && g.share.Slots.contains(layout.Slot) {
			shards = append(shards, recordedShard{layout.Number, index < len(g.plan.isMultiRegion) && g.plan.isMultiRegion[index]})
		}
	}
	return shards
}

func filterLog(log *history.Log, isChecked []bool) *history.Log {
	filtered := &history.Log{Uncertainty: log.Uncertainty}
	for operation := range log.All() {
		if isChecked[operation.Key.Shard] {
			filtered.Add(operation)
		}
	}
	return filtered
}

// checkHistory adds final reads to logs, checks them, and stores the result in r. It fails only if ctx ends.
func (r *Report) checkHistory(ctx context.Context, w *Workload, c *loadgen.Client, logs []*history.Log, isChecked, isMultiRegion []bool, progress *loadgen.Progress) error {
	var shards []uint32
	for shard := range isChecked {
		if isChecked[shard] {
			shards = append(shards, uint32(shard))
		}
	}
	r.Check.ShardCount, r.Check.CheckedShardCount = len(w.shards), len(shards)
	for _, log := range logs {
		r.Check.MaxClockUncertaintyMs = max(r.Check.MaxClockUncertaintyMs, toMillis(log.Uncertainty))
	}
	// Neighbors in the scenario share a home region, which would get all the reads in flight.
	rand.Shuffle(len(shards), func(a, b int) { shards[a], shards[b] = shards[b], shards[a] })
	finalLog, err := c.ReadFinalValues(ctx, logs, shards, isMultiRegion, progress)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err != nil {
		r.Check.FinalReadError = err.Error()
	}
	progress.Printf("checking the history, for which the cluster is not needed")
	options := history.Options{InitialCount: w.shards.CountInitialValues, RequireFinalReads: true, FormatKey: w.shards.FormatKey}
	r.addCheckResult(w, history.Check(options, append(logs, finalLog)...))
	return nil
}
