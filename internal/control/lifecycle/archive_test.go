package lifecycle_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualcluster"
)

// createOutvotedShard makes two voters of "s" apply an entry wrongly, so that they outvote the intact one in virginia.
// With isRebuilt, an operator's check then starts to replace that one.
func (f *fixture) createOutvotedShard(fillerBytes int, isRebuilt bool) shard.ID {
	id := f.createOutlyingShard("s")
	f.fillShard("frankfurt", "s", fillerBytes)
	f.MustRun(f.Node("frankfurt"), "SET", "{s}key", "original")
	f.RunFor(3 * time.Second)
	for _, region := range outlyingRegions {
		node := f.Node(region)
		f.Kill(node)
		f.damageValue(id, node)
		f.updateRecordSum(id, node)
		// A node checks its replicas a minute after its start.
		f.Boot(node)
	}
	if isRebuilt {
		f.RunFor(10 * time.Second)
		f.Node("mumbai").Checksum.StartCheck(adminapi.CheckRequest{Name: "s"}, func(err error) { f.requireSuccess(err) })
	}
	return id
}

// waitForArchive returns the id of the only archive of "s", once that is complete.
func (f *fixture) waitForArchive() string {
	f.t.Helper()
	f.WaitUntil("virginia has a complete archive", waitTimeout, func() bool {
		archives := f.Node("virginia").Staging.ListArchives()
		return len(archives) > 0 && archives[0].IsComplete
	})
	f.RunFor(10 * time.Second)
	copies, err := f.newOperator("tokyo").ListCopies("s")
	archives := slices.DeleteFunc(copies.Copies, func(held adminapi.Copy) bool { return held.Kind != adminapi.CopyKindArchive })
	if stats := f.Node("virginia").Stats(false).Archives; err != nil || len(archives) != 1 || archives[0].ArchiveID != stats.ID || stats.ShardName != "s" {
		f.t.Fatalf("archives = %+v with the error %v and the stats %+v, expected one", archives, err, stats)
	}
	return archives[0].ArchiveID
}

// expectIntactArchive replaces "s" with a backup of its archive.
func (f *fixture) expectIntactArchive(id shard.ID, archiveID string) {
	f.t.Helper()
	operator := f.newOperator("tokyo")
	file := f.writeBackup(operator.SalvageArchive("s", archiveID))
	_, err := operator.Drop(adminapi.Drop{Name: "s"})
	f.requireSuccess(err)
	f.waitForHolders(id)
	_, err = restoreBackup(operator, file)
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk("original"), "GET", "{s}key")
}

func TestRebuildArchivesTheOnlyIntactReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutvotedShard(0, true)
	archiveID := f.waitForArchive()
	f.expectReply("virginia", formatBulk("modified"), "GET", "{s}key")
	f.Restart(f.Node("virginia"))
	f.RunFor(15 * time.Minute)
	f.expectIntactArchive(id, archiveID)
}

func TestArchivingResumesAfterAFailure(t *testing.T) {
	for name, stopNodes := range map[string]func(*virtualcluster.Cluster, ...*virtualcluster.Node){
		"crash": (*virtualcluster.Cluster).Kill, "power loss": (*virtualcluster.Cluster).CutPower,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			id, node := f.createOutvotedShard(3e6, true), f.Node("virginia")
			expected, _ := node.Host.Status(id)
			f.WaitUntil("the archive is partly written", waitTimeout, func() bool { return node.Stats(false).Archives.SizeBytes > 0 })
			if node.Staging.ListArchives()[0].IsComplete {
				t.Fatal("the archive is complete, expected several batches")
			}
			stopNodes(f.Cluster, node)
			f.Boot(node)
			archiveID := f.waitForArchive()
			if sizeBytes := node.Stats(false).Archives.SizeBytes; sizeBytes != expected.UserBytes {
				t.Errorf("the archive has %d bytes, expected %d", sizeBytes, expected.UserBytes)
			}
			f.expectIntactArchive(id, archiveID)
		})
	}
}

func TestRemovalArchivesAQuarantinedReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, node := f.createOutvotedShard(0, false), f.Node("virginia")
	f.RunFor(70 * time.Second)
	f.ReplaceVoter(id, node, f.Node("tokyo"))
	archiveID := f.waitForArchive()
	f.ReplaceVoter(id, f.Node("tokyo"), node)
	f.expectIntactArchive(id, archiveID)
}

func TestRecoveryStartsFromAChosenArchive(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.createOutvotedShard(0, true)
	archiveID, operator := f.waitForArchive(), f.newOperator("tokyo")
	f.crashOutlyingVoters()
	plan, err := operator.PlanRecovery("s", archiveID)
	f.requireSuccess(err)
	_, err = operator.Recover(adminapi.Recover{Name: "s", ID: plan.ID, SourceNode: plan.Source.Node, ArchiveID: plan.Source.ArchiveID})
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk("original"), "GET", "{s}key")
}

func TestRestrictionCompletesAfterDeletionOfArchive(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutvotedShard(0, true)
	archiveID := f.waitForArchive()
	regions := []string{"frankfurt", "mumbai", "tokyo"}
	f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: regions}))
	f.ReplaceVoter(id, f.Node("virginia"), f.Node("tokyo"))
	_, err := f.newOperator("tokyo").DeleteArchive(adminapi.ArchiveDeletion{Name: "s", ArchiveID: archiveID})
	f.requireSuccess(err)
	f.waitForHolders(id, regions...)
}

func TestDeleteArchiveFreesItsRecordsAndAllowsBackgroundRebuilds(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, node, operator := f.createOutvotedShard(0, true), f.Node("virginia"), f.newOperator("tokyo")
	archiveID := f.waitForArchive()
	for _, request := range []adminapi.ArchiveDeletion{{Name: "s"}, {Name: "s", ArchiveID: "1"}, {Name: "other", ArchiveID: archiveID}} {
		_, err := operator.DeleteArchive(request)
		f.requireError(err, operation.ErrInvalid, "sunkv shard copies")
	}
	if node.Staging.MayRebuild(id, false) || !node.Staging.MayRebuild(id, true) {
		t.Error("expected a node with an archive to rebuild only on request")
	}
	_, err := operator.DeleteArchive(adminapi.ArchiveDeletion{Name: "s", ArchiveID: archiveID})
	f.requireSuccess(err)
	f.CutPower(node)
	f.Boot(node)
	f.requireSuccess(storage.ScanPrefix(node.Engine, storage.PrefixArchive, uint64(id), nil, nil, func(key []byte, _ storage.Record) bool {
		t.Errorf("the archived key %q remains", key)
		return true
	}))
	if !node.Staging.MayRebuild(id, false) {
		t.Errorf("MayRebuild is false with the archives %v", node.Staging.ListArchives())
	}
}

func TestDamagedArchiveIsSavedOnlyOnceItIsReportedAsDamaged(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, node, operator := f.createOutvotedShard(0, true), f.Node("virginia"), f.newOperator("tokyo")
	archiveID, batch := f.waitForArchive(), node.Engine.NewBatch()
	err := storage.ScanPrefix(node.Engine, storage.PrefixArchive, uint64(id), nil, nil, func(key []byte, _ storage.Record) bool {
		batch.Delete(storage.AppendShardKey(nil, storage.PrefixArchive, uint64(id), key))
		return false
	})
	f.requireSuccess(errors.Join(err, batch.Commit(true)))
	if _, err := operator.SalvageArchive("s", archiveID); err == nil {
		t.Fatal("damage was saved: the first backup of the damaged archive succeeded")
	}
	copies, err := operator.ListCopies("s")
	if !slices.ContainsFunc(copies.Copies, func(held adminapi.Copy) bool { return held.ArchiveID == archiveID && held.IsDamaged }) {
		t.Errorf("copies = %+v with the error %v, expected a damaged archive", copies.Copies, err)
	}
	f.writeBackup(operator.SalvageArchive("s", archiveID))
}
