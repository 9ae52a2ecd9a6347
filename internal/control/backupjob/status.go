package backupjob

import (
	"context"
	"encoding/json"
	"path"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/lifecycle"
)

const listingConcurrency = 16

// convertTime returns the zero Time for 0.
func convertTime(timestampMs int64) time.Time {
	if timestampMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(timestampMs).UTC()
}

func describeTotals(partitions []*backuprepository.Partition) adminapi.BackupTotals {
	totals := backuprepository.SumTotals(partitions)
	return adminapi.BackupTotals{
		ShardCount: totals.ShardCount, SucceededCount: totals.SucceededCount, FailedCount: totals.FailedCount,
		SizeBytes: totals.SizeBytes, TransferredBytes: totals.TransferredBytes, ReadBytes: totals.ReadBytes,
	}
}

func (j *Job) describe() adminapi.BackupJob {
	request, state := j.decodeRequest(), adminapi.BackupJobComplete
	switch {
	case j.isRunning():
		state = adminapi.BackupJobRunning
	case j.Error != "":
		state = adminapi.BackupJobFailed
	case !backuprepository.AreComplete(j.listPartitions()):
		state = adminapi.BackupJobIncomplete
	}
	var replacement adminapi.Restored
	_ = json.Unmarshal(j.Replacement, &replacement) // It is usually empty.
	return adminapi.BackupJob{
		ID: j.Id, Kind: request.Kind, Destination: request.Destination, BackupID: j.Summary.Id, State: state, Start: convertTime(j.findStartMs()), End: convertTime(j.EndMs),
		IsEncrypted: j.Summary.Fingerprint != "", BackupTotals: describeTotals(j.listPartitions()), Error: j.Error, Replacement: replacement,
		IsReserving: reservesNames(request) && j.Phase <= Job_PHASE_RESERVE, Failures: append([]string{}, j.Failures...), Warnings: append([]string{}, j.Warnings...),
	}
}

func (l *Ledger) describe() adminapi.BackupStatus {
	status := adminapi.BackupStatus{
		Jobs: []adminapi.BackupJob{}, NextStart: convertTime(l.NextStartMs), LastCompleteStart: convertTime(l.LastCompleteStartMs),
		ScheduleWarning: l.ScheduleWarning,
	}
	for _, job := range l.Jobs {
		status.Jobs = append(status.Jobs, job.describe())
	}
	if l.Schedule != nil {
		status.Schedule = l.Schedule.decodeRequest()
	}
	return status
}

// ReadStatus returns the jobs and the schedule.
func (s *Service) ReadStatus(ctx context.Context) (adminapi.BackupStatus, error) {
	ledger, _, err := s.readLedger(ctx)
	if err != nil {
		return adminapi.BackupStatus{}, err
	}
	return ledger.describe(), nil
}

// CoordinatedStatus is ReadStatus from memory, and does not block. It returns false unless this node coordinates.
func (s *Service) CoordinatedStatus() (adminapi.BackupStatus, bool) {
	if ledger := s.coordinatedLedger.Load(); ledger != nil {
		return ledger.describe(), true
	}
	return adminapi.BackupStatus{}, false
}

// DescribeLostLedger returns the value of plan.Backups. A plan must not fail for it, so any error yields nil.
func DescribeLostLedger(operator *lifecycle.Operator, plan adminapi.CatalogPlan) *adminapi.BackupStatus {
	ledger := &Ledger{}
	if record, err := operator.ReadLostClusterRecord(plan, ledgerKey); record == nil || err != nil || ledger.UnmarshalVT(record.Value) != nil {
		return nil
	}
	return new(ledger.describe())
}

// ListBackups returns the backups at location, newest first.
func ListBackups(ctx context.Context, location string) ([]adminapi.ListedBackup, error) {
	repository, err := backuprepository.Open(location, backuprepository.Cipher{})
	if err != nil {
		return nil, err
	}
	ids, err := repository.ListIDs(ctx)
	if err != nil {
		return nil, err
	}
	backups := make([]adminapi.ListedBackup, len(ids))
	clusterDataKeys := make([]string, len(ids))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(listingConcurrency)
	for index, id := range ids {
		group.Go(func() error {
			switch summary, err := repository.ReadSummary(groupCtx, id); {
			case backuprepository.IsUnrecoverable(err):
				backups[index] = adminapi.ListedBackup{ID: id, Error: err.Error()}
			case err != nil:
				return err
			default:
				clusterDataKeys[index] = summary.ClusterDataKey
				backups[index] = adminapi.ListedBackup{
					ID: id, IsComplete: backuprepository.AreComplete(summary.Partitions), IsEncrypted: summary.Fingerprint != "",
					IsUnconfirmed: summary.IsUnconfirmed, BackupTotals: describeTotals(summary.Partitions),
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return backups, markDeletedBackups(ctx, repository, backups, clusterDataKeys)
}

// markDeletedBackups sets the Error of each of backups whose element of clusterDataKeys is missing. Retention deletes that object
// first, and the delayed write of a former coordinator can bring back the summary afterwards.
func markDeletedBackups(ctx context.Context, repository *backuprepository.Repository, backups []adminapi.ListedBackup, clusterDataKeys []string) (err error) {
	sizesByDirectory := map[string]map[string]int64{}
	for index, key := range clusterDataKeys {
		if key == "" {
			continue
		}
		directory := path.Dir(key)
		if sizesByDirectory[directory] == nil {
			if sizesByDirectory[directory], err = repository.ListObjects(ctx, directory); err != nil {
				return err
			}
		}
		if _, exists := sizesByDirectory[directory][key]; !exists {
			backups[index] = adminapi.ListedBackup{ID: backups[index].ID, Error: "its object " + key + " does not exist"}
		}
	}
	return nil
}
