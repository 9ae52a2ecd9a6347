package lifecycle_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/lifecycle"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

var regionsWithoutVirginia = []string{"frankfurt", "mumbai", "oregon", "singapore", "tokyo"}

func (f *fixture) excludeVirginia() {
	f.t.Helper()
	f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: "s", Regions: regionsWithoutVirginia}))
	f.RunFor(5 * time.Second)
}

func (f *fixture) expectBlockedRestriction(expectedCause string) {
	f.t.Helper()
	if shards := f.Node("virginia").Lifecycle.BuildReport().ExcludedShards; shards.Count != 1 || shards.Name != "s" || !strings.Contains(shards.Cause, expectedCause) {
		f.t.Errorf("excluded shards = %+v, expected \"s\" with the cause %q", shards, expectedCause)
	}
}

func TestRestrictionKeepsLastCopy(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, holder := f.createOutlyingShard("s"), f.Node("virginia")
	f.ReplaceVoter(id, holder, f.Node("oregon"))
	f.crashRegions("oregon")
	f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
	f.createRetainedCopy(id, holder)
	f.crashRegions("virginia")
	f.excludeVirginia()
	f.crashOutlyingVoters()
	f.Boot(holder)
	f.Boot(f.Node("oregon"))
	f.RunFor(time.Minute)
	f.expectBlockedRestriction("no quorum")
	_, err := recoverShard(f.newOperator("tokyo"), "s")
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
	f.WaitUntil("the copy is deleted", waitTimeout, func() bool { return !holder.Staging.HasRecords(id) })
}

// The replica learns of its removal only after the shard has lost its quorum.
func TestRestrictionKeepsRemovedReplicaUntilQuorumReturns(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Settings: `{"retained_share": 100}`})
	id, holder := f.createOutlyingShard("s"), f.Node("virginia")
	f.excludeVirginia()
	f.crashRegions("virginia")
	f.ReplaceVoter(id, holder, f.Node("oregon"))
	f.RunFor(5 * time.Second)
	f.crashRegions("frankfurt", "oregon")
	f.Boot(holder)
	f.RunFor(time.Minute)
	if copied, _ := holder.Staging.FindCopy(id); !copied.IsRecoverable {
		t.Fatalf("copy = %+v, expected a recoverable one while the shard has no quorum", copied)
	}
	f.Boot(f.Node("frankfurt"))
	f.waitForHolders(id, "frankfurt", "mumbai", "oregon")
}

// createExcludedArchive returns a shard whose only intact records are an archive in virginia, which it has just excluded.
func (f *fixture) createExcludedArchive(fillerBytes int) (id shard.ID, archiveID string) {
	id = f.createOutvotedShard(fillerBytes, true)
	archiveID = f.waitForArchive()
	f.excludeVirginia()
	f.ReplaceVoter(id, f.Node("virginia"), f.Node("tokyo"))
	return id, archiveID
}

// listArchiveHolders returns the running nodes with an archive whose IsComplete equals isComplete.
func (f *fixture) listArchiveHolders(isComplete bool) []*virtualcluster.Node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(node *virtualcluster.Node) bool {
		return !node.IsRunning() || !slices.ContainsFunc(node.Staging.ListArchives(), func(archive *staging.Archive) bool { return archive.IsComplete == isComplete })
	})
}

func (f *fixture) waitForPartialArchive() (target *virtualcluster.Node) {
	f.WaitUntil("a node has a part of the archive", waitTimeout, func() bool {
		holders := f.listArchiveHolders(false)
		return len(holders) > 0 && holders[0].Staging.ListArchives()[0].SizeBytes > 0
	})
	return f.listArchiveHolders(false)[0]
}

func (f *fixture) expectMovedArchive(id shard.ID, archiveID string) {
	f.t.Helper()
	source := f.Node("virginia")
	f.WaitUntil("the excluded node has no archive", 2*time.Minute, func() bool { return len(source.Staging.ListArchives()) == 0 })
	holders := f.listArchiveHolders(true)
	if len(holders) != 1 {
		f.t.Fatalf("%d nodes have the whole archive, expected 1", len(holders))
	}
	f.CutPower(holders[0])
	f.Boot(holders[0])
	f.RunFor(15 * time.Second)
	f.expectIntactArchive(id, archiveID)
}

func TestRestrictionMovesArchive(t *testing.T) {
	for name, injectFault := range map[string]func(f *fixture){
		"no fault": func(*fixture) {},
		"power loss of the source": func(f *fixture) {
			f.waitForPartialArchive()
			f.CutPower(f.Node("virginia"))
			f.Boot(f.Node("virginia"))
		},
		"power loss of the target": func(f *fixture) {
			target := f.waitForPartialArchive()
			f.CutPower(target)
			f.Boot(target)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			id, archiveID := f.createExcludedArchive(3e6)
			injectFault(f)
			f.expectMovedArchive(id, archiveID)
		})
	}
}

func TestRestrictionMovesArchiveOfRemovedQuarantinedReplica(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id := f.createOutvotedShard(0, false)
	f.RunFor(70 * time.Second)
	f.excludeVirginia()
	f.ReplaceVoter(id, f.Node("virginia"), f.Node("tokyo"))
	f.WaitUntil("a node has an archive", waitTimeout, func() bool { return len(f.listArchiveHolders(true)) > 0 })
	f.expectMovedArchive(id, inventory.FormatArchiveID(f.listArchiveHolders(true)[0].Staging.ListArchives()[0].Id))
}

func TestUnfinishedMoveOfArchiveLeavesNoRecords(t *testing.T) {
	for name, deleteArchive := range map[string]func(operator *lifecycle.Operator, archiveID string) error{
		"drop": func(operator *lifecycle.Operator, _ string) error {
			_, err := operator.Drop(adminapi.Drop{Name: "s"})
			return err
		},
		"delete-archive": func(operator *lifecycle.Operator, archiveID string) error {
			_, err := operator.DeleteArchive(adminapi.ArchiveDeletion{Name: "s", ArchiveID: archiveID})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{LinkMbitS: 2})
			_, archiveID := f.createExcludedArchive(3e6)
			f.waitForPartialArchive()
			f.requireSuccess(deleteArchive(f.newOperator("tokyo"), archiveID))
			f.WaitUntil("no node has an archive", 4*time.Minute, func() bool { return len(f.listArchiveHolders(false))+len(f.listArchiveHolders(true)) == 0 })
		})
	}
}

func TestRestrictionKeepsArchiveThatCannotMove(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	id, archiveID := f.createExcludedArchive(3e6)
	f.waitForPartialArchive()
	f.crashRegions("frankfurt", "mumbai")
	f.RunFor(time.Minute)
	f.expectBlockedRestriction(archiveID)
	f.Boot(f.Node("frankfurt"))
	f.Boot(f.Node("mumbai"))
	f.expectMovedArchive(id, archiveID)
}
