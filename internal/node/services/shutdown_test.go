package services_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// stopGracefully acts as SIGTERM does, and calls done after the exit.
func stopGracefully(c *virtualcluster.Cluster, node *virtualcluster.Node, done func()) {
	node.Drain(func() {
		node.Detector.CloseContacts(func() {
			c.After(0, func() {
				c.Kill(node)
				done()
			})
		})
	})
}

// expectWritesWithin sends a write to the shard "s" from each of nodes at once.
func expectWritesWithin(t *testing.T, c *virtualcluster.Cluster, limit time.Duration, nodes ...*virtualcluster.Node) {
	sendTime := c.Now()
	for _, node := range nodes {
		node.Executor.Submit(c.NewRequest(node, "SET", "{s}key", "value"), func(response kv.Response) {
			if latency := c.Now() - sendTime; response.Err != nil || latency > limit {
				t.Errorf("a write at %s took %v with the error %v, expected at most %v", node.Self.Name, latency, response.Err, limit)
			}
		})
	}
	c.RunFor(virtualcluster.RequestTimeout)
}

// dropWitnessReplies keeps node from verifying its disk and from opening a contact.
func dropWitnessReplies(c *virtualcluster.Cluster, node *virtualcluster.Node) {
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != node.ID() || packet.Kind < peer.KindBaseRollback || packet.Kind >= peer.KindBaseAdmin
	})
}

func TestCachedRouteToAStoppedNodeCostsNoTimeout(t *testing.T) {
	const attemptTimeout = 800 * time.Millisecond
	c := virtualcluster.Start(t, virtualcluster.Options{NodesPerRegion: 2, RoundTrip: 100 * time.Millisecond, EnablePlanner: true, Settings: `{"policy": "static"}`})
	c.MustRun(c.Nodes[0], "SET", "{s}key", "value")
	expectWritesWithin(t, c, attemptTimeout, c.Nodes...)
	leaderID, hasStopped := c.Nodes[0].Topology.SlotOwner(c.Nodes[0].Self.Region, topology.ComputeSlot("s")), false
	isLeader := func(node *virtualcluster.Node) bool { return node.ID() == leaderID }
	stopGracefully(c, c.Nodes[slices.IndexFunc(c.Nodes, isLeader)], func() { hasStopped = true })
	c.WaitUntil("the leader has stopped", time.Minute, func() bool { return hasStopped })
	expectWritesWithin(t, c, attemptTimeout, slices.DeleteFunc(slices.Clone(c.Nodes), isLeader)...)
}

func TestNodeLeadsNoNewShardUntilItsDiskIsVerified(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{NodesPerRegion: 2, RoundTrip: 100 * time.Millisecond})
	owner, creator := c.Nodes[0], c.Nodes[1]
	if owner.Topology.SlotOwner(owner.Self.Region, topology.ComputeSlot("s")) != owner.ID() {
		owner, creator = creator, owner
	}
	c.CutPower(owner)
	c.RunFor(5 * time.Second)
	dropWitnessReplies(c, owner)
	c.Boot(owner)
	c.WaitUntil("the owner is live", time.Minute, func() bool { return creator.Topology.Health(owner.ID()) == topology.Live })
	expectWritesWithin(t, c, time.Second, creator)
}

func TestGracefulRestartFailsNoWriteToANewShard(t *testing.T) {
	// This is the value of a real node.
	const commandDeadline = 1800 * time.Millisecond
	for nodesPerRegion := 1; nodesPerRegion <= 2; nodesPerRegion++ {
		t.Run(fmt.Sprint(nodesPerRegion, " nodes per region"), func(t *testing.T) {
			t.Parallel()
			c := virtualcluster.Start(t, virtualcluster.Options{NodesPerRegion: nodesPerRegion, EnablePlanner: true})
			c.RunFor(20 * time.Second)
			shardCount := 0
			for _, stopped := range c.Nodes {
				startTime := c.Now()
				stopGracefully(c, stopped, func() { c.After(2*time.Second, func() { c.Boot(stopped) }) })
				for range 200 {
					if node := c.Nodes[c.Rand().IntN(len(c.Nodes))]; node != stopped {
						shardCount++
						sendTime := c.Now()
						node.Executor.Submit(c.NewRequest(node, "SET", fmt.Sprintf("{s%d}key", shardCount), "value"), func(response kv.Response) {
							if latency := c.Now() - sendTime; response.Err != nil || latency > commandDeadline {
								t.Errorf("a write at %s, %v after %s began to stop, took %v: %v", node.Self.Name, sendTime-startTime, stopped.Self.Name, latency, response.Err)
							}
						})
					}
					c.RunFor(50 * time.Millisecond)
				}
			}
			c.RunFor(virtualcluster.RequestTimeout)
		})
	}
}
