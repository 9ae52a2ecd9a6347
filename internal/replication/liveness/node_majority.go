package liveness

import (
	"slices"

	"sunkv/internal/platform/mono"
)

// A region in which half of the nodes are silent has no clock. If that leaves too few regions after a cold start, the
// remaining clocks establish cluster time, provided that they are a majority of all nodes, and of all regions if two
// such halves count as one region.

// clockGroup is a range that contains nodeCount wall clocks of one region, which are at least half of all. It can be zero.
type clockGroup struct {
	offsetRange
	nodeCount int
	// isMajority reports that they are more than half.
	isMajority bool
}

func (r offsetRange) includeRange(other offsetRange) offsetRange {
	return offsetRange{low: min(r.low, other.low), high: max(r.high, other.high)}
}

// newClockGroup combines the ranges of distinct nodes in a region of regionNodeCount nodes.
func newClockGroup(ranges []offsetRange, regionNodeCount int) clockGroup {
	if 2*len(ranges) < regionNodeCount {
		return clockGroup{}
	}
	group := clockGroup{ranges[0], len(ranges), 2*len(ranges) > regionNodeCount}
	for _, other := range ranges {
		group.offsetRange = group.includeRange(other)
	}
	return group
}

// computeNodeMajorityRange is computeMajorityRange for both majorities, from the largest clockGroup of each region.
func (m *Monitor) computeNodeMajorityRange(now mono.Time) (supported offsetRange, hasMajority bool) {
	if m.config.CountNodes == nil {
		return offsetRange{}, false
	}
	groups := map[string]clockGroup{m.config.Self.Region: m.clock.region.group}
	for _, state := range m.peerOrder {
		if clocks := &state.clocks; clocks.region != "" && now < clocks.expiresAt && clocks.group.nodeCount > groups[clocks.region].nodeCount {
			groups[clocks.region] = clocks.group
		}
	}
	var halfRegionRanges, nodeRanges []offsetRange
	nodeCount := m.config.CountNodes()
	for _, group := range groups {
		if group.isMajority {
			halfRegionRanges = append(halfRegionRanges, group.offsetRange)
		}
		if group.nodeCount > 0 {
			halfRegionRanges = append(halfRegionRanges, group.offsetRange)
			nodeRanges = append(nodeRanges, slices.Repeat([]offsetRange{group.offsetRange}, min(group.nodeCount, nodeCount))...)
		}
	}
	requiredHalfCount := 2 * (m.config.CountRegions()/2 + 1)
	byRegions, hasRegionMajority := computeMajorityRange(halfRegionRanges, 2*requiredHalfCount-1)
	byNodes, hasNodeMajority := computeMajorityRange(nodeRanges, nodeCount)
	return byRegions.includeRange(byNodes), hasRegionMajority && hasNodeMajority
}
