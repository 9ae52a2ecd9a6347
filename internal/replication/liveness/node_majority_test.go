package liveness

import (
	"errors"
	"testing"
	"time"

	"sunkv/internal/testing/knownbug"
)

func TestHalfOfTheNodesCannotEstablishAWrongClusterTime(t *testing.T) {
	for seed := range 100 {
		c := newClockCluster(t, uint64(seed), 3+seed%3, 2)
		random := c.world.Rand()
		wrongIndexes := random.Perm(len(c.nodes))[:len(c.nodes)/2]
		c.setWallError(time.Duration(seed%2*2-1)*time.Hour, wrongIndexes...)
		c.startNodes(wrongIndexes...)
		for _, index := range random.Perm(len(c.nodes)) {
			c.requireTrueTime(2*time.Second, clockTolerance)
			if c.nodes[index] == nil {
				c.startNodes(index)
			}
		}
		c.requireTrueTime(2*time.Second, clockTolerance)
	}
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
	c.expectAgreement(0, 0)
}

func TestCorrectMajorityOfNodesStartsFirst(t *testing.T) {
	c := newClockCluster(t, 1, 3, 2)
	c.startNodes(0, 1, 2, 3)
	c.world.RunFor(5 * time.Second)
	knownbug.ExpectFailure(t, "journal/bugs/clocks/two_silent_nodes_block_cluster_time.md", `no cluster time`, func() error {
		if !c.monitors[0].IsClusterTimeAgreed() {
			return errors.New("four of six nodes have no cluster time after 5s")
		}
		return nil
	})
}

func TestAllNodesOfHalfTheRegionsEstablishNoClusterTime(t *testing.T) {
	c := newClockCluster(t, 1, 4, 4)
	c.startNodes(c.listNodes(2, 4)...)
	c.expectAgreement(0, 0)
}
