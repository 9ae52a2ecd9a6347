package multiraft_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// measureWriteGap submits 20 SETs of valueBytes per second to shard a, and returns the longest time without a success.
func measureWriteGap(c *virtualcluster.Cluster, node *virtualcluster.Node, valueBytes int, duration time.Duration) (maxGap time.Duration) {
	value, lastSuccess := strings.Repeat("x", valueBytes), c.Now()
	for endTime := c.Now() + duration; c.Now() < endTime; c.RunFor(50 * time.Millisecond) {
		node.Executor.Submit(c.NewRequest(node, "SET", "{a}key", value), func(response kv.Response) {
			if response.Err == nil {
				lastSuccess = c.Now()
			}
		})
		maxGap = max(maxGap, c.Now()-lastSuccess)
	}
	return maxGap
}

func TestBusyShardKeepsWritingAfterADelayIncrease(t *testing.T) {
	for name, load := range map[string]struct {
		delay      time.Duration
		valueBytes int
		linkMbitS  float64
		isOneLink  bool
	}{
		"all links":           {delay: 200 * time.Millisecond, valueBytes: 25 << 10},
		"one link":            {delay: 200 * time.Millisecond, valueBytes: 25 << 10, isOneLink: true},
		"configured capacity": {delay: 200 * time.Millisecond, valueBytes: 25 << 10, linkMbitS: 100},
		"large values":        {delay: 400 * time.Millisecond, valueBytes: 250 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := virtualcluster.Start(t, virtualcluster.Options{LinkMbitS: load.linkMbitS, Settings: fmt.Sprintf(`{"link_mbit_s": %v}`, load.linkMbitS)})
			tokyo, singapore := c.Node("tokyo"), c.Node("singapore")
			id := c.CreateShard(tokyo, "a")
			measureWriteGap(c, tokyo, load.valueBytes, time.Second)
			c.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
				if from == to || load.isOneLink && from != singapore.ID() && to != singapore.ID() {
					return 0
				}
				return load.delay
			})
			if gap := measureWriteGap(c, tokyo, load.valueBytes, 20*time.Second); gap > 1500*time.Millisecond {
				t.Errorf("no write succeeded for %v, expected at most 1.5s", gap)
			}
			leader, _ := tokyo.Host.Status(id)
			for _, node := range c.Nodes {
				if status, ok := node.Host.Status(id); ok && status.AppliedIndex+20 < leader.AppliedIndex {
					t.Errorf("%s has applied index %d, expected at most 20 below the leader's %d", node.Self.Name, status.AppliedIndex, leader.AppliedIndex)
				}
			}
		})
	}
}

func TestNodeWindowDoesNotTakeALongerPathForAQueue(t *testing.T) {
	if gap := measureGapAfterDelayIncrease(t, "singapore", virtualcluster.Options{}); gap > 2*time.Second {
		t.Errorf("no forwarded write succeeded for %v, expected at most 2s", gap)
	}
}

func TestDelayIncreaseOnAnOverloadedLinkOfUnknownCapacity(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		if gap := measureGapAfterDelayIncrease(t, "tokyo", virtualcluster.Options{Seed: seed, LinkMbitS: 20}); gap > 5*time.Second {
			t.Errorf("seed %d: no write succeeded for %v, expected at most 5s", seed, gap)
		}
	}
}

func TestSuddenFloodMakesProgressOnALinkOfUnknownCapacity(t *testing.T) {
	for name, flood := range map[string]struct {
		region     string
		valueBytes int
		linkMbitS  float64
	}{
		"forwarded, five times the link": {region: "singapore", valueBytes: 250 << 10, linkMbitS: 8},
		"at the leader, three times":     {region: "tokyo", valueBytes: 92 << 10, linkMbitS: 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := virtualcluster.Start(t, virtualcluster.Options{LinkMbitS: flood.linkMbitS})
			c.CreateShard(c.Node("tokyo"), "a")
			c.RunFor(5 * time.Second)
			if gap := measureWriteGap(c, c.Node(flood.region), flood.valueBytes, 25*time.Second); gap > 5*time.Second {
				t.Errorf("no write succeeded for %v, expected at most 5s", gap)
			}
		})
	}
}

// The Redis server's admission leaves the writes of a flood only a part of their deadline.
func TestFloodWithShortDeadlinesMakesProgressOnALinkOfUnknownCapacity(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{LinkMbitS: 5})
	c.CreateShard(c.Node("tokyo"), "a")
	c.RunFor(5 * time.Second)
	node, value, successCount := c.Node("singapore"), strings.Repeat("x", 92<<10), 0
	for range 400 {
		request := c.NewRequest(node, "SET", "{a}key", value)
		request.Deadline = node.Now().Add(900 * time.Millisecond)
		node.Executor.Submit(request, func(response kv.Response) {
			if response.Err == nil {
				successCount++
			}
		})
		c.RunFor(50 * time.Millisecond)
	}
	// The link carries 133 of these writes.
	if successCount < 44 {
		t.Errorf("%d writes succeeded, expected at least 44", successCount)
	}
}

// The writes use a fifth of the link, so its deliveries are far below its capacity.
func TestOccasionalLargeWritesFailNoWriteOnALinkOfUnknownCapacity(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *flowFirstSeed, LinkMbitS: 60})
	c.CreateShard(c.Node("tokyo"), "small")
	c.CreateShard(c.Node("tokyo"), "large")
	c.RunFor(5 * time.Second)
	node, failureCounts := c.Node("frankfurt"), map[string]int{}
	submitWrite := func(key string, valueBytes int) {
		request := c.NewRequest(node, "SET", key, strings.Repeat("x", valueBytes))
		request.Deadline = node.Now().Add(1800 * time.Millisecond)
		node.Executor.Submit(request, func(response kv.Response) {
			if response.Err != nil {
				failureCounts[key]++
			}
		})
	}
	for index := range 200 {
		if submitWrite("{small}key", 20_000); index%40 == 20 {
			submitWrite("{large}key", 2_000_000)
		}
		c.RunFor(50 * time.Millisecond)
	}
	if c.RunFor(2 * time.Second); len(failureCounts) > 0 {
		t.Errorf("the failed writes by key are %v, expected none", failureCounts)
	}
}

// measureGapAfterDelayIncrease adds 200 ms to all links while region writes 5 MB/s to a leader in tokyo.
func measureGapAfterDelayIncrease(t *testing.T, region string, options virtualcluster.Options) time.Duration {
	t.Helper()
	c := virtualcluster.Start(t, options)
	c.CreateShard(c.Node("tokyo"), "a")
	c.RunFor(5 * time.Second)
	measureWriteGap(c, c.Node(region), 250<<10, time.Second)
	c.SetExtraDelay(func(_, _ topology.NodeID) time.Duration { return 200 * time.Millisecond })
	return measureWriteGap(c, c.Node(region), 250<<10, 30*time.Second)
}
