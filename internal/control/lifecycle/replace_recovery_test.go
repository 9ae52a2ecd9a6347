package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/topology"
)

// The voter in mumbai misses both renames, and is then the only one left of either shard.
func TestClusterRecoveryFindsShardsWhoseReplicasHaveFormerNames(t *testing.T) {
	f, file := startDamagedShard(t)
	f.interruptReplacement(file, isLoadedIncoming)
	f.RunFor(2 * time.Second)
	f.Kill(f.Node("mumbai"))
	f.repeatOperation(func() error { _, err := restoreWith(f.newOperator("tokyo"), file, replaceOptions); return err })
	f.RunFor(5 * time.Second)
	f.crashRegions("frankfurt", "virginia")
	f.Restart(f.Node("mumbai"))
	f.RunFor(15 * time.Second)

	operator, archiveName := f.newOperator("tokyo"), topology.FormatArchiveName("s", uint64(f.replacedID))
	plan, err := operator.PlanClusterRecovery()
	if err != nil || !slices.Contains(plan.ShardNames, "s") || !slices.Contains(plan.ShardNames, archiveName) {
		t.Fatalf("PlanClusterRecovery = %+v, %v, expected the shards s and %s", plan, err, archiveName)
	}
	for _, name := range plan.ShardNames {
		_, err := operator.RecoverIfLost(adminapi.RecoverIfLost{Name: name, IsForced: true})
		f.requireSuccess(err)
	}
	f.expectReplaced(f.replacedID)
	if plan, err = operator.PlanClusterRecovery(); err != nil || !plan.IsEmpty() {
		t.Errorf("PlanClusterRecovery after the recovery = %+v, %v, expected an empty plan", plan, err)
	}
}

// No copy of the catalog remains, and neither shard has the name.
func TestCatalogRecoveryDuringASwitchKeepsTheName(t *testing.T) {
	f, file := startDamagedShard(t)
	f.interruptReplacement(file, isArchived)
	f.replaceDisks("tokyo", "singapore", "oregon")
	_, err := confirmRecovery(f.newOperator("frankfurt"), adminapi.RecoverCatalog{IsForced: true})
	f.requireSuccess(err)
	f.expectFirstReply("frankfurt", formatBulk("saved"), "GET", "{s}key")
	f.RunFor(20 * time.Second)
	f.expectListing("frankfurt", "s", topology.FormatArchiveName("s", uint64(f.replacedID)))
	f.expectReply("virginia", formatBulk("saved"), "GET", "{s}key")
}

// The successor loses its quorum while the catalog has it under both its incoming name and its base name.
func TestRecoveryOfTheIncomingNameOfASwitchedShardKeepsTheBaseName(t *testing.T) {
	f, file := startDamagedShard(t)
	f.interruptReplacement(file, isArchived)
	f.WaitUntil("mumbai has applied the rename", waitTimeout, func() bool {
		replica, _ := f.Node("mumbai").Host.Inspect(f.replacedID)
		return isArchived(replica.Config)
	})
	f.crashRegions("frankfurt", "virginia")
	f.RunFor(30 * time.Second)
	operator := f.newOperator("tokyo")
	archiveName, incomingName := topology.FormatArchiveName("s", uint64(f.replacedID)), topology.FormatIncomingName("s", uint64(f.replacedID))
	f.expectListing("tokyo", "s", archiveName, incomingName)

	_, planErr := operator.PlanRecovery(incomingName, "")
	for _, name := range []string{incomingName, "s", archiveName} {
		_, err := operator.RecoverIfLost(adminapi.RecoverIfLost{Name: name, IsForced: true})
		f.requireSuccess(err)
		f.RunFor(10 * time.Second)
	}
	f.expectFirstReply("tokyo", formatBulk("saved"), "GET", "{s}key")
	f.expectListing("tokyo", "s", archiveName)
	f.requireError(planErr, operation.ErrConflict, `recover shard "s"`)
}
