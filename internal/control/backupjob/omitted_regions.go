package backupjob

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/control/backuprepository"
	"sunkv/internal/platform/objectstore"
)

// Only manifests say which destinations hold layers. A backup that expired while the request omits one of them would
// leave its layers there, and no later backup could report or move them.

// selectDeletable returns those of candidateIDs whose layers are all in the available destinations of the job's request.
func (c *coordinator) selectDeletable(ctx context.Context, backups []backuprepository.StoredBackup, candidateIDs []string) ([]string, error) {
	encoded, err := json.Marshal(c.omitUnavailableRegions())
	if err != nil {
		return nil, err
	}
	var candidates []*backuprepository.Summary
	for _, backup := range backups {
		if backup.Summary != nil && slices.Contains(candidateIDs, backup.ID) {
			candidates = append(candidates, backup.Summary)
		}
	}
	var group errgroup.Group
	var regionsByManifestKey sync.Map
	for index := range c.job.Summary.Partitions {
		task := c.createTask(index)
		task.IsRegionQuery, task.Request, task.RetainedManifests = true, encoded, listManifests(candidates, index)
		group.Go(func() error { return c.queryRegions(ctx, task, &regionsByManifestKey) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, summary := range candidates {
		for _, partition := range summary.Partitions {
			if region, isOmitted := regionsByManifestKey.Load(partition.ManifestKey); isOmitted {
				c.addWarning("the expired backup %s is kept, because it has layers in the destination of the region %s: pass that with --region-destination %[2]s=URL", summary.Id, region)
				candidateIDs = slices.DeleteFunc(candidateIDs, func(id string) bool { return id == summary.Id })
				break
			}
		}
	}
	return candidateIDs, nil
}

// queryRegions runs task, and repeats it on each live node for the manifests whose key the others lack.
func (c *coordinator) queryRegions(ctx context.Context, task *Task, regionsByManifestKey *sync.Map) error {
	result, err := c.dispatchPartition(ctx, task, func(*TaskResult) {})
	for nodes := c.listLiveNodes(); err == nil; nodes = nodes[1:] {
		for _, warning := range result.Warnings {
			c.addWarning("%s", warning)
		}
		for index, region := range result.OmittedRegions {
			if region != "" {
				regionsByManifestKey.Store(task.RetainedManifests[index].Key, region)
			}
		}
		if task.RetainedManifests = result.UnreadManifests; len(task.RetainedManifests) == 0 {
			break
		} else if len(nodes) == 0 {
			c.addWarning("no live node has the key of the expired manifest %s or may read it, so any layers that it names in an omitted destination remain", task.RetainedManifests[0].Key)
			break
		}
		result, err = c.runTask(ctx, nodes[0].ID, task, nil)
	}
	return err
}

// answerRegionQuery reports no region for a manifest that is missing, damaged, or unreadable for the retry timeout.
func (e *execution) answerRegionQuery(ctx context.Context) error {
	regions, attempts := make([]string, len(e.task.RetainedManifests)), newBackoff(e.request)
	for index, stored := range e.task.RetainedManifests {
		manifest := &backuprepository.Manifest{}
		repository, err := openRepository(e.request, "", stored.Fingerprint)
		if err == nil {
			err = attempts.retry(ctx, func() error { return repository.ReadMessage(ctx, stored.Key, manifest) })
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err == nil:
			attempts.reset()
		case errors.Is(err, objectstore.ErrConfiguration):
			e.updateResult(func(result *TaskResult) { result.UnreadManifests = append(result.UnreadManifests, stored) })
		case !isPermanent(err):
			e.recordWarnings(fmt.Sprintf("an expired manifest is unreadable, so any layers that it names in an omitted destination remain: %v", err))
		}
		for _, saved := range manifest.Shards {
			if saved.Region != "" && len(saved.Layers) > 0 && e.request.RegionDestinations[saved.Region] == "" {
				regions[index] = saved.Region
			}
		}
	}
	e.updateResult(func(result *TaskResult) { result.OmittedRegions = regions })
	return nil
}
