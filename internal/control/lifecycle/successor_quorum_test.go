package lifecycle_test

import (
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// createLostShardWithRollbackWait leaves one voter, in virginia. No replica there or in tokyo starts with a voter in mumbai.
func (f *fixture) createLostShardWithRollbackWait() shard.ID {
	id := f.createOutlyingShard("s")
	f.runUntilServed("frankfurt", "SET", "{s}key", lastValue)
	f.RunFor(time.Second)
	f.crashRegions("frankfurt", "mumbai")
	f.Restart(f.Node("virginia"))
	f.Restart(f.Node("tokyo"))
	f.RunFor(15 * time.Second)
	return id
}

func (f *fixture) recoverIntoRegions(id shard.ID, regions ...string) error {
	_, err := f.newOperator("tokyo").Recover(adminapi.Recover{Name: "s", ID: id.FormatHex(), SourceNode: "virginia-1", Regions: regions})
	return err
}

func TestShardRecoveryFencesNothingDuringRollbackWait(t *testing.T) {
	for name, region := range map[string]string{"existing wait": "virginia", "wait that the successor would start": "oregon"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, virtualcluster.Options{})
			id := f.createLostShardWithRollbackWait()
			err := f.recoverIntoRegions(id, "mumbai", "tokyo", region)
			if f.hasStoredFence("virginia", id) {
				t.Fatalf("the shard is fenced after the error %v, expected it to be unchanged", err)
			}
			f.requireError(err, operation.ErrConflict, "`sunkv node accept-loss mumbai-1`")
			node := f.Node("tokyo")
			node.Detector.AcceptLoss([]string{"mumbai-1"}, node.Topology.Nodes(), func(_ rollback.Acceptance, err error) { f.requireSuccess(err) })
			f.requireSuccess(f.recoverIntoRegions(id, "mumbai", "tokyo", region))
			f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
		})
	}
}

func TestShardRecoveryIgnoresRollbackWaitForFormerVoters(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{})
	f.requireSuccess(f.recoverIntoRegions(f.createLostShardWithRollbackWait(), "oregon", "tokyo", "virginia"))
	f.expectReply("tokyo", formatBulk(lastValue), "GET", "{s}key")
}
