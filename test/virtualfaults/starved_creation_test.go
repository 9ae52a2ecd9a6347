package virtualfaults

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/testing/bounds"
	"sunkv/internal/testing/virtualcluster"
)

// countCreations returns how many shards 20 sequential clients of node create within bounds.MaxOutage.
func countCreations(c *virtualcluster.Cluster, node *virtualcluster.Node) (createdCount int) {
	end := c.Now() + bounds.MaxOutage
	var createShard func()
	createShard = func() {
		writeUntilSuccess(c, node, fmt.Sprint("new", c.Rand().Uint64()), func() {
			if c.Now() < end {
				createdCount++
				createShard()
			}
		})
	}
	for range 20 {
		createShard()
	}
	c.RunFor(bounds.MaxOutage)
	return createdCount
}

func TestCreationKeepsItsRateAtPeak(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, LinkMbitS: 2, Settings: `{"link_mbit_s": 2}`})
	load := createPeakLoad(t, c, returningRegion, 1000)
	c.RunFor(bounds.MaxOutage)
	idleCount := countCreations(c, c.Node(returningRegion))
	load.startRequests(10_000, load.sendWrite)
	c.RunFor(3 * time.Second)
	if floodedCount := countCreations(c, c.Node(returningRegion)); floodedCount < idleCount/4 {
		t.Errorf("%d shards were created during the flood and %d before it, expected at least a quarter", floodedCount, idleCount)
	}
}
