package membership

import (
	"fmt"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/topology"
)

// AddRegion lets nodes join the region with this name. It succeeds if the region exists.
func (s *Service) AddRegion(name string, done func(error)) {
	s.submitUpdate(func(e *clusterstate.Editor) error { return e.AddRegion(name) }, done)
}

// RemoveRegion removes a region that has no nodes.
func (s *Service) RemoveRegion(name string, done func(error)) {
	// The edit runs again after an unconfirmed write, which may have removed the region.
	hasExisted := false
	s.submitUpdate(func(e *clusterstate.Editor) error {
		if hasExisted = hasExisted || slices.Contains(e.Next.Regions, name); !hasExisted {
			return fmt.Errorf("%w: unknown region %.80q: the regions are %q", clusterstate.ErrInvalid, name, e.Next.Regions)
		}
		return e.RemoveRegion(name)
	}, done)
}

// planLocations returns an edit that stores the measured locations, or nil if they are up to date.
func (s *Service) planLocations() func(*clusterstate.Editor) error {
	if s.gossip.MeasureLocations().Equal(s.layout.MeasuredLocations) {
		return nil
	}
	return func(e *clusterstate.Editor) error {
		locations := s.gossip.MeasureLocations()
		s.config.Logger.Warn("recording the groups of colocated regions", "groups", locations)
		e.SetMeasuredLocations(locations)
		return nil
	}
}

// AcceptsRegion reports whether a node may join region. It is safe for concurrent use.
func (s *Service) AcceptsRegion(region string) bool {
	return s.gossip.View().State.ValidateNodeRegion(region) == nil
}

// ListRegions returns all regions, including those without nodes. It is safe for concurrent use.
func (s *Service) ListRegions() (list adminapi.RegionList) {
	view := s.gossip.View()
	for _, name := range view.DeclaredRegions {
		colocated := slices.DeleteFunc(slices.Clone(view.RegionNames), func(other string) bool { return other == name || !view.Locations.AreColocated(name, other) })
		list.Regions = append(list.Regions, adminapi.Region{Name: name, NodeCount: len(topology.ListRegionNodes(s, name)), ColocatedRegions: colocated})
	}
	return list
}
