package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// replaceWithoutMumbai replaces the shard "s" while its voter in mumbai is down, and then cuts the power of all nodes.
// earlierDisk is that of the voter in frankfurt before the replacement.
func replaceWithoutMumbai(t *testing.T) (f *fixture, replacedID shard.ID, earlierDisk *memstore.Engine) {
	t.Parallel()
	f = newFixture(t, virtualcluster.Options{})
	replacedID = f.createOutlyingShard("s")
	file := f.damageAfterBackup("frankfurt")
	f.Kill(f.Node("mumbai"))
	f.RunFor(5 * time.Second)
	earlierDisk = f.Node("frankfurt").Engine.Clone()
	f.repeatOperation(func() error { _, err := restoreWith(f.newOperator("tokyo"), file, replaceOptions); return err })
	f.RunFor(5 * time.Second)
	f.CutPower(f.Nodes...)
	return f, replacedID, earlierDisk
}

func (f *fixture) bootRegions(regions ...string) {
	for _, region := range regions {
		f.Boot(f.Node(region))
	}
}

func (f *fixture) expectArchiveServes(replacedID shard.ID) {
	f.t.Helper()
	leader := f.FindLeader(replacedID)
	if leader == nil {
		f.t.Fatalf("the archive has no leader, and frankfurt has the fenced shards %+v", f.Node("frankfurt").Lifecycle.BuildReport().FencedShards)
	}
	if status, _ := f.Node("mumbai").Host.Status(replacedID); string(status.Config.GetName()) != topology.FormatArchiveName("s", uint64(replacedID)) {
		f.t.Errorf("the voter in mumbai has the name %q, expected that of the archive", status.Config.GetName())
	}
	f.restoreArchive(replacedID)
	f.expectReply("tokyo", formatBulk("damaged"), "GET", "{old}key")
}

// No disk is rolled back, and two voters of the archive run.
func TestVoterThatMissedRenameResumesAfterAcceptedLoss(t *testing.T) {
	f, replacedID, _ := replaceWithoutMumbai(t)
	f.bootRegions("tokyo", "singapore", "mumbai", "frankfurt", "oregon")
	f.acceptLoss("virginia-1")
	f.RunFor(20 * time.Second)
	f.expectArchiveServes(replacedID)
}

func TestVoterThatMissedRenameWaitsForSilentVoter(t *testing.T) {
	f, replacedID, _ := replaceWithoutMumbai(t)
	f.bootRegions("tokyo", "singapore", "mumbai", "frankfurt", "oregon")
	f.RunFor(10 * time.Second)
	f.Kill(f.Node("frankfurt"))
	f.acceptLoss("virginia-1")
	f.RunFor(20 * time.Second)
	f.bootRegions("frankfurt")
	f.acceptLoss("virginia-1")
	f.RunFor(20 * time.Second)
	f.expectArchiveServes(replacedID)
}

// No running voter has the rename, because the disk in frankfurt is rolled back.
func TestShardWhoseRenameIsLostServesNoReplacedData(t *testing.T) {
	f, replacedID, earlierDisk := replaceWithoutMumbai(t)
	f.Node("frankfurt").Engine = earlierDisk
	f.bootRegions("tokyo", "singapore", "mumbai", "frankfurt", "oregon")
	f.acceptLoss("virginia-1")
	if f.RunUntil(30*time.Second, func() bool { return f.FindLeader(replacedID) != nil }) {
		t.Fatal("the replaced shard has a leader without its rename")
	}
}

func TestVoterThatRequiresALaterLogElectsNoLeader(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	voter := f.Node("mumbai")
	replica, _ := voter.Host.Inspect(id)
	voter.Host.RequireLogForElection(id, replica.LastTerm, replica.LastIndex+1)
	f.Kill(f.Node("frankfurt"))
	if f.RunUntil(20*time.Second, func() bool { return f.FindLeader(id) != nil }) {
		t.Fatal("two voters without the required entry have elected a leader")
	}
}
