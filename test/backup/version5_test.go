package backup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/storage"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/release"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// startVersion5 starts a cluster of the release of version 5 in directory. upgrade restarts it with the current binary.
func startVersion5(t *testing.T, directory string) (f *fixture, upgrade func()) {
	currentBinary, link := processcluster.BuildBinary(t), filepath.Join(t.TempDir(), "sunkv")
	if err := os.Symlink(release.BuildBinary(t, release.Commits[5]), link); err != nil {
		t.Fatal(err)
	}
	f = startFixture(t, devcluster.Options{Binary: link, Directory: directory})
	return f, func() {
		f.KillAll()
		f.requireSuccess(errors.Join(os.Remove(link), os.Symlink(currentBinary, link), f.RestartAll(t.Context())))
	}
}

func TestRestoreKeepsAUserDeletedThatVersion5Restored(t *testing.T) {
	t.Parallel()
	location := "file://" + t.TempDir()
	source, _ := startVersion5(t, t.TempDir())
	source.runRedis("ACL", "SETUSER", "indexer", "on", ">password")
	source.runJob("backup", location)
	source.Stop()

	f, upgrade := startVersion5(t, t.TempDir())
	hasUser := func() bool { return strings.Contains(fmt.Sprint(f.runRedis("ACL", "USERS")), "indexer") }
	f.runJob("restore", location)
	testwait.Until(t, "the user exists", hasUser)
	f.runRedis("ACL", "DELUSER", "indexer")
	upgrade()
	if job := f.runJob("restore", location); hasUser() || len(job.Warnings) != 1 {
		t.Errorf("the second restore has the warnings %q, and the deleted user exists = %t, expected one warning and no user", job.Warnings, hasUser())
	}
}

func TestRollbackToVersion5SuspendsRetention(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f, upgrade := startVersion5(t, directory)
	f.expectOutput("every 1h", "backup", "file://"+t.TempDir(), "--every", "1h", "--keep", "1")
	f.waitForEnd(f.waitForStatus("a backup has started", func(status adminapi.BackupStatus) bool { return len(status.Jobs) > 0 }).Jobs[0].ID)
	rollBack := f.snapshotAllDisks(directory)
	upgrade()
	f.stopSchedule()
	rollBack()
	f.findCoordinator()
	knownbug.ExpectFailure(t, "journal/bugs/backup/rollback_of_all_disks_resumes_retention.md", "^the deleted schedule has --keep 1", func() error {
		if schedule := f.waitForStatus("the status is available", func(adminapi.BackupStatus) bool { return true }).Schedule; schedule.KeepCount > 0 {
			return fmt.Errorf("the deleted schedule has --keep %d after the rollback, expected none", schedule.KeepCount)
		}
		return nil
	})
}

func TestBackupOfAReplicaWithALostChangeIndexOfVersion5Restores(t *testing.T) {
	t.Parallel()
	directory, location, data := t.TempDir(), "file://"+t.TempDir(), dataset{}
	f, upgrade := startVersion5(t, directory)
	f.writeKeys(data, "acme", 1000, 1, 1000)
	f.runJob("backup", location)
	f.writeKeys(data, "acme", 1, 1, 1000)
	upgrade()
	f.deleteStoredKeys(directory, storage.PrefixChanges, f.Nodes(), "acme")
	f.runJob("backup", location)
	f.dropShards("acme")
	f.expectOutput("is complete", "restore", location)
	f.expectData(data)
}
