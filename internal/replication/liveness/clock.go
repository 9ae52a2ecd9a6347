package liveness

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// clockSampleLifetime counts from the heartbeat that a sample answers, so it also bounds the sample's uncertainty.
	clockSampleLifetime = 2 * time.Second
	// maxSymmetricRoundTrip limits the part of a round trip that is assumed to be equal in both directions.
	maxSymmetricRoundTrip = 300 * time.Millisecond
	// maxPreciseRoundTrip is the longest round trip whose sample needs no confirmation by the local wall clock.
	maxPreciseRoundTrip = maxSymmetricRoundTrip + 2*clockTolerance
	// maxInitialSpread is how far apart the clocks of a majority may be and still establish cluster time.
	maxInitialSpread = 2 * time.Second
	// maxSlewRate exceeds the difference between the rates of two monotonic clocks, which are 0.95 to 1.05.
	maxSlewRate = 0.125
	// minLocationCount is the fewest locations of which a majority survives the failure of one.
	minLocationCount = 3
)

// offsetRange bounds a clock's offset, which is its time in Unix nanoseconds less local monotonic time.
type offsetRange struct{ low, high int64 }

func newOffsetRange(offset, uncertainty int64) offsetRange {
	return offsetRange{low: offset - uncertainty, high: offset + uncertainty}
}

func (r offsetRange) shiftBy(change int64) offsetRange {
	return offsetRange{low: r.low + change, high: r.high + change}
}

func (r offsetRange) clampOffset(offset int64) int64 { return min(max(offset, r.low), r.high) }

// admitsOffset reports whether offset is at most clockTolerance outside the range.
func (r offsetRange) admitsOffset(offset int64) bool {
	return time.Duration(r.clampOffset(offset)-offset).Abs() <= clockTolerance
}

// computeMajorityRange returns the highest low and the lowest high that a majority of clockCount clocks supports, unless
// ranges has too few of them. It reorders ranges.
func computeMajorityRange(ranges []offsetRange, clockCount int) (supported offsetRange, hasMajority bool) {
	majority := max(clockCount, len(ranges))/2 + 1 // A removed node or region can still be heard.
	if len(ranges) < majority {
		return offsetRange{}, false
	}
	slices.SortFunc(ranges, func(a, b offsetRange) int { return cmp.Compare(b.low, a.low) })
	supported.low = ranges[majority-1].low
	slices.SortFunc(ranges, func(a, b offsetRange) int { return cmp.Compare(a.high, b.high) })
	supported.high = ranges[majority-1].high
	return supported, true
}

// peerClocks holds the clock readings of a peer's last response. A range is zero if the response lacks it.
type peerClocks struct {
	region                  string
	regionWall, clusterTime offsetRange
	// estimate is clusterTime plus the peer's disagreement.bias. Queueing has widened it by queueDelay.
	estimate   offsetRange
	queueDelay int64
	expiresAt  mono.Time
	isDrifting bool
}

// regionSample is a range that one node of region has reported.
type regionSample struct {
	region string
	offsetRange
}

// clusterClock advances with monotonic time. Wall clocks move it only as far as a majority of all regions requires, in
// each of which a majority of all nodes must agree. A minority therefore cannot move it, whichever nodes this one hears.
type clusterClock struct {
	// offset follows this node's wall clock until isAgreed is set.
	offset    atomic.Int64
	isAgreed  atomic.Bool
	isPrecise bool
	updatedAt mono.Time
	region    regionClock
	drift     driftDetector
	stored    storedTime
	// disagreement is zero until isAgreed is set.
	disagreement disagreement

	// Scratch space of collectRegionRanges.
	samples []regionSample
	ranges  []offsetRange
}

func (c *clusterClock) read(now mono.Time) time.Time {
	return time.Unix(0, int64(now)+c.offset.Load())
}

func (c *clusterClock) adoptOffset(offset int64) {
	c.offset.Store(offset)
	c.isAgreed.Store(true)
}

// collectRegionRanges returns one range for each region that is heard: the one that most of its reports support. own is
// this node's report, or zero. Each group of locations counts as one region. The result is valid until the next call.
func (m *Monitor) collectRegionRanges(now mono.Time, own offsetRange, locations topology.Locations, selectRange func(*peerClocks) offsetRange) []offsetRange {
	c := &m.clock
	c.samples = append(c.samples[:0], regionSample{m.config.Self.Region, own})
	for _, state := range m.peerOrder {
		if clocks := &state.clocks; clocks.region != "" && now < clocks.expiresAt {
			c.samples = append(c.samples, regionSample{clocks.region, selectRange(clocks)})
		}
	}
	c.samples = slices.DeleteFunc(c.samples, func(sample regionSample) bool { return sample.offsetRange == offsetRange{} })
	for _, group := range locations {
		for index, sample := range c.samples {
			if slices.Contains(group, sample.region) {
				c.samples[index].region = group[0]
			}
		}
	}
	slices.SortFunc(c.samples, func(a, b regionSample) int { return cmp.Compare(a.region, b.region) })
	c.ranges = c.ranges[:0]
	regionCount := 0
	for index, sample := range c.samples {
		c.ranges = append(c.ranges, sample.offsetRange)
		if index+1 == len(c.samples) || c.samples[index+1].region != sample.region {
			supported, _ := computeMajorityRange(c.ranges[regionCount:], 0)
			c.ranges = append(c.ranges[:regionCount], supported)
			regionCount++
		}
	}
	return c.ranges
}

func selectWall(clocks *peerClocks) offsetRange { return clocks.regionWall }

// computeWallRange returns the range that a majority of regions requires, and from minLocationCount also one of locations.
func (m *Monitor) computeWallRange(now mono.Time) (wall offsetRange, hasMajority bool) {
	own, regionCount := m.clock.region.wall, m.config.CountRegions()
	wall, hasMajority = computeMajorityRange(m.collectRegionRanges(now, own, nil, selectWall), regionCount)
	if !hasMajority {
		return wall, hasMajority
	}
	locations, locationCount := m.ReadLocations(), regionCount
	for _, group := range locations {
		locationCount -= len(group) - 1
	}
	if len(locations) == 0 || locationCount < minLocationCount {
		return wall, true
	}
	byLocation, hasMajority := computeMajorityRange(m.collectRegionRanges(now, own, locations, selectWall), locationCount)
	return offsetRange{low: min(wall.low, byLocation.low), high: max(wall.high, byLocation.high)}, hasMajority
}

func (m *Monitor) updateClock() {
	c, now := &m.clock, m.config.Loop.Now()
	wallOffset := m.config.Loop.WallTime().UnixNano() - int64(now)
	var wall offsetRange
	hasMajority := false
	// A node that has not joined knows no peer's region, and no count of regions or nodes.
	if slices.ContainsFunc(m.peerOrder, func(state *peerState) bool { return m.config.FindRegion(state.id) != "" }) {
		m.updateRegionClock(wallOffset, now)
		wall, hasMajority = m.computeWallRange(now)
	}
	spread, elapsed := time.Duration(wall.high-wall.low), now.Sub(c.updatedAt)
	isPrecise := hasMajority && spread <= 2*clockTolerance
	switch {
	case c.isAgreed.Load():
		offset := m.correctDrift(now, elapsed)
		if hasMajority {
			offset = wall.clampOffset(offset)
		}
		c.drift.recordCorrection(offset-c.offset.Swap(offset), wallOffset, elapsed, isPrecise)
		m.updateDisagreement(now, elapsed, isPrecise)
		c.storeTime(now)
	case isPrecise, hasMajority && spread <= maxInitialSpread && (wall.admitsOffset(wallOffset) || !m.hasPrecisePeer()):
		c.adoptOffset(wall.clampOffset(wallOffset))
		if !isPrecise {
			m.startDisagreement(now)
		}
	default:
		c.offset.Store(wallOffset)
	}
	c.updatedAt, c.drift.wallOffset = now, wallOffset
	if isPrecise {
		m.markClockPrecise()
	}
}

func (m *Monitor) hasPrecisePeer() bool {
	return slices.ContainsFunc(m.peerOrder, func(state *peerState) bool { return state.hasPreciseTime && state.isResponsive })
}

func (m *Monitor) markClockPrecise() {
	if m.clock.isPrecise {
		return
	}
	m.clock.isPrecise = true
	for _, state := range m.peerOrder {
		if state.hasPreciseTime {
			m.config.Loop.Defer(func() { m.notify(state.id) })
		}
	}
}

// reportClocks adds this node's clock readings to its response to the peer of state.
func (m *Monitor) reportClocks(state *peerState, response *HeartbeatResponse, now mono.Time) {
	if response.WallTimeMs = m.config.Loop.WallTime().UnixMilli(); m.IsClusterTimeAgreed() {
		response.ClusterTimeMs, response.Disagreement = m.clock.read(now).UnixMilli(), m.clock.disagreement.buildMessage()
	}
	response.IsClusterTimePrecise, response.IsDrifting = m.clock.isPrecise, m.clock.drift.isDrifting()
	wallOffset := response.WallTimeMs*int64(time.Millisecond) - int64(now)
	if wall := m.clock.region.wall; wall != (offsetRange{}) {
		response.RegionClock = encodeReading(wall, wallOffset)
	}
	if m.config.FindRegion(state.id) == m.config.Self.Region {
		response.RelayedClocks = m.listRelayedClocks(wallOffset, now)
	}
}

// observeClocks takes the clock readings of a response. Those of a heartbeat could have any age.
func (m *Monitor) observeClocks(state *peerState, response *HeartbeatResponse, now mono.Time) {
	expiresAt := mono.Time(response.SendTime).Add(clockSampleLifetime)
	if now >= expiresAt {
		return
	}
	roundTrip := int64(now.Sub(mono.Time(response.SendTime))) - response.HeldNanoseconds
	readAt := response.SendTime + roundTrip/2
	// Half of the exchange's queueing delay, which may have been in either direction.
	uncertainty := max(roundTrip-int64(min(state.baseRoundTrip, maxSymmetricRoundTrip)), 0) / 2
	wall := newOffsetRange(response.WallTimeMs*int64(time.Millisecond)-readAt, uncertainty)
	state.clocks = peerClocks{
		region: m.config.FindRegion(state.id), regionWall: decodeReading(response.RegionClock, wall), expiresAt: expiresAt, isDrifting: response.IsDrifting,
	}
	if state.clocks.region == m.config.Self.Region {
		m.observeRegionClocks(state.id, wall, response)
	}
	clusterOffset := response.ClusterTimeMs*int64(time.Millisecond) - readAt
	if response.ClusterTimeMs != 0 {
		// Nodes follow each other's cluster time, so any bias would accumulate. This range assumes no symmetry.
		state.clocks.clusterTime = newOffsetRange(clusterOffset, max(roundTrip, 0)/2+int64(clockTolerance))
		state.clocks.estimate = state.clocks.clusterTime.shiftBy(response.Disagreement.GetBiasNs())
		state.clocks.queueDelay = max(roundTrip-int64(state.baseRoundTrip), 0)
	}
	wasAgreed := m.IsClusterTimeAgreed()
	if response.IsClusterTimePrecise && !m.clock.isPrecise || response.ClusterTimeMs != 0 && !m.IsClusterTimeAgreed() {
		m.adoptPeerTime(clusterOffset, uncertainty, time.Duration(roundTrip), response.IsClusterTimePrecise)
	}
	if !m.IsClusterTimeAgreed() {
		m.updateClock()
	}
	if !wasAgreed && m.IsClusterTimeAgreed() && response.Disagreement != nil {
		m.inheritDisagreement(response.Disagreement, state.clocks.clusterTime, now)
	}
}

// adoptPeerTime starts this node's clock from one sample of a peer's cluster time, which does not depend on that peer's
// wall clock. clusterOffset is wrong by up to half of roundTrip, so a slow sample can only confirm the local wall clock.
func (m *Monitor) adoptPeerTime(clusterOffset, uncertainty int64, roundTrip time.Duration, isPeerPrecise bool) {
	ownOffset, isFast := m.clock.offset.Load(), roundTrip <= maxPreciseRoundTrip
	switch {
	case newOffsetRange(clusterOffset, int64(roundTrip)/2).admitsOffset(ownOffset):
		m.clock.adoptOffset(newOffsetRange(clusterOffset, uncertainty).clampOffset(ownOffset))
	case isFast:
		m.clock.adoptOffset(clusterOffset)
	}
	// A distant region never gets a fast sample.
	isSymmetric := roundTrip < slowRoundTrip && newOffsetRange(clusterOffset, 0).admitsOffset(ownOffset)
	if isPeerPrecise && (isFast || isSymmetric) {
		m.markClockPrecise()
	}
}

// ClusterTime returns the time that a majority of regions supports, or this node's wall clock unless
// IsClusterTimeAgreed. It is safe for concurrent use, and can step.
func (m *Monitor) ClusterTime() time.Time { return m.clock.read(m.config.Loop.Now()) }

// ClusterTimeMs returns cluster time in Unix milliseconds for a recent reading of the monotonic clock, or 0 unless
// IsClusterTimeAgreed. During a disagreement, it is the earlier time. Whatever affects data uses this method. It is safe for concurrent use.
func (m *Monitor) ClusterTimeMs(now mono.Time) int64 {
	if !m.IsClusterTimeAgreed() {
		return 0
	}
	return m.clock.read(now.Add(-time.Duration(m.clock.disagreement.behind.Load()))).UnixMilli()
}

// IsClusterTimeAgreed reports whether this node has learned cluster time since it started, from a peer that knows it or
// from the wall clocks of a majority of regions. It is safe for concurrent use.
func (m *Monitor) IsClusterTimeAgreed() bool { return m.clock.isAgreed.Load() }

// IsClusterTimePrecise reports whether a sample without much delay has confirmed the cluster time of node since it started.
// node is this one or a peer. Until then, an error of its wall clock can remain in its cluster time, up to the delay.
func (m *Monitor) IsClusterTimePrecise(node topology.NodeID) bool {
	if node == m.config.Self.ID {
		return m.clock.isPrecise
	}
	state := m.peers[node]
	return state != nil && state.hasPreciseTime
}
