package membership

import (
	"slices"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/topology"
)

// ListSlotHolders returns the sorted nodes that own one of the slots first to last, or may still hold replicas of one.
// It is safe for concurrent use.
func (s *Service) ListSlotHolders(first, last uint16) (nodes []topology.NodeID) {
	for _, region := range s.gossip.View().Regions {
		visitHeldSlots(region, func(holder *clusterstate.Member, heldFirst, heldLast uint16) {
			if heldFirst <= last && first <= heldLast {
				nodes = append(nodes, holder.NodeID())
			}
		})
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// ListHeldSlots returns the ranges of which this node is a holder. It is safe for concurrent use.
func (s *Service) ListHeldSlots() (ranges []topology.SlotRange) {
	if region := s.gossip.View().Regions[s.config.Self.Region]; region != nil {
		visitHeldSlots(region, func(holder *clusterstate.Member, first, last uint16) {
			if holder.NodeID() == s.config.Self.ID {
				ranges = append(ranges, topology.SlotRange{First: first, Last: last, Node: s.config.Self})
			}
		})
	}
	return ranges
}

func visitHeldSlots(region *clusterstate.Region, visit func(holder *clusterstate.Member, first, last uint16)) {
	for _, owned := range region.Slots {
		visit(region.ByPosition[owned.Position], owned.First, owned.Last)
	}
	for _, member := range region.ByPosition {
		for _, span := range slices.Concat(member.GetEarlierSlots(), member.GetClaimedSlots()) {
			visit(member, uint16(span.First), uint16(span.Last))
		}
	}
}
