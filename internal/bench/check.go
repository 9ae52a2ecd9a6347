package bench

import (
	"context"
	"math/rand/v2"
	"slices"

	"sunkv/internal/history"
)

// selectShards returns for each shard whether its history is checked: the canaries, and limit others at random,
// multi-region ones first. A limit of 0 selects all.
func selectShards(w *Workload, isMultiRegion []bool, limit int) []bool {
	isChecked := make([]bool, len(w.shards))
	for shard := range isChecked {
		isChecked[shard] = limit == 0 || shard >= len(w.Shards)
	}
	order := rand.New(rand.NewPCG(uint64(w.Seed), 0)).Perm(len(w.Shards))
	for _, selectsMultiRegion := range []bool{true, false} {
		for _, shard := range order {
			if limit > 0 && isMultiRegion[shard] == selectsMultiRegion {
				isChecked[shard] = true
				limit--
			}
		}
	}
	return isChecked
}

func filterLog(log *history.Log, isChecked []bool) *history.Log {
	if !slices.Contains(isChecked, false) {
		return log
	}
	filtered := &history.Log{Uncertainty: log.Uncertainty}
	for operation := range log.All() {
		if isChecked[operation.Key.Shard] {
			filtered.Add(operation)
		}
	}
	return filtered
}

// checkHistory adds final reads to logs, checks them, and stores the result in r. It fails only if ctx ends.
func (r *Report) checkHistory(ctx context.Context, c *client, logs []*history.Log, isChecked, isMultiRegion []bool, progress *Progress) error {
	w := c.workload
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
	finalLog, err := readFinalValues(ctx, c, logs, shards, isMultiRegion, progress)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err != nil {
		r.Check.FinalReadError = err.Error()
	}
	progress.Printf("checking the history")
	options := history.Options{InitialCount: w.countInitialValues, RequireFinalReads: true, FormatKey: w.formatKey}
	r.addCheckResult(w, history.Check(options, append(logs, finalLog)...))
	return nil
}
