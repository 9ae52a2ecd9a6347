package gossip

import (
	"maps"
	"time"
)

// recentExchangeAge is the age up to which an exchange shows that a neighbor is connected.
const recentExchangeAge = idleGossipInterval + 5*time.Second

// findRegions returns the regions that have this node, or a neighbor that matches.
func (s *Service) findRegions(matches func(*neighbor) bool) map[string]bool {
	regions := map[string]bool{s.config.Self.Region: true}
	for _, n := range s.gossip.neighbors {
		if member := s.layout.State.FindMember(n.id); matches(n) && member != nil {
			regions[member.Region] = true
		}
	}
	return regions
}

// CountRegionsWithoutLaterState counts the regions in which a recent exchange with a neighbor that still responds has shown no later State than this node's.
func (s *Service) CountRegionsWithoutLaterState() int {
	return len(s.findRegions(func(n *neighbor) bool {
		isRecent := n.lastExchange != 0 && s.config.Loop.Now().Sub(n.lastExchange) < recentExchangeAge
		return isRecent && s.config.Liveness.SilentFor(n.id) == 0 && n.version <= s.layout.State.Version
	}))
}

// PollRegionsWithVersion counts the regions in which most nodes respond, and one is known to have the State of version.
// It asks the other neighbors again. It returns 0 until half of this node's neighbors in its own region, itself included, have that
// State, because a few nodes that are cut off together suspect only their neighbors.
func (s *Service) PollRegionsWithVersion(version uint64) int {
	localCount, informedLocalCount := 1, 1
	regions := s.findRegions(func(n *neighbor) bool {
		if n.version < version && !n.isCalling {
			n.isVersionDue = true
		}
		member := s.layout.State.FindMember(n.id)
		if member != nil && member.Region == s.config.Self.Region {
			if localCount++; n.version >= version {
				informedLocalCount++
			}
		}
		return n.version >= version
	})
	if 2*informedLocalCount < localCount {
		return 0
	}
	maps.DeleteFunc(regions, func(name string, _ bool) bool { return !s.View().hearsMostNodes(name) })
	return len(regions)
}

// hearsMostNodes is stricter than a region's health, which stays live on both sides of an even split.
func (v *View) hearsMostNodes(regionName string) bool {
	region, responsiveCount := v.Regions[regionName], 0
	if region == nil {
		return false
	}
	for _, member := range region.Working {
		if !v.Suspects[member.NodeID()] {
			responsiveCount++
		}
	}
	return 2*responsiveCount > len(region.Working)
}
