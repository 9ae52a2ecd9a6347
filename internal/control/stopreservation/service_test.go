package stopreservation_test

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/operation"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/virtualcluster"
)

var nodesPerRegion = flag.Int("nodes-per-region", 3, "size of the regions of TestConcurrentToolsRestartAllZones")

// startCluster puts every third node of a region into one of the zones 0, 1 and 2.
func startCluster(t *testing.T, regions []string, nodeCount int) *virtualcluster.Cluster {
	return virtualcluster.Start(t, virtualcluster.Options{Regions: regions, NodesPerRegion: nodeCount, EnablePlanner: true, Configure: func(config *services.Config) {
		var number int
		_, _ = fmt.Sscanf(config.Self.Name, config.Self.Region+"-%d", &number)
		config.Self.Zone = fmt.Sprint(number % 3)
	}})
}

var threeRegions = []string{"tokyo", "singapore", "mumbai"}

func reserve(c *virtualcluster.Cluster, request adminapi.StopRequest) (err error) {
	isDone := false
	c.Nodes[0].StopReservations.Reserve(request, func(_ adminapi.StopReservation, result error) { isDone, err = true, result })
	c.WaitUntil("Reserve has returned", time.Minute, func() bool { return isDone })
	return err
}

func expectReservation(t *testing.T, c *virtualcluster.Cluster, expectedError string, names ...string) {
	t.Helper()
	if err := reserve(c, adminapi.StopRequest{Owner: "upgrade", Names: names, Seconds: 60}); (err == nil) != (expectedError == "") || !strings.Contains(fmt.Sprint(err), expectedError) {
		t.Fatalf("the reservation of %v returned %v, expected the error %q", names, err, expectedError)
	}
}

func TestReservationExcludesOtherRegionsUntilItsReleaseOrExpiry(t *testing.T) {
	c := startCluster(t, threeRegions, 6)
	expectReservation(t, c, "", "tokyo-2")
	expectReservation(t, c, "tokyo-2 is reserved", "mumbai-2")
	expectReservation(t, c, "", "tokyo-3")
	expectReservation(t, c, "tokyo-2 is reserved", "tokyo-4")
	c.Node("mumbai").StopReservations.Release(adminapi.StopRequest{Owner: "upgrade", Names: []string{"tokyo-2", "tokyo-3"}}, func(error) {})
	c.RunFor(2 * time.Second)
	expectReservation(t, c, "", "mumbai-2")
	c.RunFor(time.Minute)
	expectReservation(t, c, "mumbai-2 is reserved", "tokyo-2")
	c.RunFor(10 * time.Second)
	expectReservation(t, c, "", "tokyo-2")
}

func TestFailedVoterBlocksOnlyItsCounterpartsAndLeavesNoReservation(t *testing.T) {
	c := startCluster(t, threeRegions, 1)
	c.CreateShard(c.Node("tokyo"), "s")
	c.Kill(c.Node("mumbai"))
	c.RunFor(5 * time.Second)
	expectReservation(t, c, "singapore-1 cannot stop yet", "singapore-1")
	expectReservation(t, c, "", "mumbai-1")
}

func TestReleaseKeepsTheReservationOfAnotherOwner(t *testing.T) {
	c := startCluster(t, threeRegions, 1)
	expectReservation(t, c, "", "tokyo-1")
	request := adminapi.StopRequest{Owner: "kernel", Names: []string{"tokyo-1"}, Seconds: 60}
	if err := reserve(c, request); err != nil {
		t.Fatal(err)
	}
	isReleased := false
	c.Nodes[0].StopReservations.Release(request, func(err error) { isReleased = err == nil })
	c.WaitUntil("the node is released", time.Minute, func() bool { return isReleased })
	expectReservation(t, c, `tokyo-1 is reserved by "upgrade"`, "singapore-1")
}

func TestSilentNodeIsRefusedBesideAFailureInAnotherRegion(t *testing.T) {
	c := startCluster(t, nil, 1)
	c.RunFor(2 * time.Minute) // The catalog grows to five voters.
	c.Kill(c.Node("mumbai"), c.Node("singapore"))
	c.RunFor(10 * time.Second)
	expectReservation(t, c, "the silent node mumbai-1", "singapore-1")
}

// The silent node could return and stop while mumbai-1 still lacks writes, and the quorum would then depend on it.
func TestSilentNodeIsRefusedWhileAnotherVoterLags(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{Regions: threeRegions, Configure: func(config *services.Config) { config.MaxLogEntryCount = 8 }})
	tokyo, lagging := c.Node("tokyo"), c.Node("mumbai")
	id := c.CreateShard(tokyo, "s")
	c.Kill(lagging)
	for index := range 64 {
		c.MustRun(tokyo, "SET", fmt.Sprint("{s}key", index), "value")
	}
	c.RunFor(3 * time.Second)
	c.Boot(lagging)
	lagging.StallQueue(eventloop.QueueBulk, time.Minute)
	c.RunFor(10 * time.Second)
	c.Kill(c.Node("singapore"))
	c.RunFor(5 * time.Second)
	expectReservation(t, c, "catch up its voter on node mumbai-1", "singapore-1")
	c.WaitUntil("the lagging voter has caught up", 5*time.Minute, func() bool {
		expected, _ := tokyo.Host.Status(id)
		actual, _ := lagging.Host.Status(id)
		return actual.UserBytes == expected.UserBytes
	})
	c.RunFor(5 * time.Second)
	expectReservation(t, c, "", "singapore-1")
}

func TestInvalidRequestNamesTheCause(t *testing.T) {
	c := startCluster(t, threeRegions, 3)
	for expected, request := range map[string]adminapi.StopRequest{
		"either names":      {Seconds: 1},
		`named "paris-1"`:   {Names: []string{"paris-1"}, Seconds: 1},
		`zone "x"`:          {Region: "tokyo", Zone: "x", Seconds: 1},
		"different regions": {Names: []string{"tokyo-1", "mumbai-1"}, Seconds: 1},
		"at most 1 of":      {Owner: "upgrade", Names: []string{"tokyo-1", "tokyo-2"}, Seconds: 1},
		"owner has 0 bytes": {Names: []string{"tokyo-1"}, Seconds: 1},
		"duration is 4000":  {Names: []string{"tokyo-1"}, Seconds: 4000},
	} {
		if err := reserve(c, request); !errors.Is(err, operation.ErrInvalid) || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v returned %v, expected ErrInvalid with %q", request, err, expected)
		}
	}
}

// One tool per zone competes for its reservation, and stops its nodes for 10 s as soon as it has that.
func TestConcurrentToolsRestartAllZones(t *testing.T) {
	c := startCluster(t, nil, *nodesPerRegion)
	const shardCount = 30
	writeShards := func() {
		running := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool { return !node.IsRunning() })
		for index := range shardCount {
			c.MustRun(running[index*len(running)/shardCount], "INCR", fmt.Sprintf("{s%d}count", index))
		}
	}
	writeShards()
	var waiting []adminapi.StopRequest
	for _, region := range c.Nodes[0].Topology.Regions() {
		for zone := range 3 {
			waiting = append(waiting, adminapi.StopRequest{Owner: "upgrade", Region: region, Zone: fmt.Sprint(zone), Seconds: 300})
		}
	}
	start := c.Now()
	for len(waiting) > 0 {
		if c.Now()-start > 30*time.Minute {
			t.Fatalf("%d zones have not restarted after 30 minutes", len(waiting))
		}
		var names []string
		requests, pendingCount := waiting, len(waiting)
		waiting = nil
		for _, request := range requests {
			c.Node(request.Region).StopReservations.Reserve(request, func(reservation adminapi.StopReservation, err error) {
				if pendingCount--; err != nil {
					waiting = append(waiting, request)
				} else {
					names = append(names, reservation.Names...)
				}
			})
		}
		c.WaitUntil("all tools have a reply", time.Minute, func() bool { return pendingCount == 0 })
		if len(names) > 0 {
			restartNodes(c, names, writeShards)
		}
	}
	t.Logf("%d nodes restarted in %v", len(c.Nodes), c.Now()-start)
}

func restartNodes(c *virtualcluster.Cluster, names []string, runWhileStopped func()) {
	var nodes []*virtualcluster.Node
	drainedCount, isReleased := 0, false
	for _, name := range names {
		nodes = append(nodes, c.Node(name))
		c.Node(name).Drain(func() { drainedCount++ })
	}
	c.WaitUntil("the nodes are drained", time.Minute, func() bool { return drainedCount == len(nodes) })
	c.Kill(nodes...)
	c.RunFor(10 * time.Second)
	runWhileStopped()
	for _, node := range nodes {
		c.Boot(node)
	}
	for _, node := range nodes {
		c.WaitUntil("the node serves", time.Minute, node.IsReady)
	}
	nodes[0].StopReservations.Release(adminapi.StopRequest{Owner: "upgrade", Names: names}, func(err error) { isReleased = err == nil })
	c.WaitUntil("the nodes are released", time.Minute, func() bool { return isReleased })
}

func TestWaitingRequestBlocksNoOtherRegion(t *testing.T) {
	c := startCluster(t, threeRegions, 1)
	c.CreateShard(c.Node("tokyo"), "s")
	c.Kill(c.Node("mumbai"))
	c.RunFor(5 * time.Second)
	var requestAgain func(adminapi.StopReservation, error)
	requestAgain = func(adminapi.StopReservation, error) {
		c.Node("singapore").StopReservations.Reserve(adminapi.StopRequest{Owner: "kernel", Names: []string{"singapore-1"}, Seconds: 60}, requestAgain)
	}
	for range 2 {
		requestAgain(adminapi.StopReservation{}, nil)
		c.RunFor(time.Second)
	}
	for range 10 {
		expectReservation(t, c, "", "mumbai-1")
		c.Nodes[0].StopReservations.Release(adminapi.StopRequest{Owner: "upgrade", Names: []string{"mumbai-1"}}, func(error) {})
		c.RunFor(3 * time.Second)
	}
}
