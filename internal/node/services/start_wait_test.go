package services_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/node/readiness"
	"sunkv/internal/placement/controller"
	"sunkv/internal/platform/peer"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/version"
)

const (
	homeShardCount = 20
	// maxRejoinDuration is the start of a node that waits for no lease.
	maxRejoinDuration = controller.RejoinDelay + 100*time.Millisecond
)

func formatHomeKey(index int) string { return fmt.Sprintf("{s%d}key", index) }

// startHomeShards returns a cluster in which home leads homeShardCount shards.
func startHomeShards(t *testing.T, options virtualcluster.Options) (c *virtualcluster.Cluster, home *virtualcluster.Node) {
	t.Parallel()
	options.EnablePlanner = true
	c = virtualcluster.Start(t, options)
	home = c.Node("virginia")
	for index := range homeShardCount {
		c.MustRun(home, "SET", formatHomeKey(index), "1")
	}
	c.RunFor(5 * time.Second)
	return c, home
}

// dropShardMessages keeps the nodes for which matches is true from getting a leader or a lease.
func dropShardMessages(c *virtualcluster.Cluster, matches func(*virtualtime.Packet) bool) {
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.Kind != peer.KindBaseMultiraft || !matches(packet)
	})
}

// restartWithoutLeases restarts home after its shards have failed over.
func restartWithoutLeases(c *virtualcluster.Cluster, home *virtualcluster.Node) {
	c.Kill(home)
	c.RunFor(10 * time.Second)
	dropShardMessages(c, func(packet *virtualtime.Packet) bool { return packet.To == home.ID() })
	c.Boot(home)
}

func waitUntilStartEnds(c *virtualcluster.Cluster, node *virtualcluster.Node, timeout time.Duration) {
	c.WaitUntil(node.Self.Name+" is ready", timeout, func() bool { return node.IsReady() && node.StartWait.Cause() == "" })
}

func TestRestartedNodeIsReadyOnceItsReadsAreLocalAndStaysReady(t *testing.T) {
	c, home := startHomeShards(t, virtualcluster.Options{})
	restartWithoutLeases(c, home)
	c.RunFor(2 * maxRejoinDuration)
	if cause := home.StartWait.Cause(); !strings.Contains(cause, "lacks the leases for 100%") {
		t.Fatalf("the cause is %q, expected the missing leases", cause)
	}
	if reply := c.MustRun(home, "GET", formatHomeKey(0)); reply != "$1\r\n1\r\n" {
		t.Errorf("GET at the unready node returned %q, expected 1", reply)
	}

	c.SetFilter(nil)
	waitUntilStartEnds(c, home, 10*time.Second)
	for index := range homeShardCount {
		if _, isLocal := c.TryRead(home, "GET", formatHomeKey(index)); !isLocal {
			t.Errorf("the node is ready, and cannot read %s locally", formatHomeKey(index))
		}
	}

	c.Isolate(home.ID())
	if c.RunUntil(10*time.Second, func() bool { return home.StartWait.Cause() != "" }) {
		t.Errorf("the loss of its leases has made the node unready: %s", home.StartWait.Cause())
	}
}

func TestWaitForLeasesTimesOut(t *testing.T) {
	c, home := startHomeShards(t, virtualcluster.Options{})
	restartWithoutLeases(c, home)
	if c.RunUntil(readiness.LeaseTimeout, func() bool { return home.StartWait.Cause() == "" }) {
		t.Fatal("the node is ready before its timeout, without a lease")
	}
	waitUntilStartEnds(c, home, maxRejoinDuration)
}

func TestRestartOfAllNodesWaitsForNoLease(t *testing.T) {
	c, _ := startHomeShards(t, virtualcluster.Options{NodesPerRegion: 2})
	c.Kill(c.Nodes...)
	dropShardMessages(c, func(*virtualtime.Packet) bool { return true })
	for _, node := range c.Nodes {
		c.Boot(node)
		c.RunFor(200 * time.Millisecond)
	}
	waitUntilStartEnds(c, c.Nodes[len(c.Nodes)-1], maxRejoinDuration)
	for _, node := range c.Nodes {
		waitUntilStartEnds(c, node, time.Millisecond)
	}
}

func TestRestartBeforeVersion7WaitsForNoLease(t *testing.T) {
	c, home := startHomeShards(t, virtualcluster.Options{SupportedVersions: version.Range{Min: version.Min, Max: 6}})
	home.SupportedVersions = version.Supported
	restartWithoutLeases(c, home)
	waitUntilStartEnds(c, home, maxRejoinDuration)
}

func TestEmptyNodeWaitsForNoLease(t *testing.T) {
	c, home := startHomeShards(t, virtualcluster.Options{})
	home.Engine = memstore.New()
	restartWithoutLeases(c, home)
	if cause := home.StartWait.Cause(); cause != "" {
		t.Errorf("the cause is %q, expected none", cause)
	}
}

// The node only votes in the shards.
func TestNodeThatGetsNoLeaseIsReadyAtOnce(t *testing.T) {
	c, _ := startHomeShards(t, virtualcluster.Options{})
	follower := c.Node("frankfurt")
	c.Kill(follower)
	c.RunFor(10 * time.Second)
	c.Boot(follower)
	waitUntilStartEnds(c, follower, maxRejoinDuration)
}
