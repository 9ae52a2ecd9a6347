package backupjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"sunkv/internal/control/backuprepository"
	"sunkv/internal/platform/objectstore"
	"sunkv/internal/topology"
)

// partitionRelocation moves the layers of one partition's restricted shards.
type partitionRelocation struct {
	*execution
	// shardsByID and shardsByName hold the shards that the job's own backup has saved. shardsByName also has those of addDroppedShards.
	shardsByID   map[uint64]*backuprepository.Shard
	shardsByName map[string]*backuprepository.Shard
	// listedNames holds the names in the job's own backup, and those that addDroppedShards has looked up.
	listedNames map[string]bool
	// unsavedNames holds the names whose shards have failed in the job's own backup.
	unsavedNames map[string]bool
	// sourceRegions holds the allowed regions of the sources of dropped copies, by name.
	sourceRegions map[string][]string
	// hasRestriction reports that any of shardsByName or sourceRegions is restricted.
	hasRestriction bool
	// isAncestor holds the id of a present shard together with that of each of its ancestors in the manifests so far.
	isAncestor map[[2]uint64]bool
	// verifiedKeys holds the keys of the copies that this task has compared with their layers.
	verifiedKeys sync.Map
	// failedNames holds the shards that have a warning. They cost no second retry timeout in an earlier manifest.
	failedNames map[string]bool
	// foreignWarnings holds those of warnOfForeignLayers.
	foreignWarnings map[string]bool
}

// relocatePartition sets Totals.ShardCount to 1 if the partition has a restricted shard.
func (e *execution) relocatePartition(ctx context.Context) error {
	shards, err := e.readSelectedShards(ctx)
	if err != nil {
		return err
	}
	r := &partitionRelocation{
		execution: e, shardsByID: map[uint64]*backuprepository.Shard{}, shardsByName: map[string]*backuprepository.Shard{}, failedNames: map[string]bool{},
		foreignWarnings: map[string]bool{}, listedNames: map[string]bool{}, isAncestor: map[[2]uint64]bool{}, sourceRegions: map[string][]string{},
		unsavedNames: map[string]bool{},
	}
	for _, saved := range shards {
		if r.listedNames[saved.Name()] = true; saved.Error == "" {
			r.shardsByID[saved.Header.Origin.ShardId], r.shardsByName[saved.Name()] = saved, saved
			r.hasRestriction = r.hasRestriction || saved.Region != ""
		} else {
			r.unsavedNames[saved.Name()] = true
		}
	}
	for _, manifest := range e.task.RetainedManifests {
		// An unreadable manifest is no reason for a warning in a partition without restrictions.
		if err := r.relocateManifest(ctx, manifest); isPermanent(err) && !r.hasRestriction {
			continue
		} else if isPermanent(err) {
			e.recordWarnings(fmt.Sprintf("the manifest %s may name layers outside their allowed regions: %v", manifest.Key, err))
		} else if err != nil {
			return err
		}
	}
	if r.hasRestriction {
		e.addTotals(&backuprepository.Totals{ShardCount: 1})
	}
	return nil
}

// findCurrent returns the present state of the shard earlier, or nil. Another id under the same name is usually that of a successor.
func (r *partitionRelocation) findCurrent(earlier *backuprepository.Shard) *backuprepository.Shard {
	return cmp.Or(r.shardsByID[earlier.Header.GetOrigin().GetShardId()], r.shardsByName[earlier.Name()], r.shardsByName[topology.FindBaseName(earlier.Name())])
}

// hasSameLineage reports whether earlier is a state of current, or of a known ancestor of it.
func (r *partitionRelocation) hasSameLineage(current, earlier *backuprepository.Shard) bool {
	ids := [2]uint64{current.Header.Origin.ShardId, earlier.Header.GetOrigin().GetShardId()}
	return ids[0] == ids[1] || r.isAncestor[ids]
}

// addAncestors extends isAncestor by the shards of one manifest. The manifests come newest first, from the job's own on.
func (r *partitionRelocation) addAncestors(shards []*backuprepository.Shard) {
	for _, earlier := range shards {
		if current := r.findCurrent(earlier); current.GetRegion() != "" && r.hasSameLineage(current, earlier) {
			for _, id := range earlier.AncestorIds {
				r.isAncestor[[2]uint64{current.Header.Origin.ShardId, id}] = true
			}
		}
	}
}

// findTarget returns the allowed regions and the destination to which the layers of earlier must move, or nil.
func (r *partitionRelocation) findTarget(earlier *backuprepository.Shard) *backuprepository.Shard {
	if len(earlier.Layers) == 0 {
		return nil
	}
	return r.findCopyTarget(earlier, r.findOwnTarget(earlier))
}

// findOwnTarget is findCurrent if the result is restricted and excludes the destination of earlier, and otherwise nil.
func (r *partitionRelocation) findOwnTarget(earlier *backuprepository.Shard) *backuprepository.Shard {
	current := r.findCurrent(earlier)
	if current.GetRegion() == "" || slices.Contains(current.Header.AllowedRegions, earlier.Region) {
		return nil
	}
	// Another shard of the same name moves only within its own regions.
	commonRegions := intersectRegions(current.Header.AllowedRegions, earlier.Header.AllowedRegions)
	if r.hasSameLineage(current, earlier) || len(commonRegions) == 0 || slices.Contains(commonRegions, current.Region) {
		return current
	}
	return &backuprepository.Shard{Header: current.Header, Region: r.selectTargetRegion(commonRegions)}
}

// intersectRegions returns those of regions that otherRegions allows, which allows all if it is empty.
func intersectRegions(regions, otherRegions []string) []string {
	return slices.DeleteFunc(slices.Clone(regions), func(region string) bool { return len(otherRegions) > 0 && !slices.Contains(otherRegions, region) })
}

// relocateManifest rewrites the manifest once the copies of its layers are verified.
func (r *partitionRelocation) relocateManifest(ctx context.Context, stored *RetainedManifest) error {
	manifest := &backuprepository.Manifest{}
	repository, err := openRepository(r.request, "", stored.Fingerprint)
	if err == nil {
		err = repository.ReadMessage(ctx, stored.Key, manifest)
	}
	if err == nil {
		err = r.addDroppedShards(ctx, manifest.Shards)
	}
	if err == nil {
		err = r.addCopySources(ctx, manifest.Shards)
	}
	if err != nil {
		return err
	}
	r.addAncestors(manifest.Shards)
	misplaced := slices.DeleteFunc(slices.Clone(manifest.Shards), func(earlier *backuprepository.Shard) bool {
		return r.findTarget(earlier) == nil || r.failedNames[earlier.Name()]
	})
	if err := r.warnOfForeignLayers(ctx, repository, misplaced); err != nil {
		return err
	}
	failures := r.runShards(ctx, misplaced, func(earlier *backuprepository.Shard, attemptIndex int) error {
		return r.relocateShard(ctx, earlier, attemptIndex)
	})
	for earlier, err := range failures {
		// A missing layer need not be part of an earlier backup.
		r.failedNames[earlier.Name()] = !isPermanent(err)
		r.recordWarnings(fmt.Sprintf("shard %q keeps layers outside its allowed regions, in the backup %s: %v", earlier.Name(), backuprepository.FindWriterID(stored.Key), err))
	}
	if len(failures) == len(misplaced) || ctx.Err() != nil {
		return ctx.Err()
	}
	if err := r.requireUnreadBackups(ctx, repository, func(id string) bool { return id == backuprepository.FindWriterID(stored.Key) }); err != nil {
		return err
	}
	if _, err := r.requireRunningJob(ctx); err != nil {
		return err
	}
	return repository.WriteMessage(ctx, stored.Key, manifest)
}

// warnOfForeignLayers names the directories from which no move deletes, because they belong to another URL.
func (r *partitionRelocation) warnOfForeignLayers(ctx context.Context, repository *backuprepository.Repository, misplaced []*backuprepository.Shard) error {
	for _, earlier := range misplaced {
		if earlier.Region == "" {
			continue
		}
		clusterID, _, err := r.describeCluster(ctx)
		if err != nil {
			return err
		}
		namespace, _, _ := strings.Cut(earlier.Layers[0].Key, "/")
		warning := fmt.Sprintf("the directory %s of the destination of the region %s keeps layers outside their allowed regions, because it was written through another URL: "+
			"delete it once no destination lists its backups", namespace, earlier.Region)
		if !repository.OwnsNamespace(&backuprepository.Summary{ClusterId: clusterID, Namespace: namespace}) && !r.foreignWarnings[warning] {
			r.foreignWarnings[warning] = true
			r.recordWarnings(warning)
		}
	}
	return nil
}

// relocateShard makes a node in an allowed region copy the layers of earlier, and then changes earlier to the copies.
func (r *partitionRelocation) relocateShard(ctx context.Context, earlier *backuprepository.Shard, attemptIndex int) error {
	current, moved := r.findTarget(earlier), earlier.CloneVT()
	if current.Region == "" {
		sourceName := r.findExcludingSource(earlier)
		return newInvalidError("it is a dropped copy of shard %q, and none of that shard's regions %q is allowed for the copy and its other sources: let --keep delete that backup",
			sourceName, r.sourceRegions[sourceName])
	} else if r.request.RegionDestinations[current.Region] == "" {
		return newInvalidError("its name or its source is restricted to the regions %q: pass --region-destination for %s", current.Header.AllowedRegions, current.Region)
	}
	if len(earlier.Header.AllowedRegions) == 0 || r.hasSameLineage(current, earlier) {
		moved.Header.AllowedRegions = current.Header.AllowedRegions
	} else if !slices.Contains(earlier.Header.AllowedRegions, current.Region) {
		return newInvalidError("that may be another shard of the same name, whose allowed regions %q exclude the destination of the region %s: let --keep delete that backup",
			earlier.Header.AllowedRegions, current.Region)
	}
	unverified := &backuprepository.Shard{Header: moved.Header, Region: earlier.Region}
	for index, layer := range moved.Layers {
		layer.Key = r.formatCopyKey(layer.Key, current.Region)
		if _, isVerified := r.verifiedKeys.Load(layer.Key); !isVerified {
			unverified.Layers = append(unverified.Layers, earlier.Layers[index])
		}
	}
	if len(unverified.Layers) > 0 {
		candidates, err := r.listCopyingNodes(ctx, moved)
		if err == nil {
			_, err = r.runShardTask(ctx, &Task{IsRelocation: true, Shard: unverified, TargetRegion: current.Region}, candidates, attemptIndex)
		}
		if err != nil {
			return err
		}
	}
	for _, layer := range moved.Layers {
		r.verifiedKeys.Store(layer.Key, true)
	}
	earlier.Header, earlier.Layers, earlier.Region = moved.Header, moved.Layers, current.Region
	r.addTotals(&backuprepository.Totals{SucceededCount: 1})
	return nil
}

// copyLayers runs the task of relocateShard.
func (e *execution) copyLayers(ctx context.Context) error {
	source, err := e.openRepository(e.task.Shard.Region)
	if err != nil {
		return err
	}
	if err = e.copyLayersFrom(ctx, source); errors.Is(err, objectstore.ErrNotFound) {
		if moved := e.openMovedLayers(ctx); moved != nil {
			return e.copyLayersFrom(ctx, moved)
		}
	}
	return err
}

func (e *execution) copyLayersFrom(ctx context.Context, source *backuprepository.Repository) error {
	target, err := e.openForWriting(ctx, e.task.TargetRegion)
	if err != nil {
		return err
	}
	limitWriter := func(output io.Writer) io.Writer {
		return limitedWriter{Writer: output, ctx: ctx, limiter: e.relocations.limiter}
	}
	return e.relocations.run(ctx, e.request, func() error {
		for _, layer := range e.task.Shard.Layers {
			key := e.formatCopyKey(layer.Key, e.task.TargetRegion)
			if err := e.relocations.useMemory(ctx, objectstore.EstimateExtraPutBytes(layer.StoredBytes), func() error {
				return source.CopyLayer(ctx, layer, target, key, limitWriter)
			}); err != nil {
				return err
			}
		}
		return nil
	})
}
