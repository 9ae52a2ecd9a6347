package liveness

import (
	"math"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// A node that is delayed, or paused again and again, still renews its node leases but cannot serve within a client's
// deadline. It therefore lets them lapse at each peer that is much healthier (rule 16). If all nodes are slow, nothing changes.

const (
	// A peer is slow once a round trip has taken slowRoundTrip, and none has been below SilenceTimeout for slowDuration.
	// A forwarded write takes two round trips.
	slowRoundTrip = 750 * time.Millisecond
	slowDuration  = 500 * time.Millisecond
	// A pause counts as repeated if the node has run for less than pauseRepeatInterval since the last one.
	pauseRepeatInterval = 500 * time.Millisecond
	// pausedRegionCount is Heartbeat.SlowRegionCount for that long after a pause.
	pausedRegionCount = math.MaxInt16
)

// slowness describes the speed of one peer.
type slowness struct {
	// slowSince is 0 while the peer answers in time.
	slowSince mono.Time
	isSlow    bool
	// These are from the peer's last heartbeat.
	slowRegionCount                    uint32
	isPausingRepeatedly, needsThisNode bool
}

// updateSlowness follows a new round trip, and reports whether the peer has ceased to be slow.
func (s *peerState) updateSlowness(now mono.Time) (hasRecovered bool) {
	if s.roundTrip < SilenceTimeout {
		s.slowSince = 0
	} else if s.roundTrip >= slowRoundTrip && s.slowSince == 0 {
		s.slowSince = now
	}
	wasSlow := s.isSlow
	s.isSlow = s.slowSince != 0 && now.Sub(s.slowSince) >= slowDuration
	return wasSlow && !s.isSlow
}

// IsSlow reports whether the responses of node persistently take too long for a lease. Observers are told when that ends.
func (m *Monitor) IsSlow(node topology.NodeID) bool {
	state := m.peers[node]
	return state != nil && state.isSlow
}

func (m *Monitor) wasJustPaused(now mono.Time) bool {
	return m.resumedAt != 0 && now.Sub(m.resumedAt) < pauseRepeatInterval
}

func (m *Monitor) isPausingRepeatedly(now mono.Time) bool {
	return m.isPauseRepeated && m.wasJustPaused(now)
}

// classifyRegions does not wait for slowDuration, so that nodes which become slow together learn that of each other first.
func (m *Monitor) classifyRegions() {
	m.slowRegionCount = uint32(len(m.listPeerRegions(func(state *peerState) bool { return state.slowSince != 0 && state.isResponsive })))
	m.silentRegions = m.listPeerRegions(func(state *peerState) bool { return state.watchCount > 0 && m.SilentFor(state.id) > 0 })
}

func (m *Monitor) listPeerRegions(matches func(*peerState) bool) (regions []string) {
	for _, state := range m.peerOrder {
		if !matches(state) {
			continue
		}
		if region := m.config.FindRegion(state.id); !slices.Contains(regions, region) {
			regions = append(regions, region)
		}
	}
	return regions
}

// mayNeedForQuorum reports whether node and this one may be the last two voters of a shard. If node has the longer log,
// no other leader can be elected.
func (m *Monitor) mayNeedForQuorum(node topology.NodeID) bool {
	return slices.ContainsFunc(m.silentRegions, func(region string) bool { return region != m.config.Self.Region && region != m.config.FindRegion(node) })
}

// findSlowRegionCount returns Heartbeat.SlowRegionCount.
func (m *Monitor) findSlowRegionCount(now mono.Time) uint32 {
	if m.observePause(now); m.wasJustPaused(now) {
		return pausedRegionCount
	}
	return m.slowRegionCount
}

// isSlowerThan reports whether this node is slow for the peer of state, and the cause is at this node.
func (m *Monitor) isSlowerThan(state *peerState, now mono.Time) bool {
	return isMuchSlower(m.findSlowRegionCount(now), state.slowRegionCount) && (state.isSlow || m.isPausingRepeatedly(now)) && !state.needsThisNode
}

// IsDegraded reports whether node is slow for this one, and the cause is at node. Its delayed renewals are then refused.
func (m *Monitor) IsDegraded(node topology.NodeID) bool {
	state := m.peers[node]
	return state != nil && (state.isSlow || state.isPausingRepeatedly) && !m.mayNeedForQuorum(node) &&
		isMuchSlower(state.slowRegionCount, m.findSlowRegionCount(m.config.Loop.Now()))
}

func isMuchSlower(slowRegionCount, otherCount uint32) bool {
	return slowRegionCount >= 2*max(otherCount, 1)
}
