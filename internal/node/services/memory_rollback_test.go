package services_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
)

// The injected beacon stands for one that the process sent before its machine was reverted to a running snapshot.
func TestResumedSnapshotTakesANewNodeID(t *testing.T) {
	c := startRollbackCluster(t, 4)
	oldID := c.follower.ID()
	beacon := &rollback.Beacon{Sequence: c.follower.Detector.DurableSequence() + 100}
	c.follower.Send(c.leader.ID(), peer.ClassLiveness, peer.KindBaseRollback, peer.Marshal(beacon))
	c.WaitUntil("the follower has a new node id", time.Second, func() bool { return c.follower.ID() != oldID })
}

func (c rollbackCluster) expectUndetectedRollback() {
	c.t.Helper()
	c.RunFor(recoveryTimeout)
	knownbug.ExpectFailure(c.t, "journal/bug-R2.md", func() error {
		if value, err := c.execute(c.third, testShard, ""); err == nil && value != "new" {
			return fmt.Errorf("read %q, expected %q or an error", value, "new")
		}
		return nil
	})
}

func TestRollbackOfDiskAndMemoryLosesNothing(t *testing.T) {
	c := startRollbackCluster(t, 4)
	c.partition(c.leader, c.follower)
	c.RunFor(time.Second)
	snapshot := *c.follower
	snapshot.Engine = c.follower.Engine.Clone()
	c.executeWithin(recoveryTimeout, c.leader, testShard, "new")
	c.Kill(c.leader, c.follower)
	c.RunFor(time.Second)
	c.UnblockAll()
	*c.follower = snapshot
	c.Boot(c.follower)
	c.expectUndetectedRollback()
}

func TestRestoreOfAllListedNodesLosesNothing(t *testing.T) {
	c := startRollbackCluster(t, 3)
	restoreDisks := snapshotDisks(c.Nodes...)
	added := c.addNode("d0", "a0")
	c.WaitUntil("the new node is ready", 20*time.Second, added.IsReady)
	c.changeShard(func(id shard.ID) error { return c.leader.Host.AddLearner(id, added.Self) })
	c.executeWithin(recoveryTimeout, c.leader, testShard, "new")
	c.RunFor(3 * time.Second)
	c.CutPower(c.Nodes...)
	c.RunFor(time.Second)
	restoreDisks()
	c.bootNodes(c.leader, c.follower, c.third)
	c.expectUndetectedRollback()
}
