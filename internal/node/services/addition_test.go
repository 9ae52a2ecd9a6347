package services_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
)

func TestAddedNodeDoesNotDelayNewShards(t *testing.T) {
	const shardCount, maxLatency = 300, time.Second
	c := startCluster(t, 3, 1)
	added := c.addNode("a1", "a0")
	var slowest time.Duration
	successCount := 0
	for index := range shardCount {
		startedAt := c.Now()
		submitRequest(c.Node("a0"), fmt.Sprint("shard", index), "value", func(response kv.Response) {
			if slowest = max(slowest, c.Now()-startedAt); response.Err == nil {
				successCount++
			}
		})
		c.RunFor(10 * time.Millisecond)
	}
	c.RunFor(3 * time.Second)
	t.Logf("the slowest first write took %v", slowest)
	if leaderCount := added.Host.Stats().LeaderCount; successCount != shardCount || slowest > maxLatency || leaderCount == 0 {
		t.Errorf("%d of %d writes succeeded and the added node leads %d shards, expected all within %v and some", successCount, shardCount, leaderCount, maxLatency)
	}
}
