package services_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// snapshotDisks returns a function that puts the present disks of nodes back.
func snapshotDisks(nodes ...*virtualcluster.Node) (restoreDisks func()) {
	snapshots := make([]*memstore.Engine, len(nodes))
	for index, node := range nodes {
		snapshots[index] = node.Engine.Clone()
	}
	return func() {
		for index, node := range nodes {
			node.Engine = snapshots[index]
		}
	}
}

// restoreAllButLeader leaves the value "new" only on the leader, which stays down. The other disks show contact with it as closed.
func (c rollbackCluster) restoreAllButLeader(stopNodes func(...*virtualcluster.Node)) {
	c.t.Helper()
	c.stopCleanly(c.Nodes...)
	restoreDisks := snapshotDisks(c.Nodes[1:]...)
	c.bootNodes(c.Nodes...)
	c.executeWithin(recoveryTimeout, c.leader, testShard, "new")
	c.RunFor(time.Second)
	stopNodes(c.Nodes...)
	c.RunFor(time.Second)
	restoreDisks()
	c.bootNodes(c.Nodes[1:]...)
}

func TestRestoreOfAllButOneDiskWaitsForIntactOne(t *testing.T) {
	runWithRegionCounts(t, func(_ *testing.T, c rollbackCluster) {
		c.restoreAllButLeader(c.Kill)
		c.expectRefusal(10 * time.Second)
	})
}

func TestRebootedWitnessesClearNoSilentVoter(t *testing.T) {
	runWithRegionCounts(t, func(_ *testing.T, c rollbackCluster) {
		c.restoreAllButLeader(c.CutPower)
		c.expectRefusal(10 * time.Second)
		c.expectWaitIsReported(c.follower, "`sunkv node accept-loss a0`")
		if err := c.acceptLoss(c.third, "a0"); err != nil {
			c.t.Fatal(err)
		}
		c.expectValue(recoveryTimeout, c.third, testShard, "old")
	})
}

// The witnesses of each further boot have continuous memory, but only since the restore.
func TestRollingRestartKeepsWaitOfRestore(t *testing.T) {
	c := startRollbackCluster(t, 6)
	c.restoreAllButLeader(c.CutPower)
	for _, stopNodes := range []func(...*virtualcluster.Node){c.Kill, c.CutPower} {
		for _, node := range c.Nodes[1:] {
			c.expectRefusal(3 * time.Second)
			stopNodes(node)
			c.Boot(node)
		}
	}
	c.expectRefusal(5 * time.Second)
}

func TestRebootedWitnessesConfirmNoAttestation(t *testing.T) {
	c := startRollbackCluster(t, 6)
	c.CutPower(c.follower, c.third)
	c.RunFor(2 * attestationDelay)
	restoreDisks := snapshotDisks(c.Nodes[1:]...)
	c.bootNodes(c.follower, c.third)
	c.executeWithin(recoveryTimeout, c.leader, testShard, "new")
	c.CutPower(c.Nodes...)
	c.RunFor(time.Second)
	restoreDisks()
	c.bootNodes(c.Nodes[1:]...)
	c.expectRefusal(10 * time.Second)
}

func TestRebootedWitnessesClearNoSilentLearner(t *testing.T) {
	c := startRollbackCluster(t, 4)
	learner := c.Nodes[3]
	c.changeShard(func(id shard.ID) error { return c.leader.Host.AddLearner(id, learner.Self) })
	c.RunFor(3 * time.Second)
	c.CutPower(c.Nodes...)
	restoreDisks := snapshotDisks(c.Nodes[:3]...)
	c.bootNodes(c.Nodes...)
	c.executeWithin(recoveryTimeout, c.leader, testShard, "new")
	c.RunFor(time.Second)
	c.CutPower(c.Nodes...)
	c.RunFor(time.Second)
	restoreDisks()
	c.bootNodes(c.Nodes[:3]...)
	c.expectRefusal(10 * time.Second)
	c.expectWaitIsReported(c.follower, "`sunkv node accept-loss d0`")
}

// The follower's boot is warm, and the witnesses that stored the boot of its copy on another machine are restored.
func TestRebootedWitnessesConfirmNoWarmBoot(t *testing.T) {
	c := startRollbackCluster(t, 6)
	witnesses := c.Nodes[3:]
	c.stopCleanly(c.Nodes...)
	original, restoreDisks := *c.follower, snapshotDisks(witnesses...)
	c.Restart(c.follower)
	c.bootNodes(c.leader)
	c.bootNodes(witnesses...)
	c.executeWithin(recoveryTimeout, c.leader, testShard, "new")
	c.CutPower(c.leader, c.follower)
	c.CutPower(witnesses...)
	c.RunFor(time.Second)
	*c.follower = original
	restoreDisks()
	c.bootNodes(c.Nodes[1:]...)
	c.expectRefusal(10 * time.Second)
}

func TestNodeMissingAfterPowerLossBlocksOnlyItsShards(t *testing.T) {
	const shardCount = 24
	c := startCluster(t, 6, 2)
	missing, client := c.Nodes[0], c.Nodes[len(c.Nodes)-1]
	isBlocked := map[string]bool{}
	var names []string
	for index := range shardCount {
		name := fmt.Sprint("s", index)
		c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[index%len(c.Nodes)], name, "old")
		names, isBlocked[name] = append(names, name), c.findConfig(name).FindNode(missing.ID()) != nil
	}
	if !slices.ContainsFunc(names, func(name string) bool { return isBlocked[name] }) {
		t.Fatalf("no shard has a replica on %s", missing.Self.Name)
	}
	c.RunFor(time.Second)
	c.CutPower(c.Nodes...)
	c.bootNodes(c.Nodes[1:]...)
	c.RunFor(recoveryTimeout)
	for _, name := range names {
		if hasLeader := c.findConfig(name) != nil; hasLeader == isBlocked[name] {
			t.Errorf("shard %s: has a leader %t, has a replica on the missing node %t", name, hasLeader, isBlocked[name])
		}
	}
	for _, name := range names {
		if !isBlocked[name] {
			c.expectValue(virtualcluster.RequestTimeout, client, name, "old")
		}
	}
}

// No witness can confirm these boots, and most pairs of nodes have never exchanged a message.
func TestNodeThatFailsAfterPowerLossIsNotAwaited(t *testing.T) {
	c := startCluster(t, 4, 8)
	c.Restart(c.Nodes...)
	c.RunFor(recoveryTimeout)
	for _, node := range c.Nodes {
		if !node.Detector.IsDiskVerified(c.listIDs(c.Nodes...)) {
			t.Errorf("%s would wait for the nodes %x if they failed", node.Self.Name, node.Detector.ListAwaitedNodes())
		}
	}
}

func TestRebootAfterEarlierPowerLossIsConfirmed(t *testing.T) {
	c := startRollbackCluster(t, 4)
	c.Restart(c.Nodes...)
	c.RunFor(recoveryTimeout)
	c.CutPower(c.leader)
	for _, node := range c.Nodes[1:] {
		c.RunFor(attestationDelay)
		c.Restart(node)
		c.executeWithin(recoveryTimeout, c.third, testShard, "new")
	}
}

// No witness has seen the writes that the two voters lose, and the third voter lacks them too.
func TestRebootedVoterClearsNoSilentLearner(t *testing.T) {
	c := startRollbackCluster(t, 6)
	learner := c.Nodes[3]
	c.changeShard(func(id shard.ID) error { return c.leader.Host.AddLearner(id, learner.Self) })
	c.RunFor(3 * time.Second)
	c.partition(c.leader, c.follower, learner)
	restoreDisks := snapshotDisks(c.leader, c.follower)
	c.executeWithin(recoveryTimeout, c.leader, testShard, "new")
	c.RunFor(time.Second)
	c.CutPower(c.leader, c.follower, learner)
	c.RunFor(time.Second)
	c.UnblockAll()
	restoreDisks()
	c.bootNodes(c.leader, c.follower)
	c.expectRefusal(10 * time.Second)
}

// An entry leaves the leader only after its sync, so the third voter that has it also has the sequence that exposes the leader.
func TestThirdVoterKeepsWriteThatBothOthersHaveLost(t *testing.T) {
	c := startRollbackCluster(t, 6)
	c.partition(c.leader, c.follower, c.third)
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.From != c.follower.ID() || packet.To != c.third.ID()
	})
	restoreDisks := snapshotDisks(c.leader, c.follower)
	c.executeWithin(time.Second, c.leader, testShard, "new")
	c.CutPower(c.leader, c.follower)
	c.RunFor(time.Second)
	c.SetFilter(nil)
	c.UnblockAll()
	restoreDisks()
	c.bootNodes(c.leader, c.follower)
	// The third voter answers both checks, and fails before any election.
	c.RunFor(time.Second)
	c.CutPower(c.third)
	c.RunFor(5 * time.Second)
	if value, err := c.execute(c.follower, testShard, ""); err == nil {
		t.Fatalf("read %q while the only voter with the write is down", value)
	}
	c.Boot(c.third)
	c.expectValue(15*time.Second, c.third, testShard, "new")
}
