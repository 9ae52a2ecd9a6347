package liveness

import (
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// stableDuration is how long a peer must answer in time for its next silence or delay to count as the first.
	stableDuration = 5 * time.Second
	// minUnstablePeerCount is how many unstable peers indicate congestion, if they are also an eighth of all.
	minUnstablePeerCount = 3
)

// stability records the changes between a peer's timely answers and its silence or delay.
type stability struct {
	// healthySince is 0 while the peer is silent or slow.
	healthySince          mono.Time
	hasFailed, isFlapping bool
}

// updateStability records whether isResponsive and isSlow show a new failure or a recovery.
func (s *peerState) updateStability(now mono.Time) {
	switch isHealthy := s.isResponsive && !s.isSlow; {
	case isHealthy && s.healthySince == 0:
		s.healthySince = now
	case !isHealthy && s.healthySince != 0:
		s.stability = stability{hasFailed: true, isFlapping: s.hasFailed && now.Sub(s.healthySince) < stableDuration}
	}
}

// IsFlapping reports whether node was silent or slow twice within stableDuration, and has not been healthy for that long since.
func (m *Monitor) IsFlapping(node topology.NodeID, now mono.Time) bool {
	state := m.peers[node]
	return state != nil && state.isFlapping && (state.healthySince == 0 || now.Sub(state.healthySince) < stableDuration)
}

// updateInstability counts the peers that answer, but are slow or have failed within stableDuration. A crashed peer is not among them.
func (m *Monitor) updateInstability(now mono.Time) {
	unstableCount := 0
	for _, state := range m.peerOrder {
		if state.isResponsive && state.hasFailed && (state.healthySince == 0 || now.Sub(state.healthySince) < stableDuration) {
			unstableCount++
		}
	}
	if unstableCount >= max(minUnstablePeerCount, len(m.peerOrder)/8) {
		m.unstableUntil = now.Add(NodeLeaseDuration)
	}
}

// HasUnstablePeers reports whether so many peers have recently been slow or silent that a short silence indicates no failure.
func (m *Monitor) HasUnstablePeers() bool { return m.config.Loop.Now() < m.unstableUntil }
