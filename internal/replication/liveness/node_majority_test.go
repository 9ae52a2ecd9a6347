package liveness

import (
	"testing"
	"time"
)

func TestMajorityOfNodesEstablishesClusterTime(t *testing.T) {
	for _, regionCount := range []int{3, 4, 6} {
		for _, nodesPerRegion := range []int{2, 4} {
			c := newClockCluster(t, 1, regionCount, nodesPerRegion)
			half := c.listNodes(regionCount, nodesPerRegion/2)
			c.startNodes(half...)
			c.expectAgreement(0, 0)
			c.startNodes(len(half))
			if c.expectAgreement(len(half)+1, 0); !c.monitors[0].IsClusterTimePrecise(1) {
				t.Errorf("cluster time is not precise in %d regions of %d nodes", regionCount, nodesPerRegion)
			}
		}
	}
}

func TestHalfOfTheNodesCannotEstablishAWrongClusterTime(t *testing.T) {
	for seed := range 100 {
		c := newClockCluster(t, uint64(seed), 3+seed%3, 2)
		random := c.world.Rand()
		wrongIndexes := random.Perm(len(c.nodes))[:len(c.nodes)/2]
		c.setWallError(time.Duration(seed%2*2-1)*time.Hour, wrongIndexes...)
		c.startNodes(wrongIndexes...)
		for _, index := range random.Perm(len(c.nodes)) {
			if c.requireTrueTime(2*time.Second, clockTolerance); c.nodes[index] == nil {
				c.startNodes(index)
			}
		}
		c.requireTrueTime(2*time.Second, clockTolerance)
	}
}

func TestMajorityOfNodesInTooFewRegionsEstablishesNoClusterTime(t *testing.T) {
	c := newClockCluster(t, 1, 4, 4)
	indexes := c.listNodes(2, 4)
	c.startNodes(indexes...)
	for _, index := range indexes {
		c.monitors[index].config.CountNodes = func() int { return len(indexes) + 2 } // The other regions have one node each.
	}
	c.expectAgreement(0, 0)
}
