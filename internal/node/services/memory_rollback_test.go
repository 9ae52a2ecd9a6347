package services_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// The injected beacon stands for one that the process sent before its machine was reverted to a running snapshot.
func TestResumedSnapshotTakesANewNodeID(t *testing.T) {
	c := startRollbackCluster(t, 4)
	oldID := c.follower.ID()
	beacon := &rollback.Beacon{Sequence: c.follower.Detector.DurableSequence() + 100}
	c.follower.Send(c.leader.ID(), peer.ClassLiveness, peer.KindBaseRollback, peer.Marshal(beacon))
	c.WaitUntil("the follower has a new node id", time.Second, func() bool { return c.follower.ID() != oldID })
}

// Here the resumed process is isolated until its sequence has passed that of the injected beacon.
func TestResumedSnapshotWhoseSequenceCatchesUpTakesANewNodeID(t *testing.T) {
	c := startRollbackCluster(t, 4)
	oldID := c.follower.ID()
	beacon := &rollback.Beacon{Sequence: c.follower.Detector.DurableSequence() + 4, Nonce: 1}
	c.follower.Send(c.leader.ID(), peer.ClassLiveness, peer.KindBaseRollback, peer.Marshal(beacon))
	c.SetFilter(func(packet *virtualtime.Packet) bool { return packet.From != oldID })
	c.RunFor(3 * time.Second)
	c.SetFilter(nil)
	c.WaitUntil("the follower has a new node id", time.Second, func() bool { return c.follower.ID() != oldID })
}

func TestIsolationBeyondNonceHistoryKeepsNodeID(t *testing.T) {
	c := startRollbackCluster(t, 3)
	oldID := c.follower.ID()
	for _, duration := range []time.Duration{3 * time.Second, time.Hour + time.Minute} {
		c.SetFilter(func(packet *virtualtime.Packet) bool {
			return packet.From != oldID || packet.Kind != peer.KindBaseRollback
		})
		c.RunFor(duration)
		c.SetFilter(nil)
		if c.RunUntil(3*time.Second, func() bool { return c.follower.ID() != oldID }) {
			t.Fatalf("the follower has a new node id after %v without beacons, expected %x", duration, oldID)
		}
	}
}

func (c rollbackCluster) expectUndetectedRollback() {
	c.t.Helper()
	c.RunFor(recoveryTimeout)
	knownbug.ExpectFailure(c.t, "journal/bugs/rollback/rollback_equals_restart.md", `^read "old"`, func() error {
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

func TestRollbackOfTwoIsolatedVotersIsDetected(t *testing.T) {
	c := startRollbackCluster(t, 4)
	c.partition(c.leader, c.follower)
	c.RunFor(time.Second)
	restoreDisks := snapshotDisks(c.leader, c.follower)
	c.executeWithin(recoveryTimeout, c.leader, testShard, "new")
	c.CutPower(c.leader, c.follower)
	c.RunFor(time.Second)
	c.UnblockAll()
	restoreDisks()
	c.bootNodes(c.leader, c.follower)
	knownbug.ExpectFailure(t, "journal/bugs/rollback/partitioned_follower_hides_rollback.md", `^read "old"`, func() error { return c.findOldRead(c.third) })
}

func TestRestoreOfAllListedNodesLosesNothing(t *testing.T) {
	c := startRollbackCluster(t, 3)
	restoreDisks := snapshotDisks(c.Nodes...)
	c.AddRegion("d")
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

// restoreAllButNewLearner restores and reboots all nodes but one, which has become a learner after the snapshots, and is no
// witness of a voter. If isSilent, that node loses power. It returns a voter.
func (c *testCluster) restoreAllButNewLearner(isSilent bool) *virtualcluster.Node {
	c.executeWithin(recoveryTimeout, c.Nodes[0], testShard, "old")
	c.RunFor(time.Second)
	id, voters := c.findConfig(testShard).ShardID(), c.listRunningVoters()
	region := c.listRegion("d")
	learner := region[(slices.Index(c.Nodes, voters[0])+len(region)/2)%len(region)]
	restored := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool { return node == learner })
	restoreDisks := snapshotDisks(restored...)
	c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(id, learner.Self)
	})
	c.executeWithin(recoveryTimeout, voters[0], testShard, "new")
	c.RunFor(3 * time.Second)
	c.CutPower(restored...)
	if isSilent {
		c.CutPower(learner)
	}
	c.RunFor(time.Second)
	restoreDisks()
	c.bootNodes(restored...)
	return voters[2]
}

// findOldRead returns an error if a read at node succeeds with another value than "new".
func (c *testCluster) findOldRead(node *virtualcluster.Node) error {
	for end := c.Now() + 3*recoveryTimeout; c.Now() < end; c.RunFor(100 * time.Millisecond) {
		if value, err := c.execute(node, testShard, ""); err == nil && value != "new" {
			return fmt.Errorf("read %q, expected %q or an error", value, "new")
		}
	}
	return nil
}

func TestRestoreWithoutSilentNewLearnerLosesNothing(t *testing.T) {
	c := startCluster(t, 6, 2)
	voter := c.restoreAllButNewLearner(true)
	knownbug.ExpectFailure(t, "journal/bugs/rollback/rollback_equals_restart.md", `^read "old"`, func() error { return c.findOldRead(voter) })
}

func TestRestoreWithoutRunningNewLearnerLosesNothing(t *testing.T) {
	for _, nodesPerRegion := range []int{2, 8} {
		t.Run(fmt.Sprint(nodesPerRegion), func(t *testing.T) {
			c := startCluster(t, 6, nodesPerRegion)
			if err := c.findOldRead(c.restoreAllButNewLearner(false)); err != nil {
				t.Fatal(err)
			}
		})
	}
}
