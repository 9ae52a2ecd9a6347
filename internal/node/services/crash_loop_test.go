package services_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/topology"
)

// recordFailedStarts adds more boots to disk than a check lists. None of them sends a message.
func (c *testCluster) recordFailedStarts(disk *memstore.Engine) {
	c.t.Helper()
	for range 400 {
		if _, err := services.StartBoot(disk, topology.BootID(c.Rand().Uint64()|1), c.Rand()); err != nil {
			c.t.Fatal(err)
		}
	}
}

func TestCrashLoopHidesNoRollback(t *testing.T) {
	runWithRegionCounts(t, func(_ *testing.T, c rollbackCluster) {
		c.partition(c.third)
		c.RunFor(3 * time.Second)
		oldDisk := c.follower.Engine.Clone()
		c.executeWithin(recoveryTimeout, c.leader, testShard, "new")
		c.recordFailedStarts(oldDisk)
		c.expectWriteSurvives(oldDisk)
	})
}

func TestCrashLoopOnIntactDiskKeepsNodeID(t *testing.T) {
	runWithRegionCounts(t, func(t *testing.T, c rollbackCluster) {
		ids := c.listIDs(c.Nodes...)
		c.Kill(c.follower)
		c.RunFor(2 * attestationDelay)
		c.recordFailedStarts(c.follower.Engine)
		c.Boot(c.follower)
		c.RunFor(recoveryTimeout)
		c.CutPower(c.leader)
		c.expectValue(recoveryTimeout, c.third, testShard, "old")
		if !slices.Equal(ids, c.listIDs(c.Nodes...)) {
			t.Error("a node id changed without a rollback")
		}
	})
}

// The learner last saw a boot of the follower that precedes the crash loop, and then gets the follower's waiver.
func TestWaiverAfterCrashLoopChangesNoNodeID(t *testing.T) {
	c := startRollbackCluster(t, 6)
	learner, ids := c.Nodes[3], c.listIDs(c.Nodes...)
	c.changeShard(func(id shard.ID) error { return c.leader.Host.AddLearner(id, learner.Self) })
	c.RunFor(3 * time.Second)
	c.CutPower(c.leader, c.follower, learner)
	c.recordFailedStarts(c.follower.Engine)
	c.Boot(c.follower)
	c.RunFor(recoveryTimeout)
	if err := c.acceptLoss(c.third, "a0", "d0"); err != nil {
		t.Fatal(err)
	}
	c.expectValue(recoveryTimeout, c.third, testShard, "old")
	c.bootNodes(c.leader, learner)
	c.RunFor(recoveryTimeout)
	if !slices.Equal(ids, c.listIDs(c.Nodes...)) {
		t.Error("a node id changed without a rollback")
	}
}

// The silent node is no witness of the issuer, so it has heard the issuer's first boot without a check.
func TestWaiverAfterCrashLoopListsFirstBoot(t *testing.T) {
	c := startCluster(t, 4, 2)
	issuer, silent := c.Node("d0"), c.Node("c1")
	silentID := silent.ID()
	issuer.Liveness.Watch(silentID)
	c.RunFor(2 * time.Second)
	c.CutPower(issuer, silent)
	c.recordFailedStarts(issuer.Engine)
	c.Boot(issuer)
	c.RunFor(3 * time.Second)
	if err := c.acceptLoss(issuer, "c1"); err != nil || !issuer.Detector.HasWaivers() {
		t.Fatalf("accept-loss has issued no waiver: error %v", err)
	}
	c.Boot(silent)
	c.RunFor(recoveryTimeout)
	if silent.ID() != silentID {
		t.Error("a node id changed without a rollback")
	}
}
