package liveness

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
)

// maxRecoveryDuration is about how long a node needs for the requests and the grants that a long outage has left waiting.
const maxRecoveryDuration = 3 * time.Second

// isolation is a period in which no peer in another region responds, and at least one has fallen silent.
type isolation struct {
	isActive           bool
	startedAt, endedAt mono.Time
	// failedBy is the latest time at which a silent peer in another region can have failed, or 0.
	failedBy mono.Time
}

// updateIsolation derives from the peers' isResponsive whether this node reaches no other region.
func (m *Monitor) updateIsolation() {
	hasResponsivePeer := false
	m.isolation.failedBy = 0
	for _, state := range m.peerOrder {
		if m.config.FindRegion(state.id) != m.config.Self.Region {
			if !state.isResponsive && state.lastResponse != 0 {
				m.isolation.failedBy = max(m.isolation.failedBy, state.lastResponse.Add(HeartbeatInterval))
			}
			hasResponsivePeer = hasResponsivePeer || state.isResponsive
		}
	}
	now, wasActive := m.config.Loop.Now(), m.isolation.isActive
	m.isolation.isActive = m.isolation.failedBy != 0 && !hasResponsivePeer
	if wasActive {
		m.isolation.endedAt = now
		m.recordOutage(now.Sub(m.isolation.startedAt), now)
	} else {
		m.isolation.startedAt = now
	}
}

// IsIsolated reports that this node reaches no other region, so that a peer's silence is not the peer's fault.
func (m *Monitor) IsIsolated() bool { return m.isolation.isActive }

// IsolatedFor returns for how long IsIsolated has been true, or 0.
func (m *Monitor) IsolatedFor() time.Duration {
	if !m.isolation.isActive {
		return 0
	}
	return m.config.Loop.Now().Sub(m.isolation.startedAt)
}

// FindIsolationEnd returns the last time up to now at which IsIsolated was true, or 0.
func (m *Monitor) FindIsolationEnd(now mono.Time) mono.Time {
	if m.isolation.isActive {
		return now
	}
	return m.isolation.endedAt
}

// recordOutage records a pause or an isolation of this node, which has lasted for duration until now.
func (m *Monitor) recordOutage(duration time.Duration, now mono.Time) {
	m.recoveryEnd = max(m.recoveryEnd, now.Add(min(duration, maxRecoveryDuration)))
}

// IsRecovering reports whether this node may be isolated, or still has the backlog of an isolation or a pause.
func (m *Monitor) IsRecovering() bool {
	now := m.config.Loop.Now()
	m.observeLongPause(now)
	return m.isolation.isActive || now < m.recoveryEnd || m.mayBeIsolated()
}

// mayBeIsolated reports whether no other region has answered a heartbeat that was sent after the last failure of a peer.
// When all links fail at once, the peers still fall silent one by one.
func (m *Monitor) mayBeIsolated() bool {
	return m.isolation.failedBy != 0 && !slices.ContainsFunc(m.peerOrder, func(state *peerState) bool {
		return state.answeredAt > m.isolation.failedBy && m.config.FindRegion(state.id) != m.config.Self.Region
	})
}
