package staging

import (
	"slices"
	"testing"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/shard"
)

// manyShardCount makes virtual time panic in a callback that visits all shards.
const manyShardCount = eventloop.MaxVisitCount + 1000

// retainManyCopies gives the target copies of 100 bytes with the ids 1 to manyShardCount, and voters of 100 kB. A copy is worth its id in reads.
func retainManyCopies(t *testing.T) (c *testCluster, shards []*testShard, target *testNode) {
	c, sources, target := startSlowCluster(t, Config{})
	c.settings.RetainedShare, c.settings.RepairAfterSeconds = 100, 0
	c.createShard(manyShardCount+1, 1000, 91, target)
	target.service.SetUsefulness(func(description Copy) float64 { return float64(description.ID) })
	for id := range shard.ID(manyShardCount) {
		shards = append(shards, c.createShard(1+id, 1, 91, sources[0], target))
		target.retain(shards[id])
	}
	return c, shards, target
}

func TestMaintenanceEvictsManyCopiesInBatches(t *testing.T) {
	c, _, target := retainManyCopies(t)
	expectMostUseful := func(expectedCount int) {
		t.Helper()
		c.world.RunFor(2 * maintenanceInterval)
		ids, stats := target.service.ListCopyIDs(), target.service.Stats()
		if len(ids) != expectedCount || int(ids[0]) != manyShardCount-expectedCount+1 || stats.CopyCount != expectedCount || int(stats.RetainedBytes) != 100*expectedCount {
			t.Fatalf("%d copies from id %d remain with Stats %+v, expected the last %d", len(ids), ids[0], stats, expectedCount)
		}
		if recoverableIDs := target.service.ListRecoverableCopyIDs(); !slices.Equal(recoverableIDs, ids) {
			t.Fatalf("%d copies are recoverable, expected %d", len(recoverableIDs), len(ids))
		}
	}
	expectMostUseful(manyShardCount)
	c.settings.RetainedShare = 5.5
	expectMostUseful(5500)
	c.settings.MaxCopies = 4.5
	expectMostUseful(400)
	if evicted, kept := target.service.ListNamedCopies("shard1"), target.service.ListNamedCopies("shard6000"); len(evicted) != 0 || len(kept) != 1 {
		t.Errorf("ListNamedCopies returned %v for an evicted copy and %v for a kept one", evicted, kept)
	}
}

func TestEvictionSkipsCopyThatWasRequestedBetweenBatches(t *testing.T) {
	for name, setLimit := range map[string]func(*testCluster){
		"RetainedShare": func(c *testCluster) { c.settings.RetainedShare = 0 },
		"MaxCopies":     func(c *testCluster) { c.settings.MaxCopies = shard.VoterCount },
	} {
		t.Run(name, func(t *testing.T) {
			c, shards, target := retainManyCopies(t)
			setLimit(c)
			c.waitUntil(2*maintenanceInterval, "first eviction", func() bool { return target.service.Stats().EvictionCount > 0 })
			requested := shards[manyShardCount/2]
			target.stage(requested.buildRequest(PriorityRepair))
			c.world.RunFor(2 * maintenanceInterval)
			if ids, stats := target.service.ListCopyIDs(), target.service.Stats(); !slices.Equal(ids, []shard.ID{requested.id()}) || stats.EvictionCount != manyShardCount-1 {
				t.Errorf("the copies %v remain after %d evictions, expected %d, which was never evicted", ids, stats.EvictionCount, requested.id())
			}
		})
	}
}
