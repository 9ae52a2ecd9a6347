package virtualfaults

import (
	"cmp"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/bounds"
	"sunkv/internal/testing/virtualcluster"
)

// TestRegionFailsAtPeak kills a busy region in virtual time, on links that need several seconds for its elections.
// Shards with a request must not wait for the others.
func TestRegionFailsAtPeak(t *testing.T) {
	const nodeLinkMbitS, nodeWriteRate, requestInterval, requestDuration = 0.6, 20, 500 * time.Millisecond, 15 * time.Second
	nodeCount := cmp.Or(*nodesPerRegion, 1)
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, NodesPerRegion: nodeCount, EnablePlanner: true})
	load := createPeakLoad(t, c, returningRegion, nodeCount*2000)
	c.RunFor(3 * time.Second)
	capLinks(t, c, float64(nodeCount)*nodeLinkMbitS)
	load.startRequests(nodeCount*nodeWriteRate, load.sendWrite)
	c.RunFor(12 * time.Second)

	var survivors []*virtualcluster.Node
	for _, node := range c.Nodes {
		if node.Self.Region == returningRegion {
			node.Crash()
		} else {
			survivors = append(survivors, node)
		}
	}
	var maxLatency time.Duration
	pendingCount := 0
	for range requestDuration / requestInterval {
		for _, node := range survivors {
			start := c.Now()
			pendingCount++
			writeUntilSuccess(c, node, load.shards[c.Rand().IntN(len(load.shards))].name, func() {
				pendingCount--
				maxLatency = max(maxLatency, c.Now()-start)
			})
		}
		c.RunFor(requestInterval)
	}
	c.WaitUntil("all writes have succeeded", bounds.MaxOutage, func() bool { return pendingCount == 0 })
	bounds.ExpectAtMost(t, "longest time until a requested shard accepts a write", maxLatency, bounds.MaxOutage)
	leaderlessCount := len(load.shards)
	for _, node := range survivors {
		leaderlessCount -= node.Host.Stats().LeaderCount
	}
	bounds.ExpectAtMost(t, "shards without a leader at the end", leaderlessCount, 0)
}

func writeUntilSuccess(c *virtualcluster.Cluster, node *virtualcluster.Node, shardName string, done func()) {
	node.Executor.Submit(c.NewRequest(node, "SET", "{"+shardName+"}canary", "1"), func(response kv.Response) {
		if response.Err == nil {
			done()
		} else {
			c.After(10*time.Millisecond, func() { writeUntilSuccess(c, node, shardName, done) })
		}
	})
}
