package gossip

import (
	"maps"
	"slices"
	"time"

	clusterstate "sunkv/internal/control/membership/clusterstate"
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

// computeServingRanges gives a silent node's slots to the nodes that will own them if it is lost.
func (s *Service) computeServingRanges(suspects map[topology.NodeID]bool) []topology.SlotRange {
	var ranges []topology.SlotRange
	if home := s.layout.Regions[s.config.Self.Region]; home != nil {
		slots := home.Slots
		if slices.ContainsFunc(home.Working, func(member *clusterstate.Member) bool { return suspects[member.NodeID()] }) {
			slots = home.ComputeSlots(func(member *clusterstate.Member) bool {
				return clusterstate.IsActive(member) && !suspects[member.NodeID()]
			})
		}
		ranges = make([]topology.SlotRange, len(slots))
		for index, owned := range slots {
			ranges[index] = topology.SlotRange{First: owned.First, Last: owned.Last, Node: home.ByPosition[owned.Position].ToNode()}
		}
	}
	if len(ranges) == 0 {
		return []topology.SlotRange{{Last: topology.SlotCount - 1, Node: s.config.Self}}
	}
	return ranges
}
