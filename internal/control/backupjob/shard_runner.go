package backupjob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/topology"
)

const (
	// shardConcurrency is the number of a partition's shards that are in progress at once.
	shardConcurrency = 64
	// attemptsPerNode attempts use a shard's best node before the next one is tried.
	attemptsPerNode = 2
)

// runShards calls process for each of shards, in rounds, so that an unavailable shard delays no other. It gives up once
// no shard has succeeded for the retry timeout, and returns the failures.
func (e *execution) runShards(ctx context.Context, shards []*backuprepository.Shard,
	process func(saved *backuprepository.Shard, attemptIndex int) error) (failures map[*backuprepository.Shard]error) {
	failures, attempts := map[*backuprepository.Shard]error{}, newBackoff(e.request)
	var mutex sync.Mutex
	for attemptIndex := 0; ; attemptIndex++ {
		var group errgroup.Group
		group.SetLimit(shardConcurrency)
		for index := 0; index < len(shards) && ctx.Err() == nil; index++ {
			group.Go(func() error {
				err := process(shards[index], attemptIndex)
				mutex.Lock()
				defer mutex.Unlock()
				if failures[shards[index]] = err; err == nil {
					delete(failures, shards[index])
					attempts.reset()
				}
				return nil
			})
		}
		_ = group.Wait() // The failures are in the map.
		shards = slices.DeleteFunc(slices.Clone(shards), func(saved *backuprepository.Shard) bool {
			return failures[saved] == nil || isPermanent(failures[saved])
		})
		if len(shards) == 0 || !attempts.waitAfterFailure(ctx) {
			return failures
		}
	}
}

// runShardTask runs the partition's task for one shard, on the node of candidates that attemptIndex selects.
// A task that reads a backup continues with the next candidate after a configuration error, such as a missing key.
func (e *execution) runShardTask(ctx context.Context, task *Task, candidates []topology.NodeID, attemptIndex int) (result *TaskResult, err error) {
	candidates = slices.DeleteFunc(candidates, func(node topology.NodeID) bool { return node == 0 || e.config.Topology.Health(node).IsSilent() })
	if len(candidates) == 0 {
		return nil, errors.New("no node that may hold it is live")
	}
	task.JobId, task.Request, task.Phase, task.Namespace, task.Fingerprint, task.PartitionIndex, task.MarkerKey =
		e.task.JobId, e.task.Request, e.task.Phase, e.task.Namespace, e.task.Fingerprint, e.task.PartitionIndex, e.task.MarkerKey
	for offset := range candidates {
		result, err = e.runTask(ctx, candidates[(attemptIndex/attemptsPerNode+offset)%len(candidates)], task, nil)
		if reported, isReported := errors.AsType[reportedError](err); !isReported || !reported.result.IsMisconfigured || e.request.Kind == adminapi.BackupJobBackup {
			break
		}
	}
	return result, err
}

func (e *execution) addTotals(totals *backuprepository.Totals) {
	e.updateResult(func(result *TaskResult) { result.Totals.Add(totals) })
}

// recordFailure also logs the failure, because a job lists only the first ones.
func (e *execution) recordFailure(name string, err error) {
	e.config.Logger.Warn("backup job failed for a shard", "id", e.task.JobId, "kind", e.request.Kind, "shard", name, "error", err)
	e.updateResult(func(result *TaskResult) {
		result.Totals.FailedCount++
		result.Failures = appendMessages(result.Failures, fmt.Sprintf("shard %q: %v", name, err))
	})
}

func (e *execution) recordWarnings(warnings ...string) {
	e.updateResult(func(result *TaskResult) { result.Warnings = appendMessages(result.Warnings, warnings...) })
}

func (e *execution) openRepository(region string) (*backuprepository.Repository, error) {
	return openRepository(e.request, region, e.task.Fingerprint)
}

func (e *execution) formatDirectory() string {
	return backuprepository.FormatPartitionDirectory(e.task.Namespace, int(e.task.PartitionIndex))
}
