package backupjob

import (
	"testing"
	"time"

	"sunkv/internal/control/backuprepository"
	"sunkv/internal/shard"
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

func TestUpgradeKeepsTheRetentionOfAnEarlierSchedule(t *testing.T) {
	adopt := func(ledger *Ledger, incarnation uint64, sequence uint64) (isValid bool) {
		if err := ledger.adoptHistory(&shard.Config{Incarnation: incarnation}, 1, func() (uint64, error) { return sequence, nil }); err != nil {
			t.Fatal(err)
		}
		isValid = ledger.Jobs[0].isRunning()
		if hasRetention := ledger.Schedule.decodeRequest().KeepCount == 2; hasRetention != isValid || isValid != (ledger.ScheduleWarning == "") {
			t.Fatalf("the ledger is %v, expected its job, its retention and its warning to agree", ledger)
		}
		return isValid
	}
	earlier := &Ledger{Schedule: &Job{Request: []byte(`{"kind": "backup", "keep_count": 2}`), Summary: &backuprepository.Summary{}}}
	earlier.addJob(earlier.Schedule, 1)
	if adopt(earlier.CloneVT(), 7, 40) {
		t.Error("a ledger of version 5 is valid after a recovery")
	}
	if !adopt(earlier, 0, 40) || !adopt(earlier, 0, 41) || earlier.Schedule.NoticeSequence != 40 {
		t.Errorf("the ledger is %v after the upgrade, expected it to be valid from the notice 40 on", earlier)
	}
	if adopt(earlier, 8, 42) {
		t.Error("the ledger is valid after a later recovery")
	}
}

func TestNewTermEpochSuspendsOnlyRetentionFromBeforeIt(t *testing.T) {
	const scheduled, single = `{"kind": "backup", "keep_count": 1, "interval_seconds": 10}`, `{"kind": "backup", "keep_count": 1}`
	const scheduleStartMs = 100_000
	for _, test := range []struct {
		request                     string
		baseStartMs, startMs        int64
		isSuspended, isLossRecorded bool
	}{
		{scheduled, 50_000, 100_000, false, false},
		{scheduled, 50_000, 110_000, true, true},
		{scheduled, 100_000, 110_000, true, true},
		{scheduled, 0, 100_000, true, true},
		{single, 100_000, 105_000, true, false},
	} {
		ledger := &Ledger{Schedule: &Job{Request: []byte(scheduled), StartMs: scheduleStartMs}}
		job := &Job{Request: []byte(test.request), BaseStartMs: test.baseStartMs, StartMs: test.startMs, HasNewTermEpoch: true}
		if ledger.recordLosses(job, &Job{}); (ledger.ScheduleWarning != "") != test.isSuspended || job.HasAcceptedLoss != test.isLossRecorded {
			t.Errorf("the warning is %q and HasAcceptedLoss is %t, expected %+v", ledger.ScheduleWarning, job.HasAcceptedLoss, test)
		}
	}
}
