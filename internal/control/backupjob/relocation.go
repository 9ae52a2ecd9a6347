package backupjob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
)

// relocateLayers moves the earlier layers of each restricted shard to the destination that it has in the job's backup.
// The partitions copy the layers and rewrite the manifests, and then delete what no manifest names.
func (c *coordinator) relocateLayers(ctx context.Context, repository *backuprepository.Repository, ledger *Ledger) error {
	if len(c.request.RegionDestinations) == 0 {
		if !c.job.HasNewRestriction {
			return nil
		}
		// Without RegionDestinations, the partitions only warn of the layers of dropped shards.
		_, err := c.relocatePartitions(ctx, repository)
		return err
	}
	// A failed backup may have saved a shard while that was not restricted, and a restored shard may be in earlier backups only.
	isBaseInsufficient := ledger.findJob(func(job *Job) bool {
		class := job.exclusionClass()
		return max(job.StartMs, job.EndMs) > c.job.BaseStartMs && (class == adminapi.BackupJobRestore || class == adminapi.BackupJobBackup && job.Error != "")
	}) != nil
	if c.job.HasNewRestriction || c.job.BaseStartMs != ledger.RelocatedStartMs || isBaseInsufficient {
		if isComplete, err := c.relocatePartitions(ctx, repository); err != nil || !isComplete {
			return err
		}
	}
	// The regions of a failed shard are unknown.
	if !backuprepository.AreComplete(c.job.Summary.Partitions) {
		return nil
	}
	return newBackoff(c.request).retry(ctx, func() error {
		return c.storeJobWith(ctx, func(ledger *Ledger, job *Job) { ledger.RelocatedStartMs = job.StartMs })
	})
}

// relocatePartitions adds a warning for each shard that it leaves, and then returns false.
func (c *coordinator) relocatePartitions(ctx context.Context, repository *backuprepository.Repository) (isComplete bool, err error) {
	summaries, err := c.readOwnSummaries(ctx, repository)
	if err != nil {
		return false, err
	}
	earlier := slices.DeleteFunc(slices.Clone(summaries), func(summary *backuprepository.Summary) bool { return summary.Id > c.job.Id })
	results, partitionErrors := make([]*TaskResult, len(c.job.Summary.Partitions)), make([]error, len(c.job.Summary.Partitions))
	var group sync.WaitGroup
	for index, partition := range c.job.Summary.Partitions {
		if partition.Error == "" {
			task := c.createTask(index)
			task.IsRelocation, task.RetainedManifests = true, listManifests(earlier, index)
			group.Go(func() { results[index], partitionErrors[index] = c.dispatchPartition(ctx, task, func(*TaskResult) {}) })
		}
	}
	group.Wait()
	isComplete, hasRestriction := true, false
	for _, result := range results {
		for _, warning := range result.GetWarnings() {
			c.addWarning("%s", warning)
			isComplete = false
		}
		hasRestriction = hasRestriction || result.GetTotals().GetShardCount() > 0
	}
	if err = errors.Join(partitionErrors...); hasRestriction && len(c.request.RegionDestinations) > 0 {
		err = errors.Join(err, c.deleteMovedLayers(ctx, repository))
	}
	return isComplete, err
}

// readOwnSummaries fails unless each backup of repository is readable, and is this cluster's.
func (c *coordinator) readOwnSummaries(ctx context.Context, repository *backuprepository.Repository) (summaries []*backuprepository.Summary, err error) {
	var backups []backuprepository.StoredBackup
	if err := newBackoff(c.request).retry(ctx, func() (err error) { _, backups, err = c.readBackups(ctx, repository); return err }); err != nil {
		return nil, err
	}
	for _, backup := range backups {
		if backup.Damage != nil {
			return nil, backup.Damage
		} else if backup.Summary.ClusterId != c.job.Summary.ClusterId {
			return nil, fmt.Errorf("the destination has the backup %s of another cluster", backup.ID)
		}
		summaries = append(summaries, backup.Summary)
	}
	return summaries, nil
}

// deleteMovedLayers deletes the objects that no backup uses, which include those of failed and canceled backups.
func (c *coordinator) deleteMovedLayers(ctx context.Context, repository *backuprepository.Repository) error {
	summaries, err := c.readOwnSummaries(ctx, repository)
	if err != nil {
		return err
	}
	// A job that began during a rewrite of its manifest may read the former layers.
	if err := newBackoff(c.request).retry(ctx, func() error {
		return c.requireUnreadBackups(ctx, repository, func(id string) bool {
			return slices.ContainsFunc(summaries, func(summary *backuprepository.Summary) bool { return summary.Id == id })
		})
	}); err != nil {
		return err
	}
	isCleaned := map[string]bool{}
	for _, summary := range summaries {
		if !isCleaned[summary.Namespace] {
			isCleaned[summary.Namespace] = true
			err = errors.Join(err, c.cleanNamespace(ctx, repository, summary.Namespace, repository.OwnsNamespace(summary), summaries))
		}
	}
	return err
}

// requireUnreadBackups fails if a job of any cluster reads a backup of repository whose id matches.
func (s *Service) requireUnreadBackups(ctx context.Context, repository *backuprepository.Repository, matches func(id string) bool) error {
	ids, err := repository.ListLeasedIDs(ctx, s.readTimeMs())
	if err != nil {
		return err
	}
	ledger, _, err := s.readLedger(ctx)
	if err != nil {
		return err
	}
	ids = append(ids, ledger.listReadBackupIDs()...)
	if index := slices.IndexFunc(ids, matches); index >= 0 {
		return permanentError{fmt.Errorf("a restore or a check uses the backup %s, so the move continues in the next backup", ids[index])}
	}
	return nil
}
