package services_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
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

func TestForkCheckFindsGroupOutsideSlotOwners(t *testing.T) {
	c := startCluster(t, 6, 4)
	unnamed := c.acceptLossOfMoves(false, crashNodes)
	c.bootNodes(unnamed...)
	c.expectNoLostValue(3*recoveryTimeout, unnamed)
	c.expectValue(recoveryTimeout, unnamed[0], testShard, "later")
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

func TestHeldForkedReplicaCostsNoNodeID(t *testing.T) {
	c := startCluster(t, 6, 2)
	unnamed := c.acceptLossOfMoves(false, crashNodes)
	expectedIDs := c.listIDs(unnamed...)
	c.bootNodes(unnamed...)
	c.expectNoLostValue(2*recoveryTimeout, unnamed)
	if ids := c.listIDs(unnamed...); !slices.Equal(ids, expectedIDs) {
		t.Fatalf("the intact nodes have the ids %x, expected %x", ids, expectedIDs)
	}
	for _, node := range unnamed {
		if archives := node.Stats(false).Archives; archives.Count != 1 || archives.ShardName != testShard {
			t.Errorf("%s has the archives %+v, expected one of shard %q", node.Self.Name, archives, testShard)
		}
		if retained, found := node.Staging.FindCopy(c.findConfig(testShard).ShardID()); found && !retained.IsRequested {
			t.Errorf("%s retains %+v, expected no copy of the lost history", node.Self.Name, retained)
		}
	}
}

// The surviving history assigns the replica ids of the purged replicas again.
func TestShardMovesToTheNodeOfAForkedReplica(t *testing.T) {
	for index := range 2 {
		t.Run(fmt.Sprint("node ", index), func(t *testing.T) {
			c := startCluster(t, 6, 2)
			unnamed := c.acceptLossOfMoves(false, crashNodes)
			c.bootNodes(unnamed...)
			c.RunFor(2 * recoveryTimeout)
			id, target := c.findConfig(testShard).ShardID(), unnamed[index]
			c.WaitUntil("the learner has the leader's state", recoveryTimeout, func() bool {
				// The leader removes a learner whose replica id has a tombstone. AddLearner fails while target is a member.
				_ = c.FindLeader(id).Host.AddLearner(id, target.Self)
				status, _ := target.Host.Status(id)
				return status.AppliedIndex > 0
			})
			c.expectValue(recoveryTimeout, target, testShard, "later")
		})
	}
}

func TestCrashDuringPurgeStartsNoSecondGroup(t *testing.T) {
	c := startCluster(t, 6, 2)
	unnamed := c.acceptLossOfMoves(false, crashNodes)
	c.SetFilter(isNoReplicaQuery)
	c.bootNodes(unnamed...)
	c.RunFor(recoveryTimeout)
	for _, node := range unnamed {
		node.StallQueue(eventloop.QueueLog, 4*recoveryTimeout)
	}
	c.SetFilter(nil)
	c.RunFor(2 * recoveryTimeout)
	crashNodes(unnamed...)
	c.SetFilter(isNoReplicaQuery)
	c.bootNodes(unnamed...)
	c.expectNoLostValue(3*recoveryTimeout, unnamed)
	c.SetFilter(nil)
	c.expectValue(2*recoveryTimeout, unnamed[0], testShard, "later")
}

func TestForkCheckReportsVotersOfALaterTermEpoch(t *testing.T) {
	c := startCluster(t, 6, 2)
	unnamed, voters, lostName := c.loseMoves(false, crashNodes)
	id, _ := voters[0].Host.FindShard(testShard)
	// The voters elect a leader, which commits nothing.
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if batch := (&replica.Batch{}); packet.Kind == peer.KindBaseMultiraft && virtualcluster.DecodeBatch(packet.Payload, batch) == nil {
			batch.Messages = slices.DeleteFunc(batch.Messages, func(message *replica.Message) bool {
				return message.ShardId == uint64(id) && message.Kind == replica.Kind_KIND_APPEND_RESPONSE && !message.Reject
			})
			packet.Payload = peer.Marshal(batch)
		}
		return true
	})
	if err := c.acceptLoss(voters[1], lostName); err != nil {
		t.Fatal(err)
	}
	c.RunFor(2 * recoveryTimeout)
	c.bootNodes(unnamed...)
	expectNames := func(expected ...string) {
		t.Helper()
		c.RunFor(3 * recoveryTimeout)
		if names := unnamed[0].Lifecycle.BuildReport().ForkCheckNodes; !slices.Equal(names, expected) {
			t.Errorf("the check waits for %q, expected %q", names, expected)
		}
	}
	expectNames(voters[0].Self.Name, voters[1].Self.Name)
	crashNodes(voters[1])
	expectNames(voters[1].Self.Name)
	c.SetFilter(nil)
	c.Boot(voters[1])
	expectNames()
}
