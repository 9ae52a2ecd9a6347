package gossip

import (
	"maps"
	"slices"
	"time"

	clusterstate "sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// UnknownRoundTrip stands in for a round trip that was never measured. It is long, so that such a region is chosen last.
const UnknownRoundTrip = 400 * time.Millisecond

// View is an immutable snapshot of what a node knows, which other goroutines read without a lock.
type View struct {
	*clusterstate.Layout
	Suspects      map[topology.NodeID]bool
	RegionHealth  map[string]topology.Health
	ServingRanges []topology.SlotRange
	BrokenPaths   []topology.BrokenPath
	// SuspectSince holds when each of Suspects became one.
	SuspectSince map[topology.NodeID]mono.Time
	// ProvisionalLocations is the second result of topology.Topology.Locations.
	ProvisionalLocations topology.Locations
	// HasRoundTrips stays set once every live region has reported its round trips.
	HasRoundTrips bool
	// HasNoResponsivePeer is set if some node is suspect, and no peer responds. Suspects then lacks the nodes that are not peers.
	HasNoResponsivePeer bool
	// Sequence increases with each View.
	Sequence uint64

	roundTrips  map[regionPair]time.Duration
	substitutes substituteCache
}

type regionPair struct{ from, to string }

// RoundTrip returns the round trip between two regions, which is 0 within one.
func (v *View) RoundTrip(from, to string) time.Duration {
	if from == to {
		return 0
	}
	forward, backward := v.roundTrips[regionPair{from, to}], v.roundTrips[regionPair{to, from}]
	switch {
	case forward > 0 && backward > 0:
		return min(forward, backward)
	case forward > 0 || backward > 0:
		return forward + backward
	}
	return UnknownRoundTrip
}

// publishView replaces the view if it changed.
func (s *Service) publishView() {
	previous := s.view.Load()
	next := &View{Layout: s.layout, Suspects: s.findSuspects(), RegionHealth: make(map[string]topology.Health)}
	for name, r := range s.layout.Regions {
		next.RegionHealth[name] = assessHealth(r, next.Suspects)
	}
	next.roundTrips, next.BrokenPaths = maps.Clone(s.roundTrips.matrix), s.health.brokenPaths
	next.HasRoundTrips = previous != nil && previous.HasRoundTrips || s.isMatrixComplete(next.RegionHealth)
	next.HasNoResponsivePeer = len(next.Suspects) > 0 && !slices.ContainsFunc(s.config.Liveness.Peers(), s.config.Liveness.IsResponsive)
	isSameHealth := previous != nil && previous.Layout == next.Layout && maps.Equal(previous.Suspects, next.Suspects) &&
		slices.Equal(previous.BrokenPaths, next.BrokenPaths) && previous.HasNoResponsivePeer == next.HasNoResponsivePeer
	if isSameHealth && previous.HasRoundTrips == next.HasRoundTrips && maps.Equal(previous.roundTrips, next.roundTrips) {
		return
	}
	next.ServingRanges = s.computeServingRanges(next.Suspects)
	next.ProvisionalLocations = s.estimateLocations(next)
	next.SuspectSince = make(map[topology.NodeID]mono.Time)
	for id := range next.Suspects {
		if next.SuspectSince[id] = s.config.Loop.Now(); previous != nil && previous.Suspects[id] {
			next.SuspectSince[id] = previous.SuspectSince[id]
		}
	}
	if previous != nil {
		next.Sequence = previous.Sequence + 1
	}
	s.view.Store(next)
}

func assessHealth(r *clusterstate.Region, suspects map[topology.NodeID]bool) topology.Health {
	silentCount := 0
	for _, member := range r.Working {
		if suspects[member.NodeID()] {
			silentCount++
		}
	}
	switch {
	case len(r.Working) == 0:
		return topology.Lost
	case 2*silentCount > len(r.Working):
		return topology.Suspect
	case len(r.Slots) == 0:
		return topology.Draining
	}
	return topology.Live
}

// computeServingRanges gives this node the slots that no other serves.
func (s *Service) computeServingRanges(suspects map[topology.NodeID]bool) []topology.SlotRange {
	const selfPosition = topology.MaxPositionCount
	home, slots := s.layout.Regions[s.config.Self.Region], topology.SlotMap{{Last: topology.SlotCount - 1, Position: selfPosition}}
	if home != nil {
		slots = slots.Overlay(home.ComputeServingSlots(suspects))
	}
	ranges := make([]topology.SlotRange, len(slots))
	for index, served := range slots {
		if ranges[index] = (topology.SlotRange{First: served.First, Last: served.Last, Node: s.config.Self}); served.Position != selfPosition {
			ranges[index].Node = home.ByPosition[served.Position].ToNode()
		}
	}
	return ranges
}
