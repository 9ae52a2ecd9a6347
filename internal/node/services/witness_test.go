package services_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func (c *testCluster) listWitnesses(node *virtualcluster.Node) (witnesses []*virtualcluster.Node) {
	for _, id := range node.Membership.ListWitnesses() {
		witnesses = append(witnesses, c.Nodes[slices.Index(c.listIDs(c.Nodes...), id)])
	}
	return witnesses
}

func TestRebootIsVerifiedWithoutTwoWitnessesOrOneRegion(t *testing.T) {
	for _, size := range [][2]int{{3, 2}, {3, 4}, {4, 2}, {5, 2}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := startCluster(t, size[0], size[1])
			node := c.Node("a1")
			witnesses := c.listWitnesses(node)
			for _, failed := range [][]*virtualcluster.Node{witnesses[:2], witnesses[1:3], c.listRegion("b"), c.listRegion("c")} {
				c.Kill(failed...)
				c.RunFor(attestationDelay)
				c.Restart(node)
				c.WaitUntil("the rebooted node has started", recoveryTimeout, node.Detector.HasStarted)
				c.bootNodes(failed...)
				c.RunFor(attestationDelay)
			}
		})
	}
}

func TestRebootInFourRegionsIsConfirmed(t *testing.T) {
	for _, test := range []struct{ secondNodes, failedNodes string }{
		{"a1 b1 c1 d1", "b0 b1 a1"}, {"a1 b1 c1 d1", "b0 b1 c1"}, {"a1 b1 c1 d1", "a1 b1 c1 d1"}, {"a1 b1 c1", "b0 b1 a1"}, {"a1 b1", "b0 b1 a1"},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			c := newTestCluster(t, 1)
			for name := range strings.FieldsSeq("a0 b0 c0 d0 " + test.secondNodes) {
				c.addNode(name, "a0", "b0", "c0")
			}
			c.initialize(0, 0)
			for name := range strings.FieldsSeq(test.failedNodes) {
				c.CutPower(c.Node(name))
			}
			c.RunFor(attestationDelay)
			node := c.Node("a0")
			c.stopCleanly(node)
			c.Restart(node)
			c.WaitUntil("the node skips a silent voter", recoveryTimeout, func() bool { return node.Detector.IsDiskVerified(c.listIDs(c.Node("b0"))) })
		})
	}
}

func TestKnownBugRestartWaitsForSecondNodesOfThreeRegions(t *testing.T) {
	c := startCluster(t, 3, 2)
	node := c.Node("a0")
	c.Kill(node, c.Node("a1"), c.Node("b1"), c.Node("c1"))
	c.Boot(node)
	knownbug.ExpectFailure(t, "journal/bugs/replication/failed_second_nodes_block_restart_of_first_nodes.md", `cannot prove that its data directory is current`, func() error {
		if !c.RunUntil(recoveryTimeout, node.Detector.HasStarted) {
			return fmt.Errorf("the node %s", node.Detector.DescribeWait(nil))
		}
		return nil
	})
}

func TestKnownBugRestartWaitsForRegionAndCounterpartInFourRegions(t *testing.T) {
	c := startCluster(t, 4, 2)
	node := c.Node("a0")
	c.Kill(node, c.Node("b0"), c.Node("b1"), c.Node("c0"))
	c.Boot(node)
	knownbug.ExpectFailure(t, "journal/bugs/rollback/weighted_witnesses_block_restart.md", `cannot prove that its data directory is current`, func() error {
		if !c.RunUntil(recoveryTimeout, node.Detector.HasStarted) {
			return fmt.Errorf("the node %s", node.Detector.DescribeWait(nil))
		}
		return nil
	})
}

// Exactly those nodes respond that are silent in the two tests above.
func TestRestartNeedsOnlyTheComplementOfEachKnownWait(t *testing.T) {
	for regionCount, failedNames := range map[int]string{3: "a0 b0 c0", 4: "a0 a1 c1 d0 d1"} {
		c := startCluster(t, regionCount, 2)
		for name := range strings.FieldsSeq(failedNames) {
			c.Kill(c.Node(name))
		}
		c.Boot(c.Node("a0"))
		c.WaitUntil(fmt.Sprintf("a0 has started in %d regions", regionCount), recoveryTimeout, c.Node("a0").Detector.HasStarted)
	}
}

func TestNodeIsHeardByPeerThatHasMadeNoReport(t *testing.T) {
	c := startCluster(t, 6, 2)
	for _, position := range []string{"0", "1"} {
		if observer, subject := c.Node("a"+position), c.Node("b"+position); !observer.Membership.IsHeardByPeer(subject.ID()) {
			t.Errorf("%s knows no peer that hears %s", observer.Self.Name, subject.Self.Name)
		}
	}
}

// A member that data format 3 admitted has no predecessor_id.
func TestSuccessorWithoutRecordedPredecessorAnnouncesFence(t *testing.T) {
	c := startCluster(t, 4, 1)
	replaced, successor := c.Node("d0"), c.AddNode("d0", "d", "a0")
	c.Kill(replaced)
	successor.Description.PeerAddress += ":2"
	c.Boot(successor)
	c.WaitUntil("the successor is ready", 4*recoveryTimeout, successor.IsReady)
	state := &clusterstate.State{}
	if err := state.UnmarshalVT(successor.Membership.EncodeState(0)); err != nil {
		t.Fatal(err)
	}
	state.Version, state.FindMember(successor.ID()).PredecessorId = state.Version+1, 0
	c.Kill(c.Nodes[:3]...)
	successor.Membership.AdoptState(peer.Marshal(state))
	successor.Detector.SetFenceSequence(7)
	c.Boot(replaced)
	c.WaitUntil("the replaced node knows of the fence", recoveryTimeout, func() bool { return replaced.Detector.PeerFenceSequence() == 7 })
}

func TestContactOpensAfterTwoCounterpartsAreLost(t *testing.T) {
	c := startCluster(t, 4, 2)
	node := c.Node("a1")
	c.CutPower(c.Node("c1"), c.Node("d1"))
	c.waitForHealth(c.Node("c1").ID(), topology.Lost, time.Minute)
	c.WaitUntil("contact with the next slot owner is open", recoveryTimeout, func() bool { return node.Detector.MaySend(c.Node("c0").ID()) })
}

func TestCounterpartsThatFailTogetherAreDeclaredLost(t *testing.T) {
	for _, size := range [][2]int{{3, 2}, {4, 3}, {6, 2}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := startCluster(t, size[0], size[1])
			position := c.FindLeader(c.findConfig(topology.ClusterShardName).ShardID()).Self.Name[1:]
			failed := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool { return node.Self.Name[1:] == position })
			c.CutPower(failed...)
			for _, node := range failed {
				c.waitForHealth(node.ID(), topology.Lost, time.Minute)
			}
		})
	}
}

// Data formats 2 and 3 stored the first three witnesses. A disk from before the upgrade asks only those.
func TestThreeStoredWitnessesAreDroppedOnlyAfterTheyStoreTheChange(t *testing.T) {
	const witnessesKey = string(storage.PrefixNode) + "guard/witnesses"
	c := startCluster(t, 3, 2)
	node, stored := c.Node("a1"), &rollback.Witnesses{}
	witnesses := c.listWitnesses(node)
	expectSetSizes := func(expected ...int) {
		t.Helper()
		stored.Reset()
		err := storage.LoadMessage(node.Engine, witnessesKey, stored)
		if err != nil || !slices.EqualFunc(stored.Sets, expected, func(set *rollback.WitnessSet, size int) bool { return len(set.Nodes) == size }) {
			t.Fatalf("stored witnesses = %v with the error %v, expected sets of the sizes %v", stored, err, expected)
		}
	}
	expectSetSizes(5)
	c.stopCleanly(c.Nodes...)
	stored.Sets[0].Nodes = stored.Sets[0].Nodes[:3]
	batch := node.Engine.NewBatch()
	batch.Put([]byte(witnessesKey), peer.Marshal(stored))
	if err := batch.Commit(true); err != nil {
		t.Fatal(err)
	}
	c.bootNodes(append(witnesses[2:], node)...)
	c.RunFor(recoveryTimeout)
	expectSetSizes(3, 5)
	if node.Detector.HasStarted() {
		t.Fatal("the node has started with one of its three stored witnesses")
	}
	c.Boot(witnesses[0])
	c.RunFor(recoveryTimeout)
	expectSetSizes(5)
}

// openContactWithSuccessor replaces the disk of f0 while a0 and b0 are partitioned, so that c0 reaches two of its five
// witnesses. It returns the replaced machine, and a function that restores the earlier disk of c0.
func (c rollbackCluster) openContactWithSuccessor() (replaced virtualcluster.Node, restoreDisk func()) {
	clusterShardID, successor := c.findConfig(topology.ClusterShardName).ShardID(), c.Node("f0")
	for _, incoming := range c.Nodes[3:5] {
		config := c.findConfig(topology.ClusterShardName)
		if config.FindNode(incoming.ID()) == nil {
			c.ReplaceVoter(clusterShardID, c.Nodes[slices.IndexFunc(c.Nodes, func(node *virtualcluster.Node) bool {
				return config.FindNode(node.ID()) != nil && node != c.FindLeader(clusterShardID)
			})], incoming)
		}
	}
	c.partition(c.leader, c.follower)
	c.Kill(successor)
	c.RunFor(3 * time.Second)
	replaced, restoreDisk = *successor, snapshotDisks(c.third)
	c.restartOn(successor, memstore.New())
	c.partition(c.leader, c.follower)
	c.WaitUntil("contact with the successor is open", 3*recoveryTimeout, func() bool { return c.third.Detector.MaySend(successor.ID()) })
	return replaced, restoreDisk
}

// The three witnesses that have not stored the opening confirm the old disk.
func TestReplacedWitnessClearsNoSuccessor(t *testing.T) {
	c := startRollbackCluster(t, 6)
	replaced, restoreDisk := c.openContactWithSuccessor()
	machine := c.Node("f0")
	successorIDs := c.listIDs(machine)
	state := c.third.Membership.EncodeState(0)
	c.CutPower(c.Nodes[2:]...)
	c.RunFor(time.Second)
	c.UnblockAll()
	restoreDisk()
	*machine = replaced
	c.bootNodes(machine, c.third)
	for _, change := range []func(){func() {}, func() { c.restartOn(c.third, c.third.Engine) }, func() { c.third.Membership.AdoptState(state) }} {
		change()
		c.RunFor(recoveryTimeout)
		if !c.third.Detector.IsDiskVerified(nil) {
			t.Fatal("three witnesses have not verified the boot")
		}
		if c.third.Detector.IsDiskVerified(successorIDs) {
			t.Fatal("the old disk skips the silent successor, with which it had opened contact")
		}
	}
}

// The leader, which has the only copy of a write to a shard that the follower's old disk lacks, is never given up.
func TestWaiverForAnotherNodeLosesNoWriteOfUnnamedVoter(t *testing.T) {
	const kindBeacon = peer.KindBaseRollback
	c := startCluster(t, 6, 1)
	named, third, follower, leader := c.Node("a0"), c.Node("d0"), c.Node("e0"), c.Node("f0")
	if err := c.updateSettings(leader, `{"repair_after_seconds": 600, "region_repair_after_seconds": 600}`); err != nil {
		t.Fatal(err)
	}
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.From != follower.ID() || packet.To == leader.ID() || packet.Kind != kindBeacon && !isShardPacket(packet)
	})
	restoreDisk, leaderID := snapshotDisks(follower), leader.ID()
	c.executeWithin(recoveryTimeout, leader, testShard, "old")
	c.RunFor(3 * recoveryTimeout) // The catalog confirms the creation.
	c.SetBlocked(leaderID, third.ID(), true)
	c.executeWithin(recoveryTimeout, leader, testShard, "new")
	c.CutPower(named, leader, follower)
	c.RunFor(time.Second)
	c.UnblockAll()
	restoreDisk()
	c.SetFilter(func(packet *virtualtime.Packet) bool { return packet.To != follower.ID() || !isShardPacket(packet) })
	c.Boot(follower)
	c.RunFor(3 * time.Second)
	if err := c.acceptLoss(third, "a0"); err != nil {
		t.Fatal(err)
	}
	c.Boot(leader)
	c.WaitUntil("the leader has a new node id", recoveryTimeout, func() bool { return leader.ID() != leaderID })
	c.SetFilter(nil)
	for range 8 {
		if value, err := c.execute(third, testShard, ""); err == nil && value != "new" {
			t.Fatalf("read %q, expected %q or a refusal", value, "new")
		}
	}
}
