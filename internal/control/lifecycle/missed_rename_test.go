package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// No disk is rolled back, and two voters of the archive run.
func TestKnownBugVoterThatMissedRenameStopsShardAfterAcceptedLoss(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	replacedID := f.createOutlyingShard("s")
	file := f.damageAfterBackup("frankfurt")
	f.Kill(f.Node("mumbai"))
	f.RunFor(5 * time.Second)
	f.repeatOperation(func() error { _, err := restoreWith(f.newOperator("tokyo"), file, replaceOptions); return err })
	f.RunFor(5 * time.Second)
	f.CutPower(f.Nodes...)
	for _, node := range f.Nodes {
		if node != f.Node("virginia") {
			f.Boot(node)
		}
	}
	f.acceptLoss("virginia-1")
	f.RunFor(20 * time.Second)
	archiveName := topology.FormatArchiveName("s", uint64(replacedID))
	knownbug.ExpectFailure(t, "journal/bugs/recovery/missed_rename_fences_shard.md", `^the archive has no leader`, func() error {
		if f.FindLeader(replacedID) == nil {
			return fmt.Errorf("the archive has no leader, and frankfurt has the fenced shards %+v", f.Node("frankfurt").Lifecycle.BuildReport().FencedShards)
		}
		return nil
	})
	_, err := f.newOperator("tokyo").RecoverIfLost(adminapi.RecoverIfLost{Name: archiveName, IsForced: true})
	f.requireSuccess(err)
	f.restoreArchive(replacedID)
	f.expectReply("tokyo", formatBulk("damaged"), "GET", "{old}key")
}
