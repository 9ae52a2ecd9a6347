package catalog_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
)

func countMissingShards(c *virtualcluster.Cluster) (count int, names string) {
	for _, node := range c.Nodes {
		stats := node.Stats(false)
		count, names = count+stats.MissingShardCount, names+stats.MissingShardName
	}
	return count, names
}

func TestShardWithoutVotersIsReportedUntilItIsDropped(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static"}`})
	// The catalog starts in tokyo, singapore and oregon.
	frankfurt, tokyo := c.Node("frankfurt"), c.Node("tokyo")
	status, _ := frankfurt.Host.Status(c.CreateShard(frankfurt, "lost"))
	for index := range 300 {
		c.MustRun(tokyo, "SET", fmt.Sprintf("{kept%d}key", index), "value")
	}
	for _, member := range status.Config.Members {
		node := c.Node(member.Region)
		node.Engine = memstore.New()
		c.Restart(node)
	}
	c.RunFor(time.Minute)
	if count, names := countMissingShards(c); count != 1 || names != "lost" {
		t.Fatalf("%d shards are reported as missing, among them %q: expected only \"lost\"", count, names)
	}
	tokyo.Catalog.Drop(status.Config, tokyo.Now().Add(time.Second), func(err error) {
		if err != nil {
			t.Error(err)
		}
	})
	c.RunFor(30 * time.Second)
	if count, _ := countMissingShards(c); count != 0 {
		t.Errorf("%d shards are reported as missing after the drop", count)
	}
}

func TestRequestedShardServesWithinFiveSecondsOfItsCreatorsCrash(t *testing.T) {
	// One of the first three also leads the catalog shard with the record.
	for _, creatorRegion := range []string{"tokyo", "singapore", "oregon", "frankfurt"} {
		for delay := 20 * time.Millisecond; delay < 800*time.Millisecond; delay += 90 * time.Millisecond {
			t.Run(fmt.Sprint(creatorRegion, " after ", delay), func(t *testing.T) {
				c := virtualcluster.Start(t, virtualcluster.Options{})
				creator, client := c.Node(creatorRegion), c.Node("mumbai")
				creator.Executor.Submit(c.NewRequest(creator, "SET", "{s}key", "first"), func(kv.Response) {})
				c.RunFor(delay)
				creator.Crash()
				crashedAt := c.Now()
				for _, err := c.Run(client, "SET", "{s}key", "second"); err != nil && c.Now()-crashedAt < time.Minute; {
					_, err = c.Run(client, "SET", "{s}key", "second")
				}
				t.Log(c.Now() - crashedAt)
				if c.Now()-crashedAt > 5*time.Second {
					t.Error("expected a write within 5s")
				}
			})
		}
	}
}

func TestIsolatedNodeDoesNotCallExistingShardNew(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	c.CreateShard(c.Node("tokyo"), "s")
	isolated := c.Node("frankfurt")
	for _, other := range c.Nodes {
		c.SetBlocked(other.ID(), isolated.ID(), other != isolated)
	}
	c.RunFor(2 * time.Second)
	const expected = "node frankfurt-1 reaches 1 of 6 regions"
	if _, err := c.Run(isolated, "SET", "{s}key", "value"); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "new shard") {
		t.Errorf("the write returned %v, expected %q", err, expected)
	}
}

func TestDescriptionOfShardWithoutQuorumFailsWithinSixSeconds(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static"}`})
	frankfurt := c.Node("frankfurt")
	c.CreateShard(frankfurt, "s")
	frankfurt.Crash()
	c.Node("virginia").Crash()
	var describeErr error
	c.Node("tokyo").Placement.DescribeShard("s", func(_ adminapi.Shard, err error) { describeErr = err })
	c.WaitUntil("the description has failed", 6*time.Second, func() bool { return describeErr != nil })
	t.Log(describeErr)
}

func TestCreationThatLostTwoFirstVotersIsReported(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true, Settings: `{"policy": "static"}`})
	frankfurt := c.Node("frankfurt")
	var first *shard.Config
	frankfurt.Catalog.Create("s", frankfurt.Now().Add(time.Second), func(config *shard.Config, _ error) { first = config })
	c.WaitUntil("the record is written", time.Second, func() bool { return first != nil })
	for _, member := range first.Members[:2] {
		node := c.Node(member.Region)
		node.Engine = memstore.New()
		c.Restart(node)
	}
	survivor := c.Node(first.Members[2].Region)
	c.RunFor(time.Minute)
	if count := survivor.Stats(false).OverdueLeaderCount; count != 1 {
		t.Errorf("the third voter reports %d shards without a leader, expected 1", count)
	}
}
