package backupjob

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
)

const leaseRenewalInterval = 10 * time.Minute

// A restore writes its lease and then reads the summary, and retention deletes the summary and then lists the leases.
// At least one of them thus notices the other.

// openForLease returns a nil repository unless request restores the summary of another cluster. The job reports any error.
func (s *Service) openForLease(ctx context.Context, request *adminapi.BackupRequest, summary *backuprepository.Summary) (_ *backuprepository.Repository, clusterID uint64) {
	clusterID, _, err := s.describeCluster(ctx)
	if err != nil || clusterID == summary.ClusterId || request.Kind != adminapi.BackupJobRestore {
		return nil, 0
	}
	repository, err := backuprepository.Open(request.Destination, backuprepository.Cipher{})
	if err != nil {
		return nil, 0
	}
	return repository, clusterID
}

// reinstateLeasedBackups writes the summary of each of backups with a lease again, and returns expiredIDs without those.
func (c *coordinator) reinstateLeasedBackups(ctx context.Context, repository *backuprepository.Repository, backups []backuprepository.StoredBackup,
	expiredIDs []string) ([]string, error) {
	err := newBackoff(c.request).retry(ctx, func() error {
		leasedIDs, err := repository.ListLeasedIDs(ctx, c.readTimeMs())
		for _, backup := range backups {
			if err == nil && backup.Summary != nil && slices.Contains(leasedIDs, backup.ID) {
				err = repository.WriteSummary(ctx, backup.Summary)
				expiredIDs = slices.DeleteFunc(slices.Clone(expiredIDs), func(id string) bool { return id == backup.ID })
			}
		}
		return err
	})
	return expiredIDs, err
}

// requireRetainedLeases fails if a backup up to the job's own has a lease, and is not in retained. A coordinator has then
// failed before reinstateLeasedBackups, and the objects that the restore reads are unknown.
func (c *coordinator) requireRetainedLeases(ctx context.Context, repository *backuprepository.Repository, retained []*backuprepository.Summary) error {
	leasedIDs, err := repository.ListLeasedIDs(ctx, c.readTimeMs())
	for _, id := range leasedIDs {
		if id <= c.job.Id && !slices.ContainsFunc(retained, func(summary *backuprepository.Summary) bool { return summary.Id == id }) {
			return permanentError{fmt.Errorf("another cluster has a lease on the deleted backup %s, so no object is deleted until that lease ends", id)}
		}
	}
	return err
}

// holdLease keeps the retention of another cluster from deleting the backup that the job restores, if this one may
// write to the destination. release ends the renewals, and deletes the lease if the restore needs no repetition.
func (c *coordinator) holdLease(ctx context.Context) (release func(isComplete bool)) {
	id := c.job.Summary.Id
	repository, clusterID := c.openForLease(ctx, c.request, c.job.Summary)
	if repository == nil {
		return func(bool) {}
	}
	renewalCtx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for ticks := time.Tick(leaseRenewalInterval); ; {
			if err := newBackoff(c.request).retry(renewalCtx, func() error { return repository.RenewLease(ctx, id, clusterID, c.readTimeMs()) }); err != nil {
				c.config.Logger.Warn("the restored backup has no lease, so the retention of its cluster can delete it", "backup", id, "error", err)
			}
			select {
			case <-renewalCtx.Done():
				return
			case <-ticks:
			}
		}
	})
	return func(isComplete bool) {
		cancel()
		// A restore of some shards shares its lease with an earlier one, whose other shards may still be missing.
		if group.Wait(); isComplete && len(c.request.ShardNames) == 0 {
			_ = repository.DeleteLease(ctx, id, clusterID) // It also expires.
		}
	}
}
