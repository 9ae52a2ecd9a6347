package largecluster_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/topology"
)

const (
	activationTimeout = 10 * time.Second
	// maxActivationBytesPerNode gives 100 MB at 1,000 nodes.
	maxActivationBytesPerNode = 100_000
	returningRegion           = "tokyo"
)

// loseRegion returns the nodes of returningRegion, once they are lost and their shards are repaired.
func (c *cluster) loseRegion() []*node {
	failed := c.listRegionNodes(returningRegion)
	c.updateSettings(`{"repair_after_seconds": 10, "region_repair_after_seconds": 10}`)
	c.CutPower(failed...)
	c.pollUntil("the region is lost", time.Minute, func() bool { return c.observer.Topology.RegionHealth(returningRegion) == topology.Lost })
	c.RunFor(2 * time.Second)
	c.pollUntil("all shards are repaired", time.Minute, c.isRepaired)
	c.updateSettings(`{"repair_after_seconds": 300, "region_repair_after_seconds": 3600}`)
	c.logTraffic("loss and repair")
	return failed
}

// checkSlotCap fails if a node owns more than twice the mean of an initial region.
func (c *cluster) checkSlotCap() {
	maxSlotCount := 2 * ((topology.SlotCount + *nodesPerRegion - 1) / *nodesPerRegion)
	for _, region := range regions {
		slotCounts := make(map[topology.NodeID]int)
		for slot := range topology.SlotCount {
			slotCounts[c.observer.Topology.SlotOwner(region, uint16(slot))]++
		}
		for owner, slotCount := range slotCounts {
			if owner != 0 && slotCount > maxSlotCount {
				c.t.Fatalf("%s owns %d slots, expected at most %d", c.findNode(owner).Self.Name, slotCount, maxSlotCount)
			}
		}
	}
}

// activateNodes starts nodes at once, and checks the time and the bytes until they serve and every running node sees them live.
func (c *cluster) activateNodes(nodes []*node) {
	c.t.Helper()
	c.resetTraffic()
	version := c.observer.Membership.Version()
	for _, n := range nodes {
		c.Boot(n)
	}
	c.pollUntil("all started nodes are active", activationTimeout, func() bool {
		c.checkSlotCap()
		return matchAll(nodes, func(started *node) bool {
			return started.IsReady() && matchAll(c.Nodes, func(n *node) bool { return !n.IsRunning() || n.Topology.Health(started.ID()) == topology.Live })
		})
	})
	c.logTraffic(fmt.Sprintf("activation of %d nodes in %d versions", len(nodes), c.observer.Membership.Version()-version))
	if byteCount, maxByteCount := c.sumTraffic().byteCount, maxActivationBytesPerNode*len(regions)**nodesPerRegion; byteCount > maxByteCount {
		c.t.Errorf("the activation took %d bytes of messages, expected at most %d", byteCount, maxByteCount)
	}
}

// checkShardsAfterMoves lets the replicas follow their slots, and reads a sample of the shards.
func (c *cluster) checkShardsAfterMoves() {
	c.resetTraffic()
	version := c.observer.Membership.Version()
	c.RunFor(20 * time.Second)
	c.logTraffic(fmt.Sprintf("%d further versions", c.observer.Membership.Version()-version))
	for range 10 {
		name := c.shardNames[c.Rand().IntN(len(c.shardNames))]
		if reply := c.MustRun(c.findOwner(returningRegion, topology.ComputeSlot(name)), "GET", "{"+name+"}key"); reply != "$5\r\nvalue\r\n" {
			c.t.Errorf("shard %s has %q, expected its value", name, reply)
		}
	}
}

func TestLostRegionReturnsAtOnce(t *testing.T) {
	c := startCluster(t)
	c.activateNodes(c.loseRegion())
	c.checkShardsAfterMoves()
}

func TestLostRegionGetsSlotsOnceEnoughNodesReturn(t *testing.T) {
	c := startCluster(t)
	failed := c.loseRegion()
	c.activateNodes(failed[:1])
	if owner := failed[0].Topology.SlotOwner(returningRegion, 0); owner != 0 {
		t.Fatalf("slot 0 has the owner %x after one node has returned, expected none", owner)
	}
	c.MustRun(failed[0], "SET", "{new}key", "value")
	if _, exists := failed[0].Host.FindShard("new"); exists {
		t.Error("the first node to return has a replica of a new shard, expected none")
	}
	// The last node stays down.
	c.activateNodes(failed[1 : len(failed)-1])
	c.checkShardsAfterMoves()
}

func TestTenthOfNodesJoinsAtOnce(t *testing.T) {
	c := startCluster(t)
	var added []*node
	for _, region := range regions {
		for number := range (*nodesPerRegion + 9) / 10 {
			added = append(added, c.AddNode(fmt.Sprintf("%s-added-%d", region, number), region, c.joinAddresses...))
		}
	}
	c.activateNodes(added)
	c.checkShardsAfterMoves()
}
