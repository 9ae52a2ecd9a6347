package backupjob

import (
	"context"
	"maps"
	"path"
	"slices"

	"sunkv/internal/control/backuprepository"
)

// maxMoveCount is the number of consecutive moves that findMovedLayers follows.
const maxMoveCount = 2

// findMovedLayers returns the task's shard with the copies of its layers in a region's destination, or nil. A move rewrites
// only the manifests of its own destination, and a copy of that destination names the same layers.
func (e *execution) findMovedLayers(ctx context.Context) *backuprepository.Shard {
	if len(e.task.Shard.Layers) == 0 {
		return nil
	}
	candidates := []*backuprepository.Shard{e.task.Shard}
	for range maxMoveCount {
		earlierCandidates := candidates
		candidates = nil
		for _, earlier := range earlierCandidates {
			for _, region := range slices.Sorted(maps.Keys(e.request.RegionDestinations)) {
				if region == earlier.Region {
					continue
				}
				moved := earlier.CloneVT()
				moved.Region = region
				for _, layer := range moved.Layers {
					layer.Key = backuprepository.FormatCopyKey(path.Dir(layer.Key), layer.Key, region)
				}
				if repository, err := e.openRepository(region); err == nil && repository.CheckExists(ctx, moved.Layers[0].Key) == nil {
					return moved
				}
				candidates = append(candidates, moved)
			}
		}
	}
	return nil
}
