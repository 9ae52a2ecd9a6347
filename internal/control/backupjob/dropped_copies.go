package backupjob

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A copy from restore --as has the data of its source, and of that shard's sources. While it exists, an operator can restrict it.
// After its drop, its layers follow the restrictions of all its sources, within the regions that the copy itself allowed.

// listSourceNames returns the sources of all copies in shards.
func listSourceNames(shards ...*backuprepository.Shard) (names []string) {
	for _, saved := range shards {
		for _, name := range saved.GetHeader().GetSourceNames() {
			names = append(names, string(name))
		}
	}
	return names
}

// lookUpSourceRegions adds the allowed regions of each source of the copies in shards to regionsByName, unless that has its name.
func (e *execution) lookUpSourceRegions(ctx context.Context, shards []*backuprepository.Shard, regionsByName map[string][]string) error {
	for _, name := range listSourceNames(shards...) {
		if _, isKnown := regionsByName[name]; isKnown {
			continue
		}
		if err := newBackoff(e.request).retry(ctx, func() error {
			regions, err := e.newOperator(ctx).FindBaseRegions(name)
			if err != nil {
				return fmt.Errorf("look up the allowed regions of shard %q: %s", name, err.Error()) // A catalog's refusal is temporary.
			}
			regionsByName[name] = regions
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// hasRestrictedSource reports whether a source of any copy in dropped may be restricted.
func (e *execution) hasRestrictedSource(ctx context.Context, dropped []*backuprepository.Shard) bool {
	regionsByName := map[string][]string{}
	return e.lookUpSourceRegions(ctx, dropped, regionsByName) != nil ||
		slices.ContainsFunc(listSourceNames(dropped...), func(name string) bool { return len(regionsByName[name]) > 0 })
}

// isDropped reports whether no present shard has the id of earlier, even if one has its name.
func (r *partitionRelocation) isDropped(earlier *backuprepository.Shard) bool {
	return r.shardsByID[earlier.Header.GetOrigin().GetShardId()] == nil && !r.unsavedNames[earlier.Name()]
}

// addCopySources extends sourceRegions by the sources of the dropped copies in earlier.
func (r *partitionRelocation) addCopySources(ctx context.Context, earlier []*backuprepository.Shard) error {
	dropped := slices.DeleteFunc(slices.Clone(earlier), func(saved *backuprepository.Shard) bool { return !r.isDropped(saved) })
	err := r.lookUpSourceRegions(ctx, dropped, r.sourceRegions)
	for _, regions := range r.sourceRegions {
		r.hasRestriction = r.hasRestriction || len(regions) > 0
	}
	return err
}

// findExcludingSource returns the name of the first source of earlier that excludes its destination, or "".
func (r *partitionRelocation) findExcludingSource(earlier *backuprepository.Shard) string {
	for _, name := range listSourceNames(earlier) {
		if regions := r.sourceRegions[name]; len(regions) > 0 && !slices.Contains(regions, earlier.Region) {
			return name
		}
	}
	return ""
}

// applySources returns those of regions, or of all regions if that is empty, that every source of earlier allows. It returns
// regions unchanged unless earlier is a dropped copy.
func (r *partitionRelocation) applySources(earlier *backuprepository.Shard, regions []string) []string {
	if !r.isDropped(earlier) {
		return regions
	}
	for _, name := range listSourceNames(earlier) {
		if len(regions) == 0 {
			regions = r.sourceRegions[name]
		} else if regions = intersectRegions(regions, r.sourceRegions[name]); len(regions) == 0 {
			break
		}
	}
	return regions
}

// findCopyTarget adds the restrictions of the sources of earlier to ownTarget, which is the result of findOwnTarget. If the copy
// and its sources allow no common region, the result is ownTarget, or else has no Region. A copy without allowed regions of its
// own gets the common ones.
func (r *partitionRelocation) findCopyTarget(earlier, ownTarget *backuprepository.Shard) *backuprepository.Shard {
	if ownTarget == nil && r.findExcludingSource(earlier) == "" || !r.isDropped(earlier) || len(r.applySources(earlier, nil)) == 0 && ownTarget != nil {
		return ownTarget
	}
	current := r.findCurrent(earlier)
	header := current.GetHeader()
	commonRegions := r.applySources(earlier, header.GetAllowedRegions())
	if ownTarget == nil || !r.hasSameLineage(current, earlier) {
		commonRegions = intersectRegions(commonRegions, earlier.Header.AllowedRegions)
		header = &backupfile.Header{Origin: &shard.Origin{}, AllowedRegions: earlier.Header.AllowedRegions}
	}
	if len(header.AllowedRegions) == 0 {
		header.AllowedRegions = commonRegions
	}
	if len(commonRegions) == 0 {
		return cmp.Or(ownTarget, &backuprepository.Shard{})
	}
	return &backuprepository.Shard{Header: header, Region: r.selectTargetRegion(commonRegions)}
}

// listCopyingNodes is listTargetNodes within the regions that the sources of moved allow too, if there are any.
func (r *partitionRelocation) listCopyingNodes(ctx context.Context, moved *backuprepository.Shard) ([]topology.NodeID, error) {
	header := moved.Header.CloneVT()
	if regions := r.applySources(moved, header.AllowedRegions); len(regions) > 0 {
		header.AllowedRegions = regions
	}
	return r.listTargetNodes(ctx, &backuprepository.Shard{Header: header})
}
