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

// uploadShard saves the state of this node's replica. It reuses earlier layers only if they still yield that state.
func (e *execution) uploadShard(ctx context.Context) error {
	return e.uploads.run(ctx, e.request, func() error {
		base := e.task.Shard
		saved, readBytes, err := e.saveSnapshot(ctx, base)
		if err == nil && len(base.Layers) > 0 && saved.Layers[0].Key == base.Layers[0].Key {
			// Any error counts, because a store can report a damaged object as an I/O error or with any status.
			if mergeErr := e.verifyMerge(ctx, saved); mergeErr != nil {
				e.recordWarnings(fmt.Sprintf("shard %q is saved in full, because its layers do not yield its records: %v", base.Name(), mergeErr))
				saved, readBytes, err = e.saveSnapshot(ctx, &backuprepository.Shard{Header: base.Header, Region: base.Region})
			}
		}
		if err != nil {
			return err
		}
		e.updateResult(func(result *TaskResult) {
			result.Shard = saved
			result.Totals.Add(&backuprepository.Totals{
				SucceededCount: 1, SizeBytes: saved.Header.SizeBytes, TransferredBytes: saved.SumWrittenBytes(e.task.JobId), ReadBytes: readBytes,
			})
		})
		return nil
	})
}

// saveSnapshot extends the layers of base if it can. readBytes is the size of what it has read from the engine.
func (e *execution) saveSnapshot(ctx context.Context, base *backuprepository.Shard) (saved *backuprepository.Shard, readBytes uint64, err error) {
	snapshot, err := e.newOperator(ctx).OpenSnapshot(shard.ID(e.task.ShardId), e.task.MinIndex, e.task.TermEpoch)
	if err != nil {
		return nil, 0, err
	}
	defer snapshot.Close()
	state, header := snapshot.State(), snapshot.Header()
	if header.Name = base.Header.Name; len(header.AllowedRegions) > 0 && !slices.Contains(header.AllowedRegions, base.Region) {
		return nil, 0, fmt.Errorf("its allowed regions have changed to %q", header.AllowedRegions)
	}
	pin := controller.DecodeState(state.Config).Pin
	saved = &backuprepository.Shard{
		Header: header, AppliedIndex: state.Index, QuarantineVersion: state.Config.GetSettings().GetQuarantineVersion(), Region: base.Region,
		PinnedLeader: pin.GetLeaderRegion(), PinnedReaders: pin.GetReaderRegions(), SumEpoch: state.Config.GetSettings().GetSumEpoch(),
		KeptVersion: state.Config.GetSettings().GetKeptVersion(), AncestorIds: listAncestorIDs(state.Config.GetSettings()),
	}
	isContinuation := continuesHistory(saved, base)
	if isContinuation && state.HasRecordSum && state.RecordSum == base.RecordSum && header.SizeBytes == base.Header.SizeBytes {
		saved.Layers, saved.RecordSum = base.Layers, base.RecordSum
	} else {
		hasChanges := isContinuation && canAddLayer(base) && snapshot.SelectChanges(base.AppliedIndex)
		if hasChanges {
			saved.Layers = base.Layers
		}
		repository, err := e.openForWriting(ctx, base.Region)
		if err != nil {
			return nil, 0, err
		}
		key := backuprepository.NewKey(e.formatDirectory(), e.task.JobId, "layer")
		if err := e.uploads.useMemory(ctx, objectstore.EstimateExtraPutBytes(header.SizeBytes), func() error {
			layer, err := repository.WriteLayer(ctx, key, e.uploads.limitSource(ctx, snapshot), hasChanges)
			saved.Layers = append(slices.Clip(saved.Layers), layer)
			return err
		}); err != nil {
			return nil, 0, err
		}
		saved.RecordSum = snapshot.RecordSum()
	}
	return saved, snapshot.ReadBytes(), nil
}

// listAncestorIDs returns the value of Shard.AncestorIds. settings may be nil.
func listAncestorIDs(settings *shard.Settings) []uint64 {
	replacedID, origin := settings.FindReplacement()
	ids := []uint64{settings.GetOrigin().GetShardId(), origin.GetShardId(), replacedID}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool { return id == 0 })
}

// verifyMerge reads all layers of saved as a restore does, and fails unless they yield its record sum.
func (e *execution) verifyMerge(ctx context.Context, saved *backuprepository.Shard) error {
	repository, err := e.openRepository(saved.Region)
	if err != nil {
		return err
	}
	return e.uploads.readShard(ctx, repository, saved, discardRecords)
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
