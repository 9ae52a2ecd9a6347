package liveness

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
)

const (
	// clockSampleLifetime counts from the heartbeat that a sample answers, so it also bounds the sample's uncertainty.
	clockSampleLifetime = 2 * time.Second
	// maxSymmetricRoundTrip limits the part of a round trip that is assumed to be equal in both directions.
	maxSymmetricRoundTrip = 300 * time.Millisecond
	// maxInitialSpread is how far apart the clocks of a bare majority may be and still establish cluster time.
	maxInitialSpread = 2 * time.Second
)

// clockSample is a reading of one node's wall clock. An offset is a time in Unix nanoseconds less local monotonic time.
type clockSample struct {
	region string
	offset int64
	// uncertainty is half of the exchange's queueing delay, which may have been in either direction.
	uncertainty int64
	expiresAt   mono.Time
}

// clusterClock advances with monotonic time, and moves only as far as a majority of all regions requires. A minority
// therefore cannot move it, whichever regions this node hears.
type clusterClock struct {
	// offset follows this node's wall clock until isAgreed is set.
	offset   atomic.Int64
	isAgreed atomic.Bool

	// Scratch space of updateClock. lows and highs hold the bounds that most of each region's nodes support.
	samples     []clockSample
	lows, highs []int64
}

func (c *clusterClock) read(now mono.Time) time.Time {
	return time.Unix(0, int64(now)+c.offset.Load())
}

func (c *clusterClock) adoptOffset(offset int64) {
	c.offset.Store(offset)
	c.isAgreed.Store(true)
}

func (c *clusterClock) clampOffset(earliest, latest int64) {
	c.adoptOffset(min(max(c.offset.Load(), earliest), latest))
}

// computeRegionOffsets fills lows and highs from samples, in ascending order.
func (c *clusterClock) computeRegionOffsets() {
	slices.SortFunc(c.samples, func(a, b clockSample) int {
		return cmp.Or(cmp.Compare(a.region, b.region), cmp.Compare(a.offset, b.offset))
	})
	c.lows, c.highs = c.lows[:0], c.highs[:0]
	for start, end := 0, 0; start < len(c.samples); start = end {
		for end < len(c.samples) && c.samples[end].region == c.samples[start].region {
			end++
		}
		low, high := int64(math.MaxInt64), int64(math.MinInt64)
		for _, sample := range c.samples[(start+end-1)/2 : end] {
			low = min(low, sample.offset-sample.uncertainty)
		}
		for _, sample := range c.samples[start : (start+end)/2+1] {
			high = max(high, sample.offset+sample.uncertainty)
		}
		c.lows, c.highs = append(c.lows, low), append(c.highs, high)
	}
	slices.Sort(c.lows)
	slices.Sort(c.highs)
}

// applySamples corrects the clock of a cluster of regionCount regions.
func (c *clusterClock) applySamples(regionCount int) {
	c.computeRegionOffsets()
	heardCount := len(c.lows)
	regionCount = max(regionCount, heardCount) // A removed region can still be a peer.
	majority := regionCount/2 + 1
	if heardCount < majority {
		return
	}
	// A majority reads earliest or more, and a majority reads latest or less.
	earliest, latest := c.lows[heardCount-majority], c.highs[majority-1]
	canOutvoteMinority := heardCount > 2*(regionCount-majority)
	switch {
	case c.isAgreed.Load(), latest-earliest <= int64(maxInitialSpread):
		c.clampOffset(earliest, latest)
	case canOutvoteMinority:
		c.adoptOffset(c.lows[(heardCount-1)/2])
	}
}

func (m *Monitor) updateClock() {
	c, now := &m.clock, m.config.Loop.Now()
	c.samples = append(c.samples[:0], clockSample{region: m.config.Self.Region, offset: m.config.Loop.WallTime().UnixNano() - int64(now)})
	if !c.isAgreed.Load() {
		c.offset.Store(c.samples[0].offset)
	}
	for _, state := range m.peerOrder {
		if sample := state.clockSample; sample.region != "" && now < sample.expiresAt {
			c.samples = append(c.samples, sample)
		}
	}
	// A node that has not joined knows no peer's region, and no region count.
	if len(c.samples) > 1 {
		c.applySamples(m.config.CountRegions())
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
	uncertainty := max(roundTrip-int64(min(state.baseRoundTrip, maxSymmetricRoundTrip)), 0) / 2
	state.clockSample = clockSample{
		region: m.config.FindRegion(state.id), offset: response.WallTimeMs*int64(time.Millisecond) - readAt, uncertainty: uncertainty, expiresAt: expiresAt,
	}
	if m.IsClusterTimeAgreed() {
		return
	}
	// The peer's cluster time does not depend on its own wall clock, so one peer suffices.
	if response.ClusterTimeMs != 0 {
		offset := response.ClusterTimeMs*int64(time.Millisecond) - readAt
		if ownOffset := m.clock.offset.Load(); ownOffset < offset-roundTrip || ownOffset > offset+roundTrip {
			uncertainty = 0 // This node's wall clock is wrong, so the middle is the best estimate.
		}
		m.clock.clampOffset(offset-uncertainty, offset+uncertainty)
	}
	m.updateClock()
}

// ClusterTime returns the time that a majority of regions supports, or this node's wall clock unless
// IsClusterTimeAgreed. It is safe for concurrent use, and can step.
func (m *Monitor) ClusterTime() time.Time { return m.clock.read(m.config.Loop.Now()) }

// ClusterTimeMs returns cluster time in Unix milliseconds for a recent reading of the monotonic clock, or 0 unless
// IsClusterTimeAgreed. Whatever affects data uses this method. It is safe for concurrent use.
func (m *Monitor) ClusterTimeMs(now mono.Time) int64 {
	if !m.IsClusterTimeAgreed() {
		return 0
	}
	return m.clock.read(now).UnixMilli()
}

// IsClusterTimeAgreed reports whether this node has learned cluster time since it started, from a peer that knows it or
// from the wall clocks of a majority of regions. It is safe for concurrent use.
func (m *Monitor) IsClusterTimeAgreed() bool { return m.clock.isAgreed.Load() }
