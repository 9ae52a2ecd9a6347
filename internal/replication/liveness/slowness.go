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
	// A pause counts as repeated if it is longer than the run before it. It marks the node for pauseRepeatInterval.
	pauseRepeatInterval = 500 * time.Millisecond
	// A node's leaders step down once it has been slow for other voters for minImpairment, which is about when its node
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
	unhealthyNodes                                        []uint64
	// sentUnhealthyNodes is the last list of this node that unhealthyPacer has let through to the peer.
	sentUnhealthyNodes []uint64
	unhealthyPacer     ListPacer
	// laggingSince is when isLaggingFor became true, or 0. isLagging follows after minImpairment.
	laggingSince mono.Time
	isLagging    bool
	// wasImpaired and wasDegraded are what observers were last told.
	wasImpaired, wasDegraded bool
	// The peer counts as impaired until impairedUntil, unless it answers in time. Its counts vary as its own peers fall silent.
	impairedUntil mono.Time
}

// regionCounts counts the regions in which a peer of one node is slow or silent.
type regionCounts struct{ slow, silent uint32 }

// isMuchSlowerThan counts the silent regions too, as far as they exceed those of other.
func (c regionCounts) isMuchSlowerThan(other regionCounts) bool {
	return c.slow > 0 && c.slow+max(c.silent, other.silent)-other.silent >= 2*max(other.slow, 1)
}

func (s *slowness) recordHeartbeat(heartbeat *Heartbeat) {
	if s.regionCounts = (regionCounts{heartbeat.SlowRegionCount, heartbeat.SilentRegionCount}); !heartbeat.OmitsUnhealthyNodes {
		s.unhealthyNodes = heartbeat.UnhealthyNodes
	}
	s.isPausingRepeatedly, s.needsThisNode, s.reportsImpairment = heartbeat.IsPausingRepeatedly, heartbeat.NeedsReceiver, heartbeat.IsImpaired
}

// reportSlowness adds this node's speed to its heartbeat for the peer of state.
func (m *Monitor) reportSlowness(state *peerState, heartbeat *Heartbeat, now mono.Time) {
	counts := m.countRegions(now)
	heartbeat.SlowRegionCount, heartbeat.SilentRegionCount = counts.slow, counts.silent
	heartbeat.IsPausingRepeatedly, heartbeat.NeedsReceiver, heartbeat.IsImpaired = m.isPausingRepeatedly(now), m.mayNeedForQuorum(state.id), m.isImpaired
	isDue := len(m.unhealthyNodes) == 0 || state.unhealthyPacer.IsDue(now, !slices.Equal(m.unhealthyNodes, state.sentUnhealthyNodes))
	if heartbeat.OmitsUnhealthyNodes = !isDue; isDue {
		const nodeIDBytes = 8
		heartbeat.UnhealthyNodes, state.sentUnhealthyNodes = m.unhealthyNodes, m.unhealthyNodes
		state.unhealthyPacer.RecordSend(now, nodeIDBytes*len(m.unhealthyNodes))
	}
}

// updateSlowness derives isSlow from roundTrip, and reports whether the peer has ceased to be slow.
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
	return m.pauseCount > 1 && m.wasJustPaused(now)
}

// recordPause counts a pause of this node that has ended at now.
func (m *Monitor) recordPause(pause time.Duration, now mono.Time) {
	if runDuration := now.Sub(m.resumedAt) - pause; runDuration >= min(pause, NodeLeaseDuration) {
		m.pauseCount = 0
	}
	m.pauseCount, m.resumedAt = m.pauseCount+1, now
}

// withholdsRenewal reports whether this node is too slow to keep the node lease of the peer of state. If that peer may need
// it for a quorum, the lease lapses only once in a series of pauses. A leader's release cannot replace that: after a long
// silence, the peer drops the first shard messages of each resumption.
func (m *Monitor) withholdsRenewal(state *peerState, now mono.Time) bool {
	return m.awaitsSlownessVerdict(state) || m.isSlowerThan(state, now) && (!state.needsThisNode || m.pauseCount == 2 && m.wasJustPaused(now) && m.mayReachThirdRegion(state))
}

// awaitsSlownessVerdict reports whether a silence of the peer of state has ended with a late response, while a second region
// is silent and a third answers in time. A leader then probably has no quorum, and each renewal before isSlow is decided
// would bind the peer for another NodeLeaseDuration. If all links are congested, no region answers in time.
func (m *Monitor) awaitsSlownessVerdict(state *peerState) bool {
	return state.slowSince != 0 && state.slowSince == state.responsiveSince && !state.isSlow && m.mayNeedForQuorum(state.id) &&
		m.hasThirdRegion(m.listPeerRegions(func(other *peerState) bool { return other.isResponsive && other.slowSince == 0 }), state.id)
}

// mayReachThirdRegion reports whether the peer of state may have a quorum without this node, which watches all members of its shards.
func (m *Monitor) mayReachThirdRegion(state *peerState) bool {
	regions := m.listPeerRegions(func(other *peerState) bool { return other.watchCount > 0 && !m.IsUnhealthyFor(state.id, other.id) })
	return m.hasThirdRegion(regions, state.id)
}

// hasThirdRegion reports whether regions has a region other than those of node and of this node.
func (m *Monitor) hasThirdRegion(regions []string, node topology.NodeID) bool {
	return slices.ContainsFunc(regions, func(region string) bool { return region != m.config.Self.Region && region != m.config.FindRegion(node) })
}

// classifyRegions does not wait for slowDuration, so that nodes which become slow together learn that of each other first.
func (m *Monitor) classifyRegions() {
	isSlow := func(state *peerState) bool { return state.slowSince != 0 && state.isResponsive }
	isSilent := func(state *peerState) bool { return state.watchCount > 0 && m.SilentFor(state.id) > 0 }
	m.slowRegionCount = uint32(len(m.listPeerRegions(isSlow)))
	m.silentRegions = m.listPeerRegions(isSilent)
	m.unhealthyNodes = nil // Peers share the last list as their sentUnhealthyNodes.
	for _, state := range m.peerOrder {
		if isSlow(state) || isSilent(state) {
			m.unhealthyNodes = append(m.unhealthyNodes, uint64(state.id))
		}
	}
}

// compareWithPeers derives isImpaired and each isLagging from the result of classifyRegions, and reports changes to the observers.
func (m *Monitor) compareWithPeers(now mono.Time) {
	minDuration := minImpairment
	if m.isPausingRepeatedly(now) {
		minDuration = SilenceTimeout
	}
	m.isImpaired = slices.ContainsFunc(m.peerOrder, func(state *peerState) bool { return state.isResponsive && m.isSlowerThan(state, now) })
	for _, state := range m.peerOrder {
		if state.laggingSince = cmp.Or(state.laggingSince, now); !m.isLaggingFor(state, now) {
			state.laggingSince = 0
		}
		wasLagging := state.isLagging
		state.isLagging = state.laggingSince != 0 && now.Sub(state.laggingSince) >= minDuration
		if m.updateImpairment(state) || state.isLagging != wasLagging {
			m.notify(state.id)
		}
	}
}

// isLaggingFor reports whether the exchange with the peer of state is slow, unless that peer was just paused.
func (m *Monitor) isLaggingFor(state *peerState, now mono.Time) bool {
	return (state.isSlow || m.isPausingRepeatedly(now)) && state.regionCounts.slow != pausedRegionCount
}

// updateImpairment reports whether IsImpaired or IsDegraded has changed for the peer of state.
func (m *Monitor) updateImpairment(state *peerState) (isChanged bool) {
	if now := m.config.Loop.Now(); m.isMuchSlowerPeer(state, now) {
		state.impairedUntil = now.Add(NodeLeaseDuration)
	}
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
	return m.hasThirdRegion(m.silentRegions, node)
}

func (m *Monitor) countRegions(now mono.Time) regionCounts {
	counts := regionCounts{slow: m.slowRegionCount, silent: uint32(len(m.silentRegions))}
	m.observePause(now)
	if m.wasJustPaused(now) {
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
	now := m.config.Loop.Now()
	return m.isMuchSlowerPeer(state, now) || now < state.impairedUntil && (state.slowSince != 0 || !state.isResponsive)
}

func (m *Monitor) isMuchSlowerPeer(state *peerState, now mono.Time) bool {
	// The report of a new peer arrives long before this node's own measurement.
	isSlow := state.isSlow || state.isPausingRepeatedly || state.reportsImpairment && (state.slowSince != 0 || !state.isResponsive)
	return isSlow && state.regionCounts.isMuchSlowerThan(m.countRegions(now))
}

// IsDegraded is IsImpaired for a peer that no quorum can depend on. Its delayed renewals are refused.
func (m *Monitor) IsDegraded(node topology.NodeID) bool {
	return node != m.config.Self.ID && m.IsImpaired(node) && !m.mayNeedForQuorum(node)
}

// CanTakeOver reports whether the exchange with node has persistently been slow, although node reaches all partners in time.
func (m *Monitor) CanTakeOver(node topology.NodeID, partners ...topology.NodeID) bool {
	state := m.peers[node]
	return state != nil && state.isResponsive && state.isLagging &&
		!slices.ContainsFunc(partners, func(partner topology.NodeID) bool { return m.IsUnhealthyFor(node, partner) })
}

// IsUnhealthyFor reports whether observer, which is this node or a peer, finds node silent or slow.
func (m *Monitor) IsUnhealthyFor(observer, node topology.NodeID) bool {
	if state := m.peers[observer]; state != nil {
		return slices.Contains(state.unhealthyNodes, uint64(node))
	}
	return observer == m.config.Self.ID && slices.Contains(m.unhealthyNodes, uint64(node))
}

// MayBeLagging is false unless CanTakeOver can be true for some node. It needs no lookup.
func (m *Monitor) MayBeLagging(now mono.Time) bool {
	return m.slowRegionCount > 0 || m.isPausingRepeatedly(now)
}
