package backupjob

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
)

const (
	// After a verification of at least longVerificationDuration, a schedule deletes nothing for retentionPauseFactor times
	// as long, so that it spends most of its time on backups.
	longVerificationDuration, retentionPauseFactor = time.Minute, 10
	// maxExpiredCount limits Job.ExpiredIds. The next backup deletes the others.
	maxExpiredCount = 4096

	acceptedLossCause = "an operator has accepted a loss of data"
)

// errUnrestorable classifies a backup in which its own job has found damage.
var errUnrestorable = errors.New("it does not restore, so no earlier backup was deleted, and the next one saves the damaged shards in full")

// applyRetention deletes the expired summaries first, so that no listed backup lacks an object.
func (c *coordinator) applyRetention(ctx context.Context, repository *backuprepository.Repository) error {
	var ledger *Ledger
	var backups []backuprepository.StoredBackup
	if err := newBackoff(c.request).retry(ctx, func() (err error) {
		if ledger, backups, err = c.readBackups(ctx, repository); err != nil {
			return err
		}
		return c.requireKnownHistory(ctx, ledger, backups)
	}); err != nil {
		return err
	}
	var expiredIDs []string
	newest, candidateIDs := selectExpired(backups, c.job.Id, c.request.KeepCount)
	if len(candidateIDs) > 0 && (c.request.IntervalSeconds == 0 || c.readTimeMs() >= ledger.NextRetentionMs) {
		var err error
		if candidateIDs, err = c.selectDeletable(ctx, backups, candidateIDs); err == nil && len(candidateIDs) > 0 {
			if expiredIDs, err = c.expireBackups(ctx, repository, newest, candidateIDs); err == nil {
				expiredIDs, err = c.reinstateLeasedBackups(ctx, repository, backups, expiredIDs)
			}
		}
		if err != nil {
			return err
		}
	}
	var retained []*backuprepository.Summary
	isOwned := map[string]bool{c.job.Summary.Namespace: true}
	for _, backup := range backups {
		switch isExpired := slices.Contains(expiredIDs, backup.ID); {
		case !isExpired && backup.Damage != nil:
			return backup.Damage // Its objects are unknown.
		case !isExpired:
			retained = append(retained, backup.Summary)
		case backup.Summary != nil:
			isOwned[backup.Summary.Namespace] = repository.OwnsNamespace(backup.Summary)
		}
	}
	err := newBackoff(c.request).retry(ctx, func() error { return repository.DeleteClaims(ctx, c.job.Summary) })
	for namespace := range isOwned {
		if !isOwned[namespace] && len(c.request.RegionDestinations) > 0 {
			c.addWarning("the directory %s of each region's destination remains, because it was written through another URL: delete it once no destination lists its backups", namespace)
		}
		err = errors.Join(err, c.cleanNamespace(ctx, repository, namespace, isOwned[namespace], retained))
	}
	return err
}

// readBackups returns the backups of repository, and a ledger that is newer than their listing.
func (c *coordinator) readBackups(ctx context.Context, repository *backuprepository.Repository) (*Ledger, []backuprepository.StoredBackup, error) {
	ledger, _, err := c.readLedger(ctx)
	if err != nil {
		return nil, nil, err
	}
	expectedIDs := []string{c.job.Id}
	for _, startMs := range ledger.CommittedStartMs {
		expectedIDs = append(expectedIDs, backuprepository.FormatID(startMs))
	}
	backups, err := repository.ReadAllBackups(ctx, expectedIDs)
	if err != nil {
		return nil, nil, err
	}
	if !slices.ContainsFunc(backups, func(backup backuprepository.StoredBackup) bool { return backup.ID == c.job.Id && backup.Summary != nil }) {
		return nil, nil, fmt.Errorf("the destination does not list the backup %s", c.job.Id)
	}
	ledger, _, err = c.readLedger(ctx)
	return ledger, backups, err
}

// selectExpired returns the newest complete backup up to lastID, and the ids of those before keepCount such backups.
func selectExpired(backups []backuprepository.StoredBackup, lastID string, keepCount int) (newest *backuprepository.Summary, expiredIDs []string) {
	for _, backup := range backups {
		if keepCount == 0 {
			expiredIDs = append(expiredIDs, backup.ID)
		} else if backup.Summary != nil && backup.ID <= lastID && backuprepository.AreComplete(backup.Summary.Partitions) {
			newest, keepCount = cmp.Or(newest, backup.Summary), keepCount-1
		}
	}
	return newest, expiredIDs[max(len(expiredIDs)-maxExpiredCount, 0):]
}

// requireKnownHistory fails if backups has one of another cluster, or if data may have been lost since the operator's
// request. It then suspends the retention of the job's schedule.
func (c *coordinator) requireKnownHistory(ctx context.Context, ledger *Ledger, backups []backuprepository.StoredBackup) error {
	lastSequence, err := c.readLastNoticeSequence(ctx)
	if err != nil {
		return err
	}
	isForced, err := c.hasForcedNotice(ctx, c.job.NoticeSequence)
	if err != nil {
		return err
	}
	var cause string
	if isForced {
		cause = "a recovery, a forced drop or an accepted loss has followed the command"
	} else if ledger.findJob(func(job *Job) bool { return job.Id == c.job.Id }).GetHasAcceptedLoss() {
		cause = acceptedLossCause
	} else if err := c.requireContinuousMemory(ctx); ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		cause = possibleRollbackCause
	}
	for _, backup := range backups {
		switch summary := backup.Summary; {
		case summary == nil:
		case summary.ClusterId != c.job.Summary.ClusterId:
			cause = fmt.Sprintf("the destination has the backup %s of another cluster", backup.ID)
		case backup.ID > c.job.KnownBackupId && ledger.lacksCommit(summary.StartMs):
			cause = fmt.Sprintf("the cluster has no record of the backup %s, as after a rollback of its disks", backup.ID)
		}
	}
	err = c.storeJobWith(ctx, func(ledger *Ledger, job *Job) {
		if ledger.Schedule.GetToken() == job.Token && cause != "" {
			ledger.suspendRetention(cause)
		} else if ledger.Schedule.GetToken() == job.Token {
			ledger.Schedule.NoticeSequence = lastSequence
		}
	})
	if err == nil && cause != "" {
		err = permanentError{errors.New("--keep is suspended, because " + cause)}
	}
	return err
}

// lacksCommit reports whether the ledger would list a backup with startMs, if it had been committed in this history.
func (l *Ledger) lacksCommit(startMs int64) bool {
	return !slices.Contains(l.CommittedStartMs, startMs) && (len(l.CommittedStartMs) < maxCommitCount || startMs > l.CommittedStartMs[0])
}

// expireBackups verifies newest, and then deletes the summaries of those of candidateIDs that no job reads.
func (c *coordinator) expireBackups(ctx context.Context, repository *backuprepository.Repository, newest *backuprepository.Summary, candidateIDs []string) (expiredIDs []string, err error) {
	start := time.Now()
	if err := c.verifyBackup(ctx, newest); err != nil {
		return nil, err
	}
	var nextRetentionMs int64
	if duration := time.Since(start); duration >= longVerificationDuration {
		nextRetentionMs = c.readTimeMs() + retentionPauseFactor*duration.Milliseconds()
	}
	err = newBackoff(c.request).retry(ctx, func() error {
		leasedIDs, err := repository.ListLeasedIDs(ctx, c.readTimeMs())
		if err != nil {
			return err
		}
		// One write finds the running jobs, and makes Start refuse later ones.
		if err := c.storeJobWith(ctx, func(ledger *Ledger, job *Job) {
			expiredIDs = slices.DeleteFunc(slices.Clone(candidateIDs), func(id string) bool {
				return slices.Contains(leasedIDs, id) || slices.Contains(ledger.listReadBackupIDs(), id)
			})
			job.ExpiredIds, ledger.NextRetentionMs = expiredIDs, nextRetentionMs
		}); err != nil {
			return err
		}
		c.job.ExpiredIds = expiredIDs
		for _, id := range expiredIDs {
			if err := repository.DeleteSummary(ctx, id); err != nil {
				return err
			}
		}
		return nil
	})
	return expiredIDs, err
}

// verifyBackup does the work of a check of summary.
func (c *coordinator) verifyBackup(ctx context.Context, summary *backuprepository.Summary) error {
	request := *c.request
	request.Kind = adminapi.BackupJobCheck
	encoded, err := json.Marshal(request)
	if err != nil {
		return err
	}
	check := &coordinator{Service: c.Service, request: &request, job: &Job{Id: c.job.Id, Request: encoded, Phase: Job_PHASE_TRANSFER, Summary: summary}}
	results := make([]*TaskResult, len(summary.Partitions))
	var group errgroup.Group
	group.Go(func() error { return check.restoreClusterData(ctx) })
	for index := range results {
		group.Go(func() (err error) {
			results[index], err = check.dispatchPartition(ctx, check.createTask(index), func(*TaskResult) {})
			c.recordDamage(ctx, results[index])
			return err
		})
	}
	err = group.Wait()
	for _, result := range results {
		if len(result.GetDamagedLayerKeys()) > 0 && summary.Id == c.job.Id {
			return fmt.Errorf("%w: %s", errUnrestorable, result.Failures[0])
		} else if len(result.GetFailures()) > 0 {
			err = errors.New(result.Failures[0])
		}
	}
	if err != nil {
		return fmt.Errorf("verify the backup %s: %w", summary.Id, err)
	}
	return nil
}

// cleanNamespace deletes the objects in namespace that no retained backup uses. A region's destination is shared with
// the original of a copied destination, so it is cleaned only if the job's URL owns namespace.
func (c *coordinator) cleanNamespace(ctx context.Context, repository *backuprepository.Repository, namespace string, isOwned bool, retained []*backuprepository.Summary) error {
	request := c.omitUnavailableRegions()
	if !isOwned {
		request.RegionDestinations = nil
	}
	references := map[string]bool{c.job.MarkerKey: true}
	for _, summary := range retained {
		references[summary.ClusterDataKey] = true
	}
	if err := newBackoff(c.request).retry(ctx, func() error {
		if err := c.requireRetainedLeases(ctx, repository, retained); err != nil {
			return err
		}
		return deleteUnreferenced(ctx, request, backuprepository.FormatClusterDirectory(namespace), c.job.Id, references)
	}); err != nil {
		return err
	}
	return c.cleanPartitions(ctx, request, namespace, retained)
}

// omitUnavailableRegions returns a copy of the job's request without the destinations of its UnavailableRegions.
func (c *coordinator) omitUnavailableRegions() *adminapi.BackupRequest {
	request := *c.request
	request.RegionDestinations = maps.Clone(request.RegionDestinations)
	maps.DeleteFunc(request.RegionDestinations, func(region, _ string) bool { return slices.Contains(c.job.UnavailableRegions, region) })
	return &request
}

// cleanPartitions runs cleanPartition for each partition of namespace, in the destinations of request.
func (c *coordinator) cleanPartitions(ctx context.Context, request *adminapi.BackupRequest, namespace string, retained []*backuprepository.Summary) error {
	encoded, err := json.Marshal(request)
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	partitionErrors := make([]error, len(c.job.Summary.Partitions))
	for index := range c.job.Summary.Partitions {
		task := c.createTask(index)
		task.Namespace, task.Request, task.RetainedManifests = namespace, encoded, listManifests(retained, index)
		group.Go(func() {
			if _, err := c.dispatchPartition(ctx, task, func(*TaskResult) {}); err != nil {
				partitionErrors[index] = fmt.Errorf("partition %d: %w", index, err)
			}
		})
	}
	group.Wait()
	return errors.Join(partitionErrors...)
}

// listManifests returns those of one partition in summaries.
func listManifests(summaries []*backuprepository.Summary, partitionIndex int) (manifests []*RetainedManifest) {
	for _, summary := range summaries {
		if partitionIndex < len(summary.Partitions) && summary.Partitions[partitionIndex].ManifestKey != "" {
			manifests = append(manifests, &RetainedManifest{Key: summary.Partitions[partitionIndex].ManifestKey, Fingerprint: summary.Fingerprint})
		}
	}
	return manifests
}
