package liveness

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
)

const (
	// clockSampleLifetime counts from the heartbeat that a sample answers, so it also bounds the error of a delayed sample.
	clockSampleLifetime = 2 * time.Second
	// maxInitialSpread is how far apart the clocks of a bare majority may be and still establish cluster time.
	maxInitialSpread = 2 * time.Second
)

// clockSample is a reading of one node's wall clock. An offset is a time in Unix nanoseconds less local monotonic time.
type clockSample struct {
	region    string
	offset    int64
	expiresAt mono.Time
}

// clusterClock advances with monotonic time, and moves only as far as a majority of all regions requires. A minority
// therefore cannot move it, whichever regions this node hears.
type clusterClock struct {
	// offset follows this node's wall clock until isAgreed is set.
	offset   atomic.Int64
	isAgreed atomic.Bool

	// Scratch space of updateClock. lows and highs hold the lower and the upper median of each region's nodes.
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
		c.lows, c.highs = append(c.lows, c.samples[(start+end-1)/2].offset), append(c.highs, c.samples[(start+end)/2].offset)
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
	case c.isAgreed.Load():
		c.offset.Store(min(max(c.offset.Load(), earliest), latest))
	case latest-earliest <= int64(maxInitialSpread):
		c.adoptOffset(earliest)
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
	readAt := int64(now) - response.HeldNanoseconds - int64(state.baseRoundTrip/2)
	state.clockSample = clockSample{region: m.config.FindRegion(state.id), offset: response.WallTimeMs*int64(time.Millisecond) - readAt, expiresAt: expiresAt}
	if m.IsClusterTimeAgreed() {
		return
	}
	// The peer's cluster time does not depend on its own wall clock, so one peer suffices.
	if response.ClusterTimeMs != 0 {
		m.clock.adoptOffset(response.ClusterTimeMs*int64(time.Millisecond) - readAt)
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
