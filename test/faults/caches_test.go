package faults

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

// TestCaches sends sessions through all regions to shards that are too large for a short visit to repay a copy.
func TestCaches(t *testing.T) {
	t.Parallel()
	const hitCounter = "sunkv_cache_hits_total"
	f := startFixture(t, devcluster.Options{NodesPerRegion: max(*nodesPerRegion, 1)}, chooseShardCount(3))
	f.createShards()
	f.padShards()
	f.startLoad()
	f.waitForIncrease(hitCounter)
	random, start, actions := f.newRandom(), time.Now(), []string{"kill", "pause", "partition", "partition_one_way", "clock_rate"}
	for index := 0; time.Since(start) < *duration && !f.Failed(); index++ {
		f.runFault(f.drawFault(random, actions[index%len(actions)]))
		time.Sleep(time.Second + drawDuration(random, 3*time.Second))
	}
	f.require(f.cluster.WaitUntilReady(t.Context()))
	for _, node := range f.nodes {
		metrics, err := processcluster.ReadMetrics(t.Context(), f.cluster.NewAdminClient(node), false)
		f.require(err)
		f.logEvent("%s has had %v cache hits in %v subscriptions", node.Name, metrics[hitCounter], metrics["sunkv_cache_subscriptions_total"])
	}
	f.checkHistory()
}

// padShards adds 32 MiB to each shard, in keys that the history does not cover.
func (f *fixture) padShards() {
	const valueCount, valueBytes = 64, 512 << 10
	client := processcluster.NewRedisClient(f.T, f.nodes[0])
	for _, name := range f.shardNames {
		f.require(f.retryUntilSuccess(func() error {
			pipeline := client.Pipeline()
			for index := range valueCount {
				pipeline.SetRange(f.Context(), fmt.Sprintf("{%s}padding%d", name, index), valueBytes, "v")
			}
			_, err := pipeline.Exec(f.Context())
			return err
		}))
	}
}
