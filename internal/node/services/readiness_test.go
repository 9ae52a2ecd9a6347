package services_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func (c *testCluster) checkStop(node *virtualcluster.Node) string {
	var result *string
	node.RestartGate.CheckStop(func(cause string) { result = &cause })
	c.WaitUntil("the stop check has ended", 10*time.Second, func() bool { return result != nil })
	return *result
}

func (c *testCluster) expectRefusedStop(name, expected string) {
	c.t.Helper()
	if cause := c.checkStop(c.Node(name)); !strings.Contains(cause, expected) {
		c.t.Fatalf("the stop check of %s returned %q, expected %q", name, cause, expected)
	}
}

func TestRestartGateIgnoresASilentNodeWithoutVoters(t *testing.T) {
	c := newTestCluster(t, 1)
	c.initialize(3, 1)
	c.AddRegion("d")
	node, empty := c.Nodes[0], c.AddNode("d0", "d", "a0")
	c.Boot(empty)
	c.WaitUntil("the new node is ready", time.Minute, empty.IsReady)
	c.CutPower(empty)
	c.waitForHealth(empty.ID(), topology.Suspect, 5*time.Second)
	node.RestartGate.PollCause()
	c.waitForRestartGate(node)
	c.waitForHealth(empty.ID(), topology.Suspect, 0)
}

func TestRestartGateOpensAlthoughSomeNodeIsAlwaysSuspect(t *testing.T) {
	c := newTestCluster(t, 1)
	c.initialize(3, 8)
	node := c.Nodes[0]
	isSuspect := func(other *virtualcluster.Node) bool { return node.Topology.Health(other.ID()) == topology.Suspect }
	for index, paused := range slices.Repeat(c.Nodes[1:], 6) {
		c.After(time.Duration(index)*500*time.Millisecond, func() {
			paused.Pause()
			c.After(2*time.Second, paused.Resume)
		})
	}
	c.RunFor(3 * time.Second)
	node.RestartGate.PollCause()
	c.WaitUntil("the gate is open", time.Minute, func() bool {
		if !slices.ContainsFunc(c.Nodes, isSuspect) {
			t.Fatal("no node is suspect, expected the pauses to overlap")
		}
		return node.RestartGate.PollCause() == ""
	})
}

func TestRestartGateScansAgainAfterAScannedNodeFails(t *testing.T) {
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true})}
	node := c.Node("singapore")
	c.CreateShard(node, "own")
	c.CreateShard(c.Node("virginia"), "other")
	c.RunFor(5 * time.Second)
	c.blockCopying()
	c.restartOn(node, memstore.New())
	c.expectClosedRestartGate(node, "its voter on node singapore-1")
	c.CutPower(c.Node("frankfurt"))
	c.RunFor(5 * time.Second)
	c.SetFilter(nil)
	for range 3 {
		c.expectClosedRestartGate(node, "its voter on node frankfurt-1")
	}
}

func TestRollingRestartPassesAFailedNodeThroughStopChecks(t *testing.T) {
	c := startPopulatedCluster(t)
	c.CutPower(c.Node("c1"))
	c.RunFor(5 * time.Second)
	c.expectRefusedStop("a1", "its voter on node c1")
	names := []string{"a0", "b0", "c0"}
	for index, name := range names {
		for deadline := c.Now() + time.Minute; c.checkStop(c.Node(name)) != ""; {
			if c.Now() > deadline {
				t.Fatalf("%s may not stop: %s", name, c.checkStop(c.Node(name)))
			}
		}
		c.Node(name).Drain(func() {})
		c.RunFor(time.Second)
		c.expectRefusedStop(names[(index+1)%len(names)], "its voter on node "+name)
		c.CutPower(c.Node(name))
		for number := range identityShardCount {
			c.expectValue(15*time.Second, c.Node("a1"), fmt.Sprint("s", number), fmt.Sprint("s", number))
		}
		c.Boot(c.Node(name))
	}
}

func TestStopCheckWaitsForALaggingVoterOfAnotherLeader(t *testing.T) {
	c := startPopulatedCluster(t)
	// As a leader without acknowledgments, c1 would report the other voters as lagging.
	for _, id := range c.Node("c1").Host.ListShards() {
		if c.FindLeader(id) == c.Node("c1") {
			c.TransferLeader(id, c.Node("a1"))
		}
	}
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != c.Node("c1").ID() || packet.Kind < peer.KindBaseMultiraft || packet.Kind >= peer.KindBaseRouter
	})
	for index := range identityShardCount {
		c.executeWithin(10*time.Second, c.Nodes[0], fmt.Sprint("s", index), "new")
	}
	c.RunFor(2 * time.Second)
	c.expectRefusedStop("b1", "its voter on node c1")
}

func TestRestartGateStopsScanningWithoutPolls(t *testing.T) {
	c := startPopulatedCluster(t)
	node, silent := c.Node("b0"), c.Node("c1")
	c.CutPower(silent)
	c.RunFor(5 * time.Second)
	c.expectClosedRestartGate(node, "its voter on node c1")
	c.RunFor(35 * time.Second)
	scanCount := 0
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == peer.KindBaseReadiness {
			scanCount++
		}
		return true
	})
	c.RunFor(10 * time.Second)
	if scanCount > 0 {
		t.Errorf("%d messages of scans were sent without a poll, expected none", scanCount)
	}
	c.Boot(silent)
	c.waitForRestartGate(node)
}
