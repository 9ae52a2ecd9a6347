package backupjob

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/catalog"
	"sunkv/internal/control/operation"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// ledgerKey sorts below the keys of notices, the last of which must be the last key of the cluster shard.
	ledgerKey = "backups"
	// maxEndedJobCount is the number of ended jobs that the ledger keeps.
	maxEndedJobCount = 8
	// maxCommitCount is the number of committed backups, of all destinations, that a later one can extend.
	maxCommitCount = 256
	// maxDamagedLayerCount limits Ledger.DamagedLayerKeys. A later check finds the shards beyond it.
	maxDamagedLayerCount = 1024
	// maxClockCorrection is how far cluster time can step back without an additional scheduled backup.
	maxClockCorrection = 10 * time.Second
	// maxExclusiveCleanDuration is how long a backup in Job_PHASE_CLEAN delays the next one.
	maxExclusiveCleanDuration = 10 * time.Second
	// maxLedgerFailureCount bounds the unavailable attempts of one read or update of the ledger.
	maxLedgerFailureCount = 3
)

// errSuperseded reports that a job has ended, or has another coordinator.
var errSuperseded = permanentError{errors.New("the job has ended, or has another coordinator")}

func (s *Service) readLedger(ctx context.Context) (ledger *Ledger, version uint64, err error) {
	for range maxLedgerFailureCount {
		var record *catalog.Record
		if record, err = operation.Await(s.newCaller(ctx), func(done func(*catalog.Record, error)) {
			s.config.Store.Get(topology.ClusterShardName, ledgerKey, operation.ComputeCatalogDeadline(s.config.Loop), done)
		}); err == nil {
			ledger = &Ledger{}
			return ledger, record.Version, ledger.UnmarshalVT(record.Value)
		}
	}
	return nil, 0, err
}

// updateLedger applies the idempotent edit by compare-and-set. It first invalidates a ledger that may have lost changes.
func (s *Service) updateLedger(ctx context.Context, edit func(*Ledger) error) error {
	for failureCount := 0; ; {
		ledger, version, err := s.readLedger(ctx)
		if err != nil {
			return err
		}
		previous := ledger.CloneVT()
		if err := s.updateHistory(ctx, ledger); err != nil {
			if failureCount++; failureCount == maxLedgerFailureCount {
				return errors.New(err.Error()) // A cluster shard that is being recovered is refused only for a time.
			}
			continue
		}
		if err := edit(ledger); err != nil || bytes.Equal(peer.Marshal(previous), peer.Marshal(ledger)) {
			return err
		}
		next := &catalog.Record{Version: version + 1, Value: peer.Marshal(ledger)}
		stored, err := operation.Await(s.newCaller(ctx), func(done func(*catalog.Record, error)) {
			s.config.Store.Put(topology.ClusterShardName, ledgerKey, next, operation.ComputeCatalogDeadline(s.config.Loop), done)
		})
		if err == nil && bytes.Equal(stored.Value, next.Value) {
			return nil
		}
		if err != nil {
			if failureCount++; failureCount == maxLedgerFailureCount {
				return err
			}
		}
	}
}

func (j *Job) isRunning() bool { return j != nil && j.Phase != Job_PHASE_ENDED }

// findStartMs falls back to StartMs for a job of version 5.
func (j *Job) findStartMs() int64 { return cmp.Or(j.ActualStartMs, j.StartMs) }

// decodeRequest returns the zero request if the job's is corrupt. Its tasks then fail.
func (j *Job) decodeRequest() *adminapi.BackupRequest {
	request, _ := decodeRequest(j.Request)
	return request
}

// exclusionClass is equal for the jobs that cannot run together.
func (j *Job) exclusionClass() adminapi.BackupJobKind {
	if kind := j.decodeRequest().Kind; kind != adminapi.BackupJobCancelRestore {
		return kind
	}
	return adminapi.BackupJobRestore
}

func (j *Job) listPartitions() (partitions []*backuprepository.Partition) {
	for _, result := range j.Results {
		partitions = append(partitions, result.Partition)
	}
	return partitions
}

// end keeps only what the status shows.
func (j *Job) end(nowMs int64, err error) {
	j.Phase, j.EndMs, j.Summary.Partitions, j.ExpiredIds, j.Memories = Job_PHASE_ENDED, nowMs, nil, nil, nil
	total := &backuprepository.Partition{Totals: backuprepository.SumTotals(j.listPartitions())}
	for _, partition := range j.listPartitions() {
		total.Error = cmp.Or(total.Error, partition.Error)
	}
	if j.Results = []*PartitionResult{{Partition: total}}; err != nil {
		j.Error = formatMessage(err.Error())
	}
}

func (l *Ledger) findJob(matches func(*Job) bool) *Job {
	if index := slices.IndexFunc(l.Jobs, matches); index >= 0 {
		return l.Jobs[index]
	}
	return nil
}

func (l *Ledger) findRunningJob(class adminapi.BackupJobKind) *Job {
	return l.findJob(func(job *Job) bool { return job.isRunning() && job.exclusionClass() == class })
}

// findBlockingJob returns the running job for which one of class must wait, or nil.
func (l *Ledger) findBlockingJob(class adminapi.BackupJobKind, nowMs int64) *Job {
	return l.findJob(func(job *Job) bool {
		return job.isRunning() && job.exclusionClass() == class && (job.CleanStartMs == 0 || nowMs < job.CleanStartMs+maxExclusiveCleanDuration.Milliseconds())
	})
}

// listReadBackupIDs returns the backups that a running restore or check reads.
func (l *Ledger) listReadBackupIDs() (ids []string) {
	for _, job := range l.Jobs {
		if job.isRunning() && job.exclusionClass() != adminapi.BackupJobBackup {
			ids = append(ids, job.Summary.Id)
		}
	}
	return ids
}

// addJob adds a copy of template, whose id is above all earlier ones.
func (l *Ledger) addJob(template *Job, nowMs int64) *Job {
	job := template.CloneVT()
	if job.StartMs, job.ActualStartMs = nowMs, nowMs; len(l.Jobs) > 0 {
		job.StartMs = max(nowMs, l.Jobs[len(l.Jobs)-1].StartMs+1)
	}
	job.Id = backuprepository.FormatID(job.StartMs)
	job.Summary.Id = cmp.Or(job.Summary.Id, job.Id)
	// The oldest result is deleted first, so that the command that waits for a long job still finds it.
	ended := slices.DeleteFunc(slices.Clone(l.Jobs), (*Job).isRunning)
	slices.SortStableFunc(ended, func(a, b *Job) int { return cmp.Compare(max(a.StartMs, a.EndMs), max(b.StartMs, b.EndMs)) })
	expired := slices.Clone(ended[:max(len(ended)-maxEndedJobCount, 0)])
	for _, last := range slices.Backward(ended) {
		// The metrics report the result of the last backup.
		if last.exclusionClass() == adminapi.BackupJobBackup {
			expired = slices.DeleteFunc(expired, func(other *Job) bool { return other == last })
			break
		}
	}
	for _, last := range slices.Backward(ended) {
		// Until a backup is complete, a recovery of the catalog finds the names of a restored cluster only through this job.
		if request := last.decodeRequest(); isRestoreUnderOwnNames(request) && len(request.ShardNames) == 0 && last.findStartMs() > l.LastCompleteStartMs {
			expired = slices.DeleteFunc(expired, func(other *Job) bool { return other == last })
			break
		}
	}
	for _, evicted := range expired {
		if isRestoreUnderOwnNames(evicted.decodeRequest()) {
			l.EvictedRestoreStartMs = max(l.EvictedRestoreStartMs, evicted.findStartMs())
		}
	}
	l.Jobs = append(slices.DeleteFunc(l.Jobs, func(other *Job) bool { return slices.Contains(expired, other) }), job)
	return job
}

// recordCommit makes the backup of job a possible base, before its summary is written.
func (l *Ledger) recordCommit(job *Job) {
	summary := job.Summary
	if !slices.Contains(l.CommittedStartMs, summary.StartMs) {
		l.CommittedStartMs = append(l.CommittedStartMs[max(len(l.CommittedStartMs)+1-maxCommitCount, 0):], summary.StartMs)
	}
	if job.Phase == Job_PHASE_CLEAN && backuprepository.AreComplete(summary.Partitions) {
		l.LastCompleteStartMs = job.findStartMs()
	}
}

// recordDamage keeps later backups from extending the layers with keys.
func (l *Ledger) recordDamage(keys []string) {
	for _, key := range keys {
		if !slices.Contains(l.DamagedLayerKeys, key) {
			l.DamagedLayerKeys = append(l.DamagedLayerKeys[max(len(l.DamagedLayerKeys)+1-maxDamagedLayerCount, 0):], key)
		}
	}
}

// isBackupDue reports whether the schedule starts a backup now. One that is due while another runs follows that one.
func (l *Ledger) isBackupDue(nowMs int64) bool {
	if l.Schedule == nil || l.findBlockingJob(adminapi.BackupJobBackup, nowMs) != nil {
		return false
	}
	// A later start was computed while the clocks were ahead.
	return nowMs >= l.NextStartMs || l.NextStartMs > nowMs+l.Schedule.computeIntervalMs()+maxClockCorrection.Milliseconds()
}

func (j *Job) computeIntervalMs() int64 { return int64(1000 * j.decodeRequest().IntervalSeconds) }

// startScheduledBackup adds the backup that is due, or returns nil. Missed periods are skipped.
func (l *Ledger) startScheduledBackup(nowMs int64) *Job {
	if !l.isBackupDue(nowMs) {
		return nil
	}
	intervalMs := l.Schedule.computeIntervalMs()
	l.NextStartMs = min(l.NextStartMs, nowMs)
	l.NextStartMs += ((nowMs-l.NextStartMs)/intervalMs + 1) * intervalMs
	return l.addJob(l.Schedule, nowMs)
}
