// Package largecluster_test checks, in virtual time, that routine events cost no more than they must as a cluster grows.
package largecluster_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/tools/netemu"
	"sunkv/internal/topology"
)

var (
	nodesPerRegion = flag.Int("nodes-per-region", 8, "nodes in each of the six regions; 167 gives 1,002 nodes")
	shardsPerNode  = flag.Int("shards-per-node", 10, "shards per node that each test creates first")
	seed           = flag.Uint64("seed", 1, "seed of each cluster")
)

const (
	// messageHeaderBytes is added to the payload of each message.
	messageHeaderBytes = 8
	pollInterval       = 100 * time.Millisecond
)

var regions = netemu.DefaultRegions

type node = virtualcluster.Node

type nodePair struct{ from, to topology.NodeID }

// traffic counts the messages of one kind.
type traffic struct {
	messageCount, byteCount int
	pairs                   map[nodePair]bool
}

type cluster struct {
	*virtualcluster.Cluster
	t *testing.T
	// observer is a node that no test stops.
	observer      *node
	joinAddresses []string
	shardNames    []string
	// trafficByKind counts the messages since trafficStart.
	trafficByKind map[peer.Kind]*traffic
	trafficStart  time.Duration
}

func startCluster(t *testing.T) *cluster {
	options := virtualcluster.Options{EnablePlanner: true, Configure: func(config *services.Config) { config.CatalogShardCount = 0 }}
	world := virtualtime.Config{Seed: *seed, LinkMbitS: 10_000, RoundTrip: virtualcluster.FindDefaultRoundTrip}
	c := &cluster{Cluster: virtualcluster.New(t, world, options), t: t}
	for _, region := range regions {
		c.joinAddresses = append(c.joinAddresses, region+"-001")
	}
	for _, region := range regions {
		for number := 1; number <= *nodesPerRegion; number++ {
			c.Boot(c.AddNode(fmt.Sprintf("%s-%03d", region, number), region, c.joinAddresses...))
		}
	}
	c.RunFor(2*time.Second + time.Duration(len(c.Nodes))*18*time.Millisecond)
	c.observer = c.Nodes[len(c.Nodes)-1]
	c.Node("frankfurt").Init([]byte(`{"link_mbit_s": 10000}`), c.requireSuccess)
	c.pollUntil("all nodes serve", time.Minute, func() bool { return matchAll(c.Nodes, (*node).IsReady) })
	c.RunFor(5 * time.Second)
	c.createShards(*shardsPerNode * len(c.Nodes))
	c.RunFor(12 * time.Second)
	c.resetTraffic()
	c.SetFilter(c.countPacket)
	return c
}

func (c *cluster) requireSuccess(err error) {
	if err != nil {
		c.t.Fatal(err)
	}
}

// createShards spreads the homes of the shards evenly over the regions.
func (c *cluster) createShards(shardCount int) {
	var write func(name, region string)
	write = func(name, region string) {
		owner := c.findOwner(region, topology.ComputeSlot(name))
		owner.Executor.Submit(c.NewRequest(owner, "SET", "{"+name+"}key", "value"), func(response kv.Response) {
			if response.Err == nil {
				c.shardNames = append(c.shardNames, name)
			} else {
				c.After(pollInterval, func() { write(name, region) })
			}
		})
	}
	for index := range shardCount {
		write(fmt.Sprint("s", index), regions[index%len(regions)])
	}
	c.pollUntil("all shards exist", time.Minute, func() bool { return len(c.shardNames) == shardCount })
}

// pollUntil is WaitUntil for a condition that is too expensive to check after every event. It returns the time taken.
func (c *cluster) pollUntil(description string, timeout time.Duration, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.Now()
	for !condition() {
		if c.Now()-start >= timeout {
			c.t.Fatalf("timed out after %v waiting until %s", timeout, description)
		}
		c.RunFor(pollInterval)
	}
	return c.Now() - start
}

func matchAll(nodes []*node, matches func(*node) bool) bool {
	return !slices.ContainsFunc(nodes, func(n *node) bool { return !matches(n) })
}

func (c *cluster) listRegionNodes(region string) []*node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *node) bool { return n.Description.Region != region })
}

func (c *cluster) findNode(id topology.NodeID) *node {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(n *node) bool { return n.ID() == id })]
}

func (c *cluster) findOwner(region string, slot uint16) *node {
	return c.findNode(c.observer.Topology.SlotOwner(region, slot))
}

func (c *cluster) updateSettings(patch string) {
	isDone := false
	c.observer.UpdateSettings([]byte(patch), func(_ topology.Settings, err error) {
		c.requireSuccess(err)
		isDone = true
	})
	c.pollUntil("the settings are updated", 15*time.Second, func() bool { return isDone })
}

func (c *cluster) isRepaired() bool {
	return matchAll(c.Nodes, func(n *node) bool {
		return !n.IsRunning() || n.Host.CountLedVoters(func(id topology.NodeID) bool { return n.Topology.Health(id) == topology.Lost }) == 0
	})
}

func (c *cluster) resetTraffic() {
	c.trafficByKind, c.trafficStart = make(map[peer.Kind]*traffic), c.Now()
}

func (c *cluster) countPacket(packet *virtualtime.Packet) bool {
	if packet.From == packet.To {
		return true
	}
	counters := c.trafficByKind[packet.Kind]
	if counters == nil {
		counters = &traffic{pairs: make(map[nodePair]bool)}
		c.trafficByKind[packet.Kind] = counters
	}
	counters.messageCount++
	counters.byteCount += len(packet.Payload) + messageHeaderBytes
	counters.pairs[nodePair{packet.From, packet.To}] = true
	return true
}

// sumTraffic returns the traffic of the services with these bases, or of all if there are none.
func (c *cluster) sumTraffic(bases ...peer.Kind) traffic {
	sum := traffic{pairs: make(map[nodePair]bool)}
	for kind, counters := range c.trafficByKind {
		if len(bases) == 0 || slices.Contains(bases, kind-kind%peer.KindsPerService) {
			sum.messageCount += counters.messageCount
			sum.byteCount += counters.byteCount
			maps.Copy(sum.pairs, counters.pairs)
		}
	}
	return sum
}

// logTraffic logs the total, and each kind with at least 2% of its bytes or pairs.
func (c *cluster) logTraffic(phase string) {
	c.t.Helper()
	describe := func(counters traffic) string {
		return fmt.Sprintf("%d messages, %.2f MB, %d pairs of nodes", counters.messageCount, float64(counters.byteCount)/1e6, len(counters.pairs))
	}
	total := c.sumTraffic()
	lines := []string{fmt.Sprintf("%s: %v, %s", phase, c.Now()-c.trafficStart, describe(total))}
	for _, kind := range slices.Sorted(maps.Keys(c.trafficByKind)) {
		if counters := c.trafficByKind[kind]; 50*counters.byteCount >= total.byteCount || 50*len(counters.pairs) >= len(total.pairs) {
			lines = append(lines, fmt.Sprintf("service %d, kind %d: %s", kind/peer.KindsPerService, kind%peer.KindsPerService, describe(*counters)))
		}
	}
	c.t.Log(strings.Join(lines, "\n"))
}
