package services_test

import (
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func TestLostNodeRestartsWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{NodesPerRegion: 2, Settings: `{"repair_after_seconds": 5}`})
	lost := c.Node("virginia-2")
	c.CutPower(lost)
	c.WaitUntil("the node is lost", time.Minute, func() bool { return c.Node("virginia-1").Topology.Health(lost.ID()) == topology.Lost })
	c.RunFor(time.Second)
	for _, node := range c.Nodes {
		if _, isMember := node.Host.FindShard(topology.ClusterShardName); isMember {
			c.CutPower(node)
		} else if node != lost {
			// The first exchanges then bring the lost node no round trips.
			c.Kill(node)
			c.Boot(node)
		}
	}
	c.Boot(lost)
	c.WaitUntil("the node is ready", 5*time.Second, lost.IsReady)
}

func TestNodeThatIsDeclaredLostWhileItStartsBecomesReady(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{NodesPerRegion: 2, Settings: `{"repair_after_seconds": 5}`})
	lost := c.Node("virginia-2")
	c.CutPower(lost)
	c.RunFor(4 * time.Second)
	// Its neighbors still take it for silent, so they answer its first exchanges without reports.
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.From != lost.ID() || packet.Kind != peer.KindBaseLiveness+1
	})
	c.Boot(lost)
	c.WaitUntil("the node is lost", time.Minute, func() bool { return c.Node("virginia-1").Topology.Health(lost.ID()) == topology.Lost })
	c.RunFor(time.Second)
	c.SetFilter(nil)
	c.WaitUntil("the node is ready", 2*time.Second, lost.IsReady)
}

// Each neighbor has a call in flight that the node missed, and makes no other until that times out.
func TestRestartedNodeDoesNotWaitForItsNeighborsCalls(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{})
	node := c.Node("virginia")
	for downtime := 3 * time.Second; downtime < 5*time.Second; downtime += 400 * time.Millisecond {
		c.CutPower(node)
		c.RunFor(downtime)
		c.Boot(node)
		startedAt := c.Now()
		c.WaitUntil("the node is ready", 5*time.Second, node.IsReady)
		if elapsed := c.Now() - startedAt; elapsed > 500*time.Millisecond {
			t.Errorf("after a downtime of %v, the node was ready in %v: expected at most 500ms", downtime, elapsed)
		}
		c.RunFor(5 * time.Second)
	}
}
