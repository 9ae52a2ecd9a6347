package apply

import (
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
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

func (s *Scheduler[Owner]) hasShortWork() bool { return s.short.IsBusy || s.readAhead.jobCount > 0 }

// recordApplyStart starts the liveness monitor's stall detection for a job, unless another is running. recordApplyEnd ends it.
func (s *Scheduler[Owner]) recordApplyStart() {
	if !s.hasShortWork() {
		s.config.Liveness.RecordApplyProgress()
	}
}

func (s *Scheduler[Owner]) recordApplyEnd() {
	if !s.hasShortWork() {
		s.config.Liveness.RecordApplyDone()
	}
}

// MeasureTaskStall returns how long the shard's long task has made no progress, or 0 without one.
func (s *ShardState) MeasureTaskStall(now mono.Time) time.Duration {
	if progressAt := s.longProgressAt.Load(); progressAt != 0 {
		return now.Sub(mono.Time(progressAt))
	}
	return 0
}

// MeasureLongestApply returns for how long the oldest running task has been applying its entries, or 0.
func (s *Scheduler[Owner]) MeasureLongestApply() time.Duration {
	now := s.config.Loop.Now()
	longest := s.config.Liveness.MeasureApplyStall(now)
	if startTimes := s.longStartTimes; len(startTimes) > 0 {
		longest = max(longest, now.Sub(startTimes[0]))
	}
	return longest
}
