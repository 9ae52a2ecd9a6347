package catalog_test

import (
	"strconv"
	"testing"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func TestShardWhoseCreatorFailedIsStartedAndRepaired(t *testing.T) {
	const shardCount = 300
	c := virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true})
	tokyo := c.Node("tokyo")
	// Only the records are written, as by a creator that crashes next.
	for index := range shardCount {
		tokyo.Catalog.Create(strconv.Itoa(index), tokyo.Now().Add(time.Minute), func(_ *shard.Config, err error) {
			if err != nil {
				t.Error(err)
			}
		})
	}
	c.RunFor(2 * time.Second)
	for _, region := range []string{"singapore", "oregon"} {
		node := c.Node(region)
		node.Engine = memstore.New()
		c.Restart(node)
		c.RunFor(time.Minute)
	}
	for index := range shardCount {
		c.MustRun(tokyo, "SET", "{"+strconv.Itoa(index)+"}key", "value")
	}
	listedCount, cursor := 0, &catalog.Cursor{}
	for cursor != nil {
		tokyo.Catalog.List(*cursor, catalog.MaxPageSize, tokyo.Now().Add(time.Second), func(configs []*shard.Config, next *catalog.Cursor, err error) {
			if listedCount, cursor = listedCount+len(configs), next; err != nil {
				t.Error(err)
			}
		})
		c.RunFor(time.Second)
	}
	if listedCount != shardCount {
		t.Errorf("the catalog lists %d shards, expected %d", listedCount, shardCount)
	}
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == peer.KindBaseCatalog {
			t.Fatal("finished creations are still in the queue")
		}
		return true
	})
	c.RunFor(time.Minute)
}

func TestLostVoterIsCountedUntilItIsRebuilt(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true})
	tokyo, singapore := c.Node("tokyo"), c.Node("singapore")
	c.CreateShard(tokyo, "s")
	if count := tokyo.Stats(false).DegradedCount; count != 0 {
		t.Fatalf("%d shards are degraded in a healthy cluster", count)
	}
	singapore.Engine = memstore.New()
	c.Restart(singapore)
	c.WaitUntil("the shard is reported as degraded", time.Minute, func() bool { return tokyo.Stats(false).DegradedCount > 0 })
	c.WaitUntil("it is rebuilt", time.Minute, func() bool { return tokyo.Stats(false).DegradedCount == 0 })
}
