package admin

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
	"sunkv/internal/control/lifecycle"
)

// restoreFirstShard restores the first shard of the backup in input.
func restoreFirstShard(operator *lifecycle.Operator, input io.Reader, options adminapi.RestoreOptions) (adminapi.Restored, error) {
	reader := backupfile.NewReader(input)
	if err := reader.StartShard(); errors.Is(err, io.EOF) {
		return adminapi.Restored{}, adminapi.Errorf(http.StatusBadRequest, "the backup holds no shard")
	} else if err != nil {
		return adminapi.Restored{}, err
	}
	return operator.RestoreWith(reader, options)
}

func restoreShard(operator *lifecycle.Operator, request *http.Request) (any, error) {
	return restoreFirstShard(operator, request.Body, adminapi.ParseRestoreOptions(request.URL.Query()))
}

// restoreBatch restores all shards of a small backup at once, because each mostly waits for round trips.
func restoreBatch(operator *lifecycle.Operator, request *http.Request) (any, error) {
	content, err := io.ReadAll(io.LimitReader(request.Body, adminapi.MaxBatchBytes+1))
	if err != nil {
		return nil, err
	}
	sections, err := backupfile.Verify(bytes.NewReader(content))
	var sizeBytes uint64
	for _, section := range sections {
		sizeBytes += section.Header.SizeBytes
	}
	if max(uint64(len(content)), sizeBytes) > adminapi.MaxBatchBytes || len(sections) > adminapi.MaxBatchShardCount {
		err = adminapi.Errorf(http.StatusBadRequest, "the batch exceeds the limit of %d shards or %d bytes", adminapi.MaxBatchShardCount, adminapi.MaxBatchBytes)
	}
	if err != nil {
		return nil, err
	}
	requested := adminapi.ParseRestoreOptions(request.URL.Query())
	results, options := make([]adminapi.BatchResult, len(sections)), adminapi.RestoreOptions{Regions: requested.Regions, RequiresReservation: requested.RequiresReservation}
	var group sync.WaitGroup
	for index, section := range sections {
		group.Go(func() {
			restored, err := restoreFirstShard(operator, section.Open(bytes.NewReader(content)), options)
			results[index].Restored = restored
			if failure, isFailure := errors.AsType[*adminapi.Error](convertLifecycleError(err)); isFailure {
				results[index].Error, results[index].StatusCode = failure.Message, failure.StatusCode
			}
		})
	}
	group.Wait()
	return results, nil
}

func cancelRestores(operator *lifecycle.Operator, shards []adminapi.CanceledShard) (any, error) {
	if len(shards) > adminapi.MaxBatchShardCount {
		return nil, adminapi.Errorf(http.StatusBadRequest, "the request has %d shards: expected at most %d", len(shards), adminapi.MaxBatchShardCount)
	}
	var group errgroup.Group
	for _, canceled := range shards {
		group.Go(func() error { return operator.CancelRestore(canceled) })
	}
	return nil, group.Wait()
}
