package backupjob

import (
	"context"
	"fmt"
	"slices"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/shard"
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

// findSourceTarget returns nil unless earlier is a dropped copy with a source that excludes its destination. The result has the
// regions of that source. Its Region is one that the copy and all its sources allow, or empty if there is none.
func (r *partitionRelocation) findSourceTarget(earlier *backuprepository.Shard) *backuprepository.Shard {
	regions := r.sourceRegions[r.findExcludingSource(earlier)]
	if len(regions) == 0 || !r.isDropped(earlier) {
		return nil
	}
	commonRegions := intersectRegions(intersectRegions(regions, earlier.Header.AllowedRegions), r.findCurrent(earlier).GetHeader().GetAllowedRegions())
	for _, name := range listSourceNames(earlier) {
		commonRegions = intersectRegions(commonRegions, r.sourceRegions[name])
	}
	target := &backuprepository.Shard{Header: &backupfile.Header{Origin: &shard.Origin{}, AllowedRegions: regions}}
	if len(commonRegions) > 0 {
		target.Region = r.selectTargetRegion(commonRegions)
	}
	return target
}
