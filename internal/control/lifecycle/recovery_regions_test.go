package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

func (f *fixture) recoverInRegions(name string, regions []string) error {
	operator := f.newOperator("tokyo")
	plan, err := operator.PlanRecovery(name, "")
	f.requireSuccess(err)
	_, err = operator.Recover(adminapi.Recover{Name: name, ID: plan.ID, SourceNode: plan.Source.Node, Regions: regions})
	return err
}

// startReplacedShard returns the archive of a replacement of "s". Both have their voters in frankfurt, virginia and oregon.
func startReplacedShard(t *testing.T) (f *fixture, archiveID shard.ID, archiveName string) {
	f = newFixture(t, virtualcluster.Options{EnablePlanner: true})
	f.requireSuccess(f.newOperator("tokyo").Create(adminapi.Residency{Name: "s", Regions: []string{"frankfurt", "virginia", "oregon"}}))
	file := f.damageAfterBackup("frankfurt")
	archiveID = f.findShard("frankfurt", "s")
	_, err := restoreWith(f.newOperator("tokyo"), file, replaceOptions)
	f.requireSuccess(err)
	f.RunFor(5 * time.Second)
	return f, archiveID, topology.FormatArchiveName("s", uint64(archiveID))
}

func TestRecoveryInOtherRegionsMovesArchivesOfReplacements(t *testing.T) {
	t.Parallel()
	f, archiveID, archiveName := startReplacedShard(t)
	formerRegions := []string{"frankfurt", "singapore", "mumbai"}
	f.requireSuccess(f.newOperator("tokyo").Restrict(adminapi.Residency{Name: archiveName, Regions: formerRegions}))
	f.waitForHolders(archiveID, formerRegions...)
	f.crashRegions("virginia", "oregon")
	f.requireSuccess(f.recoverInRegions("s", asianRegions))
	f.expectAllowedRegions(archiveName, asianRegions)
	f.waitForHolders(archiveID, asianRegions...)
}

func TestRecoveryInOtherRegionsReportsArchiveWithoutQuorum(t *testing.T) {
	t.Parallel()
	f, _, archiveName := startReplacedShard(t)
	f.crashRegions("virginia", "oregon")
	f.requireError(f.recoverInRegions("s", asianRegions), operation.ErrConflict, `shard "s" is recovered and serves, but an archive`)
	f.expectReply("tokyo", formatBulk("saved"), "GET", "{s}key")
	f.requireSuccess(f.recoverInRegions(archiveName, asianRegions))
	f.expectAllowedRegions(archiveName, asianRegions)
}
