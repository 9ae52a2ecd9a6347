package backupjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/topology"
)

// reservesNames reports whether the job of request has Job_PHASE_RESERVE.
func reservesNames(request *adminapi.BackupRequest) bool {
	return request.Kind == adminapi.BackupJobRestore && !request.Replace
}

func (c *coordinator) runRestorePhase(ctx context.Context) (err error) {
	switch job, kind := c.job, c.request.Kind; {
	case job.Phase == Job_PHASE_PREPARE && reservesNames(c.request):
		c.startPartitionPhase(Job_PHASE_RESERVE)
	case job.Phase == Job_PHASE_PREPARE:
		c.startPartitionPhase(Job_PHASE_TRANSFER)
	case job.Phase == Job_PHASE_RESERVE:
		if err = c.runPartitions(ctx); err == nil && len(job.Failures) > 0 && !c.request.IsPartial {
			err = fmt.Errorf("not all names are reserved, so no shard is loaded, and clients must not be admitted. Run it again, choose another backup, "+
				"or pass --partial to let the unreserved names read as empty: %s", job.Failures[0])
		} else if err == nil {
			// The last phase reports a failure of the users again, and the next one that of a partition.
			job.HasRestoredUsers = c.dispatchClusterData(ctx) == nil
			job.Failures = nil
			c.startPartitionPhase(Job_PHASE_TRANSFER)
		}
	case job.Phase == Job_PHASE_TRANSFER:
		if err = c.runPartitions(ctx); err == nil {
			job.Phase = Job_PHASE_COMMIT
		}
	default:
		if kind != adminapi.BackupJobCancelRestore && !hasOwnTarget(c.request) {
			err = c.dispatchClusterData(ctx)
		}
		job.Phase = Job_PHASE_ENDED
	}
	return err
}

// restorePartition runs a partition's task of any job that reads a backup.
func (e *execution) restorePartition(ctx context.Context) error {
	shards, err := e.readSelectedShards(ctx)
	if err != nil {
		return err
	}
	e.addTotals(&backuprepository.Totals{ShardCount: uint64(len(shards))})
	if e.task.Phase == Job_PHASE_RESERVE {
		return e.setReserved(ctx, shards, true)
	}
	if e.request.Kind == adminapi.BackupJobCancelRestore && !e.request.Replace {
		if err := e.setReserved(ctx, shards, false); err != nil {
			return err
		}
	}
	progress, shards := e.resumeRestore(shards)
	sortLargestFirst(shards)
	failures := e.runShards(ctx, shards, func(saved *backuprepository.Shard, attemptIndex int) error {
		if e.request.Kind == adminapi.BackupJobCancelRestore {
			return e.cancelShard(ctx, saved)
		}
		return e.dispatchRestore(ctx, saved, attemptIndex, progress)
	})
	for _, saved := range shards {
		if ctx.Err() == nil && failures[saved] != nil {
			e.recordFailure(saved.Name(), failures[saved])
			if reported, isReported := errors.AsType[reportedError](failures[saved]); isReported && reported.result.IsDamaged && len(saved.Layers) > 0 {
				e.updateResult(func(result *TaskResult) {
					result.DamagedLayerKeys = append(result.DamagedLayerKeys[:min(len(result.DamagedLayerKeys), maxDamagedLayerCount-1)], saved.Layers[0].Key)
				})
			}
		}
	}
	return ctx.Err()
}

// readSelectedShards records a failure for each requested name that the manifest lacks.
func (e *execution) readSelectedShards(ctx context.Context) ([]*backuprepository.Shard, error) {
	manifest := &backuprepository.Manifest{}
	repository, err := e.openRepository("")
	if err == nil {
		err = repository.ReadMessage(ctx, e.task.ManifestKey, manifest)
	}
	if err != nil || len(e.request.ShardNames) == 0 {
		return manifest.Shards, err
	}
	var selected []*backuprepository.Shard
	for _, name := range e.request.ShardNames {
		if index := slices.IndexFunc(manifest.Shards, func(saved *backuprepository.Shard) bool { return saved.Name() == name }); index >= 0 {
			selected = append(selected, manifest.Shards[index])
		} else if e.task.containsShard(name) && e.task.Phase == Job_PHASE_TRANSFER {
			e.addTotals(&backuprepository.Totals{ShardCount: 1})
			e.recordFailure(name, errors.New("the backup holds no such shard"))
		}
	}
	return selected, nil
}

func (e *execution) setReserved(ctx context.Context, shards []*backuprepository.Shard, isReserved bool) error {
	for page := range slices.Chunk(shards, adminapi.MaxReservationCount) {
		reservation := adminapi.Reservation{IsReserved: isReserved}
		for _, saved := range page {
			reservation.Names = append(reservation.Names, cmp.Or(e.request.As, saved.Name()))
		}
		if _, err := e.requireRunningJob(ctx); err != nil {
			return err
		}
		if err := e.newOperator(ctx).SetReserved(reservation); err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) cancelShard(ctx context.Context, saved *backuprepository.Shard) error {
	_, err := e.requireRunningJob(ctx)
	if err == nil {
		err = e.dropUnfinishedShard(ctx, saved)
	}
	if err == nil {
		e.addTotals(&backuprepository.Totals{SucceededCount: 1})
	}
	return err
}

func (e *execution) dropUnfinishedShard(ctx context.Context, saved *backuprepository.Shard) error {
	origin := saved.Header.Origin
	return e.newOperator(ctx).CancelRestore(adminapi.CanceledShard{
		Name: cmp.Or(e.request.As, saved.Name()), OriginID: origin.GetShardId(), OriginIndex: origin.GetIndex(), IsReplacement: e.request.Replace,
	})
}

func (e *execution) dispatchRestore(ctx context.Context, saved *backuprepository.Shard, attemptIndex int, progress *restoreProgress) error {
	if saved.Error != "" {
		return permanentError{fmt.Errorf("%w: %s", backupfile.ErrAborted, saved.Error)}
	}
	candidates, err := e.listTargetNodes(ctx, saved)
	if err != nil {
		return err
	}
	result, err := e.runShardTask(ctx, &Task{Shard: saved, Target: e.task.Target}, candidates, attemptIndex)
	if err == nil {
		e.addTotals(result.Totals)
		e.recordWarnings(result.Warnings...)
		e.updateResult(func(own *TaskResult) { own.Replacement = result.Replacement })
		if len(result.Warnings) == 0 && result.Replacement == nil {
			progress.markRestored(saved)
		}
	}
	return err
}

// listTargetNodes returns the owners of the shard's slot in its allowed regions. The first is that of its home region.
func (e *execution) listTargetNodes(ctx context.Context, saved *backuprepository.Shard) (nodes []topology.NodeID, err error) {
	allowedRegions := saved.Header.AllowedRegions
	if e.request.Regions != nil {
		allowedRegions = e.request.Regions
	} else if e.request.Kind == adminapi.BackupJobRestore && hasOwnTarget(e.request) {
		if allowedRegions, err = e.newOperator(ctx).FindSourceRegions(saved.Header); err != nil {
			return nil, err
		}
	}
	regions := slices.DeleteFunc(slices.Clone(e.config.Topology.Regions()), func(region string) bool {
		return len(allowedRegions) > 0 && !slices.Contains(allowedRegions, region)
	})
	if len(regions) == 0 {
		return nil, newInvalidError("the cluster has none of its allowed regions %q, which --regions can replace", allowedRegions)
	}
	slot := topology.ComputeSlot(cmp.Or(e.request.As, saved.Name()))
	firstIndex := slices.Index(regions, saved.Header.HomeRegion)
	if firstIndex < 0 {
		firstIndex = int(slot) % len(regions)
	}
	for _, region := range slices.Concat(regions[firstIndex:], regions[:firstIndex]) {
		nodes = append(nodes, e.config.Topology.SlotOwner(region, slot))
	}
	return nodes, nil
}
