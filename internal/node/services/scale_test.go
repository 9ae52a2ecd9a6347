package services_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/rollback"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

var (
	sizePercent   = flag.Int("size-percent", 15, "scales the 655 nodes of TestLoadPerNodeInRegionsOfUnequalSize")
	shardsPerNode = flag.Int("shards-per-node", 10, "shards that each node creates in that test")
)

// trafficCounter counts the messages between nodes since the last report.
type trafficCounter struct {
	c         *testCluster
	startTime time.Duration
	// messageCounts holds the messages that each node sent or received, and contacts the nodes at their other ends.
	messageCounts map[topology.NodeID]int
	contacts      map[[2]topology.NodeID]bool
	serviceCounts map[peer.Kind]int
	byteCount     int
	// pausedAt holds the start of each node's last pause.
	pausedAt map[topology.NodeID]time.Duration
}

// isRequiredRelay reports whether packet relays the position of a node of whose witnesses over half have just been paused.
// Rollback detection then needs each peer of that node to contact them.
func (counter *trafficCounter) isRequiredRelay(packet *virtualtime.Packet) bool {
	const kindRelayedPosition, pauseEffectDuration = peer.KindBaseRollback + 5, 1500 * time.Millisecond
	var relayed rollback.Attestation
	if packet.Kind != kindRelayedPosition || len(counter.pausedAt) == 0 || relayed.UnmarshalVT(packet.Payload) != nil {
		return false
	}
	c, pausedCount := counter.c, 0
	witnesses := c.Nodes[slices.Index(c.listIDs(c.Nodes...), topology.NodeID(relayed.Subject))].Membership.ListWitnesses()
	for _, witness := range witnesses {
		if pausedAt, wasPaused := counter.pausedAt[witness]; wasPaused && c.Now()-pausedAt < pauseEffectDuration {
			pausedCount++
		}
	}
	return 2*pausedCount > len(witnesses) && slices.Contains(witnesses, packet.To)
}

func startTrafficCounter(c *testCluster) *trafficCounter {
	counter := &trafficCounter{
		c: c, messageCounts: map[topology.NodeID]int{}, contacts: map[[2]topology.NodeID]bool{}, serviceCounts: map[peer.Kind]int{},
		pausedAt: map[topology.NodeID]time.Duration{},
	}
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.From != packet.To && !counter.isRequiredRelay(packet) {
			counter.messageCounts[packet.From]++
			counter.messageCounts[packet.To]++
			counter.contacts[[2]topology.NodeID{min(packet.From, packet.To), max(packet.From, packet.To)}] = true
			counter.serviceCounts[packet.Kind&^(peer.KindsPerService-1)] += 2
			counter.byteCount += len(packet.Payload)
		}
		return true
	})
	return counter
}

// reportPhase logs the traffic per node, and returns the most contacts and heartbeat peers that a node has.
func (counter *trafficCounter) reportPhase(name string) (maxContactCount, maxPeerCount int) {
	c, contactCounts, peerCount := counter.c, make(map[topology.NodeID]int), 0
	for pair := range counter.contacts {
		for _, node := range pair {
			contactCounts[node]++
			maxContactCount = max(maxContactCount, contactCounts[node])
		}
	}
	for _, node := range c.Nodes {
		peerCount, maxPeerCount = peerCount+node.Liveness.PeerCount(), max(maxPeerCount, node.Liveness.PeerCount())
	}
	seconds, nodeCount, rates := (c.Now() - counter.startTime).Seconds(), float64(len(c.Nodes)), make(map[peer.Kind]int)
	for kind, count := range counter.serviceCounts {
		rates[kind] = int(float64(count) / nodeCount / seconds)
	}
	c.t.Logf("%s, %.1f s: peers %.1f (at most %d), contacts %.1f (%d), %.0f B/s, messages/s at the busiest node %.0f, mean by base kind %v",
		name, seconds, float64(peerCount)/nodeCount, maxPeerCount, 2*float64(len(counter.contacts))/nodeCount, maxContactCount,
		float64(counter.byteCount)/nodeCount/seconds, float64(slices.Max(slices.Collect(maps.Values(counter.messageCounts))))/seconds, rates)
	clear(counter.messageCounts)
	clear(counter.contacts)
	clear(counter.serviceCounts)
	counter.startTime, counter.byteCount = c.Now(), 0
	return maxContactCount, maxPeerCount
}

// writeAll writes each shard at its slot's owner in the region that findRegion returns, and repeats failed writes.
func (c *testCluster) writeAll(timeout time.Duration, shardCount int, findRegion func(index int) string) {
	c.t.Helper()
	pendingCount, ids := shardCount, c.listIDs(c.Nodes...)
	var write func(node *virtualcluster.Node, name string)
	write = func(node *virtualcluster.Node, name string) {
		submitRequest(node, name, "value", func(response kv.Response) {
			if response.Err == nil {
				pendingCount--
			} else {
				c.After(50*time.Millisecond, func() { write(node, name) })
			}
		})
	}
	for index := range shardCount {
		name := fmt.Sprint("s", index)
		write(c.Nodes[slices.Index(ids, c.Nodes[0].Topology.SlotOwner(findRegion(index), topology.ComputeSlot(name)))], name)
	}
	if !c.RunUntil(timeout, func() bool { return pendingCount == 0 }) {
		c.t.Fatalf("%d of %d writes are pending after %v", pendingCount, shardCount, timeout)
	}
}

func TestLoadPerNodeInRegionsOfUnequalSize(t *testing.T) {
	const contactLimit, peerLimit = 56, 40
	c := newTestCluster(t, 1)
	c.hasPlanner, c.catalogShardCount = true, 0
	counter := startTrafficCounter(c)
	for region, size := range []int{105, 65, 95, 160, 150, 80} {
		for index := range size * *sizePercent / 100 {
			c.addNode(fmt.Sprint(regionNames[region], index), "a0", "b0", "c0", "d0", "e0", "f0")
		}
	}
	c.RunFor(20 * time.Second)
	counter.reportPhase("before init")
	c.expectSuccess(func(done func(error)) { c.Node("d0").Init(nil, done) })
	c.waitForAll("is ready", 10*time.Second, (*virtualcluster.Node).IsReady)
	counter.reportPhase("init")
	c.RunFor(5 * time.Second)
	counter.reportPhase("after init")
	checkPhase := func(name string) {
		if contactCount, peerCount := counter.reportPhase(name); contactCount > contactLimit || peerCount > peerLimit {
			t.Errorf("%s: nodes have up to %d contacts and %d peers, expected at most %d and %d", name, contactCount, peerCount, contactLimit, peerLimit)
		}
	}
	shardCount := len(c.Nodes) * *shardsPerNode
	findHome := func(index int) string { return c.Nodes[index%len(c.Nodes)].Self.Region }
	c.writeAll(virtualcluster.RequestTimeout, shardCount, findHome)
	checkPhase("creation")
	c.RunFor(10 * time.Second)
	checkPhase("confirmation")
	c.RunFor(5 * time.Second)
	checkPhase("idle")
	for range 25 {
		node := c.Nodes[c.Rand().IntN(len(c.Nodes))].Node
		node.Pause()
		counter.pausedAt[node.Self.ID] = c.Now()
		c.After(time.Second, node.Resume)
		c.RunFor(200 * time.Millisecond)
	}
	checkPhase("five pauses a second")
	c.RunFor(3 * time.Second)
	checkPhase("after the pauses")
	c.CutPower(c.listRegion("d")...)
	c.writeAll(5*time.Second, shardCount, func(index int) string {
		if home := findHome(index); home != "d" {
			return home
		}
		return "a"
	})
	checkPhase("region failure")
	c.RunFor(5 * time.Second)
	checkPhase("after the failure")
}

// Every node is paused most of the time, as on an overloaded machine, so every report changes all the time.
func TestOverloadOfAllNodesCausesLittleGossip(t *testing.T) {
	const duration = 10 * time.Second
	c := startCluster(t, 6, 20)
	for _, node := range c.Nodes {
		var pause func()
		pause = func() {
			node.Pause()
			c.After(c.RandomDuration(1500*time.Millisecond), func() {
				node.Resume()
				c.After(c.RandomDuration(500*time.Millisecond), pause)
			})
		}
		pause()
	}
	c.RunFor(duration)
	byteCount := 0
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == peer.KindBaseMembership {
			byteCount += len(packet.Payload)
		}
		return true
	})
	c.RunFor(duration)
	rate := float64(byteCount) / float64(len(c.Nodes)) / duration.Seconds()
	t.Logf("each node gossips %.0f B/s", rate)
	if rate > 10_000 {
		t.Error("expected at most 10000 B/s")
	}
}
