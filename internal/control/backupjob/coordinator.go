package backupjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/topology"
)

// coordinator takes one job through its phases. It stores the result of each phase before it starts the next.
type coordinator struct {
	*Service
	request *adminapi.BackupRequest
	// mutex guards job while partitions run.
	mutex sync.Mutex
	job   *Job
	// damagedLayerKeys holds those of the ledger when the coordination began.
	damagedLayerKeys []string
}

// coordinate returns once the job has ended, has another coordinator, or ctx ends. After any other failure to claim the
// job, the next call resumes it.
func (s *Service) coordinate(ctx context.Context, jobID string) {
	c, token := &coordinator{Service: s}, rand.Uint64()
	if s.updateLedger(ctx, func(ledger *Ledger) error {
		if c.job = ledger.findJob(func(job *Job) bool { return job.Id == jobID }); !c.job.isRunning() {
			return errSuperseded
		}
		c.job.CoordinatorToken, c.damagedLayerKeys = token, ledger.DamagedLayerKeys
		return nil
	}) != nil {
		return
	}
	c.request = c.job.decodeRequest()
	releaseLease := c.holdLease(ctx)
	defer releaseLease(false)
	var rollbackErr error
	// A backup continues after a rollback, and checks before it deletes.
	if c.request.Kind != adminapi.BackupJobBackup {
		rollbackErr = c.requireContinuousMemory(ctx)
	}
	for c.job.isRunning() {
		err := rollbackErr
		if err == nil {
			stopUpdates := repeatMemoryUpdate(ctx, c.updateJobMemories)
			err = c.runPhase(ctx)
			stopUpdates()
		}
		if ctx.Err() != nil || errors.Is(err, errSuperseded) {
			return
		}
		if err != nil || !c.job.isRunning() {
			c.job.end(s.readTimeMs(), err)
			releaseLease(c.job.describe().State == adminapi.BackupJobComplete)
		}
		for err = c.storeJob(ctx); err != nil; err = c.storeJob(ctx) {
			if errors.Is(err, errSuperseded) || !(&backoff{}).waitAfterFailure(ctx) {
				return
			}
		}
	}
	job := c.job.describe()
	s.config.Logger.Info("backup job ended", "id", job.ID, "kind", job.Kind, "state", job.State, "shards", job.ShardCount, "failed", job.FailedCount,
		"warnings", len(job.Warnings), "error", job.Error)
}

// storeJob replaces the job in the ledger, unless it is superseded.
func (c *coordinator) storeJob(ctx context.Context) error {
	return c.storeJobWith(ctx, func(*Ledger, *Job) {})
}

// storeJobWith is storeJob, and applies the idempotent edit to the ledger and the stored job in the same write.
func (c *coordinator) storeJobWith(ctx context.Context, edit func(*Ledger, *Job)) error {
	c.mutex.Lock()
	job := c.job.CloneVT()
	c.mutex.Unlock()
	return c.updateLedger(ctx, func(ledger *Ledger) error {
		index := slices.IndexFunc(ledger.Jobs, func(stored *Job) bool { return stored.Id == job.Id && stored.CoordinatorToken == job.CoordinatorToken })
		if index < 0 || !ledger.Jobs[index].isRunning() {
			return errSuperseded
		}
		ledger.recordLosses(job, ledger.Jobs[index])
		isNewPhase := job.Phase != ledger.Jobs[index].Phase
		if ledger.Jobs[index] = job; isNewPhase && c.request.Kind == adminapi.BackupJobBackup && (job.Phase == Job_PHASE_COMMIT || job.Phase == Job_PHASE_CLEAN) {
			ledger.recordCommit(job)
		}
		edit(ledger, job)
		return nil
	})
}

// runPhase advances job.Phase, unless it fails.
func (c *coordinator) runPhase(ctx context.Context) error {
	if c.request.Kind == adminapi.BackupJobBackup {
		return c.runBackupPhase(ctx)
	}
	return c.runRestorePhase(ctx)
}

// startPartitionPhase discards the results of the phase before.
func (c *coordinator) startPartitionPhase(phase Job_Phase) {
	c.job.Phase, c.job.Results = phase, nil
	for range c.job.Summary.Partitions {
		c.job.Results = append(c.job.Results, &PartitionResult{Partition: &backuprepository.Partition{}})
	}
}

func (c *coordinator) addWarning(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.job.Warnings = appendMessages(c.job.Warnings, fmt.Sprintf(format, arguments...))
}

func (c *coordinator) createTask(partitionIndex int) *Task {
	summary := c.job.Summary
	return &Task{
		JobId: c.job.Id, Request: c.job.Request, Phase: c.job.Phase, Namespace: summary.Namespace, Fingerprint: summary.Fingerprint,
		PartitionIndex: uint32(partitionIndex), PartitionCount: uint32(len(summary.Partitions)), ManifestKey: summary.Partitions[partitionIndex].ManifestKey,
		MarkerKey: c.job.MarkerKey, UnavailableRegions: c.job.UnavailableRegions, Target: c.job.Target,
		DamagedLayerKeys: slices.DeleteFunc(slices.Clone(c.damagedLayerKeys), func(key string) bool {
			return path.Dir(key) != backuprepository.FormatPartitionDirectory(summary.Namespace, partitionIndex)
		}),
	}
}

// runPartitions completes job.Results, and stores the progress meanwhile.
func (c *coordinator) runPartitions(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var group sync.WaitGroup
	for index, result := range c.job.Results {
		if !result.IsFinal {
			task := c.createTask(index)
			task.Checkpoint = result.Checkpoint
			group.Go(func() { c.runPartition(ctx, task, result) })
		}
	}
	finished := make(chan struct{})
	go func() { group.Wait(); close(finished) }()
	for ticks := time.Tick(ledgerInterval); ; {
		select {
		case <-finished:
			return context.Cause(ctx)
		case <-ticks:
			if err := c.storeJob(ctx); errors.Is(err, errSuperseded) {
				cancel(err)
			}
		}
	}
}

func (c *coordinator) runPartition(ctx context.Context, task *Task, stored *PartitionResult) {
	result, err := &TaskResult{}, c.findKnownFailure(task)
	if err == nil && c.selectsPartition(task) {
		result, err = c.dispatchPartition(ctx, task, func(progress *TaskResult) {
			task.Checkpoint = cmp.Or(progress.Checkpoint, task.Checkpoint)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			stored.Partition.Totals, stored.Checkpoint = progress.Totals, task.Checkpoint
		})
	}
	c.recordDamage(ctx, result)
	if ctx.Err() != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stored.IsFinal, stored.Checkpoint = true, nil; err != nil {
		failure := formatMessage(fmt.Sprintf("all shards of partition %d: %v", task.PartitionIndex, err))
		stored.Partition, result = &backuprepository.Partition{ManifestKey: task.ManifestKey, Error: failure}, &TaskResult{Failures: []string{failure}}
		if c.request.IsFull {
			stored.Partition.ManifestKey = "" // The next backup must not extend the layers that this one was to replace.
		}
	} else {
		stored.Partition = &backuprepository.Partition{ManifestKey: result.ManifestKey, Totals: result.Totals}
	}
	// The first backup of a destination cannot lack data of an earlier one. A job of version 5 has no BaseStartMs.
	if c.job.BaseStartMs != 0 || task.ManifestKey != "" {
		c.job.HasAcceptedLoss = c.job.HasAcceptedLoss || result.HasAcceptedLoss
		c.job.HasNewTermEpoch = c.job.HasNewTermEpoch || result.HasNewTermEpoch
	}
	c.job.HasNewRestriction = c.job.HasNewRestriction || result.HasNewRestriction
	if result.Replacement != nil {
		c.job.Replacement = result.Replacement
	}
	c.job.Failures, c.job.Warnings = appendMessages(c.job.Failures, result.Failures...), appendMessages(c.job.Warnings, result.Warnings...)
}

// recordDamage makes the next backup save the damaged shards of result in full. result may be nil.
func (c *coordinator) recordDamage(ctx context.Context, result *TaskResult) {
	if len(result.GetDamagedLayerKeys()) == 0 {
		return
	}
	if err := newBackoff(c.request).retry(ctx, func() error {
		return c.updateLedger(ctx, func(ledger *Ledger) error { ledger.recordDamage(result.DamagedLayerKeys); return nil })
	}); err != nil {
		c.addWarning("the damage is not recorded, so the next backup needs --full: %v", err)
	}
}

// selectsPartition reports whether the request has a shard in the partition of task.
func (c *coordinator) selectsPartition(task *Task) bool {
	return len(c.request.ShardNames) == 0 || slices.ContainsFunc(c.request.ShardNames, task.containsShard)
}

func (t *Task) containsShard(name string) bool {
	return topology.FindEqualRange(topology.ComputeSlot(name), int(t.PartitionCount)) == int(t.PartitionIndex)
}

// findKnownFailure returns why the backup that the job reads lacks the partition of task, if it does.
func (c *coordinator) findKnownFailure(task *Task) error {
	if cause := c.job.Summary.Partitions[task.PartitionIndex].Error; cause != "" && c.request.Kind != adminapi.BackupJobBackup && c.selectsPartition(task) {
		return errors.New("the backup could not save " + cause)
	}
	return nil
}

// dispatchPartition runs task on one live node after another, until it succeeds or makes no progress for the retry timeout.
// A permanent error may be that of one node, such as a missing key, so a task that reads a backup then tries all others.
func (c *coordinator) dispatchPartition(ctx context.Context, task *Task, observe func(*TaskResult)) (result *TaskResult, err error) {
	attempts, attemptCount, maxSucceededCount := newBackoff(c.request), 0, uint64(0)
	err = attempts.retry(ctx, func() (err error) {
		nodes := c.listLiveNodes()
		for range nodes {
			node := nodes[(int(task.PartitionIndex)*len(nodes)/int(task.PartitionCount)+attemptCount)%len(nodes)]
			attemptCount++
			result, err = c.runTask(ctx, node.ID, task, func(progress *TaskResult) {
				if succeededCount := progress.Totals.GetSucceededCount(); succeededCount > maxSucceededCount {
					maxSucceededCount = succeededCount
					attempts.reset()
				}
				observe(progress)
			})
			if !isPermanent(err) || c.request.Kind == adminapi.BackupJobBackup {
				break
			}
		}
		return err
	})
	return result, err
}

// listLiveNodes returns at least this node.
func (s *Service) listLiveNodes() []topology.Node {
	self := s.config.Topology.Self()
	nodes := slices.DeleteFunc(slices.Clone(s.config.Topology.Nodes()), func(node topology.Node) bool {
		return node.ID != self.ID && s.config.Topology.Health(node.ID) != topology.Live
	})
	if len(nodes) == 0 {
		nodes = append(nodes, self)
	}
	return nodes
}
