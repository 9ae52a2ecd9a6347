package services_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/peer"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func TestLastNodeOfThirdRegionStaysListed(t *testing.T) {
	c := startCluster(t, 3, 1)
	lost := c.Node("c0")
	c.CutPower(lost)
	c.waitForHealth(lost.ID(), topology.Lost, time.Minute)
	if err := c.await(func(done func(error)) { c.Nodes[0].RemoveNode("c0", done) }); !errors.Is(err, clusterstate.ErrInvalid) {
		t.Errorf("removing the lost node returned %v, expected ErrInvalid", err)
	}
	misplaced := c.AddNode("c0", "a", "a0")
	c.Boot(misplaced)
	c.RunFor(recoveryTimeout)
	if !strings.Contains(misplaced.UnreadyCause(), "would leave 2 regions") {
		t.Errorf("a successor in another region reports %q, expected a refusal", misplaced.UnreadyCause())
	}
	c.Kill(misplaced)
	c.executeWithin(recoveryTimeout, c.Nodes[0], testShard, "new")
	c.AddRegion("d")
	c.WaitUntil("a node of a fourth region is ready", 4*recoveryTimeout, c.addNode("d0", "a0").IsReady)
	c.expectSuccess(func(done func(error)) { c.Nodes[0].RemoveNode("c0", done) })
}

func TestNodesOnSwappedDisksAreNotReady(t *testing.T) {
	c := startCluster(t, 3, 2)
	swapped := c.listRegion("c")
	for _, expectsReady := range []bool{false, true} {
		c.CutPower(swapped...)
		swapped[0].Engine, swapped[1].Engine = swapped[1].Engine, swapped[0].Engine
		c.bootNodes(swapped...)
		c.RunFor(recoveryTimeout)
		if cause := swapped[0].UnreadyCause(); expectsReady != (cause == "") || !expectsReady && !strings.Contains(cause, `data directory of node "c1"`) {
			t.Fatalf("unready cause = %q, expected readiness %t", cause, expectsReady)
		}
	}
}

// startClusterWithReplacedWitnesses also returns a stopped node, of whose witnesses b1, c1 and b0 have new disks.
func startClusterWithReplacedWitnesses(t *testing.T) (*testCluster, *virtualcluster.Node) {
	c := startPopulatedCluster(t)
	if err := c.updateSettings(c.Nodes[0], testSettings); err != nil {
		t.Fatal(err)
	}
	returning := c.Node("a1")
	c.stopCleanly(returning)
	c.waitForHealth(returning.ID(), topology.Lost, time.Minute)
	c.RunFor(4 * recoveryTimeout) // Its replicas are rebuilt.
	for _, name := range []string{"b1", "c1", "b0"} {
		c.restartOn(c.Node(name), memstore.New())
		c.Node(name).RestartGate.PollCause()
		c.waitForRestartGate(c.Node(name))
	}
	return c, returning
}

func TestNodeReturnsAfterMostWitnessesWereReplaced(t *testing.T) {
	c, returning := startClusterWithReplacedWitnesses(t)
	c.Boot(returning)
	c.WaitUntil("the returning node is ready", 4*recoveryTimeout, func() bool { return returning.IsReady() })
	c.expectAllShardsServe()
}

func TestUnverifiableNodeKeepsIDThatAShardNeeds(t *testing.T) {
	c := startCluster(t, 6, 1)
	returning := c.Node("f0")
	c.executeWithin(virtualcluster.RequestTimeout, returning, testShard, "old")
	c.RunFor(time.Second)
	id := returning.ID()
	c.stopCleanly(returning)
	for _, name := range []string{"e0", "d0", "c0"} {
		c.restartOn(c.Node(name), memstore.New())
		c.RunFor(recoveryTimeout)
	}
	c.Boot(returning)
	c.RunFor(6 * recoveryTimeout)
	if isUnverifiable := returning.Detector.IsUnverifiable(returning.Membership.IsReplaced); !isUnverifiable || returning.ID() != id {
		t.Fatalf("the last voter has id %x and is unverifiable (%t), expected id %x and a wait", returning.ID(), isUnverifiable, id)
	}
}

func TestKillBeforeWitnessesAreStoredBlocksNoRepair(t *testing.T) {
	for delay := 100 * time.Millisecond; delay <= time.Second; delay += 150 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.hasPlanner = true
			c.initialize(3, 1)
			c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[0], testShard, "old")
			node := c.Node("c0")
			c.restartOn(node, memstore.New())
			c.RunFor(delay)
			c.Kill(node)
			c.RunFor(time.Second)
			c.Boot(node)
			c.RunFor(3 * recoveryTimeout)
			node.RestartGate.PollCause()
			c.waitForRestartGate(node)
			c.expectValue(recoveryTimeout, node, testShard, "old")
		})
	}
}

// The node stores its witnesses but none of their memory ids, so they can never confirm its next boot.
func TestKillBeforeWitnessesHaveAnsweredBlocksNoRepair(t *testing.T) {
	const kindCheck = peer.KindBaseRollback + 1
	c := newTestCluster(t, 1)
	c.hasPlanner = true
	c.initialize(3, 1)
	c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[0], testShard, "old")
	node := c.Node("c0")
	c.restartOn(node, memstore.New())
	c.SetFilter(func(packet *virtualtime.Packet) bool { return packet.To != node.ID() || packet.Kind != kindCheck })
	c.RunFor(time.Second)
	c.Kill(node)
	c.RunFor(time.Second)
	c.SetFilter(nil)
	c.Boot(node)
	c.RunFor(3 * recoveryTimeout)
	node.RestartGate.PollCause()
	c.waitForRestartGate(node)
	c.expectValue(recoveryTimeout, node, testShard, "old")
}
