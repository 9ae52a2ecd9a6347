package backupjob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/objectstore"
)

func (c *coordinator) runBackupPhase(ctx context.Context) error {
	job := c.job
	repository, err := openRepository(c.request, "", job.Summary.Fingerprint)
	if err != nil {
		return err
	}
	switch job.Phase {
	case Job_PHASE_PREPARE:
		if err = newBackoff(c.request).retry(ctx, func() error { return c.prepareBackup(ctx, repository) }); err == nil {
			c.startPartitionPhase(Job_PHASE_TRANSFER)
		}
	case Job_PHASE_TRANSFER:
		if err = c.runPartitions(ctx); err == nil {
			err = c.checkManifests(ctx, repository)
		}
		if err == nil {
			err = c.saveClusterData(ctx, repository)
		}
		if err == nil {
			job.Phase, job.Summary.Partitions = Job_PHASE_COMMIT, job.listPartitions()
		}
	case Job_PHASE_COMMIT:
		// The summary is in the ledger, so a stale coordinator writes the same one.
		if err = newBackoff(c.request).retry(ctx, func() error { return repository.WriteSummary(ctx, job.Summary) }); err == nil {
			job.Phase = Job_PHASE_CLEAN
		}
	default:
		if c.request.KeepCount > 0 {
			if err := c.applyRetention(ctx, repository); err != nil {
				c.addWarning("expired objects remain: %v", err)
			}
		}
		job.Phase = Job_PHASE_ENDED
	}
	return err
}

// prepareBackup fills in job.Summary, with the manifests and the cluster data of the base.
func (c *coordinator) prepareBackup(ctx context.Context, repository *backuprepository.Repository) error {
	summary := c.job.Summary
	clusterID, partitionCount, err := c.describeCluster(ctx)
	if err != nil {
		return err
	}
	base, err := c.findBase(ctx, repository, summary.Fingerprint)
	switch {
	case err != nil:
		return err
	case base == nil:
		summary.Namespace = backuprepository.ComputeNamespace(clusterID, c.request.Destination)
	case base.Id >= summary.Id:
		return operation.NewError(operation.ErrConflict, "the destination has the backup %s, which is later than the cluster's time: wait, or choose another prefix", base.Id)
	default:
		summary.Namespace = base.Namespace
	}
	summary.ClusterId, summary.StartMs, summary.Partitions = clusterID, c.job.StartMs, nil
	isIncremental := !c.request.IsFull && len(base.GetPartitions()) == partitionCount && base.Fingerprint == summary.Fingerprint
	if isIncremental {
		ledger, _, err := c.readLedger(ctx)
		if err != nil {
			return err
		}
		if isIncremental = slices.Contains(ledger.CommittedStartMs, base.StartMs); !isIncremental {
			c.addWarning("all shards are saved in full, because the cluster has no record of the backup %s, as after a rollback of its disks", base.Id)
		}
	}
	if summary.ClusterDataKey = ""; base.GetFingerprint() == summary.Fingerprint {
		summary.ClusterDataKey = base.GetClusterDataKey()
	}
	for index := range partitionCount {
		partition := &backuprepository.Partition{}
		if isIncremental {
			partition.ManifestKey = base.Partitions[index].ManifestKey
		}
		summary.Partitions = append(summary.Partitions, partition)
	}
	return nil
}

// checkManifests fails unless this node finds the manifests that the others have written.
func (c *coordinator) checkManifests(ctx context.Context, repository *backuprepository.Repository) error {
	var group errgroup.Group
	group.SetLimit(listingConcurrency)
	for _, partition := range c.job.listPartitions() {
		if partition.Error != "" {
			continue
		}
		group.Go(func() error {
			err := newBackoff(c.request).retry(ctx, func() error { return repository.CheckExists(ctx, partition.ManifestKey) })
			if errors.Is(err, objectstore.ErrNotFound) {
				err = fmt.Errorf("%w on node %s: expected a destination that all nodes share", err, c.config.Topology.Self().Name)
			}
			return err
		})
	}
	return group.Wait()
}

// applyRetention deletes the expired summaries first, so that no listed backup lacks an object.
func (c *coordinator) applyRetention(ctx context.Context, repository *backuprepository.Repository) error {
	var retained []*backuprepository.Summary
	if err := newBackoff(c.request).retry(ctx, func() error {
		ledger, _, err := c.readLedger(ctx)
		if err != nil {
			return err
		}
		var protectedIDs []string
		for _, job := range ledger.Jobs {
			if job.isRunning() {
				protectedIDs = append(protectedIDs, job.Summary.Id)
			}
		}
		if retained, err = repository.ExpireBackups(ctx, c.job.Id, c.request.KeepCount, protectedIDs); err != nil {
			return err
		}
		references := map[string]bool{}
		for _, summary := range retained {
			references[summary.ClusterDataKey] = true
		}
		if !references[c.job.Summary.ClusterDataKey] {
			return fmt.Errorf("the destination does not list the backup %s", c.job.Id)
		}
		return repository.DeleteUnreferenced(ctx, backuprepository.FormatClusterDirectory(c.job.Summary.Namespace), c.job.Id, references)
	}); err != nil {
		return err
	}
	var group sync.WaitGroup
	for index := range c.job.Summary.Partitions {
		task := c.createTask(index)
		for _, summary := range retained {
			if index < len(summary.Partitions) && summary.Partitions[index].ManifestKey != "" {
				task.RetainedManifests = append(task.RetainedManifests, &RetainedManifest{Key: summary.Partitions[index].ManifestKey, Fingerprint: summary.Fingerprint})
			}
		}
		group.Go(func() {
			if _, err := c.dispatchPartition(ctx, task, func(*TaskResult) {}); err != nil {
				c.addWarning("expired objects of partition %d remain: %v", index, err)
			}
		})
	}
	group.Wait()
	return nil
}
