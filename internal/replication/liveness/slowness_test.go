package liveness

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// A router watches a node only for an instant at a time.
func TestUnwatchedPeerIsFoundImpaired(t *testing.T) {
	const observerNode, delayedNode = 1, 2
	c := newClockCluster(t, 1, 4, 1)
	c.startNodes(0, 1, 2, 3)
	observer := c.monitors[0]
	observer.Unwatch(delayedNode)
	c.monitors[1].Unwatch(observerNode)
	for second := range 50 {
		if second == 40 {
			c.delayNode(delayedNode)
		}
		observer.Watch(delayedNode)
		observer.Unwatch(delayedNode)
		c.world.RunFor(time.Second)
	}
	if !observer.IsImpaired(delayedNode) {
		t.Error("the delayed peer does not count as impaired after 10 s")
	}
}

// For a moment, the peers of the delayed node are silent for it instead of slow.
func TestPeerStaysImpairedThroughAGapInItsResponses(t *testing.T) {
	const delayedNode = 2
	c := newClockCluster(t, 1, 4, 1)
	c.startNodes(0, 1, 2, 3)
	c.delayNode(delayedNode)
	c.world.RunFor(10 * time.Second)
	gapEnd := c.world.Now() + time.Second
	c.world.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != delayedNode || packet.Kind != kindHeartbeatResponse || c.world.Now() >= gapEnd
	})
	if c.world.RunUntil(10*time.Second, func() bool { return !c.monitors[0].IsImpaired(delayedNode) }) {
		t.Errorf("the delayed peer does not count as impaired at %v", c.world.Now())
	}
}

func (c *clockCluster) delayNode(node topology.NodeID) {
	c.world.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
		if from == node || to == node {
			return 900 * time.Millisecond
		}
		return 0
	})
}
