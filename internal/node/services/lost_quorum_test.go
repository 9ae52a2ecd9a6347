package services_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// acceptLossOfMoves loses the entries that have moved two voters to the nodes unnamed, which silenceNodes makes silent.
// It accepts the loss of the leader only, and writes the value "later". hearsIssuer lets the unnamed nodes see the lost writes.
func (c *testCluster) acceptLossOfMoves(hearsIssuer bool, silenceNodes func(...*virtualcluster.Node)) (unnamed []*virtualcluster.Node) {
	unnamed, voters, leaderName := c.loseMoves(hearsIssuer, silenceNodes)
	if err := c.acceptLoss(voters[1], leaderName); err != nil {
		c.t.Fatal(err)
	}
	c.executeWithin(2*recoveryTimeout, voters[1], testShard, "later")
	return unnamed
}

// loseMoves is acceptLossOfMoves up to the acceptance. voters holds the rolled-back voter, and then the intact one.
func (c *testCluster) loseMoves(hearsIssuer bool, silenceNodes func(...*virtualcluster.Node)) (unnamed, voters []*virtualcluster.Node, leaderName string) {
	t := c.t
	if err := c.updateSettings(c.Nodes[0], `{"repair_after_seconds": 600, "region_repair_after_seconds": 600}`); err != nil {
		t.Fatal(err)
	}
	c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[0], testShard, "old")
	c.RunFor(time.Second)
	id := c.findConfig(testShard).ShardID()
	leader := c.FindLeader(id)
	position := slices.Index(c.Nodes, leader)
	follower, third := c.listRegion("b")[position], c.listRegion("c")[position]
	unnamed = []*virtualcluster.Node{c.listRegion("b")[position^1], c.listRegion("e")[position^1]}
	if len(c.listRegion("b")) > 2 {
		// The voters that survive are then no owners of the shard's slot.
		c.ReplaceVoter(id, follower, c.listRegion("b")[position^2])
		c.ReplaceVoter(id, third, c.listRegion("c")[position^2])
		follower, third = c.listRegion("b")[position^2], c.listRegion("c")[position^2]
	}
	follower.Liveness.Watch(unnamed[1].ID())
	leader.Liveness.Watch(unnamed[0].ID())
	c.RunFor(2 * time.Second)
	writers := c.listIDs(leader, unnamed[0], unnamed[1])
	if !hearsIssuer {
		writers = writers[:1]
	}
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != third.ID() && (packet.From != follower.ID() || slices.Contains(writers, packet.To))
	})
	c.RunFor(2 * time.Second)
	restoreDisks := snapshotDisks(follower)
	c.executeWithin(recoveryTimeout, leader, testShard, "lost")
	c.ReplaceVoter(id, third, unnamed[1])
	c.ReplaceVoter(id, follower, unnamed[0])
	c.RunFor(time.Second)
	c.CutPower(leader, follower)
	silenceNodes(unnamed...)
	c.RunFor(time.Second)
	c.SetFilter(nil)
	restoreDisks()
	c.Boot(follower)
	c.RunFor(recoveryTimeout)
	return unnamed, []*virtualcluster.Node{follower, third}, leader.Self.Name
}

func TestPartitionedNodesFormNoSecondGroup(t *testing.T) {
	c := startCluster(t, 6, 2)
	unnamed := c.acceptLossOfMoves(true, c.partition)
	knownbug.ExpectFailure(t, "journal/bugs/rollback/unnamed_nodes_serve_after_accepted_loss.md", `read "lost"`, func() error {
		if value, err := c.execute(unnamed[0], testShard, ""); err == nil && value != "later" {
			return fmt.Errorf("a partitioned node read %q, expected %q or an error", value, "later")
		}
		return nil
	})
}

func TestUnnamedNodesFormNoSecondGroup(t *testing.T) { expectNoSecondGroup(t, true, 0) }

func TestNodesThatNeverHeardIssuerFormNoSecondGroup(t *testing.T) {
	for _, changeCount := range []int{0, 10} {
		t.Run(fmt.Sprint(changeCount, " changes"), func(t *testing.T) { expectNoSecondGroup(t, false, changeCount) })
	}
}

// expectNoSecondGroup adds and removes a learner changeCount times before the unnamed nodes return, which reuses their replica ids.
func expectNoSecondGroup(t *testing.T, hearsIssuer bool, changeCount int) {
	c := startCluster(t, 6, 2)
	unnamed := c.acceptLossOfMoves(hearsIssuer, crashNodes)
	id, learner := c.findConfig(testShard).ShardID(), c.Node("d0")
	for range changeCount {
		c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
			return leader.Host.AddLearner(id, learner.Self)
		})
		c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
			return leader.Host.RemoveLearner(id, learner.ID())
		})
	}
	c.bootNodes(unnamed...)
	c.expectNoLostValue(4*recoveryTimeout, unnamed)
	c.expectValue(recoveryTimeout, unnamed[0], testShard, "later")
}

// Unlike Kill, crashNodes keeps the applied configuration, which omits the issuer.
func crashNodes(nodes ...*virtualcluster.Node) {
	for _, node := range nodes {
		node.Crash()
	}
}

func (c *testCluster) expectNoLostValue(duration time.Duration, nodes []*virtualcluster.Node) {
	c.t.Helper()
	for end := c.Now() + duration; c.Now() < end; c.RunFor(200 * time.Millisecond) {
		for _, node := range nodes {
			if value, err := c.execute(node, testShard, ""); err == nil && value != "later" {
				c.t.Fatalf("replicas differ: %s read %q, expected %q", node.Self.Name, value, "later")
			}
		}
	}
}

func TestOrphanWithLostWritesIsArchived(t *testing.T) {
	c := startRollbackCluster(t, 4)
	c.rollBackUndetected()
	if err := c.acceptLoss(c.third, "a0"); err != nil {
		t.Fatal(err)
	}
	c.expectValue(recoveryTimeout, c.third, testShard, "old")
	c.Boot(c.leader)
	c.RunFor(3 * recoveryTimeout)
	if stats := c.leader.Stats(false); stats.OrphanCount != 0 || stats.Archives.Count != 1 || stats.Archives.ShardName != testShard {
		t.Fatalf("the former leader has %d orphans and the archives %+v, expected only one archive of shard %q", stats.OrphanCount, stats.Archives, testShard)
	}
}

func TestRemovedNodeArchivesNothingIfNoWriteWasLost(t *testing.T) {
	c := startRollbackCluster(t, 4)
	if err := c.updateSettings(c.leader, testSettings); err != nil {
		t.Fatal(err)
	}
	c.RunFor(time.Second)
	c.CutPower(c.Nodes...)
	c.bootNodes(c.Nodes[1:]...)
	c.RunFor(3 * time.Second)
	if err := c.acceptLoss(c.third, "a0"); err != nil {
		t.Fatal(err)
	}
	c.waitForHealth(c.leader.ID(), topology.Lost, time.Minute)
	c.expectSuccess(func(done func(error)) { c.third.RemoveNode("a0", done) })
	// The node learns of its removal before it gets the waivers.
	c.SetFilter(func(packet *virtualtime.Packet) bool { return packet.Kind != peer.KindBaseRollback+1 })
	c.After(3*time.Second, func() { c.SetFilter(nil) })
	c.Boot(c.leader)
	c.WaitUntil("the removed node has exited", 30*time.Second, func() bool { return c.leader.Failure != nil })
}
