package liveness

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/topology"
)

// requireTimesCoverTrueTime runs for duration, and fails the test if a node's ClusterTimeMs is over tolerance after true
// time, or its LatestTimeMs over tolerance before it. Either would expire a key early.
func (c *clockCluster) requireTimesCoverTrueTime(duration, tolerance time.Duration) {
	c.t.Helper()
	for end := c.world.Now() + duration; c.world.Now() < end; c.world.RunFor(20 * time.Millisecond) {
		for index, monitor := range c.monitors {
			if monitor == nil || !monitor.IsClusterTimeAgreed() {
				continue
			}
			now, trueTime := c.nodes[index].Now(), c.reference.WallTime()
			earliest := time.UnixMilli(monitor.ClusterTimeMs(now)).Sub(trueTime)
			latest := time.UnixMilli(max(monitor.ClusterTimeMs(now), monitor.LatestTimeMs(now))).Sub(trueTime)
			if earliest > tolerance || latest < -tolerance {
				c.t.Fatalf("at %v, node %d has the times %v and %v from true time, expected them to cover it within %v", c.world.Now(), index, earliest, latest, tolerance)
			}
		}
	}
}

// rebootMachine keeps the wall clock's error, and gives the new machine's clocks the rate clockRate.
func (c *clockCluster) rebootMachine(index int, downtime time.Duration, clockRate float64) {
	stopped := c.nodes[index]
	stopped.Crash()
	c.nodes[index], c.monitors[index] = nil, nil
	c.world.RunFor(downtime)
	c.wallErrors[index] = stopped.WallTime().Sub(c.reference.WallTime())
	c.startNodes(index)
	c.nodes[index].SetClockRate(clockRate)
}

// startTwoRegions runs two of three regions for driftDuration, with the rate clockRate in the first.
func startTwoRegions(t *testing.T, nodesPerRegion int, clockRate float64, driftDuration time.Duration) *clockCluster {
	c := newClockCluster(t, 1, 3, nodesPerRegion)
	c.startNodes(c.listNodes(2, nodesPerRegion)...)
	c.expectAgreement(2*nodesPerRegion, 0)
	for _, index := range c.listNodes(1, nodesPerRegion) {
		c.nodes[index].SetClockRate(clockRate)
	}
	c.world.RunFor(driftDuration)
	return c
}

func TestRestartBetweenTwoDriftingRegionsExpiresNoKeyEarly(t *testing.T) {
	for _, nodesPerRegion := range []int{1, 2} {
		for _, clockRate := range []float64{0.95, 1.05} {
			for index, restartedRate := range []float64{clockRate, 1} {
				t.Run(fmt.Sprintf("node %d of %d per region at %v", index, nodesPerRegion, clockRate), func(t *testing.T) {
					c := startTwoRegions(t, nodesPerRegion, clockRate, time.Minute)
					for range 2 {
						c.rebootMachine(index, time.Second, restartedRate)
						c.requireTimesCoverTrueTime(20*time.Second, 300*time.Millisecond)
					}
					c.startNodes(c.listNodes(3, nodesPerRegion)[2])
					if nodesPerRegion > 1 {
						c.startNodes(5)
					}
					c.world.RunFor(time.Minute)
					if latestMs := c.monitors[1].LatestTimeMs(c.nodes[1].Now()); latestMs != 0 {
						t.Errorf("LatestTimeMs returned %d after the third region's return, expected 0", latestMs)
					}
				})
			}
		}
	}
}

// The first region is alone while it drifts, so it has no disagreement that the second could inherit.
func TestDriftDuringDowntimeOfSecondRegionExpiresNoKeyEarly(t *testing.T) {
	c := startTwoRegions(t, 1, 1.05, 0)
	c.rebootMachine(1, time.Minute, 1)
	c.world.RunFor(2 * time.Second)
	c.requireTimesCoverTrueTime(20*time.Second, 300*time.Millisecond)
}

func TestRestartOfBothDriftingRegionsExpiresNoKeyEarly(t *testing.T) {
	c := newClockCluster(t, 1, 3, 1)
	c.setWallError(1500*time.Millisecond, 0)
	c.startNodes(0, 1)
	c.requireTimesCoverTrueTime(20*time.Second, 300*time.Millisecond)
	if !c.monitors[0].IsClusterTimeAgreed() {
		t.Error("node 0 has no cluster time")
	}
}

func TestDelayedHeartbeatsKeepDisagreement(t *testing.T) {
	for _, clockRate := range []float64{0.95, 1.05} {
		for _, sender := range []topology.NodeID{1, 2} {
			c := startTwoRegions(t, 1, clockRate, time.Minute)
			c.world.SetExtraDelay(func(from, _ topology.NodeID) time.Duration {
				if from == sender {
					return 1200 * time.Millisecond
				}
				return 0
			})
			c.requireTimesCoverTrueTime(2*time.Second, 400*time.Millisecond)
			c.world.SetExtraDelay(nil)
			c.requireTimesCoverTrueTime(10*time.Second, 400*time.Millisecond)
		}
	}
}

func TestRestartWithWrongWallClockMovesNoExpiry(t *testing.T) {
	for _, wallError := range []time.Duration{-time.Hour, time.Hour} {
		c := startTwoRegions(t, 1, 1, time.Minute)
		c.setWallError(wallError, 1)
		c.rebootMachine(1, 0, 1)
		c.requireTrueTime(20*time.Second, 200*time.Millisecond)
	}
}
