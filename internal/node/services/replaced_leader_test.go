package services_test

import (
	"testing"
	"time"

	"sunkv/internal/topology"
)

// A replaced node that restarts gets no failure reports, so it cannot tell that its successor has stopped.
func TestReplacedLeaderOfClusterShardIsReadmitted(t *testing.T) {
	c := startCluster(t, 3, 1)
	original, successor := c.Node("c0"), c.addNode("c1", "a0")
	successor.Description.Name = "c0"
	c.Restart(successor)
	c.CutPower(original)
	c.waitForHealth(original.Self.ID, topology.Lost, 10*time.Second)
	c.Boot(original)
	c.RunFor(3 * time.Second)
	c.Restart(original)
	c.RunFor(5 * time.Second)
	id, _ := original.Host.FindShard(topology.ClusterShardName)
	c.WaitUntil("the replaced node leads the cluster shard", 10*time.Second, func() bool {
		for _, node := range c.Nodes {
			if status, _ := node.Host.Status(id); status.IsLeader && node != original {
				_ = node.Host.TransferLeader(id, original.Self.ID) // It fails while an earlier transfer is pending.
			}
		}
		status, _ := original.Host.Status(id)
		return status.IsLeader
	})
	c.CutPower(successor)
	c.WaitUntil("the replaced node is ready", 10*time.Second, original.IsReady)
}
