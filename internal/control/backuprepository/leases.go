package backuprepository

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// leaseDirectory holds the leases. A lease is a Summary with a backup's id, and the time of its last renewal.
	leaseDirectory = "leases"
	// leaseDuration leaves an operator time to repeat a restore that has failed.
	leaseDuration = 24 * time.Hour
)

func formatLeaseKey(id string, readerClusterID uint64) string {
	return fmt.Sprintf("%s/%s-%016x.lease", leaseDirectory, id, readerClusterID)
}

// RenewLease makes retention keep the backup id, which another cluster than its owner restores.
func (r *Repository) RenewLease(ctx context.Context, id string, readerClusterID uint64, nowMs int64) error {
	return r.withoutCipher().WriteMessage(ctx, formatLeaseKey(id, readerClusterID), &Summary{Id: id, StartMs: nowMs})
}

// DeleteLease undoes RenewLease.
func (r *Repository) DeleteLease(ctx context.Context, id string, readerClusterID uint64) error {
	key := formatLeaseKey(id, readerClusterID)
	return r.nameObject(key, r.store.Delete(ctx, key))
}

// ListLeasedIDs returns the backups with a lease, and deletes the expired leases.
func (r *Repository) ListLeasedIDs(ctx context.Context, nowMs int64) (ids []string, err error) {
	leases, err := r.readSummaries(ctx, leaseDirectory)
	for key, lease := range leases {
		if nowMs < lease.StartMs+leaseDuration.Milliseconds() {
			ids = append(ids, lease.Id)
		} else {
			err = errors.Join(err, r.nameObject(key, r.store.Delete(ctx, key)))
		}
	}
	return ids, err
}
