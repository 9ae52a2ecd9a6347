package liveness

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// clockCluster is nodes that watch each other. The node at an index is in the region index % regionCount.
type clockCluster struct {
	t           *testing.T
	world       *virtualtime.World
	regionCount int
	// reference has a correct clock and is no member.
	reference  *virtualtime.Node
	nodes      []*virtualtime.Node
	monitors   []*Monitor
	wallErrors []time.Duration
	// isSparse limits a node's peers to its counterparts and to two neighbors in its region.
	isSparse bool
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
			CountRegionNodes: func() int { return len(c.nodes) / c.regionCount },
		})
		for other := range c.nodes {
			if !c.isSparse || other/c.regionCount == index/c.regionCount || other == (index+c.regionCount)%len(c.nodes) {
				c.monitors[index].Watch(topology.NodeID(other + 1))
			}
		}
	}
}

// listNodes returns the indexes of the first nodeCount nodes in each of the first regionCount regions.
func (c *clockCluster) listNodes(regionCount, nodeCount int) (indexes []int) {
	for index := range nodeCount * c.regionCount {
		if index%c.regionCount < regionCount {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// requireTrueTime runs for duration, and fails the test if any cluster time is ever off by more than tolerance.
func (c *clockCluster) requireTrueTime(duration, tolerance time.Duration) {
	for end := c.world.Now() + duration; c.world.Now() < end; c.world.RunFor(50 * time.Millisecond) {
		c.checkOffsets(0, tolerance)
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
		for index, node := range c.nodes {
			if node == nil { // No step has drawn its index.
				c.startNodes(index)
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
		for index := range 5 {
			c.startNodes(index)
			c.expectAgreement(0, 0)
		}
		c.startNodes(5)
		c.expectAgreement(6, 0)
		for _, node := range c.nodes[2:] {
			node.Crash()
		}
		c.startNodes(0)
		c.expectAgreement(6, 0)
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

func TestHalfOfTheRegionsCannotEstablishClusterTime(t *testing.T) {
	for _, regionCount := range []int{4, 6} {
		for _, wallError := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
			c := newClockCluster(t, 1, regionCount, 1)
			c.setWallError(wallError, c.listNodes(regionCount/2, 1)...)
			for index := range regionCount {
				c.startNodes(index)
				c.expectAgreement(0, 0)
			}
			c.setWallError(0, 0)
			c.expectAgreement(regionCount, 0)
		}
	}
}

func TestOnlyAMajorityOfItsNodesSetsARegionsClock(t *testing.T) {
	for _, nodesPerRegion := range []int{3, 15} {
		for _, step := range []time.Duration{-time.Hour, time.Hour} {
			c := newClockCluster(t, 1, 6, nodesPerRegion)
			c.isSparse = true
			minority, majority := c.listNodes(6, nodesPerRegion/2), c.listNodes(4, nodesPerRegion/2+1)
			c.setWallError(step, minority...)
			c.startNodes(minority...)
			c.expectAgreement(0, 0)
			c.startNodes(c.listNodes(6, nodesPerRegion)[len(minority):]...)
			c.requireTrueTime(10*time.Second, 100*time.Millisecond)
			c.expectAgreement(len(c.nodes), 0)
			for _, wallError := range []time.Duration{step, 0} {
				c.setWallError(wallError, majority...)
				c.world.RunFor(wallSampleLifetime)
				c.expectAgreement(len(c.nodes), wallError)
			}
		}
	}
}

func TestDriftIsCorrectedWhileRegionsAreDown(t *testing.T) {
	for _, runningCount := range []int{3, 4} {
		for _, rate := range []float64{0.95, 1.05} {
			c := newClockCluster(t, 1, 6, 1)
			c.startNodes(c.listNodes(6, 1)...)
			c.expectAgreement(6, 0)
			for _, node := range c.nodes[runningCount:] {
				node.Crash()
			}
			c.nodes[0].SetClockRate(rate)
			c.setWallError(time.Hour, 1)
			c.requireTrueTime(5*time.Minute, 200*time.Millisecond)
		}
	}
}

func TestWrongClockStartsBehindADelayedLink(t *testing.T) {
	const delayedIndex, delayedNode = 2, 3
	for _, isInbound := range []bool{true, false} {
		for _, delay := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond} {
			for _, wallError := range []time.Duration{-time.Hour, -750 * time.Millisecond, -450 * time.Millisecond, 450 * time.Millisecond, 750 * time.Millisecond, time.Hour} {
				c := newClockCluster(t, 1, 3, 1)
				c.startNodes(0, 1)
				c.expectAgreement(2, 0)
				c.world.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
					if isInbound && to == delayedNode || !isInbound && from == delayedNode {
						return delay
					}
					return 0
				})
				c.setWallError(wallError, delayedIndex)
				c.startNodes(delayedIndex)
				c.world.RunFor(10 * time.Second)
				monitor := c.monitors[delayedIndex]
				if err := c.checkTrueTime(delayedIndex); err != nil && (monitor.IsClusterTimePrecise(delayedNode) || wallError.Abs() > maxInitialSpread && monitor.IsClusterTimeAgreed()) {
					t.Fatalf("with a delay of %v (inbound: %t) and a wall error of %v: %v", delay, isInbound, wallError, err)
				}
				c.world.SetExtraDelay(nil)
				c.expectAgreement(3, 0)
				if !monitor.IsClusterTimePrecise(delayedNode) {
					t.Fatal("cluster time is not precise after the delay has ended")
				}
			}
		}
	}
}

func TestRightClockIsPreciseInADistantRegion(t *testing.T) {
	c := newClockCluster(t, 1, 3, 1)
	c.startNodes(0, 1)
	c.expectAgreement(2, 0)
	c.world.SetExtraDelay(func(_, _ topology.NodeID) time.Duration { return 250 * time.Millisecond })
	c.startNodes(2)
	c.expectAgreement(3, 0)
	if !c.monitors[2].IsClusterTimePrecise(3) {
		t.Fatal("cluster time is not precise with a symmetric round trip of 600 ms")
	}
}

func TestKnownDriftIsCorrectedBetweenTwoRegions(t *testing.T) {
	for _, regionCount := range []int{3, 6} {
		for _, rate := range []float64{0.95, 1.01, 1.05} {
			c := newClockCluster(t, 1, regionCount, 1)
			c.startNodes(c.listNodes(regionCount, 1)...)
			c.nodes[0].SetClockRate(rate)
			c.world.RunFor(time.Minute)
			for _, node := range c.nodes[2:] {
				node.Crash()
			}
			c.requireTrueTime(5*time.Minute, 200*time.Millisecond)
		}
	}
}

func TestDriftOfOnlyTheMonotonicClockIsCorrectedBetweenTwoRegions(t *testing.T) {
	const interval = 100 * time.Millisecond
	for _, rate := range []float64{0.95, 1.05} {
		c := newClockCluster(t, 1, 6, 1)
		c.startNodes(c.listNodes(6, 1)...)
		c.expectAgreement(6, 0)
		for _, node := range c.nodes[2:] {
			node.Crash()
		}
		c.world.RunFor(wallSampleLifetime)
		c.nodes[0].SetClockRate(rate)
		for range time.Minute / interval {
			c.requireTrueTime(interval, maxDrift+clockTolerance)
			c.nodes[0].StepWallClock(time.Duration((1 - rate) * float64(interval)))
		}
	}
}

// Both clocks of a node change their rate during the outage. The other node could just as well have become slow.
func TestDriftBetweenTwoRegions(t *testing.T) {
	knownbug.ExpectFailure(t, "journal/bugs/clocks/fast_clock_expires_keys_early.md", `has the offset \d`, func() error {
		c := newClockCluster(t, 1, 3, 1)
		c.startNodes(0, 1)
		c.expectAgreement(2, 0)
		c.nodes[0].SetClockRate(1.05)
		c.world.RunFor(time.Minute)
		return c.checkTrueTime(0)
	})
}

func TestStepOfAllWallClocksBetweenTwoRegionsBarelyMovesExpiries(t *testing.T) {
	c := newClockCluster(t, 1, 3, 1)
	c.startNodes(0, 1)
	c.expectAgreement(2, 0)
	c.setWallError(-time.Hour, 0, 1)
	for range 300 {
		c.world.RunFor(10 * time.Millisecond)
		for index, monitor := range c.monitors[:2] {
			now := c.nodes[index].Now()
			if differenceMs := monitor.LatestTimeMs(now) - monitor.ClusterTimeMs(now); differenceMs > 200 {
				t.Fatalf("node %d adds %d ms to a relative expiry, expected at most 200", index, differenceMs)
			}
		}
	}
	c.expectAgreement(2, -time.Hour)
}

func (c *clockCluster) checkTrueTime(index int) error {
	if offset := c.monitors[index].ClusterTime().Sub(c.reference.WallTime()); offset.Abs() > 200*time.Millisecond {
		return fmt.Errorf("the cluster time of node %d has the offset %v", index, offset)
	}
	return nil
}

// Only the node with the wrong clock hears the others, whose clocks are up to 1 s apart.
func TestWrongClockTakesAnImpreciseMajorityInAColdStart(t *testing.T) {
	c := newClockCluster(t, 1, 4, 1)
	c.setWallError(time.Hour, 0)
	c.setWallError(time.Second, 1)
	c.world.SetBlocked(2, 3, true)
	c.world.SetBlocked(2, 4, true)
	c.world.SetBlocked(3, 4, true)
	c.startNodes(0, 1, 2, 3)
	c.world.RunFor(3 * time.Second)
	if agreedCount := c.checkOffsets(0, maxInitialSpread); agreedCount != 4 {
		t.Fatalf("%d nodes have cluster time, expected 4", agreedCount)
	}
}
