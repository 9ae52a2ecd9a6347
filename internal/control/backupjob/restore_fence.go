package backupjob

import (
	"cmp"
	"context"
	"io"
	"slices"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backupfile"
)

// A task outlives its job if the node that polls it fails. A stale backup only writes unused objects, but a stale restore
// changes shards, so it asks the ledger.

// requireRunningJob returns errSuperseded if the task's job has ended, or has left the task's phase.
func (e *execution) requireRunningJob(ctx context.Context) (*Ledger, error) {
	ledger, _, err := e.readLedger(ctx)
	if err == nil && !ledger.findJob(func(job *Job) bool { return job.Id == e.task.JobId && job.Phase == e.task.Phase }).isRunning() {
		err = errSuperseded
	}
	return ledger, err
}

// fencedSource yields no record unless the job is running at the first read, which follows the creation of the shard.
// A later cancellation thus finds that shard. A replacement asks again before its switch.
type fencedSource struct {
	backupfile.Source
	ctx        context.Context
	execution  *execution
	hasChecked bool
}

func (s *fencedSource) ReadRecords() ([]byte, error) {
	if !s.hasChecked {
		if err := s.checkJob(); err != nil {
			return nil, err
		}
		s.hasChecked = true
	}
	records, err := s.Source.ReadRecords()
	if err == io.EOF && s.execution.request.Replace { //nolint:errorlint // Only the source's own result ends the shard.
		err = cmp.Or(s.checkJob(), err)
	}
	return records, err
}

// checkJob drops the shard if the last restore job is its cancellation, which may have come before its creation.
func (s *fencedSource) checkJob() error {
	e := s.execution
	ledger, err := e.requireRunningJob(s.ctx)
	if err == nil || ledger == nil {
		return err
	}
	for _, job := range slices.Backward(ledger.Jobs) {
		if job.exclusionClass() != adminapi.BackupJobRestore {
			continue
		}
		request := job.decodeRequest()
		selectsShard := len(request.ShardNames) == 0 || slices.Contains(request.ShardNames, e.task.Shard.Name())
		if request.Kind == adminapi.BackupJobCancelRestore && selectsShard && request.As == e.request.As && request.Replace == e.request.Replace {
			return cmp.Or(e.dropUnfinishedShard(s.ctx, e.task.Shard), err)
		}
		break
	}
	return err
}
