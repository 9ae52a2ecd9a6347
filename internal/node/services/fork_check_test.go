package services_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func isNoReplicaQuery(packet *virtualtime.Packet) bool {
	const kindQuery = peer.KindBaseLifecycle + 2
	return packet.Kind != kindQuery
}

// listRunningVoters returns the running voters in the configuration at the leader of testShard.
func (c *testCluster) listRunningVoters() []*virtualcluster.Node {
	config := c.findConfig(testShard)
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool {
		return !node.IsRunning() || !config.FindNode(node.ID()).IsVoter()
	})
}

func TestInconclusiveForkCheckStartsNoSecondGroup(t *testing.T) {
	for name, bootWithFault := range map[string]func(c *testCluster, unnamed []*virtualcluster.Node){
		"queries time out": func(c *testCluster, unnamed []*virtualcluster.Node) {
			c.SetFilter(isNoReplicaQuery)
			c.bootNodes(unnamed...)
		},
		"voters are silent": func(c *testCluster, unnamed []*virtualcluster.Node) {
			c.partition(c.listRunningVoters()...)
			c.RunFor(recoveryTimeout)
			c.bootNodes(unnamed...)
		},
		"shard has no leader": func(c *testCluster, unnamed []*virtualcluster.Node) {
			c.partition(c.listRunningVoters()[1])
			c.RunFor(recoveryTimeout)
			c.bootNodes(unnamed...)
		},
		"nodes restart": func(c *testCluster, unnamed []*virtualcluster.Node) {
			c.SetFilter(isNoReplicaQuery)
			c.bootNodes(unnamed...)
			c.RunFor(1500 * time.Millisecond)
			crashNodes(unnamed...)
			c.bootNodes(unnamed...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 6, 2)
			unnamed := c.acceptLossOfMoves(false, crashNodes)
			c.RunFor(time.Second)
			bootWithFault(c, unnamed)
			c.expectNoLostValue(3*recoveryTimeout, unnamed)
			c.SetFilter(nil)
			c.UnblockAll()
			c.expectNoLostValue(2*recoveryTimeout, unnamed)
			c.expectValue(recoveryTimeout, unnamed[0], testShard, "later")
		})
	}
}

func TestSecondGroupEndsAfterItsPartition(t *testing.T) {
	c := startCluster(t, 6, 2)
	unnamed := c.acceptLossOfMoves(false, c.partition)
	c.UnblockAll()
	c.RunFor(3 * time.Second)
	c.expectNoLostValue(4*recoveryTimeout, unnamed)
	c.expectValue(recoveryTimeout, unnamed[0], testShard, "later")
	if archives := unnamed[0].Stats(false).Archives; archives.ShardName != testShard {
		t.Errorf("archives = %+v, expected one of shard %q", archives, testShard)
	}
}

// missWaiver moves two voters to the nodes that it returns, which are down while the loss of the third is accepted. No disk is restored.
func (c *testCluster) missWaiver() (moved []*virtualcluster.Node, position int) {
	if err := c.updateSettings(c.Nodes[0], `{"repair_after_seconds": 600, "region_repair_after_seconds": 600}`); err != nil {
		c.t.Fatal(err)
	}
	c.executeWithin(recoveryTimeout, c.Nodes[0], testShard, "old")
	id := c.findConfig(testShard).ShardID()
	leader := c.FindLeader(id)
	position = slices.Index(c.Nodes, leader)
	moved = []*virtualcluster.Node{c.listRegion("b")[1-position], c.listRegion("c")[1-position]}
	c.ReplaceVoter(id, c.listRegion("b")[position], moved[0])
	c.ReplaceVoter(id, c.listRegion("c")[position], moved[1])
	c.RunFor(time.Second)
	crashNodes(moved...)
	issuer := c.listRegion("b")[position]
	c.CutPower(leader, issuer)
	c.Boot(issuer)
	c.RunFor(recoveryTimeout)
	if err := c.acceptLoss(issuer, leader.Self.Name); err != nil {
		c.t.Fatal(err)
	}
	c.RunFor(recoveryTimeout)
	return moved, position
}

func TestForkCheckSkipsOneSilentRegion(t *testing.T) {
	c := startCluster(t, 6, 2)
	moved, _ := c.missWaiver()
	c.Kill(c.listRegion("f")...)
	c.bootNodes(moved...)
	c.expectValue(recoveryTimeout, moved[0], testShard, "old")
}

func TestForkCheckReportsSilentOwnersUntilTheirLossIsAccepted(t *testing.T) {
	c := startCluster(t, 6, 2)
	moved, position := c.missWaiver()
	silent := []*virtualcluster.Node{c.listRegion("e")[position], c.listRegion("f")[position]}
	c.Kill(silent...)
	c.bootNodes(moved...)
	c.RunFor(2 * recoveryTimeout)
	expected := []string{silent[0].Self.Name, silent[1].Self.Name}
	if names := moved[0].Lifecycle.BuildReport().ForkCheckNodes; !slices.Equal(names, expected) {
		t.Fatalf("the check waits for %q, expected %q", names, expected)
	}
	if err := c.acceptLoss(moved[0], expected[0]); err != nil {
		t.Fatal(err)
	}
	c.expectValue(recoveryTimeout, moved[0], testShard, "old")
}
