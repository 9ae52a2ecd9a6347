package liveness

import (
	"time"

	"sunkv/internal/platform/mono"
)

// RecordApplyProgress records that the apply worker got a job or applied a write. It is safe for concurrent use.
func (m *Monitor) RecordApplyProgress() { m.applyProgressAt.Store(int64(m.config.Loop.Now())) }

// RecordApplyDone records that the apply worker has finished its job.
func (m *Monitor) RecordApplyDone() {
	if m.IsApplyStalled() {
		m.config.Logger.Warn("applying a write was slow enough to endanger leases", "duration", m.MeasureApplyStall(m.config.Loop.Now()))
	}
	m.applyProgressAt.Store(0)
}

// IsApplyStalled reports whether the apply worker has a job, and has made no progress for SilenceTimeout.
func (m *Monitor) IsApplyStalled() bool {
	return m.MeasureApplyStall(m.config.Loop.Now()) >= SilenceTimeout
}

// MeasureApplyStall returns how long the apply worker has had a job and made no progress, while this node ran.
func (m *Monitor) MeasureApplyStall(now mono.Time) time.Duration {
	m.observePause(now)
	if progressAt := m.applyProgressAt.Load(); progressAt != 0 {
		return now.Sub(mono.Time(progressAt))
	}
	return 0
}
