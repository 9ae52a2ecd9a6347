package clusterstate

import (
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/topology"
)

var separatorRemover = strings.NewReplacer("-", "", "_", "", ".", "")

// foldRegionName returns the same result for names that differ only in case, hyphens, underscores and dots.
func foldRegionName(name string) string { return separatorRemover.Replace(strings.ToLower(name)) }

// requireDistinctName returns an ErrInvalid if name is another spelling of one of regions.
func requireDistinctName(name string, regions []string) error {
	folded := foldRegionName(name)
	for _, region := range regions {
		if region != name && foldRegionName(region) == folded {
			return fmt.Errorf("%w: the region name %q differs from %q only in case or spacing: the regions are %q", ErrInvalid, name, region, regions)
		}
	}
	return nil
}

// listRegions returns State.Regions, or for a State from before data format 5 the regions of its listed members.
func (s *State) listRegions() []string {
	if len(s.Regions) > 0 {
		return s.Regions
	}
	return s.listPopulatedRegions()
}

// listPopulatedRegions returns the sorted regions that have a listed member.
func (s *State) listPopulatedRegions() (regions []string) {
	for _, member := range s.Members {
		if !member.IsUnlisted() && !slices.Contains(regions, member.Region) {
			regions = append(regions, member.Region)
		}
	}
	slices.Sort(regions)
	return regions
}

// ValidateNodeRegion returns an ErrInvalid unless a node may join region.
func (s *State) ValidateNodeRegion(region string) error {
	populated, regions := s.listPopulatedRegions(), s.listRegions()
	if slices.Contains(populated, region) {
		return nil
	}
	if slices.Contains(regions, region) {
		// A cluster from before data format 5 can have two spellings. Once one has no nodes, it gets none again.
		return requireDistinctName(region, populated)
	}
	if err := requireDistinctName(region, regions); err != nil {
		return err
	}
	return fmt.Errorf("%w: unknown region %q: the regions are %q: correct --region, or create the region with sunkv region add", ErrInvalid, region, regions)
}

// AddRegion lets nodes join the region with this name. It changes nothing if the region exists.
func (e *Editor) AddRegion(name string) error {
	index, exists := slices.BinarySearch(e.Next.Regions, name)
	if exists {
		return e.Next.ValidateNodeRegion(name)
	}
	if err := topology.ValidateName("the region name", name); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := requireDistinctName(name, e.Next.Regions); err != nil {
		return err
	}
	if len(e.Next.Regions) >= topology.MaxRegionCount {
		return fmt.Errorf("%w: cannot add region %q, because the cluster has the maximum of %d", ErrInvalid, name, topology.MaxRegionCount)
	}
	e.Next.Regions = slices.Insert(slices.Clone(e.Next.Regions), index, name)
	return nil
}

// RemoveRegion undoes AddRegion for a region without listed members. It changes nothing if the region does not exist.
func (e *Editor) RemoveRegion(name string) error {
	for _, member := range e.Next.Members {
		if member.Region == name && !member.IsUnlisted() {
			return fmt.Errorf("%w: region %q has nodes, such as %q: first remove them with sunkv node remove", ErrInvalid, name, member.Name)
		}
	}
	e.Next.Regions = slices.DeleteFunc(slices.Clone(e.Next.Regions), func(region string) bool { return region == name })
	return nil
}

// SetMeasuredLocations replaces State.MeasuredLocations.
func (e *Editor) SetMeasuredLocations(locations topology.Locations) {
	e.Next.MeasuredLocations = nil
	for _, regions := range locations {
		e.Next.MeasuredLocations = append(e.Next.MeasuredLocations, &Location{Regions: regions})
	}
}

// indexRegions fills in DeclaredRegions and the locations of RegionNames.
func (l *Layout) indexRegions() {
	var stored topology.Locations
	for _, location := range l.State.MeasuredLocations {
		stored = append(stored, location.Regions)
	}
	foldedNames := make(map[string]string)
	for _, name := range l.RegionNames {
		foldedNames[name] = foldRegionName(name)
	}
	l.DeclaredRegions, l.MeasuredLocations = l.State.listRegions(), topology.GroupRegions(l.RegionNames, stored.AreColocated)
	l.Locations = topology.GroupRegions(l.RegionNames, func(a, b string) bool { return foldedNames[a] == foldedNames[b] || stored.AreColocated(a, b) })
}
