package liveness

import (
	"time"

	"sunkv/internal/mono"
)

// ApplyTimeout is how long the apply worker may make no progress before this node stops renewing. It is longer than
// SilenceTimeout because one write can need many reads, and leaves a shard time to elect a leader within 5 s.
const ApplyTimeout = 1500 * time.Millisecond

// NoteApplyProgress records that the apply worker got a job or applied a write. It is safe for concurrent use.
func (m *Monitor) NoteApplyProgress() { m.applyProgressAt.Store(int64(m.config.Loop.Now())) }

// NoteApplyDone records that the apply worker has finished its job.
func (m *Monitor) NoteApplyDone() {
	if m.isApplyStalled() {
		m.config.Logger.Warn("applying a write was slow enough to endanger leases", "duration", m.measureApplyStall())
	}
	m.applyProgressAt.Store(0)
}

func (m *Monitor) isApplyStalled() bool { return m.measureApplyStall() >= ApplyTimeout }

func (m *Monitor) measureApplyStall() time.Duration {
	if progressAt := m.applyProgressAt.Load(); progressAt != 0 {
		return m.config.Loop.Now().Sub(mono.Time(progressAt))
	}
	return 0
}
