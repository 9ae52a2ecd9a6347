package largecluster_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// stallConnections makes each connection between two regions alternate between up to 6 s of normal delivery and a stall of
// up to 2 s, as retransmissions on a congested link do.
func (c *cluster) stallConnections() {
	type stall struct{ start, end time.Duration }
	random, stalls, regionByNode := rand.New(rand.NewPCG(*seed, 1)), make(map[nodePair]stall), make(map[topology.NodeID]string)
	for _, n := range c.Nodes {
		regionByNode[n.ID()] = n.Self.Region
	}
	c.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
		next := stalls[nodePair{from, to}]
		if next.end <= c.Now() {
			next.start = c.Now() + time.Duration(random.Int64N(int64(6*time.Second)))
			next.end = next.start + time.Duration(random.Int64N(int64(2*time.Second)))
			stalls[nodePair{from, to}] = next
		}
		if regionByNode[from] == regionByNode[to] || c.Now() < next.start {
			return 0
		}
		return next.end - c.Now()
	})
}

// startReads reads a random shard from a random region every 10 ms, which makes shards eligible for substitutes.
func (c *cluster) startReads() {
	random := rand.New(rand.NewPCG(*seed, 2))
	var read func()
	read = func() {
		name := c.shardNames[random.IntN(len(c.shardNames))]
		owner := c.findOwner(regions[random.IntN(len(regions))], topology.ComputeSlot(name))
		owner.Executor.Submit(c.NewRequest(owner, "GET", "{"+name+"}key"), func(kv.Response) {})
		c.After(10*time.Millisecond, read)
	}
	read()
}

func (c *cluster) countPeers() (peerCount int) {
	for _, n := range c.Nodes {
		peerCount += n.Liveness.PeerCount()
	}
	return peerCount
}

func TestLivenessTrafficIsBoundedWhilePeersFlap(t *testing.T) {
	const maxGrowthFactor = 3.25
	c := startCluster(t)
	measureBytesPerSecond := func(phase string, duration time.Duration) float64 {
		c.resetTraffic()
		c.RunFor(duration)
		c.logTraffic(phase)
		return float64(c.sumTraffic(peer.KindBaseLiveness, peer.KindBaseRollback).byteCount) / duration.Seconds()
	}
	c.startReads()
	c.RunFor(4 * time.Second)
	healthyRate, healthyPeerCount := measureBytesPerSecond("healthy", 2*time.Second), c.countPeers()
	c.stallConnections()
	c.RunFor(8 * time.Second)
	flappingRate := measureBytesPerSecond("flapping", 4*time.Second)
	t.Logf("the liveness traffic grew by a factor of %.2f, and the peers from %d to %d", flappingRate/healthyRate, healthyPeerCount, c.countPeers())
	if maxPeerCount := healthyPeerCount * 7 / 5; c.countPeers() > maxPeerCount {
		t.Errorf("the nodes have %d peers, expected at most %d", c.countPeers(), maxPeerCount)
	}
	if flappingRate > maxGrowthFactor*healthyRate {
		t.Errorf("the liveness traffic is %.0f bytes/s, expected at most %v times the healthy %.0f bytes/s", flappingRate, maxGrowthFactor, healthyRate)
	}
	if c.observer.Liveness.ExpiredNodeLeaseCount() == 0 {
		t.Error("the stalls let no node lease expire")
	}
	c.SetExtraDelay(nil)
	c.pollUntil("all shards have a leader", 10*time.Second, func() bool {
		return matchAll(c.Nodes, func(n *node) bool { return n.Host.Stats().LeaderlessCount == 0 })
	})
}
