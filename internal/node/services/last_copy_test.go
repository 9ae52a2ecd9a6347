package services_test

import (
	"testing"
	"time"

	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

func TestRestartGateStaysClosedForShardWithoutReachableVoter(t *testing.T) {
	for name, lostCount := range map[string]int{"two lost nodes": 2, "three replaced disks": 0} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 6, 1)
			voters := c.Nodes[3:]
			c.executeWithin(virtualcluster.RequestTimeout, voters[2], testShard, "old")
			c.RunFor(time.Second)
			c.CutPower(voters[:lostCount]...)
			for _, node := range voters[:lostCount] {
				c.waitForHealth(node.ID(), topology.Lost, time.Minute)
			}
			for _, node := range voters[lostCount:] {
				c.restartOn(node, memstore.New())
			}
			c.expectClosedRestartGate(voters[2], "has not found a voter of every shard")
		})
	}
}

func TestRestartGateOpensAfterDisksOfThreeRegionsWereReplaced(t *testing.T) {
	c := startPopulatedCluster(t)
	for _, name := range []string{"a1", "b1", "c1"} {
		node := c.Node(name)
		c.restartOn(node, memstore.New())
		node.RestartGate.PollCause()
		c.waitForRestartGate(node)
	}
}
