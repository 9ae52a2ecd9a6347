package virtualfaults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/bounds"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// expectWritesResume writes to each of shardNames at once, from writers in turn. It fails the test if one takes over bounds.MaxOutage.
func expectWritesResume(t *testing.T, c *virtualcluster.Cluster, writers []*virtualcluster.Node, shardNames []string) {
	t.Helper()
	start, pendingCount := c.Now(), len(shardNames)
	for index, name := range shardNames {
		writeUntilSuccess(c, writers[index%len(writers)], name, func() { pendingCount-- })
	}
	c.RunUntil(2*bounds.MaxOutage, func() bool { return pendingCount == 0 })
	if elapsed := c.Now() - start; elapsed > bounds.MaxOutage {
		t.Errorf("%d of %d writes succeeded in %v, expected all within %v", len(shardNames)-pendingCount, len(shardNames), elapsed, bounds.MaxOutage)
	}
	t.Logf("the writes took %v", c.Now()-start)
}

func (l *peakLoad) sampleShardNames(count int) (names []string) {
	for range count {
		names = append(names, l.shards[l.Rand().IntN(len(l.shards))].name)
	}
	return names
}

func TestWritesResumeAfterLongFailureOfLinksAtPeak(t *testing.T) {
	const capacityMbitS, writeRate, outage = 1, 100, 15 * time.Second
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, EnablePlanner: true})
	load := createPeakLoad(t, c, returningRegion, 1500)
	c.RunFor(15 * time.Second)
	capLinks(t, c, capacityMbitS)
	load.startRequests(writeRate, load.sendWrite)
	c.RunFor(3 * time.Second)
	for _, node := range c.Nodes {
		c.Isolate(node.ID())
	}
	c.RunFor(outage)
	c.UnblockAll()
	expectWritesResume(t, c, c.Nodes, load.sampleShardNames(50))
}

func TestFailoverAtPeakWithUnknownLinkCapacity(t *testing.T) {
	const capacityMbitS = 0.6
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, EnablePlanner: true})
	load := createPeakLoad(t, c, c.Nodes[0].Self.Region, 2000)
	c.RunFor(15 * time.Second)
	for _, from := range c.Nodes {
		for _, to := range c.Nodes {
			if from != to {
				c.SetLinkRate(from.Self.Region, to.Self.Region, capacityMbitS)
			}
		}
	}
	c.RunFor(3 * time.Second)
	c.Kill(c.Nodes[0])
	expectWritesResume(t, c, c.Nodes[1:], load.sampleShardNames(50))
}

func TestFirstWriteAfterRestartWithStalledCatalogLeader(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, RoundTrip: 250 * time.Millisecond})
	leaderIndex := slices.IndexFunc(c.Nodes, func(node *virtualcluster.Node) bool {
		id, _ := node.Host.FindShard(topology.SystemShardPrefix + "catalog-0")
		return c.FindLeader(id) == node
	})
	c.Restart(c.Nodes...)
	c.Nodes[leaderIndex].StallQueue(eventloop.QueueApply, time.Minute)
	var shardNames []string
	for index := range 20 {
		shardNames = append(shardNames, fmt.Sprint("new", index))
	}
	writers := slices.Delete(slices.Clone(c.Nodes), leaderIndex, leaderIndex+1)
	expectWritesResume(t, c, writers, shardNames)
}

// Nodes serve only once they know the round trips between regions, and those of a delayed region take seconds to measure.
func TestWritesResumeAfterRestartWithADelayedRegion(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, 800 * time.Millisecond, 1400 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) { checkRestartWithDelayedRegion(t, delay) })
	}
}

func checkRestartWithDelayedRegion(t *testing.T, delay time.Duration) {
	t.Helper()
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, Regions: []string{"oregon", "virginia", "frankfurt", "tokyo"}})
	writers, delayed := c.Nodes[1:], c.Nodes[0].ID()
	c.CreateShard(writers[0], "old")
	c.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
		if from != to && (from == delayed || to == delayed) {
			return delay
		}
		return 0
	})
	c.Restart(c.Nodes...)
	startTime := c.Now()
	c.WaitUntil("the other nodes are ready", bounds.MaxOutage, func() bool {
		return !slices.ContainsFunc(writers, func(writer *virtualcluster.Node) bool { return !writer.IsReady() })
	})
	t.Logf("the nodes were ready after %v", c.Now()-startTime)
	expectWritesResume(t, c, writers, []string{"old", "new1", "new2", "new3", "new4"})
	if c.Now()-startTime > bounds.MaxOutage {
		t.Errorf("writes resumed %v after the restart, expected at most %v", c.Now()-startTime, bounds.MaxOutage)
	}
}
