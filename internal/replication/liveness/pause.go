package liveness

import "sunkv/internal/platform/mono"

// FindPauseEnd returns when this node last resumed from a pause of at least SilenceTimeout, or 0.
func (m *Monitor) FindPauseEnd(now mono.Time) mono.Time {
	m.observeLongPause(now)
	return m.resumedAt
}

// observePause postpones the end of each node lease by the time in which this node could not receive its renewal. Keeping
// a node lease longer is always safe. Otherwise a pause of several nodes would start an election in each of their shards.
// A node lease is postponed once per renewal, so repeated pauses cannot keep it in force.
func (m *Monitor) observePause(now mono.Time) {
	// While the loop runs, the heartbeat timer keeps this interval below SilenceTimeout.
	pause := now.Sub(m.observedAt)
	if m.observedAt = max(m.observedAt, now); pause < SilenceTimeout {
		return
	}
	m.recordPause(pause, now)
	m.recordOutage(pause, now)
	for _, pendingSince := range []*mono.Time{&m.logPendingSince, &m.detectorPendingSince} {
		if *pendingSince != 0 {
			*pendingSince = min(pendingSince.Add(pause), now)
		}
	}
	// The apply worker was paused too. If it has reported progress meanwhile, that value stays.
	if progressAt := m.applyProgressAt.Load(); progressAt != 0 {
		m.applyProgressAt.CompareAndSwap(progressAt, min(progressAt+int64(pause), int64(now)))
	}
	for _, state := range m.peerOrder {
		// The same holds for a peer's silence, which would stop the appends to its followers until they are resynced.
		if state.silenceStart == state.lastResponse {
			state.silenceStart = now
		}
		for _, issuedLease := range state.issuedLeases {
			if issuedLease.postponedUntil <= issuedLease.until {
				issuedLease.postponedUntil = min(issuedLease.until.Add(pause), now.Add(NodeLeaseDuration))
			}
		}
	}
}

// observeLongPause is observePause for a getter, which partitions call concurrently. It still races after a pause.
func (m *Monitor) observeLongPause(now mono.Time) {
	if now.Sub(m.observedAt) >= SilenceTimeout {
		m.observePause(now)
	}
}
