package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// replaceWithOwnBackup renames "s", which has id, and returns its new name. The two shards then have different leaders.
func (f *fixture) replaceWithOwnBackup(id shard.ID) (archiveName string) {
	f.t.Helper()
	_, err := restoreWith(f.newOperator("tokyo"), f.writeBackup(f.newOperator("tokyo").Backup("s")), replaceOptions)
	f.requireSuccess(err)
	f.RunFor(15 * time.Second)
	leader := f.FindLeader(id)
	if successorID, hasSuccessor := leader.Host.FindShard("s"); hasSuccessor && leader == f.FindLeader(successorID) {
		status, _ := leader.Host.Status(id)
		for _, node := range f.Nodes {
			if node != leader && node.IsRunning() && status.Config.FindNode(node.ID()).IsVoter() {
				f.TransferLeader(id, node)
				break
			}
		}
	}
	return topology.FormatArchiveName("s", uint64(id))
}

func TestRestrictionDeletesACopyFromBeforeAReplacement(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"retained_share": 100}`})
	id, holder := f.CreateShard(f.Node("tokyo"), "s"), f.Node("virginia")
	f.createRetainedCopy(id, holder)
	f.replaceWithOwnBackup(id)
	if !holder.Staging.HasCopy(id) {
		t.Fatal("the copy was deleted before the restriction")
	}
	f.excludeVirginia()
	f.WaitUntil("the copy is deleted", waitTimeout, func() bool { return !holder.Staging.HasRecords(id) })
}

func TestOrphanFromBeforeAReplacementIsReleased(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, restored := f.createOutlyingShard("s"), f.Node("virginia")
	f.RunFor(3 * time.Second)
	disk := restored.Engine.Clone()
	f.replaceWithOwnBackup(id)
	f.restartOnOldDisk(restored, disk)
	f.WaitUntil("the node has no orphan", waitTimeout, func() bool { return restored.Host.OrphanCount() == 0 })
}

func TestReplicaFromBeforeAReplacementLearnsOfItsRemoval(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, returning := f.createOutlyingShard("s"), f.Node("virginia")
	returning.Detector.CloseContacts(func() { f.After(0, returning.Crash) })
	f.RunFor(10 * time.Second)
	f.ReplaceVoter(id, returning, f.Node("tokyo"))
	f.TransferLeader(id, f.Node("tokyo"))
	for _, regions := range [][2]string{{"mumbai", "singapore"}, {"frankfurt", "mumbai"}} {
		f.ReplaceVoter(id, f.Node(regions[0]), f.Node(regions[1]))
		f.eraseDisk(regions[0])
	}
	f.replaceWithOwnBackup(id)
	f.Boot(returning)
	f.WaitUntil("the stale replica is removed", time.Minute, func() bool {
		_, hasReplica := returning.Host.Inspect(id)
		return !hasReplica
	})
}

func TestArchiveFromBeforeAReplacementIsDeletedByThePresentName(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutvotedShard(0, true)
	archiveID := f.waitForArchive()
	f.ReplaceVoter(id, f.Node("virginia"), f.Node("tokyo"))
	_, err := f.newOperator("tokyo").DeleteArchive(adminapi.ArchiveDeletion{Name: f.replaceWithOwnBackup(id), ArchiveID: archiveID})
	f.requireSuccess(err)
	if archives := f.Node("virginia").Staging.ListArchives(); len(archives) > 0 {
		t.Errorf("archives = %v after the deletion, expected none", archives)
	}
}

func TestClusterRecoveryFindsAShardWithOnlyACopyFromBeforeAReplacement(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"retained_share": 100}`})
	id := f.createOutlyingShard("s")
	f.createRetainedCopy(id, f.Node("tokyo"))
	archiveName := f.replaceWithOwnBackup(id)
	f.crashOutlyingVoters()
	f.RunFor(15 * time.Second)
	if plan, err := f.newOperator("tokyo").PlanClusterRecovery(); err != nil || !slices.Contains(plan.ShardNames, archiveName) {
		t.Errorf("PlanClusterRecovery = %+v, %v, expected the shard %s", plan, err, archiveName)
	}
}
