package backupjob

import (
	"context"
	"maps"
	"path"
	"slices"

	"sunkv/internal/control/backuprepository"
)

// A move rewrites only the manifests of its own destination. A copy of that destination names the same
// layers, so it looks for their copies.

// maxLaterMoveCount is the number of consecutive moves that locateLayer follows.
const maxLaterMoveCount = 8

// openMovedLayers returns a Repository with all layers of the task's shard, or nil if one is missing or none has moved.
func (e *execution) openMovedLayers(ctx context.Context) *backuprepository.Repository {
	locations, hasMoved := map[string]backuprepository.ObjectLocation{}, false
	for _, layer := range e.task.Shard.Layers {
		location, exists := e.locateLayer(ctx, layer.Key)
		if !exists {
			return nil
		}
		locations[layer.Key], hasMoved = location, hasMoved || location.Key != layer.Key
	}
	if repository, err := e.openRepository(""); err == nil && hasMoved {
		return repository.WithMovedLayers(locations)
	}
	return nil
}

// locateLayer finds the layer key of the task's shard, or else its copy in a region's destination.
func (e *execution) locateLayer(ctx context.Context, key string) (backuprepository.ObjectLocation, bool) {
	findObject := func(region, key string) (backuprepository.ObjectLocation, bool) {
		repository, err := e.openRepository(region)
		return backuprepository.ObjectLocation{Repository: repository, Key: key}, err == nil && repository.CheckExists(ctx, key) == nil
	}
	location, exists := findObject(e.task.Shard.Region, key)
	for moveCount := 1; !exists && moveCount <= backuprepository.FindMoveCount(key)+maxLaterMoveCount; moveCount++ {
		for _, region := range slices.Sorted(maps.Keys(e.request.RegionDestinations)) {
			if location, exists = findObject(region, backuprepository.FormatCopyKey(path.Dir(key), key, region, moveCount)); exists {
				break
			}
		}
	}
	return location, exists
}

// formatCopyKey returns the key of the layer key after its move to the destination of region.
func (e *execution) formatCopyKey(key, region string) string {
	return backuprepository.FormatCopyKey(e.formatDirectory(), key, region, backuprepository.FindMoveCount(key)+1)
}
