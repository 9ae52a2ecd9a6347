package liveness

import (
	"strconv"
	"testing"
	"time"

	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// clockCluster is nodes that all watch each other. The node at an index is in the region index % regionCount.
type clockCluster struct {
	t           *testing.T
	world       *virtualtime.World
	regionCount int
	// reference has a correct clock and is no member.
	reference  *virtualtime.Node
	nodes      []*virtualtime.Node
	monitors   []*Monitor
	wallErrors []time.Duration
}

func newClockCluster(t *testing.T, seed uint64, regionCount, nodesPerRegion int) *clockCluster {
	world := virtualtime.NewWorld(virtualtime.Config{Seed: seed, RoundTrip: func(_, _ string) time.Duration { return 100 * time.Millisecond }})
	nodeCount := regionCount * nodesPerRegion
	return &clockCluster{
		t: t, world: world, regionCount: regionCount, reference: world.StartNode(topology.Node{ID: 1000}),
		nodes: make([]*virtualtime.Node, nodeCount), monitors: make([]*Monitor, nodeCount), wallErrors: make([]time.Duration, nodeCount),
	}
}

func (c *clockCluster) findRegion(id topology.NodeID) string {
	return strconv.Itoa(int(id-1) % c.regionCount)
}

func (c *clockCluster) startNodes(indexes ...int) {
	for _, index := range indexes {
		id := topology.NodeID(index + 1)
		node := c.world.StartNode(topology.Node{ID: id, Region: c.findRegion(id)})
		node.StepWallClock(c.wallErrors[index])
		c.nodes[index], c.monitors[index] = node, NewMonitor(Config{
			Loop: node, Network: node, Self: node.Self, BootID: node.Boot, FindRegion: c.findRegion, CountRegions: func() int { return c.regionCount },
		})
		for other := range c.nodes {
			c.monitors[index].Watch(topology.NodeID(other + 1))
		}
	}
}

func (c *clockCluster) setWallError(wallError time.Duration, indexes ...int) {
	for _, index := range indexes {
		if node := c.nodes[index]; node != nil {
			node.StepWallClock(wallError - c.wallErrors[index])
		}
		c.wallErrors[index] = wallError
	}
}

// checkOffsets fails the test if a node has a cluster time that is not expectedOffset from true time. It returns the
// number of nodes that have one.
func (c *clockCluster) checkOffsets(expectedOffset, tolerance time.Duration) (agreedCount int) {
	for index, monitor := range c.monitors {
		if monitor == nil {
			continue
		}
		if timeMs := monitor.ClusterTimeMs(c.nodes[index].Now()); timeMs != 0 {
			agreedCount++
			if offset := time.UnixMilli(timeMs).Sub(c.reference.WallTime()); (offset - expectedOffset).Abs() > tolerance {
				c.t.Fatalf("at %v, node %d in %d regions has the offset %v, expected %v; wall errors: %v",
					c.world.Now(), index, c.regionCount, offset, expectedOffset, c.wallErrors)
			}
		}
	}
	return agreedCount
}

func (c *clockCluster) expectAgreement(expectedCount int, expectedOffset time.Duration) {
	c.t.Helper()
	c.world.RunFor(3 * time.Second)
	if agreedCount := c.checkOffsets(expectedOffset, 100*time.Millisecond); agreedCount != expectedCount {
		c.t.Fatalf("%d nodes have cluster time, expected %d", agreedCount, expectedCount)
	}
}

func TestNoMinorityOfRegionsMovesClusterTime(t *testing.T) {
	for seed := range 60 {
		c := newClockCluster(t, uint64(seed), 3+seed%5, 1+seed%3)
		random := c.world.Rand()
		for range 150 {
			index := random.IntN(len(c.nodes))
			if index%c.regionCount < (c.regionCount-1)/2 {
				c.setWallError(time.Duration(seed%2*2-1)*time.Duration(1+random.IntN(2))*time.Hour, index)
			}
			switch action := random.IntN(5); {
			case action == 0 || c.nodes[index] == nil:
				c.startNodes(index)
			case action == 1 && c.nodes[index].IsRunning():
				c.nodes[index].Pause()
				c.world.After(c.world.RandomDuration(8*time.Second), c.nodes[index].Resume)
			default:
				blockedRegions := random.Uint64()
				for other := range c.nodes {
					c.world.SetBlocked(topology.NodeID(index+1), topology.NodeID(other+1), blockedRegions>>(other%c.regionCount)&1 != 0)
				}
			}
			for range 5 {
				c.world.RunFor(c.world.RandomDuration(150 * time.Millisecond))
				c.checkOffsets(0, clockSampleLifetime)
			}
		}
		c.world.UnblockAll()
		c.world.RunFor(10 * time.Second)
		c.expectAgreement(len(c.nodes), 0)
	}
}

func TestStartNeedsAMajorityOrAPeerWithClusterTime(t *testing.T) {
	for _, wallError := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		c := newClockCluster(t, 1, 6, 1)
		c.setWallError(wallError, 0, 1)
		for index := range 4 {
			c.startNodes(index)
			c.expectAgreement(0, 0)
		}
		c.startNodes(4)
		c.expectAgreement(5, 0)
		for _, node := range c.nodes[2:5] {
			node.Crash()
		}
		c.startNodes(0)
		c.expectAgreement(5, 0)
	}
	c := newClockCluster(t, 1, 3, 1)
	c.startNodes(0, 1)
	c.expectAgreement(2, 0)
}

func TestOnlyAMajorityOfRegionsStepsClusterTime(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		c := newClockCluster(t, 1, 4, 2)
		c.startNodes(0, 1, 2, 3, 4, 5, 6, 7)
		c.expectAgreement(8, 0)
		c.setWallError(step, 0, 1, 2, 3, 4, 5) // two whole regions, and one node of each other region
		c.expectAgreement(8, 0)
		c.setWallError(step, 6)
		c.expectAgreement(8, step)
		c.setWallError(0, 0, 1, 3, 4, 5)
		c.expectAgreement(8, 0)
	}
}

// A peer queues its messages while it cannot connect, as after a change of address.
func TestDelayedMessagesDoNotMoveClusterTime(t *testing.T) {
	for _, isInbound := range []bool{true, false} {
		for runningCount := range 4 {
			for delay := 500 * time.Millisecond; delay < 3*time.Second; delay += 200 * time.Millisecond {
				c := newClockCluster(t, 1, 3, 1)
				indexes := []int{0, 1, 2}
				c.startNodes(indexes[:runningCount]...)
				c.world.RunFor(3 * time.Second)
				const delayedNode = 3
				c.world.SetFilter(func(packet *virtualtime.Packet) bool {
					isDelayed := isInbound && packet.To == delayedNode || !isInbound && packet.From == delayedNode
					if isDelayed {
						c.world.After(delay, func() { c.world.Deliver(packet) })
					}
					return !isDelayed
				})
				c.startNodes(indexes[runningCount:]...)
				agreedCount := 0
				for range 100 {
					c.world.RunFor(50 * time.Millisecond)
					agreedCount = c.checkOffsets(0, 200*time.Millisecond)
				}
				if delay < NodeLeaseDuration && agreedCount != len(indexes) {
					t.Errorf("with a delay of %v, %d nodes have cluster time", delay, agreedCount)
				}
			}
		}
	}
}
