package multiraft_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/testing/virtualcluster"
)

func TestWritesResumeSoonAfterOverloadOfALinkOfUnknownCapacity(t *testing.T) {
	const shardCount = 40
	c := virtualcluster.Start(t, virtualcluster.Options{LinkMbitS: 20})
	tokyo, value := c.Node("tokyo"), strings.Repeat("x", 32<<10)
	for shard := range shardCount {
		c.MustRun(tokyo, "SET", fmt.Sprintf("{hot%d}key", shard), "")
	}
	// For 20 s, the flood is five times what a link carries.
	errorCount, unknownCount := 0, 0
	for step := range 8000 {
		tokyo.Executor.Submit(c.NewRequest(tokyo, "SET", fmt.Sprintf("{hot%d}key", step%shardCount), value), func(response kv.Response) {
			if response.Err != nil {
				errorCount++
			}
			if errors.Is(response.Err, kv.ErrOutcomeUnknown) {
				unknownCount++
			}
		})
		c.RunFor(2500 * time.Microsecond)
	}
	c.RunFor(5 * time.Second)
	if successCount := 8000 - errorCount; successCount < 1400 || unknownCount > successCount/4 {
		t.Errorf("%d writes succeeded and %d have an unknown outcome, expected at least 1400 and at most a quarter as many", successCount, unknownCount)
	}
	if backlog := c.LinkBacklog("tokyo", "singapore"); backlog > time.Second {
		t.Errorf("5s after the flood, the link has a backlog of %v", backlog)
	}
	c.MustRun(tokyo, "SET", "{hot0}key", "")
}

func TestHotShardDoesNotStarveItsNeighbor(t *testing.T) {
	const linkMbitS, valueBytes, duration = 20, 32 << 10, 10 * time.Second
	value := strings.Repeat("x", valueBytes)
	for name, flood := range map[string]struct {
		region, command string
		shardCount      int
	}{
		"local writes":          {"tokyo", "SET", 1},
		"writes to many shards": {"tokyo", "SET", 40},
		"forwarded writes":      {"frankfurt", "SET", 1},
		"forwarded reads":       {"frankfurt", "GET", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := virtualcluster.Start(t, virtualcluster.Options{LinkMbitS: linkMbitS, Settings: `{"link_mbit_s": 20}`})
			node := c.Node(flood.region)
			var commands [][]string
			for shard := range flood.shardCount {
				words := []string{flood.command, fmt.Sprintf("{hot%d}key", shard), value}
				c.MustRun(c.Node("tokyo"), "SET", words[1], value)
				if flood.command == "GET" {
					words = words[:2]
				}
				commands = append(commands, words)
			}
			c.MustRun(c.Node("tokyo"), "SET", "{quiet}key", "0")
			c.MustRun(node, commands[0]...)
			floodErrorCount, maxLatency := 0, time.Duration(0)
			// The flood is five times what a link carries.
			for step := range duration / (2500 * time.Microsecond) {
				node.Executor.Submit(c.NewRequest(node, commands[int(step)%len(commands)]...), func(response kv.Response) {
					if response.Err != nil {
						floodErrorCount++
					}
				})
				if sentAt := c.Now(); step%20 == 0 {
					node.Executor.Submit(c.NewRequest(node, []string{"INCR", "GET"}[step/20%2], "{quiet}key"), func(response kv.Response) {
						if maxLatency = max(maxLatency, c.Now()-sentAt); response.Err != nil {
							t.Fatalf("a request to the quiet shard failed at %v: %v", c.Now(), response.Err)
						}
					})
				}
				c.RunFor(2500 * time.Microsecond)
			}
			c.RunFor(virtualcluster.RequestTimeout)
			t.Logf("%d errors of the flood, slowest quiet request %v", floodErrorCount, maxLatency)
			if floodErrorCount == 0 || maxLatency > time.Second {
				t.Error("expected errors of the flood, and quiet requests within 1s")
			}
			// A link carries 760 of the 4,000 writes within the flood's duration.
			if successCount := int(duration/(2500*time.Microsecond)) - floodErrorCount; flood.command == "SET" && successCount < 700 {
				t.Errorf("%d writes of the flood succeeded, expected at least 700", successCount)
			}
		})
	}
}

func TestShardsTakeTurnsAtAFullWriteWindow(t *testing.T) {
	for name, load := range map[string]struct{ shardCount, valueBytes, lastValueBytes int }{
		"small writes":              {40, 8 << 10, 8 << 10},
		"large writes":              {12, 32 << 10, 32 << 10},
		"large among small writes":  {40, 8 << 10, 32 << 10},
		"small among larger writes": {4, 256 << 10, 1 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := virtualcluster.Start(t, virtualcluster.Options{Configure: func(config *services.Config) { config.MaxWriteWindowBytes = 32 << 10 }})
			tokyo, successCounts := c.Node("tokyo"), make([]int, load.shardCount)
			var repeatWrite func(shard int)
			repeatWrite = func(shard int) {
				valueBytes := load.valueBytes
				if shard == load.shardCount-1 {
					valueBytes = load.lastValueBytes
				}
				tokyo.Executor.Submit(c.NewRequest(tokyo, "SET", fmt.Sprintf("{%d}key", shard), strings.Repeat("x", valueBytes)), func(response kv.Response) {
					if response.Err == nil {
						successCounts[shard]++
					}
					repeatWrite(shard)
				})
			}
			for shard := range load.shardCount {
				c.MustRun(tokyo, "SET", fmt.Sprintf("{%d}key", shard), "")
			}
			for shard := range load.shardCount {
				repeatWrite(shard)
			}
			c.RunFor(5 * time.Second)
			t.Log(successCounts)
			if slices.Min(successCounts) < max(slices.Max(successCounts)/5, 1) {
				t.Error("expected each shard to complete at least a fifth as many writes as any other")
			}
		})
	}
}

func TestForwardedFloodMakesProgressOnALinkOfUnknownCapacity(t *testing.T) {
	// The flood at the leader is forwarded once its congested links have caused a failover.
	for _, region := range []string{"singapore", "tokyo"} {
		t.Run(region, func(t *testing.T) {
			t.Parallel()
			c := virtualcluster.Start(t, virtualcluster.Options{LinkMbitS: 20})
			c.CreateShard(c.Node("tokyo"), "a")
			if gap := measureWriteGap(c, c.Node(region), 250<<10, 30*time.Second); gap > 5*time.Second {
				t.Errorf("at twice the link's capacity, no write succeeded for %v, expected at most 5s", gap)
			}
		})
	}
}
