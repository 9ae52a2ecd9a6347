package gossip

import (
	"sync"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/topology"
)

// substituteCache maps a slot owner to the topology.SlotMap of its region without it and without the suspects.
type substituteCache = sync.Map

// FindSubstitute implements topology.Topology.SlotSubstitute.
func (v *View) FindSubstitute(regionName string, slot uint16) topology.NodeID {
	region := v.Regions[regionName]
	owner := region.FindOwner(slot)
	if owner == nil {
		return 0
	}
	slots, ok := v.substitutes.Load(owner)
	if !ok {
		slots = region.ComputeSlots(func(member *clusterstate.Member) bool {
			return member != owner && !v.Suspects[member.NodeID()]
		})
		v.substitutes.Store(owner, slots)
	}
	if position := slots.(topology.SlotMap).Find(slot); position >= 0 {
		return region.ByPosition[position].NodeID()
	}
	return 0
}
