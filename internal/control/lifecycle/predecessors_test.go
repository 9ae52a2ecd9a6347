package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// createOmittedShard returns a shard "s" that a forced catalog recovery has omitted. Its nodes in tokyo and singapore are down.
func (f *fixture) createOmittedShard() shard.ID {
	f.isolateRegion("oregon")
	f.RunFor(5 * time.Second)
	f.requireSuccess(f.newOperator("tokyo").Create(adminapi.Residency{Name: "s", Regions: catalogRegions}))
	f.runUntilServed("tokyo", "SET", "{s}key", lastValue)
	id := f.findShard("tokyo", "s")
	f.crashRegions("tokyo", "singapore")
	_, err := f.forceRecovery(f.newOperator("oregon"))
	f.requireSuccess(err)
	return id
}

// createSupersededShard is createOmittedShard, after which a write takes the name and the nodes return.
func (f *fixture) createSupersededShard() shard.ID {
	id := f.createOmittedShard()
	f.runUntilServed("oregon", "SET", "{s}key", "new")
	f.Restart(f.Node("tokyo"), f.Node("singapore"))
	f.RunFor(20 * time.Second)
	return id
}

func TestSupersededShardIsReportedSavedAndDeleted(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, operator := f.createSupersededShard(), f.newOperator("oregon")
	if fenced := f.Node("tokyo").Lifecycle.BuildReport().FencedShards; fenced.Count != 1 || fenced.Name != "s" {
		t.Errorf("fenced shards = %+v, expected only s", fenced)
	}
	file := f.writeBackup(operator.SalvageArchive("s", id.FormatHex()))
	_, err := operator.DeleteArchive(adminapi.ArchiveDeletion{Name: "s", ArchiveID: f.findShard("oregon", "s").FormatHex()})
	f.requireError(err, lifecycle.ErrConflict, "expected that of a superseded shard")
	_, err = operator.DeleteArchive(adminapi.ArchiveDeletion{Name: "s", ArchiveID: id.FormatHex()})
	f.requireSuccess(err)
	f.waitForHolders(id)
	f.expectReply("tokyo", formatBulk("new"), "GET", "{s}key")
	f.dropShard("oregon", "s")
	_, err = restoreBackup(operator, file)
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
}

func TestDropDeletesOnlyConfirmedPredecessors(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, operator := f.createSupersededShard(), f.newOperator("oregon")
	otherID := f.createOutlyingShard("other")
	f.dropShard("oregon", "s")
	copies, err := operator.ListCopies("s")
	if f.requireSuccess(err); len(copies.Copies) != 2 || copies.Copies[0].PredecessorID != id.FormatHex() {
		t.Fatalf("copies = %+v, expected two replicas of the predecessor", copies)
	}
	_, err = operator.Drop(adminapi.Drop{Name: "s", ID: copies.ID, PredecessorIDs: []string{id.FormatHex(), otherID.FormatHex()}})
	f.requireSuccess(err)
	f.waitForHolders(id)
	f.expectReply("tokyo", formatBulk("seed"), "GET", "{other}seed")
}

func TestSourceOfUnfinishedRecoveryIsReportedAndKept(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutlyingShard("s")
	f.fillShard("frankfurt", "s", 500_000)
	f.crashOutlyingVoters()
	f.interruptRecovery()
	if fenced := f.Node("virginia").Lifecycle.BuildReport().FencedShards; fenced.Name != "s" {
		t.Errorf("fenced shards = %+v, expected s", fenced)
	}
	_, err := f.newOperator("tokyo").DeleteArchive(adminapi.ArchiveDeletion{Name: "s", ArchiveID: id.FormatHex()})
	f.requireError(err, lifecycle.ErrConflict, "unfinished recovery")
}
