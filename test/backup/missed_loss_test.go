package backup

import (
	"os"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/storage"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestBackupFindsAKeptReplicaWithAndWithoutItsBase(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	startFixture(t, devcluster.Options{Directory: directory}).expectSuspensionAfterKeptReplica(directory)
}

// expectSuspensionAfterKeptReplica requires that backups find the choice of a damaged replica in the cluster in directory.
func (f *fixture) expectSuspensionAfterKeptReplica(directory string) {
	t := f.t
	intact, incomplete, scheduled := t.TempDir(), t.TempDir(), t.TempDir()
	f.writeKeys(dataset{}, "acme", 10, 1, 10)
	f.runJob("backup", "file://"+intact)
	f.runJob("backup", "file://"+incomplete)
	f.requireSuccess(os.Remove(listFiles(t, incomplete, "*.layer")[0]))

	f.deleteStoredKeys(directory, storage.PrefixData, f.Nodes()[:1], "acme")
	// Without a schedule, the command itself suspends nothing, as if its node had stopped while the catalog was unavailable.
	testwait.Until(t, "the damaged replica is kept", func() bool {
		_, err := f.runCommand("shard", "check", "acme", "--keep", f.Nodes()[0].Name)
		return err == nil
	})

	for _, destination := range []string{intact, incomplete} {
		f.expectOutput("every 2s", "backup", "file://"+scheduled, "--every", "2s", "--keep", "1")
		// A backup within the schedule's first interval finds only losses that the command has confirmed.
		firstStart := decodeOutput[adminapi.BackupStatus](f, "backup", "status").NextStart
		status := f.waitForStatus("a later backup is complete", func(status adminapi.BackupStatus) bool {
			return status.LastCompleteStart.After(firstStart.Add(2 * time.Second))
		})
		if status.Schedule.KeepCount != 1 {
			t.Fatalf("the schedule has the warning %q for a loss that precedes it, expected none", status.ScheduleWarning)
		}
		testwait.Until(t, "the earlier destination has another backup", func() bool {
			_, err := f.runCommand("backup", "file://"+destination)
			return err == nil
		})
		f.waitForSuspension()
		f.stopSchedule()
	}
}
