package pebblestore

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Compactions give denseProfile only to the tables that they write to the lowest level of a large store. The reclaimer rewrites
// the others: those of earlier releases, of small stores and of some bulk batches, and those that Pebble has moved down unchanged.
// Each table names its profile, so this needs no stored state.

const (
	// Adjacent tables are worth a flush and a compaction from the inverse of minRunDivisor of the size of a manual compaction.
	minRunDivisor = 64
	// maxRecompressionFactor bounds the bytes that a compaction rewrites for each byte with fastProfile.
	maxRecompressionFactor = 8
	// A round starts no further rewrite after maxRecompressionRoundDuration. Unless the store is quiescent, the next one then waits
	// recompressionPauseFactor times as long as the rewrites took.
	maxRecompressionRoundDuration = 5 * time.Second
	recompressionPauseFactor      = 3
	// A store is quiescent once it has received less than the inverse of quiescentWriteDivisor of a memtable within
	// Options.QuiescenceDelay. At the default, level 0 is then compacted at most every three hours.
	defaultQuiescenceDelay = time.Minute
	quiescentWriteDivisor  = 64
)

// tableRun is adjacent tables of one level.
type tableRun struct {
	keyRange
	sizeBytes uint64
	// hasPendingStats reports that the profile of a table is not known yet.
	hasPendingStats bool
}

// recompressionState belongs to the reclaimer's goroutine.
type recompressionState struct {
	quiescenceDelay time.Duration
	// The store had received activityBytes at activityTime, and few since.
	activityBytes uint64
	activityTime  time.Time
	resumeTime    time.Time
}

// listFastRuns returns the runs of tables that may have records and lack denseProfile. Each fits one manual compaction.
func (e *pebbleEngine) listFastRuns(tables []pebble.SSTableInfo) []tableRun {
	// Only level 0 has another order.
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	runs, maxRunBytes := make([]tableRun, 1), e.computeMaxCompactionBytes()
	minRunBytes := maxRunBytes / minRunDivisor
	for _, table := range tables {
		keys := findTableRange(&table)
		isFast := !hasDenseProfile(table) && recordRange.overlaps(keys)
		if sizeBytes := runs[len(runs)-1].sizeBytes; sizeBytes > 0 && !isFast || sizeBytes >= minRunBytes && sizeBytes+table.Size > maxRunBytes {
			runs = append(runs, tableRun{})
		}
		if run := &runs[len(runs)-1]; isFast {
			if run.lower == nil {
				run.lower = keys.lower
			}
			if bytes.Compare(keys.upper, run.upper) > 0 {
				run.upper = keys.upper
			}
			run.sizeBytes, run.hasPendingStats = run.sizeBytes+table.Size, run.hasPendingStats || hasPendingStats(table)
		}
	}
	return slices.DeleteFunc(runs, func(run tableRun) bool { return run.sizeBytes < minRunBytes })
}

// findRecompressionRun returns the first run that is worth a rewrite, from the lowest level up, or nil.
func (e *pebbleEngine) findRecompressionRun(levels [][]pebble.SSTableInfo) (*tableRun, error) {
	for _, tables := range slices.Backward(levels) {
		for _, run := range e.listFastRuns(tables) {
			if run.hasPendingStats { // freeSpace schedules another round.
				continue
			}
			if costBytes, err := e.db.EstimateDiskUsage(run.lower, run.upper); err != nil {
				return nil, classifyError(err)
			} else if costBytes <= maxRecompressionFactor*run.sizeBytes {
				return &run, nil
			}
		}
	}
	return nil, nil
}

// isQuiescent must be called in each round.
func (r *reclaimer) isQuiescent() bool {
	state, engine := &r.recompression, r.engine
	receivedBytes := engine.hold.writtenBytes.Load() + engine.db.Metrics().Total().TableBytesIngested
	if state.activityTime.IsZero() || receivedBytes-state.activityBytes > engine.options.MemTableSize/quiescentWriteDivisor {
		state.activityBytes, state.activityTime = receivedBytes, time.Now()
	}
	return time.Since(state.activityTime) >= state.quiescenceDelay
}

// recompressTables rewrites tables with denseProfile: those of the lowest level in a large store, and those of all levels in a quiescent one.
func (r *reclaimer) recompressTables(ctx context.Context) error {
	engine, isQuiescent, startTime := r.engine, r.isQuiescent(), time.Now()
	isPaused := !isQuiescent && startTime.Before(r.recompression.resumeTime)
	for {
		levels, err := engine.surveyTables()
		if err != nil {
			return err
		}
		if !isQuiescent {
			if slices.ContainsFunc(levels, func(tables []pebble.SSTableInfo) bool { return len(engine.listFastRuns(tables)) > 0 }) {
				r.scheduleRound() // No event reports that writes have ended.
			}
			if levels = levels[lowestLevel:]; isPaused || !engine.compression.isLargeStore.Load() || engine.hold.isLoading.Load() {
				return nil
			}
		}
		run, err := engine.findRecompressionRun(levels)
		if err != nil || run == nil {
			return err
		}
		// The limit of the log is four times the size of a manual compaction, and at most half of the disk reserve.
		if time.Since(startTime) > maxRecompressionRoundDuration || engine.measureAvailableBytes() < uint64(engine.trimmer.limitBytes) {
			r.scheduleRound()
			return nil
		}
		err = engine.recompressRange(ctx, run.keyRange)
		r.recompression.resumeTime = time.Now().Add(recompressionPauseFactor * time.Since(startTime))
		if err != nil {
			return err
		}
	}
}

func (e *pebbleEngine) recompressRange(ctx context.Context, keys keyRange) error {
	e.compression.isRecompressing.Store(true)
	defer e.compression.isRecompressing.Store(false)
	return classifyError(e.rewriteRanges(ctx, []keyRange{keys}))
}
