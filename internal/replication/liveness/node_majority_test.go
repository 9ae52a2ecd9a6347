package liveness

import (
	"testing"
	"time"

	"sunkv/internal/testing/knownbug"
)

func TestMajorityOfNodesEstablishesClusterTime(t *testing.T) {
	for _, regionCount := range []int{3, 4, 6} {
		for _, nodesPerRegion := range []int{2, 4} {
			c := newClockCluster(t, 1, regionCount, nodesPerRegion)
			half := c.listNodes(regionCount, nodesPerRegion/2)
			c.startNodes(half...)
			c.expectAgreement(0, 0)
			fullRegionCount := 2 - regionCount%2
			for offset := range fullRegionCount {
				c.startNodes(len(half) + offset)
			}
			if c.expectAgreement(len(half)+fullRegionCount, 0); !c.monitors[0].IsClusterTimePrecise(1) {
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

func TestHalfOfARegionCompletesNoMajorityOfRegions(t *testing.T) {
	c := newClockCluster(t, 1, 4, 2)
	wrongIndexes := append(c.listNodes(2, 2), 2)
	c.setWallError(time.Hour, wrongIndexes...)
	c.startNodes(wrongIndexes...)
	c.expectAgreement(0, 0)
}

func TestWrongMajorityOfNodesStartsFirst(t *testing.T) {
	c := newClockCluster(t, 1, 3, 2)
	c.setWallError(time.Hour, 0, 1, 2, 3)
	c.startNodes(0, 1, 2, 3)
	c.world.RunFor(3 * time.Second)
	knownbug.ExpectFailure(t, "journal/bug-one_wrong_region_sets_cluster_time.md", func() error {
		if !c.monitors[0].IsClusterTimeAgreed() {
			return nil
		}
		return c.checkTrueTime(0)
	})
}
