package liveness

import "sunkv/internal/platform/mono"

// observePause postpones the end of each node lease by the time in which this node could not receive its renewal. Keeping
// a node lease longer is always safe. Otherwise a pause of several nodes would start an election in each of their shards.
// A node lease is postponed once per renewal, so repeated pauses cannot keep it in force.
func (m *Monitor) observePause(now mono.Time) {
	// While the loop runs, the heartbeat timer keeps this interval below SilenceTimeout.
	pause := now.Sub(m.observedAt)
	if m.observedAt = max(m.observedAt, now); pause < SilenceTimeout {
		return
	}
	// The apply worker was paused too. If it has reported progress meanwhile, that value stays.
	if progressAt := m.applyProgressAt.Load(); progressAt != 0 {
		m.applyProgressAt.CompareAndSwap(progressAt, min(progressAt+int64(pause), int64(now)))
	}
	for _, state := range m.peerOrder {
		for _, issuedLease := range state.issuedLeases {
			if issuedLease.postponedUntil <= issuedLease.until {
				issuedLease.postponedUntil = min(issuedLease.until.Add(pause), now.Add(NodeLeaseDuration))
			}
		}
	}
}
