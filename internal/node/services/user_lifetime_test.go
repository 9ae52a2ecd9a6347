package services_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/membership"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

func TestUsersExpireOnlyWithoutMostRegionsAndTheCatalog(t *testing.T) {
	for _, sideCount := range []int{1, 2, 3} {
		c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true})}
		c.waitForSystemVoters(shard.SystemVoterCount)
		c.expectSuccess(func(done func(error)) {
			c.Nodes[0].Membership.UpdateUsers(func(rulesByName map[string]string) error { rulesByName["app"] = "on"; return nil }, done)
		})
		countOutdated := func(duration time.Duration) (count int) {
			c.RunFor(duration)
			for _, node := range c.Nodes {
				if node.Membership.AreUsersOutdated() {
					count++
				}
			}
			return count
		}
		c.RunFor(time.Minute)
		c.partition(c.Nodes[:sideCount]...)
		if count := countOutdated(membership.UserLifetime - time.Second); count != 0 {
			t.Errorf("%d nodes refuse their users before UserLifetime, expected none", count)
		}
		// One half of an even split has the catalog's quorum.
		if count := countOutdated(10 * time.Second); count != sideCount {
			t.Errorf("%d nodes refuse their users, expected the %d that are cut off", count, sideCount)
		}
		if c.UnblockAll(); countOutdated(10*time.Second) != 0 {
			t.Errorf("a node still refuses its users after the partition of %d nodes, expected none", sideCount)
		}
	}
}

func TestNodeThatRestartsBehindAPartitionDistrustsItsUsers(t *testing.T) {
	c := startClusterWithUser(t, virtualcluster.Options{})
	cutOff, connected := c.Nodes[0], c.Nodes[1]
	c.partition(cutOff)
	c.Kill(cutOff, connected)
	c.Boot(cutOff)
	c.Boot(connected)
	if c.RunUntil(time.Minute, func() bool { return !cutOff.Membership.AreUsersOutdated() }) {
		t.Error("the node behind the partition trusts its users after a restart")
	}
	c.Kill(connected)
	c.Boot(connected)
	c.WaitUntil("the connected node trusts its users", 1500*time.Millisecond, func() bool { return !connected.Membership.AreUsersOutdated() })
}

func TestChangeOfUsersNeedsHalfOfTheRegions(t *testing.T) {
	regions := strings.Fields("a b c d e f g h")
	c := startClusterWithUser(t, virtualcluster.Options{Regions: regions, FindRoundTrip: func(string, string) time.Duration { return 60 * time.Millisecond }})
	var side []*virtualcluster.Node
	for _, node := range c.Nodes {
		if status, _ := node.Host.Status(node.Membership.SystemShards()[0].ShardID()); status.Config.FindNode(node.ID()).IsVoter() && len(side) < 3 {
			side = append(side, node)
		}
	}
	c.partition(side...)
	c.RunFor(10 * time.Second)
	if err := c.setUser(side[0], "off"); err == nil || !strings.Contains(err.Error(), "only 3 of 8 regions") {
		t.Errorf("the change at the catalog's quorum = %v, expected an unknown outcome, because most regions keep their users", err)
	}
	c.UnblockAll()
	if err := c.setUser(side[0], "off"); err != nil {
		t.Errorf("the change after the partition = %v", err)
	}
}

func TestTwoNodesThatAreCutOffTogetherDistrustTheirUsers(t *testing.T) {
	c := startClusterWithUser(t, virtualcluster.Options{NodesPerRegion: 6})
	side := c.listRegion("tokyo")[:2]
	c.partition(side...)
	c.RunFor(membership.UserLifetime + 5*time.Second)
	for _, node := range c.Nodes {
		if actual := node.Membership.AreUsersOutdated(); actual != slices.Contains(side, node) {
			t.Errorf("node %s distrusts its users: %t, expected only the two that are cut off to do so", node.Self.Name, actual)
		}
	}
}

func TestPausedNodeDistrustsItsUsersBeforeItsNextTick(t *testing.T) {
	c := startClusterWithUser(t, virtualcluster.Options{})
	node := c.Nodes[0]
	node.Pause()
	if c.RunFor(membership.UserLifetime + time.Second); !node.Membership.AreUsersOutdated() {
		t.Error("the node trusts its users at the end of its pause")
	}
	node.Resume()
	c.WaitUntil("the node trusts its users again", 5*time.Second, func() bool { return !node.Membership.AreUsersOutdated() })
}

// findStaleUsers partitions side from the other nodes, and changes a user there after delay. If that is acknowledged, it fails for each node that keeps trusting the earlier rules.
func (c *testCluster) findStaleUsers(side []*virtualcluster.Node, delay time.Duration) error {
	c.partition(side...)
	c.RunFor(delay)
	if err := c.setUser(side[0], "off"); err != nil {
		if !strings.Contains(err.Error(), "has reached only") {
			c.t.Errorf("the change at the catalog's quorum = %v, expected it to be committed", err)
		}
		return nil
	}
	c.RunFor(membership.UserLifetime + 10*time.Second)
	for _, node := range c.Nodes {
		if !slices.Contains(side, node) && !node.Membership.AreUsersOutdated() {
			return fmt.Errorf("node %s trusts its users after an acknowledged change that it has missed", node.Self.Name)
		}
	}
	return nil
}

func (c *testCluster) listClusterShardVoters() []*virtualcluster.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool {
		status, _ := node.Host.Status(node.Membership.SystemShards()[0].ShardID())
		return !status.Config.FindNode(node.ID()).IsVoter()
	})
}

func TestAcknowledgedChangeOfUsersEndsTheTrustBehindAnyPartition(t *testing.T) {
	for _, test := range []struct {
		name                                  string
		regions                               []string
		nodesPerRegion, voterCount, sideCount int
	}{
		{"colocated regions", strings.Fields("a b c d d2"), 1, 3, 2},
		{"halves of all regions", strings.Fields("a b c"), 2, 3, 3},
		{"only a quorum of large regions", strings.Fields("a b c"), 6, 3, 2},
		{"only the voters of large regions", strings.Fields("a b c"), 8, 3, 3},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{
				EnablePlanner: true, Regions: test.regions, NodesPerRegion: test.nodesPerRegion,
				FindRoundTrip: findRoundTripByInitial,
			})}
			if err := c.setUser(c.Nodes[0], "on"); err != nil {
				t.Fatal(err)
			}
			c.RunFor(time.Minute)
			voters := c.listClusterShardVoters()
			if len(voters) != test.voterCount {
				t.Fatalf("the cluster shard has %d voters, expected %d", len(voters), test.voterCount)
			}
			if err := c.findStaleUsers(voters[:test.sideCount], 10*time.Second); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestChangeOfUsersAtTheStartOfAPartitionOfLargeRegions(t *testing.T) {
	// Each case lists the nodes of the catalog's side, by their distance from its voter in the ring of each region.
	for name, distances := range map[string][]int{
		"minority of each region":  {0, 1, 2, 3, 4},
		"majority of each region":  {0, 1, 2, 3, 4, 5, 6, 7, 8},
		"several gaps in the ring": {0, 1, 2, 3, 6, 7, 8},
	} {
		t.Run(name, func(t *testing.T) {
			c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{
				EnablePlanner: true, Regions: strings.Fields("a b c"), NodesPerRegion: 12, FindRoundTrip: findRoundTripByInitial,
			})}
			if err := c.setUser(c.Nodes[0], "on"); err != nil {
				t.Fatal(err)
			}
			c.RunFor(30 * time.Second)
			var side []*virtualcluster.Node
			for _, voter := range c.listClusterShardVoters() {
				nodes := c.listRegion(voter.Self.Region)
				for _, distance := range distances {
					side = append(side, nodes[(slices.Index(nodes, voter)+distance)%len(nodes)])
				}
			}
			if err := c.findStaleUsers(side, 0); err != nil {
				t.Error(err)
			}
		})
	}
}

// findRoundTripByInitial colocates the regions whose names start with the same letter.
func findRoundTripByInitial(from, to string) time.Duration {
	if from[0] == to[0] {
		return time.Millisecond
	}
	return 60 * time.Millisecond
}

func TestUsersStayValidWhileHalfOfEachRegionRuns(t *testing.T) {
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{
		EnablePlanner: true, Regions: strings.Fields("a b c"), NodesPerRegion: 2, FindRoundTrip: findRoundTripByInitial,
	})}
	if err := c.setUser(c.Nodes[0], "on"); err != nil {
		t.Fatal(err)
	}
	c.RunFor(time.Minute)
	c.Kill(c.listClusterShardVoters()[:2]...)
	c.RunFor(2 * membership.UserLifetime)
	for _, node := range c.Nodes {
		if node.IsRunning() && node.Membership.AreUsersOutdated() {
			t.Errorf("node %s refuses its users", node.Self.Name)
		}
	}
}

func TestCommitOfUsersNeedsOnlyTheCatalog(t *testing.T) {
	c := startClusterWithUser(t, virtualcluster.Options{NodesPerRegion: 2})
	voters := c.listClusterShardVoters()
	c.Kill(slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool { return slices.Contains(voters, node) })...)
	c.RunFor(3 * time.Second)
	c.expectSuccess(func(done func(error)) {
		voters[0].Membership.CommitUsers(func(rulesByName map[string]string) error { rulesByName["restored"] = "on"; return nil }, done)
	})
}

func TestUsersStayValidInSplitRingsWithoutTheCatalog(t *testing.T) {
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{
		EnablePlanner: true, Regions: strings.Fields("a b c"), NodesPerRegion: 6, FindRoundTrip: findRoundTripByInitial,
	})}
	if err := c.setUser(c.Nodes[0], "on"); err != nil {
		t.Fatal(err)
	}
	c.RunFor(30 * time.Second)
	for _, voter := range c.listClusterShardVoters() {
		nodes := c.listRegion(voter.Self.Region)
		index := slices.Index(nodes, voter)
		c.Kill(voter, nodes[(index+1)%len(nodes)], nodes[(index+3)%len(nodes)])
	}
	isRefusing := func(node *virtualcluster.Node) bool { return node.IsRunning() && node.Membership.AreUsersOutdated() }
	if c.RunUntil(3*membership.UserLifetime, func() bool { return slices.ContainsFunc(c.Nodes, isRefusing) }) {
		t.Error("a node refuses its users, although half of the nodes of each region respond")
	}
}
