package services_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

const identityShardCount = 8

// startPopulatedCluster returns three regions of two nodes, with a planner and the default repair time. The value of each
// shard is its name.
func startPopulatedCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 1)
	c.hasPlanner = true
	c.initialize(3, 2)
	if err := c.updateSettings(c.Nodes[0], `{"repair_after_seconds": 300, "region_repair_after_seconds": 3600}`); err != nil {
		t.Fatal(err)
	}
	for index := range identityShardCount {
		c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[0], fmt.Sprint("s", index), fmt.Sprint("s", index))
	}
	c.RunFor(2 * time.Second)
	return c
}

func (c *testCluster) expectAllShardsServe() {
	c.t.Helper()
	for index := range identityShardCount {
		c.expectValue(15*time.Second, c.Nodes[0], fmt.Sprint("s", index), fmt.Sprint("s", index))
	}
}

// blockCopying keeps every repair from finishing, until the filter is removed.
func (c *testCluster) blockCopying() {
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.Kind < peer.KindBaseStaging || packet.Kind >= peer.KindBaseBandwidth
	})
}

func (c *testCluster) waitForRestartGate(node *virtualcluster.Node) {
	c.t.Helper()
	if !c.RunUntil(time.Minute, func() bool { return node.RestartGate.PollCause() == "" }) {
		c.t.Fatalf("the restart gate of %s stays closed: %s", node.Self.Name, node.RestartGate.PollCause())
	}
}

func (c *testCluster) expectClosedRestartGate(node *virtualcluster.Node, expected string) {
	c.t.Helper()
	node.RestartGate.PollCause()
	c.RunFor(20 * time.Second)
	if !node.IsReady() || !strings.Contains(node.RestartGate.PollCause(), expected) {
		c.t.Fatalf("unsafe restart gate: %s waits for %q, and its gate for %q, expected %q", node.Self.Name, node.UnreadyCause(), node.RestartGate.PollCause(), expected)
	}
}

func TestReusedAddressReplacesNoNode(t *testing.T) {
	c := startPopulatedCluster(t)
	moved := []*virtualcluster.Node{c.Node("b1"), c.Node("c1")}
	c.CutPower(moved...)
	for _, node := range moved {
		added := c.AddNode(node.Self.Region+"2", node.Self.Region, "a0")
		added.Description.PeerAddress, node.Description.PeerAddress = node.Self.PeerAddress, node.Self.PeerAddress+":2"
		c.Boot(added)
	}
	c.RunFor(10 * time.Second)
	for _, id := range c.listIDs(moved...) {
		c.waitForHealth(id, topology.Suspect, 0)
	}
	c.Restart(moved...)
	c.expectAllShardsServe()
	c.waitForAll("lists all nodes", 15*time.Second, func(node *virtualcluster.Node) bool {
		return node.IsReady() && len(node.Topology.Nodes()) == len(c.Nodes)
	})
}

func TestShardsServeWhenUnmountedVolumesReturn(t *testing.T) {
	// One of the two positions holds all voters of the cluster state.
	for position := range 2 {
		t.Run(fmt.Sprint("position ", position), func(t *testing.T) {
			c := startPopulatedCluster(t)
			volumes := make(map[string]*memstore.Engine)
			for range 2 {
				for _, region := range regionNames[:3] {
					node := c.Node(fmt.Sprint(region, position))
					disk, isMounted := volumes[region]
					if !isMounted {
						disk, volumes[region] = memstore.New(), node.Engine
					}
					c.blockCopying()
					c.restartOn(node, disk)
					c.RunFor(8 * time.Second)
				}
			}
			c.SetFilter(nil)
			c.expectAllShardsServe()
			// The witnesses of the last node were the temporary directories, which only an operator can give up:
			// see TestReturnedVolumeWaitsForTheTemporaryDirectories.
			a, b := fmt.Sprint("a", position), fmt.Sprint("b", position)
			if wait := c.Node(fmt.Sprint("c", position)).Stats(false).DiskCheckWait; wait != "" {
				if err := c.acceptLoss(c.Nodes[0], a, b); err != nil || !strings.Contains(wait, "a former data directory of "+a) {
					t.Fatalf("the last node reports %q, and accept-loss returned %v", wait, err)
				}
			}
			c.expectAllShardsServe()
			c.Nodes[0].RestartGate.PollCause()
			c.waitForRestartGate(c.Nodes[0])
		})
	}
}

// The last volume gets the same answers from its witnesses as in TestShardsServeWhenUnmountedVolumesReturn, but is an
// old copy. Had it resumed without the temporary directories, it would have served the old value with the volume of b.
func TestReturnedVolumeWaitsForTheTemporaryDirectories(t *testing.T) {
	c := startPopulatedCluster(t)
	voters := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool { return c.findConfig("s0").FindNode(node.ID()) == nil })
	volumes, last := []*memstore.Engine{voters[0].Engine, voters[1].Engine, nil}, voters[2]
	for _, node := range voters[:2] {
		c.stopCleanly(node)
		c.restartOn(node, memstore.New())
		c.RunFor(20 * time.Second)
		c.blockCopying()
	}
	c.stopCleanly(last)
	volumes[2] = last.Engine.Clone()
	c.Boot(last)
	// With the other node of its region, the temporary directories are a majority of the last node's witnesses.
	neighbor := c.listWitnesses(last)[2]
	c.partition(append(voters, neighbor)...)
	c.executeWithin(15*time.Second, last, "s0", "new")
	c.CutPower(append(voters, neighbor)...)
	c.UnblockAll()
	for index, node := range voters {
		c.restartOn(node, volumes[index])
	}
	c.RunFor(time.Minute)
	if value, err := c.execute(voters[1], "s0", ""); err == nil {
		t.Fatalf("the shard served %q, expected a refusal", value)
	}
	if wait := last.Stats(false).DiskCheckWait; !strings.Contains(wait, "a former data directory of "+voters[0].Self.Name) || !strings.Contains(wait, "sunkv recover") {
		t.Fatalf("the last node reports %q, expected a wait for the temporary directories", wait)
	}
	if err := c.acceptLoss(last, voters[0].Self.Name, voters[1].Self.Name, neighbor.Self.Name); err != nil {
		t.Fatal(err)
	}
	c.expectValue(15*time.Second, voters[1], "s0", "s0")
}

func TestReplacedNodeCompletesAQuorumWhileItsSuccessorRuns(t *testing.T) {
	c := startPopulatedCluster(t)
	original := c.Node("b1")
	c.blockCopying()
	c.CutPower(original)
	successor := c.AddNode("b1", "b", "a0")
	successor.Description.PeerAddress = "b1:2"
	c.Boot(successor)
	c.waitForHealth(original.ID(), topology.Lost, 10*time.Second)
	c.RunFor(5 * time.Second)
	c.CutPower(c.Node("c1"))
	c.SetFilter(nil)
	c.RunFor(5 * time.Second)
	c.Boot(original)
	c.expectAllShardsServe()
}

func TestRollingRestartOnEmptyDisksLosesNothingBehindTheGate(t *testing.T) {
	c := startPopulatedCluster(t)
	for _, node := range c.Nodes {
		c.restartOn(node, memstore.New())
		node.RestartGate.PollCause()
		c.waitForRestartGate(node)
	}
	c.expectAllShardsServe()
}

func TestRestartGateWaitsForRepair(t *testing.T) {
	c := startPopulatedCluster(t)
	c.blockCopying()
	node := c.Node("b1")
	c.restartOn(node, memstore.New())
	c.expectClosedRestartGate(node, "its voter on node b1")
	c.SetFilter(nil)
	c.waitForRestartGate(node)
}

func TestRestartGateWaitsForALaggingVoter(t *testing.T) {
	c := startPopulatedCluster(t)
	node := c.Node("c1")
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != node.ID() || packet.Kind < peer.KindBaseMultiraft || packet.Kind >= peer.KindBaseRouter
	})
	for index := range identityShardCount {
		c.executeWithin(10*time.Second, c.Nodes[0], fmt.Sprint("s", index), "new")
	}
	c.RunFor(2 * time.Second)
	c.expectClosedRestartGate(node, "its voter on node c1")
	c.SetFilter(nil)
	c.waitForRestartGate(node)
}

func TestRestartGateWaitsForASilentNodeAndThenStaysOpen(t *testing.T) {
	c := startPopulatedCluster(t)
	node, silent := c.Node("b0"), c.Node("c1")
	c.CutPower(silent)
	c.RunFor(5 * time.Second)
	c.Restart(node)
	c.expectClosedRestartGate(node, "its voter on node c1")
	c.Boot(silent)
	c.waitForRestartGate(node)
	c.CutPower(silent)
	c.RunFor(5 * time.Second)
	if node.RestartGate.PollCause() != "" {
		t.Fatalf("another node's failure closed the gate: %s", node.RestartGate.PollCause())
	}
}
