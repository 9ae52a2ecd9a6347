package pebblestore

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// Writes of minLoadRate bytes per second over loadSampleDuration are a bulk load. That is twice production's peak.
	minLoadRate        = 5e6
	loadSampleDuration = 5 * time.Second
	holdPollInterval   = 200 * time.Millisecond
	// During a bulk load, one compaction may run for each loadSublevelCount sublevels of level 0. Pebble would use
	// further ones to merge level 0 into itself.
	loadSublevelCount = 16
)

// compactionHold lets level 0 grow during a bulk load. Each of its compactions rewrites the next level, so fewer and larger
// ones write less, while each scan seeks in more tables: see journal/bulk-load.md.
type compactionHold struct {
	backgroundTask
	writtenBytes atomic.Uint64
	// manualCount is the number of unfinished manual compactions, which suspend the hold.
	manualCount atomic.Int32
	// needsSpace is set by ReclaimSpace, and suspends the hold for the rest of a sample.
	needsSpace atomic.Bool
	// limit is the number of compactions that may run while isLoading.
	limit     atomic.Int32
	isLoading atomic.Bool
}

func (h *compactionHold) allowsCompaction(runningCount int) bool {
	return !h.isLoading.Load() || runningCount < int(h.limit.Load()) || h.manualCount.Load() > 0 || h.needsSpace.Load()
}

// countHeldSublevels returns the depth of level 0 that does not show a lag of compactions.
func (h *compactionHold) countHeldSublevels() int32 {
	if h.isLoading.Load() {
		return loadSublevelCount
	}
	return 0
}

// start measures the rate of writes after each call of scheduleRound, for as long as it is that of a bulk load.
func (h *compactionHold) start(countSublevels func() int32, onChange func()) {
	h.runRounds(0, func(ctx context.Context) {
		defer onChange()
		for isLoading := true; isLoading; h.isLoading.Store(isLoading) {
			h.needsSpace.Store(false)
			startBytes, startTime := h.writtenBytes.Load(), time.Now()
			for time.Since(startTime) < loadSampleDuration && receive(ctx, time.After(holdPollInterval)) {
				h.limit.Store(countSublevels() / loadSublevelCount)
				onChange()
			}
			isLoading = ctx.Err() == nil && float64(h.writtenBytes.Load()-startBytes) >= minLoadRate*time.Since(startTime).Seconds()
		}
	})
}
