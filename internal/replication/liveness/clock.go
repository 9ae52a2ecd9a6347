package liveness

import (
	"slices"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
)

const (
	// minClockRegionCount is the number of regions whose median outvotes one wrong clock.
	minClockRegionCount = 3
	clockSampleLifetime = 2 * time.Second
)

type clockSample struct {
	offset   int64
	received mono.Time
}

// clusterClock derives cluster time from the wall clocks of the regions.
type clusterClock struct {
	// offset is cluster time in Unix nanoseconds, less monotonic time.
	offset   atomic.Int64
	isAgreed atomic.Bool
	samples  map[string]clockSample
}

func (c *clusterClock) initialize(clock mono.Clock) {
	c.samples = make(map[string]clockSample)
	c.offset.Store(clock.WallTime().UnixNano() - int64(clock.Now()))
}

func (c *clusterClock) read(now mono.Time) time.Time {
	return time.Unix(0, int64(now)+c.offset.Load())
}

func (c *clusterClock) observe(region string, now mono.Time, wallTime time.Time) {
	if region != "" {
		c.samples[region] = clockSample{offset: wallTime.UnixNano() - int64(now), received: now}
	}
}

// update adopts the median. With too few regions, cluster time keeps advancing by monotonic time.
func (c *clusterClock) update(ownRegion string, now mono.Time, wallTime time.Time) {
	c.observe(ownRegion, now, wallTime)
	var offsets []int64
	for _, sample := range c.samples {
		if now.Sub(sample.received) < clockSampleLifetime {
			offsets = append(offsets, sample.offset)
		}
	}
	hasEnoughRegions := len(offsets) >= minClockRegionCount
	if hasEnoughRegions || len(offsets) > 1 && !c.isAgreed.Load() {
		slices.Sort(offsets)
		// The lower median, because a late clock delays an expiry and an early one destroys data.
		c.offset.Store(offsets[(len(offsets)-1)/2])
		c.isAgreed.Store(hasEnoughRegions)
	}
}

// ClusterTimeAt returns ClusterTime for a recent reading of the monotonic clock. It is safe for concurrent use.
func (m *Monitor) ClusterTimeAt(now mono.Time) time.Time { return m.clock.read(now) }

// IsClusterTimeAgreed reports whether three regions have contributed to ClusterTime since this node started. Until
// then it is the earliest wall clock seen. It is safe for concurrent use.
func (m *Monitor) IsClusterTimeAgreed() bool { return m.clock.isAgreed.Load() }
