package services_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// writeShards writes to 100 of shardCount shards per interval.
func (c *testCluster) writeShards(home *virtualcluster.Node, shardCount int, interval time.Duration) {
	for index := range shardCount {
		home.Executor.Submit(c.NewRequest(home, "SET", fmt.Sprintf("{%d}key", index), "value"), func(kv.Response) {})
		if index%100 == 0 {
			c.RunFor(interval)
		}
	}
}

// createShards creates shardCount shards that are led from home.
func (c *testCluster) createShards(home *virtualcluster.Node, shardCount int) {
	c.t.Helper()
	c.writeShards(home, shardCount, 100*time.Millisecond)
	c.WaitUntil("all shards have a leader", time.Minute, func() bool { return home.Host.Stats().LeaderCount == shardCount })
}

func (c *testCluster) countVisitsDuring(node *virtualcluster.Node, run func()) int {
	previousCount := node.TotalVisitCount()
	run()
	return node.TotalVisitCount() - previousCount
}

func TestRestartingRegionSharesScansOfOtherRegions(t *testing.T) {
	const shardCount, restartedCount = 2000, 24
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{})}
	restarted, loaded := []*virtualcluster.Node{c.Node("tokyo")}, c.Node("virginia")
	for len(restarted) < restartedCount {
		added := c.AddNode(fmt.Sprint("tokyo-", len(restarted)+1), "tokyo", "tokyo-1")
		c.Boot(added)
		c.WaitUntil("the new node is ready", time.Minute, added.IsReady)
		restarted = append(restarted, added)
	}
	c.createShards(loaded, shardCount)
	c.Kill(restarted...)
	c.RunFor(30 * time.Second)
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == peer.KindBaseReadiness {
			t.Fatal("a node requests a scan, although nobody polls its gate")
		}
		return true
	})
	for _, node := range restarted {
		c.Boot(node)
	}
	c.RunFor(20 * time.Second)
	c.SetFilter(nil)
	visitCount := c.countVisitsDuring(loaded, func() {
		c.WaitUntil("all gates are open", 5*time.Second, func() bool {
			return len(slices.DeleteFunc(slices.Clone(restarted), func(node *virtualcluster.Node) bool { return node.RestartGate.PollCause() == "" })) == 0
		})
	})
	t.Logf("%d gates caused %d visits of %d replicas", restartedCount, visitCount, shardCount)
	if scanCount := visitCount / shardCount; scanCount < 2 || scanCount > 8 {
		t.Errorf("%d gates caused %d scans of %s, expected 2 to 8", restartedCount, scanCount, loaded.Self.Name)
	}
}

// Virtual time panics if a callback exceeds eventloop.MaxVisitCount.
func TestNoCallbackVisitsAllReplicas(t *testing.T) {
	const shardCount = eventloop.MaxVisitCount + 100
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}, EnablePlanner: true})}
	leader, follower := c.Node("tokyo"), c.Node("mumbai")
	c.createShards(leader, shardCount)
	follower.StallQueue(eventloop.QueueLog, 900*time.Millisecond)
	leader.StallQueue(eventloop.QueueApply, 900*time.Millisecond)
	c.writeShards(leader, shardCount, 10*time.Millisecond)
	// Every periodic task runs meanwhile.
	c.RunFor(70 * time.Second)
	leader.Post(func() {
		leader.BuildReport()
		leader.BuildActivity()
	})
	c.Restart(follower)
	c.waitForRestartGate(follower)
	if cause := c.checkStop(leader); cause != "" {
		t.Fatalf("the stop check returned %q, expected no cause", cause)
	}
	isDrained := false
	follower.Post(func() { follower.Drain(func() { isDrained = true }) })
	c.WaitUntil("the follower is drained", time.Minute, func() bool { return isDrained })
	c.Restart(follower)
	c.waitForRestartGate(follower)
	c.Kill(leader)
	c.RunFor(10 * time.Second)
	c.Boot(leader)
	c.waitForRestartGate(leader)
	follower.Post(func() { follower.Detector.Abandon(errors.New("all replicas become orphans")) })
	c.WaitUntil("the node has orphans", time.Minute, func() bool { return follower.Host.OrphanCount() > 0 })
	c.RunFor(100 * time.Millisecond)
}

func TestDetectorWaitsBetweenBatchesOfHeldReplicas(t *testing.T) {
	c := startPopulatedCluster(t)
	node := c.Node("b0")
	c.Restart(node)
	c.RunFor(time.Microsecond)
	node.Gate.SetRechecking(true)
	c.RunFor(recoveryTimeout)
	if node.Detector.IsDiskVerified(nil) {
		t.Fatal("early verification: the detector advanced before it had seen all held replicas")
	}
	node.Gate.SetRechecking(false)
	c.waitForRestartGate(node)
}
