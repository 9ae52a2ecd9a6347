package liveness

import (
	"cmp"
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
	// A node's leaders step down once it has been slower than other voters for minImpairment, which is about when its node
	// leases would end. A third pause in a row has the same effect.
	minImpairment = NodeLeaseDuration - HeartbeatInterval
	// pausedRegionCount is Heartbeat.SlowRegionCount for that long after a pause.
	pausedRegionCount = math.MaxInt16
)

// slowness describes the speed of one peer.
type slowness struct {
	// slowSince is 0 while the peer answers in time.
	slowSince mono.Time
	isSlow    bool
	// These are from the peer's last heartbeat.
	regionCounts                                          regionCounts
	isPausingRepeatedly, needsThisNode, reportsImpairment bool
	silentNodes                                           []uint64
	// fasterSince is when the peer became much faster than this node, or 0. isPersistentlyFaster follows after a delay.
	fasterSince          mono.Time
	isPersistentlyFaster bool
	// wasImpaired and wasDegraded are what observers were last told.
	wasImpaired, wasDegraded bool
}

// regionCounts counts the regions in which a peer of one node is slow or silent.
type regionCounts struct{ slow, silent uint32 }

// isMuchSlowerThan counts the silent regions too, as far as they exceed those of other.
func (c regionCounts) isMuchSlowerThan(other regionCounts) bool {
	return c.slow > 0 && c.slow+max(c.silent, other.silent)-other.silent >= 2*max(other.slow, 1)
}

func (s *slowness) recordHeartbeat(heartbeat *Heartbeat) {
	s.regionCounts, s.silentNodes = regionCounts{heartbeat.SlowRegionCount, heartbeat.SilentRegionCount}, heartbeat.SilentNodes
	s.isPausingRepeatedly, s.needsThisNode, s.reportsImpairment = heartbeat.IsPausingRepeatedly, heartbeat.NeedsReceiver, heartbeat.IsImpaired
}

// reportSlowness adds this node's speed to its heartbeat for the peer of state.
func (m *Monitor) reportSlowness(state *peerState, heartbeat *Heartbeat, now mono.Time) {
	counts := m.countRegions(now)
	heartbeat.SlowRegionCount, heartbeat.SilentRegionCount = counts.slow, counts.silent
	heartbeat.IsPausingRepeatedly, heartbeat.NeedsReceiver, heartbeat.IsImpaired = m.isPausingRepeatedly(now), m.mayNeedForQuorum(state.id), m.isImpaired
	if state.regionCounts.slow > 0 {
		heartbeat.SilentNodes = m.silentNodes
	}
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
	m.silentNodes = m.silentNodes[:0]
	m.silentRegions = m.listPeerRegions(func(state *peerState) bool {
		isSilent := state.watchCount > 0 && m.SilentFor(state.id) > 0
		if isSilent {
			m.silentNodes = append(m.silentNodes, uint64(state.id))
		}
		return isSilent
	})
}

// compareWithPeers follows classifyRegions.
func (m *Monitor) compareWithPeers(now mono.Time) {
	minDuration := minImpairment
	if m.isPausingRepeatedly(now) {
		minDuration = SilenceTimeout
	}
	m.isImpaired = slices.ContainsFunc(m.peerOrder, func(state *peerState) bool { return state.isResponsive && m.isSlowerThan(state, now) })
	for _, state := range m.peerOrder {
		if state.fasterSince = cmp.Or(state.fasterSince, now); !m.isSlowerThan(state, now) {
			state.fasterSince = 0
		}
		wasFaster := state.isPersistentlyFaster
		state.isPersistentlyFaster = state.fasterSince != 0 && now.Sub(state.fasterSince) >= minDuration
		if m.updateImpairment(state) || state.isPersistentlyFaster != wasFaster {
			m.notify(state.id)
		}
	}
}

// updateImpairment reports whether IsImpaired or IsDegraded has changed for the peer of state.
func (m *Monitor) updateImpairment(state *peerState) (isChanged bool) {
	isImpaired, isDegraded := m.IsImpaired(state.id), m.IsDegraded(state.id)
	isChanged = isImpaired != state.wasImpaired || isDegraded != state.wasDegraded
	state.wasImpaired, state.wasDegraded = isImpaired, isDegraded
	return isChanged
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

func (m *Monitor) countRegions(now mono.Time) regionCounts {
	counts := regionCounts{slow: m.slowRegionCount, silent: uint32(len(m.silentRegions))}
	if m.observePause(now); m.wasJustPaused(now) {
		counts.slow = pausedRegionCount
	}
	return counts
}

// isSlowerThan reports whether this node is slow for the peer of state, and the cause is at this node.
func (m *Monitor) isSlowerThan(state *peerState, now mono.Time) bool {
	return m.countRegions(now).isMuchSlowerThan(state.regionCounts) && (state.isSlow || m.isPausingRepeatedly(now))
}

// IsImpaired reports whether node is slow, and the cause is at node. That can be this node. Observers are told of changes.
func (m *Monitor) IsImpaired(node topology.NodeID) bool {
	state := m.peers[node]
	if state == nil {
		return node == m.config.Self.ID && m.isImpaired
	}
	// The report of a new peer arrives long before this node's own measurement.
	isSlow := state.isSlow || state.isPausingRepeatedly || state.reportsImpairment && (state.slowSince != 0 || !state.isResponsive)
	return isSlow && state.regionCounts.isMuchSlowerThan(m.countRegions(m.config.Loop.Now()))
}

// IsDegraded is IsImpaired for a peer that no quorum can depend on. Its delayed renewals are refused.
func (m *Monitor) IsDegraded(node topology.NodeID) bool {
	return node != m.config.Self.ID && m.IsImpaired(node) && !m.mayNeedForQuorum(node)
}

// CanTakeOver reports whether node has persistently been much faster than this one, and hears all other nodes of partners.
func (m *Monitor) CanTakeOver(node topology.NodeID, partners []topology.NodeID) bool {
	state := m.peers[node]
	return state != nil && state.isResponsive && state.isPersistentlyFaster && (!state.needsThisNode || len(state.silentNodes) > 0) &&
		!slices.ContainsFunc(partners, func(partner topology.NodeID) bool { return slices.Contains(state.silentNodes, uint64(partner)) })
}
