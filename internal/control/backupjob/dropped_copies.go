package backupjob

import (
	"context"
	"fmt"
	"slices"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/shard"
)

// A copy from restore --as has the data of its source. While it exists, an operator can restrict it. After its drop, its
// layers follow the restriction of the source, within the regions that the copy itself allowed.

// lookUpSourceRegions adds the allowed regions of the source of each copy in shards to regionsByName, unless that has its name.
func (e *execution) lookUpSourceRegions(ctx context.Context, shards []*backuprepository.Shard, regionsByName map[string][]string) error {
	for _, saved := range shards {
		name := string(saved.SourceName)
		if _, isKnown := regionsByName[name]; isKnown || name == "" {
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

// hasRestrictedSource reports whether the source of any copy in dropped may be restricted.
func (e *execution) hasRestrictedSource(ctx context.Context, dropped []*backuprepository.Shard) bool {
	regionsByName := map[string][]string{}
	return e.lookUpSourceRegions(ctx, dropped, regionsByName) != nil ||
		slices.ContainsFunc(dropped, func(saved *backuprepository.Shard) bool { return len(regionsByName[string(saved.SourceName)]) > 0 })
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

// findSourceTarget returns nil unless earlier is a dropped copy whose source excludes its destination. The result has the
// regions of the source. Its Region is one that the copy allows too, or empty if there is none.
func (r *partitionRelocation) findSourceTarget(earlier *backuprepository.Shard) *backuprepository.Shard {
	regions := r.sourceRegions[string(earlier.SourceName)]
	if len(regions) == 0 || slices.Contains(regions, earlier.Region) || !r.isDropped(earlier) {
		return nil
	}
	commonRegions := intersectRegions(intersectRegions(regions, earlier.Header.AllowedRegions), r.findCurrent(earlier).GetHeader().GetAllowedRegions())
	target := &backuprepository.Shard{Header: &backupfile.Header{Origin: &shard.Origin{}, AllowedRegions: regions}}
	if len(commonRegions) > 0 {
		target.Region = r.selectTargetRegion(commonRegions)
	}
	return target
}
