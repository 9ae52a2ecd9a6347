package services_test

import (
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
