package backup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// snapshotAllDisks restarts the cluster in directory. rollBack restarts it on the disks of that instant.
func (f *fixture) snapshotAllDisks(directory string) (rollBack func()) {
	snapshots := f.t.TempDir()
	restartAll := func(changeDisk func(dataDirectory, snapshot string) error) {
		f.KillAll()
		var err error
		for _, node := range f.Nodes() {
			err = errors.Join(err, changeDisk(filepath.Join(directory, node.Name), filepath.Join(snapshots, node.Name)))
		}
		f.requireSuccess(errors.Join(err, f.RestartAll(f.t.Context())))
	}
	restartAll(func(dataDirectory, snapshot string) error { return os.CopyFS(snapshot, os.DirFS(dataDirectory)) })
	return func() {
		restartAll(func(dataDirectory, snapshot string) error {
			return errors.Join(os.RemoveAll(dataDirectory), os.Rename(snapshot, dataDirectory), os.Chmod(dataDirectory, 0o700))
		})
	}
}

// waitForStatus returns the first status that matches accepts.
func (f *fixture) waitForStatus(description string, matches func(adminapi.BackupStatus) bool) (status adminapi.BackupStatus) {
	f.t.Helper()
	testwait.Until(f.t, description, func() bool {
		status = adminapi.BackupStatus{}
		return f.NewAdminClient(f.Nodes()[0]).Get(f.t.Context(), "/v1/backups/status", &status) == nil && matches(status)
	})
	return status
}

func (f *fixture) waitForSuspension() {
	f.t.Helper()
	f.waitForStatus("retention is suspended", func(status adminapi.BackupStatus) bool { return status.Schedule.KeepCount == 0 })
	f.expectOutput("of the schedule is suspended", "backup", "status")
	testwait.Until(f.t, "the metric reports the suspension", func() bool {
		_, metrics := f.findCoordinator()
		return metrics["sunkv_backup_schedule_warning"] == 1
	})
}

func TestJobOfRolledBackDisksDoesNotOverwriteItsBackup(t *testing.T) {
	t.Parallel()
	directory, destination := t.TempDir(), t.TempDir()
	f := startFixture(t, devcluster.Options{Directory: directory})
	f.writeKeys(dataset{}, "acme", 2000, 1, 1000)
	job := f.runJob("backup", "file://"+destination, "--keep", "1", "--max-rate", "0.2", "--no-wait")
	testwait.Until(t, "the upload has begun", func() bool { return len(listFiles(t, destination, "*.layer.partial-*")) > 0 })
	rollBack := f.snapshotAllDisks(directory)
	f.waitForCompletion(job.ID)
	summaryPath := filepath.Join(destination, "backups", job.ID)
	expected, err := os.ReadFile(summaryPath)
	f.requireSuccess(err)
	rollBack()
	job = f.waitForEnd(job.ID)
	if actual, err := os.ReadFile(summaryPath); err != nil || !bytes.Equal(actual, expected) || !strings.Contains(job.Error, "never overwritten") {
		t.Fatalf("the resumed job is %+v, and reading its summary gives %v: expected a refusal, and the first summary", job, err)
	}
	f.expectOutput("is complete: 1 of 1", "restore", "file://"+destination, "--check")
}

func TestScheduleOfRolledBackDisksDeletesNothingUntilItIsSetAgain(t *testing.T) {
	t.Parallel()
	directory, location := t.TempDir(), "file://"+t.TempDir()
	f := startFixture(t, devcluster.Options{Directory: directory})
	f.writeKeys(dataset{}, "acme", 1, 1, 10)
	schedule := []string{"backup", location, "--every", "1s", "--keep", "1"}
	f.expectOutput("every 1s", schedule...)
	rollBack := f.snapshotAllDisks(directory)
	f.stopSchedule()
	f.writeKeys(dataset{}, "acme", 1, 1, 10)
	last := f.runJob("backup", location)
	rollBack()
	f.waitForSuspension()
	f.expectOutput("is complete", "restore", location, "--check", "--backup", last.ID)
	f.expectOutput("every 1s", schedule...)
	testwait.Until(t, "retention has resumed", func() bool { return len(listFiles(t, strings.TrimPrefix(location, "file://"), last.ID)) == 0 })
}

// stopSchedule deletes the schedule, and waits for its last job.
func (f *fixture) stopSchedule() {
	testwait.Until(f.t, "the schedule is deleted", func() bool { _, err := f.runCommand("backup", "unschedule"); return err == nil })
	for _, job := range decodeOutput[adminapi.BackupStatus](f, "backup", "status").Jobs {
		f.waitForEnd(job.ID)
	}
}

func TestCatalogRecoveryEndsJobsAndSuspendsRetention(t *testing.T) {
	t.Parallel()
	f, location, data := startFixture(t, devcluster.Options{}), "file://"+t.TempDir(), dataset{}
	f.writeKeys(dataset{}, "acme", 8000, 1, 1000)
	f.expectOutput("every 1h", "backup", location, "--every", "1h", "--keep", "1")
	f.waitForStatus("the backup is complete", func(status adminapi.BackupStatus) bool { return !status.LastCompleteStart.IsZero() })
	replacement := f.runJob("restore", location, "--shard", "acme", "--replace", "--yes", "--no-wait", "--max-rate", "0.1")
	f.writeKeys(data, "acme", 1, 1, 10)
	f.expectData(data)
	f.waitForJob(replacement.ID, "has begun", func(job adminapi.BackupJob) bool { return job.ShardCount > 0 })
	var restarts []func()
	for _, node := range f.Nodes()[1:] {
		restart, err := f.InjectFault(devcluster.Fault{Action: "wipe", Target: node.Name})
		f.requireSuccess(err)
		restarts = append(restarts, restart)
	}
	for _, restart := range restarts {
		restart()
	}
	testwait.Until(t, "the plan lists the job and the schedule", func() bool {
		output, _ := f.runCommand("recover", "--dry-run")
		return strings.Contains(output, "The restore "+replacement.ID) && strings.Contains(output, "starts every 1h")
	})
	testwait.Until(t, "the cluster is recovered", func() bool {
		_, err := f.runCommand("recover", "--yes", "--force")
		return err == nil && f.client.Set(t.Context(), "{acme}probe", 1, 0).Err() == nil
	})
	f.waitForSuspension()
	if job := f.waitForEnd(replacement.ID); !strings.Contains(job.Error, "a recovery or an accepted loss") {
		t.Errorf("the replacement is %+v, expected the recovery to end it", job)
	}
	f.expectData(data)
}

func TestForcedDropSuspendsRetention(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, fiveRegions), t.TempDir()
	f.expectOutput("c, d, e", "shard", "create", "remote", "--regions", "c,d,e")
	f.writeKeys(dataset{}, "remote", 1, 1, 10)
	f.expectOutput("every 1s", "backup", "file://"+directory, "--region-destination", "c=file://"+directory, "--every", "1s", "--keep", "1", "--retry-timeout", "1s")
	f.waitForStatus("a backup is complete", func(status adminapi.BackupStatus) bool { return !status.LastCompleteStart.IsZero() })
	for _, region := range []string{"d", "e"} {
		_, err := f.InjectFault(devcluster.Fault{Action: "kill", Target: region})
		f.requireSuccess(err)
	}
	testwait.Until(t, "the shard is unavailable", func() bool { return f.client.Get(t.Context(), "{remote}key:0").Err() != nil })
	testwait.Until(t, "the shard is dropped", func() bool { _, err := f.runCommand("shard", "drop", "remote", "--yes", "--force"); return err == nil })
	f.waitForSuspension()
	f.stopSchedule()
	if layers := listFiles(t, directory, "*.layer"); len(layers) != 1 {
		t.Errorf("the destination has the layers %q, expected that of the dropped shard", layers)
	}
}

func TestAcceptedLossSuspendsRetention(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{})
	directory := t.TempDir()
	first := f.runJob("backup", "file://"+directory)
	// The scheduled backup waits for this name while the restore has reserved it.
	f.writeKeys(dataset{}, "slow", 12_000, 1, 1000)
	f.runJob("backup", "file://"+directory)
	restore := []string{"restore", "file://" + directory, "--shard", "slow", "--as", "copy"}
	f.runJob(append(restore, "--no-wait", "--max-rate", "0.1")...)
	f.expectOutput("every 1h", "backup", "file://"+directory, "--every", "1h", "--keep", "1", "--full")
	status := f.waitForStatus("the backup has started", func(status adminapi.BackupStatus) bool { return len(status.Jobs) == 4 })
	lost := f.Nodes()[2]
	_, err := f.InjectFault(devcluster.Fault{Action: "kill", Target: lost.Name})
	f.requireSuccess(err)
	testwait.Until(t, "the loss is accepted", func() bool { _, err := f.runCommand("node", "accept-loss", lost.Name); return err == nil })
	f.waitForSuspension()
	f.expectOutput("is complete", append(restore, "--cancel")...)
	f.waitForEnd(status.Jobs[3].ID)
	f.expectOutput(first.ID, "backup", "list", "file://"+directory)
}

func TestAcceptedLossOfACancellationDoesNotResumeItsJob(t *testing.T) {
	t.Parallel()
	f, location, data := startFixture(t, devcluster.Options{}), "file://"+t.TempDir(), dataset{}
	f.writeKeys(dataset{}, "acme", 8000, 1, 1000)
	f.runJob("backup", location)
	f.writeKeys(data, "acme", 1, 1, 10)
	replacement := f.runJob("restore", location, "--shard", "acme", "--replace", "--yes", "--no-wait", "--max-rate", "0.1")
	f.waitForJob(replacement.ID, "has begun", func(job adminapi.BackupJob) bool { return job.ShardCount > 0 })
	injectFault := func(action string, node devcluster.Node) (undo func()) {
		undo, err := f.InjectFault(devcluster.Fault{Action: action, Target: node.Name})
		f.requireSuccess(err)
		return undo
	}
	// Only rolledBack and lost store the cancellation. lagging has no cold boot, so the job's memory ids stay valid.
	rolledBack, lagging, lost := f.Nodes()[0], f.Nodes()[1], f.Nodes()[2]
	restartLagging := injectFault("kill", lagging)
	rollBack := injectFault("rollback", rolledBack)
	testwait.Until(t, "the replacement is canceled", func() bool {
		_, err := f.runCommand("backup", "cancel", replacement.ID)
		// A failed command may have been applied.
		return err == nil || f.waitForJob(replacement.ID, "is listed", func(adminapi.BackupJob) bool { return true }).State != adminapi.BackupJobRunning
	})
	injectFault("kill", lost)
	rollBack()
	restartLagging()
	testwait.Until(t, "the catalog serves after the accepted loss", func() bool {
		_, _ = f.runCommand("node", "accept-loss", lost.Name) // It may precede the wait of a restarted node, so the status decides.
		_, err := f.runCommand("backup", "status")
		return err == nil
	})
	// A ledger that still had the cancellation would report another error.
	if job := f.waitForEnd(replacement.ID); !strings.Contains(job.Error, "a recovery or an accepted loss") {
		t.Errorf("the replacement is %+v, expected the accepted loss to end it", job)
	}
	f.expectData(data)
}

func TestCommandsThatGiveUpDataSuspendRetention(t *testing.T) {
	t.Parallel()
	f, location := startFixture(t, devcluster.Options{}), "file://"+t.TempDir()
	f.writeKeys(dataset{}, "acme", 1, 1, 10)
	for _, arguments := range [][]string{{"shard", "check", "acme", "--keep", f.Nodes()[0].Name}, {"shard", "drop", "acme", "--yes", "--force"}} {
		f.expectOutput("every 1h", "backup", location, "--every", "1h", "--keep", "1")
		f.expectOutput("", arguments...)
		f.waitForSuspension()
	}
}

func TestFullBackupFindsANewTermEpoch(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, devcluster.Options{}), t.TempDir()
	location := "file://" + directory
	f.writeKeys(dataset{}, "acme", 1, 1, 10)
	f.expectOutput("every 1h", "backup", location, "--every", "1h", "--keep", "1", "--full")
	base := f.waitForCompletion(f.waitForStatus("a backup has started", func(status adminapi.BackupStatus) bool { return len(status.Jobs) > 0 }).Jobs[0].ID)

	// The removal of a silent node changes the epoch without a command that suspends retention.
	repository, err := backuprepository.Open(location, backuprepository.Cipher{})
	f.requireSuccess(err)
	manifest, key := &backuprepository.Manifest{}, strings.TrimPrefix(findManifest(t, directory, base.ID, "acme"), directory+"/")
	f.requireSuccess(repository.ReadMessage(t.Context(), key, manifest))
	manifest.Shards[0].Header.Origin.Term += 1 << 32
	f.requireSuccess(repository.WriteMessage(t.Context(), key, manifest))
	f.runJob("backup", location, "--full")
	f.waitForSuspension()
}
