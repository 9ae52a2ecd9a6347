package cluster

import (
	"slices"
	"sync"

	"sunkv/internal/topology"
)

// observedSlotMap is the region's slot map, and the one before its last change.
type observedSlotMap struct{ ranges, previousRanges []topology.SlotRange }

type slotMapObserver struct {
	mutex   sync.Mutex
	current observedSlotMap
}

func (v *View) observeSlotMap() observedSlotMap {
	observer := &v.slotMapObserver
	observer.mutex.Lock()
	defer observer.mutex.Unlock()
	if ranges := v.config.Topology.ServingRanges(); !slices.Equal(ranges, observer.current.ranges) {
		observer.current = observedSlotMap{ranges: ranges, previousRanges: observer.current.ranges}
	}
	return observer.current
}

func hasSeveralNodes(ranges []topology.SlotRange) bool {
	return slices.ContainsFunc(ranges, func(served topology.SlotRange) bool { return served.Node.ID != ranges[0].Node.ID })
}

// isIsolated reports whether this node hears neither the other nodes of its region nor another region.
func (v *View) isIsolated(current observedSlotMap) bool {
	if v.config.HasNoResponsivePeer != nil && v.config.HasNoResponsivePeer() && !hasSeveralNodes(current.ranges) {
		// A node watches too few nodes of a large region to find that suspect.
		return hasSeveralNodes(current.previousRanges)
	}
	clusterView := v.config.Topology
	return hasSeveralNodes(current.previousRanges) &&
		!slices.ContainsFunc(current.ranges, func(served topology.SlotRange) bool { return served.Node.ID != clusterView.Self().ID }) &&
		!slices.ContainsFunc(clusterView.Regions(), func(region string) bool {
			return region != clusterView.Self().Region && clusterView.RegionHealth(region) == topology.Live
		})
}

// listExactRanges is listServingRanges for a client. An isolated node has all slots in its own map, and would become
// the client's only node. It names the nodes that it has heard last instead.
func (v *View) listExactRanges() []topology.SlotRange {
	current, self := v.observeSlotMap(), v.config.Topology.Self().ID
	if !v.isIsolated(current) {
		return v.listServingRanges()
	}
	ranges := slices.Clone(current.previousRanges)
	others := slices.DeleteFunc(listServingNodes(ranges), func(node topology.Node) bool { return node.ID == self })
	for index := range ranges {
		if ranges[index].Node.ID == self {
			ranges[index].Node = others[index%len(others)]
		}
	}
	return ranges
}
