package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestRollbackOfAllDisksDoesNotResumeACanceledReplacement(t *testing.T) {
	t.Parallel()
	directory, location, data := t.TempDir(), "file://"+t.TempDir(), dataset{}
	f := startFixture(t, devcluster.Options{Directory: directory})
	f.writeKeys(dataset{}, "acme", 3000, 1, 1000)
	f.runJob("backup", location)
	f.writeKeys(data, "acme", 1, 1, 10)
	restore := []string{"restore", location, "--shard", "acme", "--replace", "--yes"}
	job := f.runJob(append(restore, "--no-wait", "--max-rate", "0.2")...)
	rollBack := f.snapshotAllDisks(directory)
	f.expectOutput("is complete", append(restore, "--cancel")...)
	rollBack()
	if job = f.waitForEnd(job.ID); !strings.Contains(job.Error, "may have been rolled back") {
		t.Errorf("the replacement is %+v, expected the rollback to end it", job)
	}
	f.expectData(data)
	f.expectOutput("Replaced shard", restore...)
}

// unlinkMemoryRecord makes the next process with the id of node start without its record in shared memory.
func (f *fixture) unlinkMemoryRecord(node devcluster.Node) {
	var status adminapi.Status
	f.requireSuccess(f.NewAdminClient(node).Get(f.t.Context(), "/v1/status", &status))
	id := status.Nodes[slices.IndexFunc(status.Nodes, func(other adminapi.NodeStatus) bool { return other.Name == node.Name })].ID
	f.requireSuccess(os.Remove(fmt.Sprintf("/dev/shm/sunkv-%d/%016x", os.Getuid(), uint64(id))))
}

// rebootNode restarts node without the record in shared memory, which a reboot of its machine erases.
func (f *fixture) rebootNode(node devcluster.Node) {
	f.unlinkMemoryRecord(node)
	f.restartNode(node)
}

func TestRestoreSurvivesARollingReboot(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the test needs /dev/shm")
	}
	f, location := startFixture(t, devcluster.Options{}), "file://"+t.TempDir()
	f.writeKeys(dataset{}, "acme", 20_000, 1, 1000)
	f.runJob("backup", location)
	f.expectOutput("every 1h", "backup", location, "--every", "1h", "--keep", "5")
	job := f.runJob("restore", location, "--shard", "acme", "--as", "copy", "--no-wait", "--max-rate", "0.1")
	// The first coordinator reboots last, so the next one finds none of the job's first memory ids.
	coordinator, _ := f.findCoordinator()
	for _, node := range append(slices.DeleteFunc(f.Nodes(), func(node devcluster.Node) bool { return node.Name == coordinator.Name }), coordinator) {
		f.rebootNode(node)
		time.Sleep(5 * time.Second) // The ledger has the new id after about 2 s.
	}
	if job = f.waitForJob(job.ID, "is listed", func(adminapi.BackupJob) bool { return true }); job.State != adminapi.BackupJobRunning {
		t.Errorf("the restore is %+v, expected it to run", job)
	}
	f.waitForStatus("the schedule has its --keep", func(status adminapi.BackupStatus) bool { return status.Schedule.KeepCount == 5 })
}

func TestBackupThatARollbackResumesOmitsTheDiscardedHistory(t *testing.T) {
	t.Parallel()
	directory, destination, data := t.TempDir(), filepath.Join(t.TempDir(), "backups"), dataset{}
	f, location, smallName := startFixture(t, devcluster.Options{Directory: directory}), "file://"+destination, findNameInPartition("small", "large")
	f.writeKeys(data, "large", 4600, 1, 1000)
	f.writeKeys(data, smallName, 10, 1, 100)
	job := f.runJob("backup", location, "--no-wait", "--max-rate", "0.2")
	testwait.Until(t, "the upload has begun", func() bool {
		paths, _ := filepath.Glob(destination + "/*/*/*.layer.partial-*")
		return len(paths) > 0
	})
	// A link to itself in place of the destination holds the job back until the discarded writes are done.
	f.requireSuccess(errors.Join(os.Rename(destination, destination+".hidden"), os.Symlink(destination, destination)))
	rollBack := f.snapshotAllDisks(directory)
	f.writeKeys(dataset{}, smallName, 10, 1, 100)
	f.requireSuccess(errors.Join(os.Remove(destination), os.Rename(destination+".hidden", destination)))
	testwait.Until(t, "a checkpoint has the discarded writes", func() bool { return len(listFiles(t, destination, "*.checkpoint")) > 0 })
	rollBack()
	f.waitForCompletion(job.ID)
	f.expectFailure("is unconfirmed", "restore", location)
	resumedState := data.clone()
	// The shard passes the index of the discarded state.
	for range 30 {
		f.writeKeys(data, smallName, 1, 1, 100)
	}
	for id, expected := range map[string]dataset{job.ID: resumedState, f.runJob("backup", location).ID: data} {
		f.dropShards("large", smallName)
		f.expectOutput("is complete", "restore", location, "--backup", id)
		f.expectData(expected)
	}
}

func TestRollbackWithoutALaterBackupSuspendsRetention(t *testing.T) {
	t.Parallel()
	directory, location := t.TempDir(), "file://"+t.TempDir()
	f := startFixture(t, devcluster.Options{Directory: directory})
	f.writeKeys(dataset{}, "acme", 1, 1, 10)
	f.expectOutput("every 1h", "backup", location, "--every", "1h", "--keep", "1")
	f.waitForEnd(f.waitForStatus("a backup has started", func(status adminapi.BackupStatus) bool { return len(status.Jobs) > 0 }).Jobs[0].ID)
	rollBack := f.snapshotAllDisks(directory)
	if status := f.waitForStatus("the status is available", func(adminapi.BackupStatus) bool { return true }); status.Schedule.KeepCount != 1 {
		t.Fatalf("the schedule is %+v after a restart of all processes, expected its --keep", status.Schedule)
	}
	f.stopSchedule()
	rollBack()
	f.waitForSuspension()
}

func TestBackupThatARollbackResumesDeletesNothing(t *testing.T) {
	t.Parallel()
	directory, destination := t.TempDir(), filepath.Join(t.TempDir(), "backups")
	f, location := startFixture(t, devcluster.Options{Directory: directory}), "file://"+destination
	f.writeKeys(dataset{}, "acme", 1, 1, 10)
	earlier := f.runJob("backup", location)
	// The job's partition waits at a FIFO in place of the manifest of its base.
	manifestPath := findManifest(t, destination, earlier.ID, "acme")
	f.requireSuccess(errors.Join(os.Rename(manifestPath, manifestPath+".moved"), syscall.Mkfifo(manifestPath, 0o600)))
	job := f.runJob("backup", location, "--keep", "1", "--no-wait")
	rollBack := f.snapshotAllDisks(directory)
	testwait.Until(t, "the job is canceled", func() bool { _, err := f.runCommand("backup", "cancel", job.ID); return err == nil })
	f.requireSuccess(os.Rename(manifestPath+".moved", manifestPath))
	rollBack()
	if job = f.waitForCompletion(job.ID); !strings.Contains(strings.Join(job.Warnings, " "), "may have been rolled back") {
		t.Errorf("the resumed job has the warnings %q, expected the suspension of --keep", job.Warnings)
	}
	f.expectOutput("is complete", "restore", location, "--check", "--backup", earlier.ID)
}

func TestCloneOfAllDisksDeletesNoBackupOfTheOriginal(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the test needs /dev/shm")
	}
	directory, cloneDirectory, location, data := t.TempDir(), t.TempDir(), "file://"+t.TempDir(), dataset{}
	original := startFixture(t, devcluster.Options{Directory: directory})
	original.writeKeys(dataset{}, "acme", 1, 1, 10)
	original.expectOutput("every 1s", "backup", location, "--every", "1s", "--keep", "1")
	original.KillAll()
	original.requireSuccess(os.CopyFS(cloneDirectory, os.DirFS(directory)))
	original.requireSuccess(original.RestartAll(t.Context()))
	original.stopSchedule()
	original.writeKeys(data, "acme", 1, 1, 10)
	last := original.runJob("backup", location)
	// The clone's machines share no memory with the original's, and its emulator maps the stored peer addresses to its own nodes.
	for _, node := range original.Nodes() {
		original.unlinkMemoryRecord(node)
		original.requireSuccess(os.Chmod(filepath.Join(cloneDirectory, node.Name), 0o700))
	}
	clone := startFixture(t, devcluster.Options{Directory: cloneDirectory})
	clone.waitForStatus("the clone has completed a later backup", func(status adminapi.BackupStatus) bool {
		return slices.ContainsFunc(status.Jobs, func(job adminapi.BackupJob) bool { return job.ID > last.ID && job.State == adminapi.BackupJobComplete })
	})
	original.expectOutput("is complete: 1 of 1", "restore", location, "--backup", last.ID, "--shard", "acme", "--as", "selected")
	expected := data["acme"]["{acme}key:0"]
	original.expectData(dataset{"selected": {"{selected}key:0": expected}})
	clone.waitForSuspension()
	clone.stopSchedule()

	original.expectFailure("The newest complete and confirmed backup: "+last.ID, "restore", location, "--shard", "acme", "--as", "newest")
	original.expectOutput("is complete", "restore", location, "--check")
	original.runJob("backup", location)
	original.expectOutput("is complete: 1 of 1", "restore", location, "--shard", "acme", "--as", "newest")
	original.expectData(dataset{"newest": {"{newest}key:0": expected}})
}
