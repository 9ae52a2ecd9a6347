package services_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/control/membership"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/tools/netemu"
	"sunkv/internal/topology"
)

// listSystemVoters returns the voters of the system shard with id, or nil while it has no leader or is joint.
func (c *testCluster) listSystemVoters(id shard.ID) []*virtualcluster.Node {
	leader := c.FindLeader(id)
	if leader == nil {
		return nil
	}
	status, _ := leader.Host.Status(id)
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool {
		return status.Config.IsJoint() || !status.Config.FindNode(node.ID()).IsVoter()
	})
}

func (c *testCluster) waitForSystemVoters(expectedCount int) {
	c.t.Helper()
	hasExpectedCount := func() bool {
		return !slices.ContainsFunc(c.Nodes[0].Membership.SystemShards(), func(first *shard.Config) bool {
			return len(c.listSystemVoters(first.ShardID())) != expectedCount
		})
	}
	c.WaitUntil(fmt.Sprintf("each system shard has %d voters", expectedCount), time.Minute, hasExpectedCount)
	c.RunFor(10 * time.Second)
	if !hasExpectedCount() {
		c.t.Fatalf("a system shard has not kept its %d voters", expectedCount)
	}
}

func TestRepairContinuesAfterTwoCatalogVotersFail(t *testing.T) {
	t.Parallel()
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{NodesPerRegion: 3, EnablePlanner: true, Settings: `{"repair_after_seconds": 20}`})}
	c.waitForSystemVoters(shard.SystemVoterCount)
	id := c.Nodes[0].Membership.SystemShards()[0].ShardID()
	leader := c.FindLeader(id)
	followers := slices.DeleteFunc(c.listSystemVoters(id), func(node *virtualcluster.Node) bool { return node == leader })
	c.CutPower(leader, followers[0])
	c.WaitUntil("the cluster shard has a leader", recoveryTimeout, func() bool { return c.FindLeader(id) != nil })
	c.WaitUntil("both voters are lost and replaced", time.Minute, func() bool {
		voters := c.listSystemVoters(id)
		return followers[1].Topology.Health(leader.ID()) == topology.Lost && len(voters) == shard.SystemVoterCount &&
			!slices.Contains(voters, leader) && !slices.Contains(voters, followers[0])
	})
}

func TestSystemVotersFollowTheNumberOfRegions(t *testing.T) {
	t.Parallel()
	regions := netemu.DefaultRegions
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{
		Regions: regions[:4], EnablePlanner: true, Settings: `{"region_repair_after_seconds": 20}`, ExpectedFailure: membership.ErrRemoved,
	})}
	c.waitForSystemVoters(shard.VoterCount)
	c.AddRegion(regions[4])
	added := c.AddNode("added", regions[4], c.Nodes[0].Self.Name)
	c.Boot(added)
	c.waitForSystemVoters(shard.SystemVoterCount)
	c.Kill(added)
	c.waitForSystemVoters(shard.VoterCount)
	c.Boot(added)
	c.waitForSystemVoters(shard.SystemVoterCount)
	leader := c.FindLeader(added.Membership.SystemShards()[0].ShardID())
	added.RemoveNode(leader.Self.Name, func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	})
	c.WaitUntil("the removed node has stopped", time.Minute, func() bool { return leader.Failure != nil })
	c.waitForSystemVoters(shard.VoterCount)
	c.MustRun(added, "SET", "{created}key", "value")
}

func TestSystemVotersNeedFiveLocations(t *testing.T) {
	t.Parallel()
	regions := netemu.DefaultRegions
	c := &testCluster{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{EnablePlanner: true, FindRoundTrip: func(from, to string) time.Duration {
		if slices.Contains(regions[:3], from) && slices.Contains(regions[:3], to) {
			return 2 * time.Millisecond
		}
		return 80 * time.Millisecond
	}})}
	c.RunFor(time.Minute)
	c.waitForSystemVoters(shard.VoterCount)
}
