package services_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/control/operation"
	"sunkv/internal/control/redundancy"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func TestNodeKeepsIDThatIsVerifiedDuringRedundancyChecks(t *testing.T) {
	c, returning := startClusterWithReplacedWitnesses(t)
	id, hasSentCheck := returning.ID(), false
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		hasSentCheck = hasSentCheck || packet.From == id && packet.Kind == operation.KindRedundancyCheck
		return true
	})
	c.Boot(returning)
	c.WaitUntil("the returning node is unverifiable", 4*recoveryTimeout, func() bool {
		hasSentCheck = false
		return returning.Detector.IsUnverifiable(returning.Membership.IsReplaced)
	})
	returning.Lifecycle.Redundancy.AbandonUnverifiableID()
	if err := c.acceptLoss(returning, "b1", "c1", "b0"); err != nil {
		t.Fatal(err)
	}
	c.RunFor(2 * recoveryTimeout)
	if returning.ID() != id || !hasSentCheck {
		t.Fatalf("node id = %x and hasSentCheck = %t, expected %x and true", returning.ID(), hasSentCheck, id)
	}
	c.expectAllShardsServe()
}

// replaceDiskAndKill leaves each of nodes stopped on a new disk whose next boot no witness can confirm. With storesWitnesses,
// it has stored its witnesses, but none of their memory ids.
func (c *testCluster) replaceDiskAndKill(storesWitnesses bool, nodes ...*virtualcluster.Node) {
	const kindCheck = peer.KindBaseRollback + 1
	for _, node := range nodes {
		c.restartOn(node, memstore.New())
		if storesWitnesses {
			c.SetFilter(func(packet *virtualtime.Packet) bool { return packet.To != node.ID() || packet.Kind != kindCheck })
			c.RunFor(time.Second)
		} else {
			c.WaitUntil("the node is admitted", recoveryTimeout, func() bool {
				return slices.ContainsFunc(c.Nodes[0].Topology.Nodes(), func(member topology.Node) bool { return member.ID == node.ID() })
			})
		}
		c.Kill(node)
		c.RunFor(time.Second)
		c.SetFilter(nil)
	}
}

// The new shards do not list the node's former id, so it votes in them and leads them.
func TestReplacedNodeWithNewShardsTakesNewID(t *testing.T) {
	for _, storesWitnesses := range []bool{false, true} {
		t.Run(fmt.Sprint("stores witnesses ", storesWitnesses), func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.hasPlanner = true
			c.initialize(3, 1)
			c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[0], testShard, "old")
			node := c.Node("c0")
			c.replaceDiskAndKill(storesWitnesses, node)
			id := node.ID()
			c.Boot(node)
			var writtenNames []string
			for index := 0; node.ID() == id; index++ {
				if index == 100 {
					t.Fatalf("the node still has the id %x, and waits: %s", id, node.Detector.DescribeWait(nil))
				}
				name := fmt.Sprint("new", index)
				if _, err := c.execute(node, name, "value"); err == nil {
					writtenNames = append(writtenNames, name)
				}
				c.RunFor(200 * time.Millisecond)
			}
			c.RunFor(3 * recoveryTimeout)
			node.RestartGate.PollCause()
			c.waitForRestartGate(node)
			c.expectValue(recoveryTimeout, node, testShard, "old")
			for _, name := range writtenNames {
				c.expectValue(recoveryTimeout, node, name, "value")
			}
			if len(writtenNames) == 0 {
				t.Error("no new shard was written before the new id")
			}
		})
	}
}

// createInRegions writes "value" to a new shard whose voters are in regions.
func (c *testCluster) createInRegions(creator *virtualcluster.Node, name string, regions ...string) {
	c.expectSuccess(func(done func(error)) {
		creation := catalog.Creation{Name: name, Settings: &shard.Settings{AllowedRegions: regions}}
		creator.Catalog.CreateWith(creation, creator.Now().Add(recoveryTimeout), func(_ *shard.Config, err error) { done(err) })
	})
	c.executeWithin(recoveryTimeout, creator, name, "value")
}

// Each of the two nodes could count for the quorum of the new shard without the other.
func TestTwoUnverifiableVotersDoNotBothTakeNewIDs(t *testing.T) {
	c := newTestCluster(t, 1)
	c.hasPlanner = true
	c.initialize(6, 1)
	creator, nodes := c.Nodes[0], []*virtualcluster.Node{c.Node("e0"), c.Node("f0")}
	c.createInRegions(creator, "first", "a", "b", "e")
	c.createInRegions(creator, "second", "a", "b", "f")
	c.replaceDiskAndKill(true, nodes...)
	ids := c.listIDs(nodes...)
	c.SetFilter(func(packet *virtualtime.Packet) bool { return packet.Kind != operation.KindRedundancyCheck })
	c.bootNodes(nodes...)
	c.RunFor(3 * time.Second)
	c.createInRegions(creator, "shared", "a", "e", "f")
	c.RunFor(3 * recoveryTimeout)
	c.SetFilter(nil)
	c.expectNewIDsInTurn(creator, "shared", nodes, ids)
}

// expectNewIDsInTurn requires that nodes give up formerIDs and end their waits, and that the shard with name never has voters of two such ids.
func (c *testCluster) expectNewIDsInTurn(client *virtualcluster.Node, name string, nodes []*virtualcluster.Node, formerIDs []topology.NodeID) {
	c.t.Helper()
	id := c.findConfig(name).ShardID()
	c.WaitUntil("both nodes have new ids", 2*time.Minute, func() bool {
		currentIDs := c.listIDs(nodes...)
		isAbandoned := func(node topology.NodeID) bool {
			return slices.Contains(formerIDs, node) && !slices.Contains(currentIDs, node)
		}
		if status, _ := client.Host.Status(id); !status.Config.HasQuorum(func(member *shard.Member) bool { return !isAbandoned(member.Node()) }) {
			c.t.Fatalf("shard %s has no quorum with the ids %x: %v", name, currentIDs, status.Config)
		}
		return !slices.ContainsFunc(formerIDs, func(node topology.NodeID) bool { return !isAbandoned(node) })
	})
	c.RunFor(3 * recoveryTimeout)
	for _, node := range nodes {
		if wait := node.Detector.DescribeWait(nil); wait != "" || !node.IsReady() {
			c.t.Errorf("node %s has the wait %q and IsReady = %t, expected a ready node", node.Self.Name, wait, node.IsReady())
		}
	}
	c.expectValue(recoveryTimeout, client, name, "value")
}

// A shard with voters on both nodes is created while their checks run.
func TestTwoUnverifiableNodesStopNoNewShard(t *testing.T) {
	c := newTestCluster(t, 1)
	c.hasPlanner = true
	c.initialize(6, 1)
	creator, nodes := c.Nodes[0], []*virtualcluster.Node{c.Node("e0"), c.Node("f0")}
	c.createInRegions(creator, "first", "a", "b", "e")
	c.createInRegions(creator, "second", "a", "b", "f")
	c.replaceDiskAndKill(true, nodes...)
	ids := c.listIDs(nodes...)
	isDropping, checkCount := true, make(map[topology.NodeID]int)
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == operation.KindRedundancyCheck {
			checkCount[packet.From]++
		}
		return packet.Kind != operation.KindRedundancyCheck || !isDropping
	})
	c.bootNodes(nodes...)
	c.WaitUntil("both nodes have begun their checks", time.Minute, func() bool { return checkCount[nodes[0].ID()] > 0 && checkCount[nodes[1].ID()] > 0 })
	c.createInRegions(creator, "shared", "a", "e", "f")
	isDropping = false
	c.expectNewIDsInTurn(creator, "shared", nodes, ids)
}

// The node becomes a voter beside a failed one, after its leader has confirmed a quorum without it.
func TestUnverifiableNodeThatBecomesAVoterKeepsItsID(t *testing.T) {
	c := newTestCluster(t, 1)
	c.initialize(6, 1)
	leader, node := c.Nodes[0], c.Node("e0")
	c.createInRegions(leader, "first", "a", "b", "e")
	c.createInRegions(leader, "shared", "a", "d", "f")
	c.replaceDiskAndKill(true, node)
	formerID, id, isDropping := node.ID(), c.findConfig("shared").ShardID(), true
	hasCheckedLearner := false
	// Only the checks of the shard "shared" are answered, so the node repeats the others.
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind != operation.KindRedundancyCheck || packet.From != formerID {
			return true
		}
		isShared := bytes.Contains(packet.Payload, peer.Marshal(&redundancy.RedundancyCheck{ShardId: uint64(id)}))
		hasCheckedLearner = hasCheckedLearner || isShared
		return isShared || !isDropping
	})
	c.Boot(node)
	c.RunFor(3 * time.Second)
	c.Kill(c.Node("f0"))
	c.RunFor(2 * recoveryTimeout)
	c.Change(id, func(leader *virtualcluster.Node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.AllowedRegions = nil
		return leader.Host.UpdateSettings(id, settings)
	})
	c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error { return leader.Host.AddLearner(id, node.Self) })
	// This learner waits for the voter of the node's lost disk.
	c.Change(c.findConfig("first").ShardID(), func(leader *virtualcluster.Node, config *shard.Config) error {
		return leader.Host.AddLearner(config.ShardID(), node.Self)
	})
	c.WaitUntil("the node has checked its learner", time.Minute, func() bool { return hasCheckedLearner })
	c.RunFor(500 * time.Millisecond)
	c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.SwapVoter(id, formerID, c.Node("d0").ID())
	})
	isDropping = false
	c.RunFor(2 * recoveryTimeout)
	c.executeWithin(recoveryTimeout, leader, "shared", "later")
}
