package backupjob

import (
	"context"
	"sync"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
)

const leaseRenewalInterval = 10 * time.Minute

// holdLease keeps the retention of another cluster from deleting the backup that the job restores, if this one may
// write to the destination. release ends the renewals, and deletes the lease if the restore needs no repetition.
func (c *coordinator) holdLease(ctx context.Context) (release func(isComplete bool)) {
	id := c.job.Summary.Id
	clusterID, _, err := c.describeCluster(ctx)
	if err != nil || clusterID == c.job.Summary.ClusterId || c.request.Kind != adminapi.BackupJobRestore {
		return func(bool) {}
	}
	repository, err := backuprepository.Open(c.request.Destination, backuprepository.Cipher{})
	if err != nil {
		return func(bool) {} // The job reports it.
	}
	renewalCtx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for ticks := time.Tick(leaseRenewalInterval); ; {
			if err := repository.RenewLease(ctx, id, clusterID, c.readTimeMs()); err != nil {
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
