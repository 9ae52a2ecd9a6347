package multiraft

import (
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
)

// progressBatch records the time of each read, which tells a slow task from a stalled one.
type progressBatch struct {
	storage.IndexedBatch
	clock      mono.Clock
	progressAt *atomic.Int64
}

func (b *progressBatch) Get(key, buffer []byte) ([]byte, bool, error) {
	b.progressAt.Store(int64(b.clock.Now()))
	return b.IndexedBatch.Get(key, buffer)
}

func (b *progressBatch) Scan(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	return b.IndexedBatch.Scan(lower, upper, reverse, func(key, value []byte) bool {
		b.progressAt.Store(int64(b.clock.Now()))
		return visit(key, value)
	})
}

func (a *applier) hasShortWork() bool { return a.short.IsBusy || a.readAhead.jobCount > 0 }

// recordApplyStart starts the liveness monitor's stall detection for a job, unless another is running. recordApplyEnd ends it.
func (h *Host) recordApplyStart() {
	if !h.applier.hasShortWork() {
		h.config.Liveness.RecordApplyProgress()
	}
}

func (h *Host) recordApplyEnd() {
	if !h.applier.hasShortWork() {
		h.config.Liveness.RecordApplyDone()
	}
}

// MeasureApplyStall implements replica.Host. A long task without progress concerns only its own shard, because the
// cause can be that shard's tombstones.
func (h *Host) MeasureApplyStall(id shard.ID) time.Duration {
	stall := h.config.Liveness.MeasureApplyStall(h.env.Now)
	if g := h.groups[id]; g != nil {
		if progressAt := g.longProgressAt.Load(); progressAt != 0 {
			stall = max(stall, h.env.Now.Sub(mono.Time(progressAt)))
		}
	}
	return stall
}

// MeasureLongestApply returns for how long the oldest running task has been applying its entries, or 0.
func (h *Host) MeasureLongestApply() time.Duration {
	now := h.config.Loop.Now()
	longest := h.config.Liveness.MeasureApplyStall(now)
	if startTimes := h.applier.longStartTimes; len(startTimes) > 0 {
		longest = max(longest, now.Sub(startTimes[0]))
	}
	return longest
}
