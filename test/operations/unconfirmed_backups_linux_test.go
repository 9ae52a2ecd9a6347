package operations

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// cutPower restarts all nodes without their records in shared memory, as a clone of all disks starts too.
func (f *fixture) cutPower() {
	var status adminapi.Status
	f.decodeOutput(&status, "status")
	f.KillAll()
	var err error
	for _, node := range status.Nodes {
		err = errors.Join(err, os.Remove(fmt.Sprintf("/dev/shm/sunkv-%d/%016x", os.Getuid(), uint64(node.ID))))
	}
	if err := errors.Join(err, f.RestartAll(f.t.Context())); err != nil {
		f.t.Fatal(err)
	}
}

// waitForBackup returns the id of the newest backup at location, once that follows earlierID and has isUnconfirmed.
func (f *fixture) waitForBackup(location, earlierID string, isUnconfirmed bool) (id string) {
	f.t.Helper()
	testwait.Until(f.t, fmt.Sprintf("a backup with unconfirmed = %t follows %q", isUnconfirmed, earlierID), func() bool {
		var backups []adminapi.ListedBackup
		if f.decodeOutput(&backups, "backup", "list", location); len(backups) == 0 {
			return false
		}
		id = backups[0].ID
		return id > earlierID && backups[0].IsComplete && backups[0].IsUnconfirmed == isUnconfirmed
	})
	return id
}

func TestBackupsAfterAPowerLossAreRestoredOnlyByIDUntilTheScheduleIsSetAgain(t *testing.T) {
	t.Parallel()
	f, location := startFixture(t, devcluster.Options{Regions: processcluster.ThreeRegions}), "file://"+t.TempDir()
	f.runRedis("SET", "{acme}key", "value")
	f.expectOutput("every 1s", "backup", location, "--every", "1s")
	f.waitForBackup(location, "", false)
	f.cutPower()
	// The first backup can precede the warning, and the later ones have only that.
	testwait.Until(t, "the schedule has a warning", func() bool {
		output, _ := f.runCommand("backup", "status")
		return strings.Contains(output, "the schedule is unconfirmed")
	})
	unconfirmedID := ""
	for range 3 {
		unconfirmedID = f.waitForBackup(location, unconfirmedID, true)
	}
	f.expectFailure("The newest complete and confirmed backup: 2", "restore", location, "--shard", "acme", "--as", "copy")
	f.expectOutput("is complete", "restore", location, "--shard", "acme", "--as", "selected", "--backup", unconfirmedID)
	f.expectOutput("every 1s", "backup", location, "--every", "1s")
	f.waitForBackup(location, unconfirmedID, false)
	f.expectOutput("is complete", "restore", location, "--shard", "acme", "--as", "copy")
	f.expectReply("value", "GET", "{copy}key")
}
