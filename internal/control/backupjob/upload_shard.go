package backupjob

import (
	"context"
	"fmt"
	"slices"

	"sunkv/internal/control/backuprepository"
	"sunkv/internal/placement/controller"
	"sunkv/internal/platform/objectstore"
	"sunkv/internal/shard"
)

const (
	// A shard has at most maxLayerCount layers. Its own limit is up to layerCountSpread-1 lower, so that not all shards are
	// saved in full by the same backup.
	maxLayerCount, layerCountSpread = 64, 16
)

// uploadShard saves the state of this node's replica.
func (e *execution) uploadShard(ctx context.Context) error {
	return e.uploads.run(ctx, e.request, func() error {
		base := e.task.Shard
		snapshot, err := e.newOperator(ctx).OpenSnapshot(shard.ID(e.task.ShardId), e.task.MinIndex, e.task.TermEpoch)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		state, header := snapshot.State(), snapshot.Header()
		if header.Name = base.Header.Name; len(header.AllowedRegions) > 0 && !slices.Contains(header.AllowedRegions, base.Region) {
			return fmt.Errorf("its allowed regions have changed to %q", header.AllowedRegions)
		}
		pin := controller.DecodeState(state.Config).Pin
		saved := &backuprepository.Shard{
			Header: header, AppliedIndex: state.Index, QuarantineVersion: state.Config.GetSettings().GetQuarantineVersion(), Region: base.Region,
			PinnedLeader: pin.GetLeaderRegion(), PinnedReaders: pin.GetReaderRegions(), SumEpoch: state.Config.GetSettings().GetSumEpoch(),
		}
		isContinuation := continuesHistory(saved, base)
		if isContinuation && state.HasRecordSum && state.RecordSum == base.RecordSum && header.SizeBytes == base.Header.SizeBytes {
			saved.Layers = base.Layers
		} else {
			hasChanges := isContinuation && canAddLayer(base) && snapshot.SelectChanges(base.AppliedIndex)
			if hasChanges {
				saved.Layers = base.Layers
			}
			repository, err := e.openForWriting(ctx, base.Region)
			if err != nil {
				return err
			}
			key := backuprepository.NewKey(e.formatDirectory(), e.task.JobId, "layer")
			if err := e.uploads.useMemory(ctx, objectstore.EstimateExtraPutBytes(header.SizeBytes), func() error {
				layer, err := repository.WriteLayer(ctx, key, e.uploads.limitSource(ctx, snapshot), hasChanges)
				saved.Layers = append(slices.Clip(saved.Layers), layer)
				return err
			}); err != nil {
				return err
			}
		}
		saved.RecordSum = snapshot.RecordSum()
		e.updateResult(func(result *TaskResult) {
			result.Shard = saved
			result.Totals.Add(&backuprepository.Totals{
				SucceededCount: 1, SizeBytes: header.SizeBytes, TransferredBytes: saved.SumWrittenBytes(e.task.JobId), ReadBytes: snapshot.ReadBytes(),
			})
		})
		return nil
	})
}

// continuesHistory reports whether log entries alone lead from base to saved. An accepted loss, accepted damage or
// the repair of a quarantined replica changes records without entries.
func continuesHistory(saved, base *backuprepository.Shard) bool {
	origin, baseOrigin := saved.Header.Origin, base.Header.Origin
	return len(base.Layers) > 0 && origin.ShardId == baseOrigin.GetShardId() && shard.ComputeTermEpoch(origin.Term) == shard.ComputeTermEpoch(baseOrigin.Term) &&
		saved.QuarantineVersion == base.QuarantineVersion && saved.SumEpoch == base.SumEpoch && saved.AppliedIndex >= base.AppliedIndex
}

// canAddLayer bounds the objects that a restore opens, and the outdated records that it reads.
func canAddLayer(base *backuprepository.Shard) bool {
	return uint64(len(base.Layers)) < maxLayerCount-base.Header.Origin.ShardId%layerCountSpread &&
		backuprepository.SumStoredBytes(base.Layers[1:]) <= base.Layers[0].StoredBytes
}
