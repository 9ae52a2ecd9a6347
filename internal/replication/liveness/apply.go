package liveness

import (
	"time"

	"sunkv/internal/platform/mono"
)

// readStallDuration is the result of MeasureApplyStall after SetReadStalled.
const readStallDuration = 2 * time.Second

// RecordApplyProgress records that the apply worker got a job or applied a write. It is safe for concurrent use.
func (m *Monitor) RecordApplyProgress() { m.applyProgressAt.Store(int64(m.config.Loop.Now())) }

// RecordApplyDone records that the apply worker has finished its job.
func (m *Monitor) RecordApplyDone() {
	if m.IsApplyStalled() && !m.isReadStalled {
		m.config.Logger.Warn("applying a write was slow enough to endanger leases", "duration", m.MeasureApplyStall(m.config.Loop.Now()))
	}
	m.applyProgressAt.Store(0)
}

// SetReadStalled sets whether the disk completes no read. That counts as a stall of the apply worker, which the next
// uncached record would cause: a node that only serves reads would otherwise keep its leases.
func (m *Monitor) SetReadStalled(isStalled bool) { m.isReadStalled = isStalled }

// IsApplyStalled reports whether the apply worker has a job, and has made no progress for SilenceTimeout.
func (m *Monitor) IsApplyStalled() bool {
	return m.MeasureApplyStall(m.config.Loop.Now()) >= SilenceTimeout
}

// MeasureApplyStall returns how long the apply worker has had a job and made no progress, while this node ran.
func (m *Monitor) MeasureApplyStall(now mono.Time) time.Duration {
	if m.observeLongPause(now); m.isReadStalled {
		return readStallDuration
	}
	if progressAt := m.applyProgressAt.Load(); progressAt != 0 {
		return now.Sub(mono.Time(progressAt))
	}
	return 0
}
