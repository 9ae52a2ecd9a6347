package backupjob

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/operation"
	"sunkv/internal/placement/controller"
	"sunkv/internal/platform/objectstore"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// restoreShard verifies a shard, and then loads it unless the job is a check.
func (e *execution) restoreShard(ctx context.Context) error {
	repository, err := e.openRepository(e.task.Shard.Region)
	if err == nil {
		err = e.restoreLayers(ctx, repository)
	}
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, operation.ErrInvalid) {
		if moved := e.openMovedLayers(ctx); moved != nil {
			return e.restoreLayers(ctx, moved)
		}
	}
	return err
}

func (e *execution) restoreLayers(ctx context.Context, repository *backuprepository.Repository) (err error) {
	if e.request.Kind == adminapi.BackupJobCheck {
		err = e.verifyShard(ctx, repository)
	} else {
		err = e.loads.run(ctx, e.request, func() error { return e.loadShard(ctx, repository) })
	}
	if err == nil {
		e.addTotals(describeRestoredShard(e.task.Shard))
	}
	return err
}

func (e *execution) verifyShard(ctx context.Context, repository *backuprepository.Repository) error {
	verifications := e.verifications
	if e.request.KeepCount > 0 {
		verifications = e.retentionChecks
	} else if e.request.Kind == adminapi.BackupJobCheck {
		verifications = e.checks
	}
	return verifications.run(ctx, e.request, func() error {
		return verifications.readShard(ctx, repository, e.task.Shard, discardRecords)
	})
}

// discardRecords reads all of source.
func discardRecords(source backupfile.Source) error {
	for {
		if _, err := source.ReadRecords(); err == io.EOF { //nolint:errorlint // Only the reader's own result ends the shard.
			return nil
		} else if err != nil {
			return err
		}
	}
}

// loadShard reads the layers twice. A damaged shard thus stays reserved, and can be restored from another backup.
func (e *execution) loadShard(ctx context.Context, repository *backuprepository.Repository) error {
	saved, operator := e.task.Shard, e.newOperator(ctx)
	// Only a replacement reads records for a shard that serves.
	if leader, err := operator.RunBarrier(cmp.Or(e.request.As, saved.Name())); err != nil || e.request.Replace || leader.Config.Phase() != shard.Phase_PHASE_SERVING {
		if err := e.verifyShard(ctx, repository); err != nil {
			return err
		}
	}
	options := e.request.RestoreOptions
	options.RequiresReservation = true
	options.Target = adminapi.ReplacementTarget{ShardID: e.task.Target.GetShardId(), DroppedIncomingID: e.task.Target.GetDroppedIncomingId()}
	var restored adminapi.Restored
	err := e.loads.readShard(ctx, repository, saved, func(source backupfile.Source) (err error) {
		if _, err = e.requireRunningJob(ctx); err == nil {
			restored, err = operator.RestoreWith(&fencedSource{Source: source, ctx: ctx, execution: e}, options)
		}
		return err
	})
	if err == nil && e.request.Replace {
		e.updateResult(func(result *TaskResult) { result.Replacement, err = json.Marshal(restored) })
	}
	if err != nil || hasOwnTarget(e.request) || topology.IsDetachedShard(saved.Name()) {
		return err
	}
	return e.restorePin(ctx, saved.Name())
}

// restorePin only warns of a pin that the cluster refuses, such as one of a region that it lacks.
func (e *execution) restorePin(ctx context.Context, name string) error {
	saved := e.task.Shard
	if saved.PinnedLeader == "" {
		return nil
	}
	err := e.newCaller(ctx).RunStep(func(done func(error)) {
		e.config.Placement.SetPin(name, &controller.Pin{LeaderRegion: saved.PinnedLeader, ReaderRegions: saved.PinnedReaders}, done)
	})
	if errors.Is(err, controller.ErrInvalidCommand) {
		e.recordWarnings(fmt.Sprintf("shard %q is restored without its pin: %v", name, err))
		return nil
	}
	return err
}
