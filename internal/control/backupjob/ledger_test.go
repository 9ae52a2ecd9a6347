package backupjob

import (
	"testing"
	"time"

	"sunkv/internal/control/backuprepository"
)

func TestScheduleContinuesAfterAClockCorrection(t *testing.T) {
	const intervalMs, nowMs = 5000, 1_800_000_000_000
	ledger := &Ledger{Schedule: &Job{Request: []byte(`{"kind": "backup", "interval_seconds": 5}`), Summary: &backuprepository.Summary{}}, NextStartMs: nowMs}
	wrongMs := nowMs + (24 * time.Hour).Milliseconds()
	for index, timeMs := range []int64{wrongMs, nowMs, nowMs + intervalMs} {
		if ledger.startScheduledBackup(timeMs); len(ledger.Jobs) != index+1 {
			t.Fatalf("the ledger has %d jobs at %d ms, expected %d", len(ledger.Jobs), timeMs, index+1)
		}
		job := ledger.Jobs[index]
		job.Phase = Job_PHASE_CLEAN
		ledger.recordCommit(job)
		if job.end(timeMs, nil); ledger.LastCompleteStartMs != timeMs || ledger.isBackupDue(timeMs+1) || index > 0 && job.Id <= ledger.Jobs[index-1].Id {
			t.Fatalf("the ledger is %v at %d ms, expected that start, ascending ids, and no due backup", ledger, timeMs)
		}
	}
}
