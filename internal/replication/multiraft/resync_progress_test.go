package multiraft_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// repeatRequest submits words at node at each interval.
func repeatRequest(c *virtualcluster.Cluster, node *virtualcluster.Node, interval time.Duration, words ...string) {
	node.Executor.Submit(c.NewRequest(node, words...), func(kv.Response) {})
	c.After(interval, func() { repeatRequest(c, node, interval, words...) })
}

func hasLease(node *virtualcluster.Node, id shard.ID) bool {
	status, _ := node.Host.Status(id)
	return status.HasLease
}

// A saturated event loop delays every echo, whatever the size of a round. A delay of the batches stands for it here.
func TestCatchUpOvertakesWritesWhileForwardedReadsDelayEveryEcho(t *testing.T) {
	const shardCount, echoDelay = 8, 200 * time.Millisecond
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "frankfurt"}, RoundTrip: 60 * time.Millisecond})
	leader, returning := c.Node("tokyo"), c.Node("frankfurt")
	var ids []shard.ID
	for index := range shardCount {
		ids = append(ids, c.CreateShard(leader, fmt.Sprint(index)))
		c.SetReaders(ids[index], returning)
	}
	c.Kill(returning)
	c.RunFor(3 * time.Second)
	for index := range shardCount {
		repeatRequest(c, leader, 100*time.Millisecond, "SET", fmt.Sprintf("{%d}key", index), strings.Repeat("x", 5000))
	}
	c.RunFor(10 * time.Second)
	delayed := make(map[*virtualtime.Packet]bool)
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.From != returning.ID() || packet.Kind != peer.KindBaseMultiraft || delayed[packet] {
			return true
		}
		delayed[packet] = true
		c.After(echoDelay, func() { c.Deliver(packet) })
		return false
	})
	c.Restart(returning)
	for index := range shardCount {
		key := fmt.Sprintf("{%d}key", index)
		repeatRequest(c, returning, 20*time.Millisecond, "MGET", key, key, key, key)
	}
	c.WaitUntil("all replicas have their lease", 15*time.Second, func() bool { return returning.Host.Stats().ReadLeaseCount == len(ids) })
}

func TestLeaseOfASmallBusyShardPrecedesTheCatchUpOfLargeEntries(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "frankfurt"}})
	leader, returning := c.Node("tokyo"), c.Node("frankfurt")
	var ids []shard.ID
	for index := range 9 {
		ids = append(ids, c.CreateShard(leader, fmt.Sprint(index)))
		c.SetReaders(ids[index], returning)
	}
	c.Kill(returning)
	c.RunFor(3 * time.Second)
	for range 10 {
		for index := range 8 {
			c.MustRun(leader, "SET", fmt.Sprintf("{%d}key", index), strings.Repeat("x", 30_000))
		}
		for range 30 {
			c.MustRun(leader, "SET", "{8}key", strings.Repeat("x", 500))
		}
	}
	c.SetLinkRate("tokyo", "frankfurt", 4)
	c.Restart(returning)
	// The busy shard needs 0.4 s of the link, and each of the others 0.6 s.
	c.WaitUntil("the busy shard has its lease", 3*time.Second, func() bool { return hasLease(returning, ids[8]) })
	if leaseCount := returning.Host.Stats().ReadLeaseCount; leaseCount > 1 {
		t.Errorf("%d other shards got their lease first, expected none", leaseCount-1)
	}
	c.WaitUntil("all replicas have their lease", 20*time.Second, func() bool { return returning.Host.Stats().ReadLeaseCount == len(ids) })
}
