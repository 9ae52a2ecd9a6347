package backupjob

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/operation"
)

func (c *coordinator) runBackupPhase(ctx context.Context) error {
	job := c.job
	if job.Phase == Job_PHASE_PREPARE && job.Summary.Fingerprint == "" {
		if err := newBackoff(c.request).retry(ctx, func() (err error) { job.Summary.Fingerprint, err = c.findKey(ctx); return err }); err != nil {
			return err
		}
	}
	repository, err := openRepository(c.request, "", job.Summary.Fingerprint)
	if err = cmp.Or(err, requireEncryption(job.Summary.Fingerprint)); err != nil {
		return err
	}
	switch job.Phase {
	case Job_PHASE_PREPARE:
		if err = newBackoff(c.request).retry(ctx, func() error { return c.prepareBackup(ctx, repository) }); err == nil {
			err = c.writeMarkers(ctx)
		}
		if err == nil && c.config.Versions.IsActive(7) {
			c.updateRegionURLs()
		}
		if err == nil {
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
			c.markIfUnconfirmed(ctx)
			job.Summary.Partitions = job.listPartitions()
			// The ledger must not count the summary of an earlier run, which may describe a discarded history.
			err = newBackoff(c.request).retry(ctx, func() error { return c.checkCommit(ctx, repository) })
		}
		if err == nil {
			job.Phase = Job_PHASE_COMMIT
		}
	case Job_PHASE_COMMIT:
		// The summary is in the ledger, so a stale coordinator writes the same one.
		if err = newBackoff(c.request).retry(ctx, func() error {
			if err := c.checkCommit(ctx, repository); err != nil {
				return err
			}
			return repository.WriteSummary(ctx, job.Summary)
		}); err == nil {
			job.Phase, job.CleanStartMs = Job_PHASE_CLEAN, c.readTimeMs()
		}
	default:
		err = c.cleanDestination(ctx, repository)
		job.Phase = Job_PHASE_ENDED
	}
	return err
}

// cleanDestination applies the retention and the restrictions to the earlier backups. It fails only with errUnrestorable.
func (c *coordinator) cleanDestination(ctx context.Context, repository *backuprepository.Repository) error {
	if c.request.KeepCount == 0 && len(c.request.RegionDestinations) == 0 && !c.job.HasNewRestriction {
		return nil
	}
	var ledger *Ledger
	err := newBackoff(c.request).retry(ctx, func() (err error) { ledger, _, err = c.readLedger(ctx); return err })
	if err != nil {
		c.addWarning("no earlier backup was deleted or moved: %v", err)
		return nil
	}
	if earlier := ledger.findRunningJob(adminapi.BackupJobBackup); earlier != nil && earlier.Id < c.job.Id {
		c.addWarning("no earlier backup was deleted or moved, because the backup %s is still doing that", earlier.Id)
		return nil
	}
	if c.request.KeepCount > 0 {
		if err := c.applyRetention(ctx, repository); errors.Is(err, errUnrestorable) {
			return err
		} else if err != nil {
			c.addWarning("expired objects remain: %v", err)
		}
	}
	if err := c.relocateLayers(ctx, repository, ledger); err != nil {
		c.addWarning("earlier layers of restricted shards may remain outside their allowed regions: %v", err)
	}
	return nil
}

// checkCommit fails unless the job's summary is stored, or the destination still accepts it as its newest.
func (c *coordinator) checkCommit(ctx context.Context, repository *backuprepository.Repository) error {
	isStored, err := repository.HasSummary(ctx, c.job.Summary)
	if err == nil && !isStored {
		_, err = c.findEarlierBase(ctx, repository)
	}
	// This node may have taken over from another coordinator.
	if err == nil && !isStored && c.job.MarkerKey != "" {
		err = c.requireSharedObject(ctx, repository, c.job.MarkerKey)
	}
	return err
}

// findEarlierBase is findBase, and fails unless the result precedes the job.
func (c *coordinator) findEarlierBase(ctx context.Context, repository *backuprepository.Repository) (*backuprepository.Summary, error) {
	base, err := c.findBase(ctx, repository, c.job.Summary.Fingerprint)
	if base.GetId() >= c.job.Id {
		return nil, operation.NewError(operation.ErrConflict, "the destination has the backup %s, which is later than the cluster's time: wait, or choose another prefix", base.Id)
	}
	return base, err
}

// prepareBackup fills in job.Summary, with the manifests and the cluster data of the base.
func (c *coordinator) prepareBackup(ctx context.Context, repository *backuprepository.Repository) error {
	summary := c.job.Summary
	clusterID, partitionCount, err := c.describeCluster(ctx)
	if err != nil {
		return err
	}
	base, err := c.findEarlierBase(ctx, repository)
	if err != nil {
		return err
	}
	if summary.Namespace = base.GetNamespace(); !repository.OwnsNamespace(base) {
		if summary.Namespace, err = repository.ClaimNamespace(ctx, clusterID, summary.Id, base == nil); err != nil {
			return err
		}
	}
	c.job.BaseStartMs, summary.RegionUrls = base.GetStartMs(), base.GetRegionUrls()
	summary.ClusterId, summary.StartMs, summary.Partitions = clusterID, c.job.StartMs, nil
	// A full backup reads its base only for signs of a loss.
	isIncremental := len(base.GetPartitions()) == partitionCount && base.Fingerprint == summary.Fingerprint && base.Namespace == summary.Namespace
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
			return newBackoff(c.request).retry(ctx, func() error { return c.requireSharedObject(ctx, repository, partition.ManifestKey) })
		})
	}
	return group.Wait()
}
