package liveness

import (
	"testing"
	"time"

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
			c.world.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
				if from == delayedNode || to == delayedNode {
					return 900 * time.Millisecond
				}
				return 0
			})
		}
		observer.Watch(delayedNode)
		observer.Unwatch(delayedNode)
		c.world.RunFor(time.Second)
	}
	if !observer.IsImpaired(delayedNode) {
		t.Error("the delayed peer does not count as impaired after 10 s")
	}
}
