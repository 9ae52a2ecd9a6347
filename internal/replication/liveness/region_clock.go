package liveness

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// A node hears as few as one node of each other region, so each node reports what most wall clocks of its own region
// read. In a large region it hears only some of those. Its peers there relay the ones that contradict cluster time,
// since no other can move it. While all clocks are right, nothing is relayed.

const (
	// wallSampleLifetime lets a sample cross a region at one relay per HeartbeatInterval.
	wallSampleLifetime = 4 * time.Second
	// clockTolerance is the difference up to which two clocks count as equal.
	clockTolerance = 50 * time.Millisecond
)

// wallSample is a reading of the wall clock of another node in this node's region.
type wallSample struct {
	node topology.NodeID
	offsetRange
	expiresAt mono.Time
}

// regionClock combines the wall clocks of this node's region.
type regionClock struct {
	// samples is sorted by node.
	samples []wallSample
	// wall is the range that a majority of all nodes of the region supports, or zero.
	wall offsetRange
	// Scratch space of updateRegionClock.
	ranges []offsetRange
}

// storeSample keeps the newest sample of each node.
func (c *regionClock) storeSample(sample wallSample) {
	index, found := slices.BinarySearchFunc(c.samples, sample, func(a, b wallSample) int { return cmp.Compare(a.node, b.node) })
	if !found {
		c.samples = slices.Insert(c.samples, index, sample)
	} else if sample.expiresAt > c.samples[index].expiresAt {
		c.samples[index] = sample
	}
}

// observeRegionClocks takes a response of sender, a node of this region whose own wall clock is within wall.
func (m *Monitor) observeRegionClocks(sender topology.NodeID, wall offsetRange, response *HeartbeatResponse) {
	c, sendTime := &m.clock.region, mono.Time(response.SendTime)
	c.storeSample(wallSample{sender, wall, sendTime.Add(wallSampleLifetime)})
	for _, reading := range response.RelayedClocks {
		if node := topology.NodeID(reading.NodeId); node != m.config.Self.ID {
			c.storeSample(wallSample{node, decodeReading(reading, wall), sendTime.Add(time.Duration(reading.LifetimeMs) * time.Millisecond)})
		}
	}
}

// updateRegionClock computes regionClock.wall. wallOffset is that of this node's wall clock.
func (m *Monitor) updateRegionClock(wallOffset int64, now mono.Time) {
	c := &m.clock.region
	c.samples = slices.DeleteFunc(c.samples, func(sample wallSample) bool { return now >= sample.expiresAt })
	c.ranges = append(c.ranges[:0], newOffsetRange(wallOffset, 0))
	for _, sample := range c.samples {
		c.ranges = append(c.ranges, sample.offsetRange)
	}
	nodeCount := 1
	if m.config.CountRegionNodes != nil {
		nodeCount = m.config.CountRegionNodes()
	}
	var hasMajority bool
	if c.wall, hasMajority = computeMajorityRange(c.ranges, nodeCount); !hasMajority && m.clock.isWallClockConfirmed(wallOffset, now) {
		c.wall = newOffsetRange(wallOffset, 0)
	}
}

// listRelayedClocks returns the samples that contradict cluster time, or all of them unless IsClusterTimeAgreed.
func (m *Monitor) listRelayedClocks(wallOffset int64, now mono.Time) (readings []*ClockReading) {
	tolerated := newOffsetRange(m.clock.offset.Load(), int64(clockTolerance))
	for _, sample := range m.clock.region.samples {
		if !m.IsClusterTimeAgreed() || sample.low > tolerated.high || sample.high < tolerated.low {
			reading := encodeReading(sample.offsetRange, wallOffset)
			reading.NodeId, reading.LifetimeMs = uint64(sample.node), sample.expiresAt.Sub(now).Milliseconds()
			readings = append(readings, reading)
		}
	}
	return readings
}

func encodeReading(offsets offsetRange, wallOffset int64) *ClockReading {
	return &ClockReading{LowUs: time.Duration(offsets.low - wallOffset).Microseconds(), HighUs: time.Duration(offsets.high - wallOffset).Microseconds()}
}

// decodeReading returns zero if reading is nil. senderWall bounds the wall clock of the response's sender.
func decodeReading(reading *ClockReading, senderWall offsetRange) offsetRange {
	if reading == nil {
		return offsetRange{}
	}
	return offsetRange{low: senderWall.low + reading.LowUs*int64(time.Microsecond), high: senderWall.high + reading.HighUs*int64(time.Microsecond)}
}
