package services_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// attestationDelay is how long a node is silent before its peers have attested what they saw of it.
const attestationDelay = 2 * time.Second

func TestRestartIsClearedByVoterThatFailedMeanwhile(t *testing.T) {
	for _, regionCount := range []int{4, 5, 6} {
		t.Run(fmt.Sprint(regionCount, " regions"), func(t *testing.T) {
			c := startRollbackCluster(t, regionCount)
			c.CutPower(c.follower)
			c.RunFor(attestationDelay)
			c.executeWithin(time.Second, c.leader, testShard, "new")
			c.CutPower(c.leader)
			if regionCount > 4 {
				// The attestation must survive a restart of all nodes that relay it.
				c.RunFor(attestationDelay)
				c.Kill(c.Nodes[2:]...)
				c.bootNodes(c.Nodes[2:]...)
			}
			c.Boot(c.follower)
			c.expectValue(5*time.Second, c.third, testShard, "new")
		})
	}
}

// The leader's attestations about most other nodes have spent the burst of its list when it attests the follower.
func TestRestartIsClearedByVoterThatAttestedManyNodes(t *testing.T) {
	c := startCluster(t, 6, 4)
	c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[0], testShard, "old")
	config := c.findConfig(testShard)
	leader := c.FindLeader(config.ShardID())
	voters := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool { return node == leader || config.FindNode(node.ID()) == nil })
	follower, third := voters[0], voters[1]
	neededNodes := slices.Concat(voters, c.listWitnesses(leader), c.listWitnesses(follower), c.listWitnesses(third), c.listClusterShardVoters())
	otherNodes := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *virtualcluster.Node) bool { return node == leader || slices.Contains(neededNodes, node) })
	for _, node := range otherNodes {
		c.Change(config.ShardID(), func(*virtualcluster.Node, *shard.Config) error {
			return leader.Host.AddLearner(config.ShardID(), node.Self)
		})
		c.RunFor(time.Second)
		c.Change(config.ShardID(), func(*virtualcluster.Node, *shard.Config) error {
			return leader.Host.RemoveLearner(config.ShardID(), node.ID())
		})
	}
	for _, node := range otherNodes {
		c.CutPower(node)
		c.RunFor(200 * time.Millisecond)
	}
	c.CutPower(follower)
	c.RunFor(attestationDelay)
	c.CutPower(leader)
	c.Boot(follower)
	c.expectValue(5*time.Second, third, testShard, "old")
}

func TestRestartIsClearedByVoterBehindCutLink(t *testing.T) {
	c := startRollbackCluster(t, 4)
	c.SetBlocked(c.leader.Self.ID, c.follower.Self.ID, true)
	c.Restart(c.follower)
	c.RunFor(attestationDelay)
	c.CutPower(c.leader)
	c.executeWithin(5*time.Second, c.third, testShard, "new")
}

func TestAttestationExposesRollback(t *testing.T) {
	c := startRollbackCluster(t, 6)
	c.partition(c.leader, c.follower)
	c.RunFor(3 * time.Second)
	oldDisk := c.follower.Engine.Clone()
	c.executeWithin(5*time.Second, c.leader, testShard, "new")
	c.CutPower(c.follower)
	c.UnblockAll()
	c.partition(c.third)
	c.RunFor(2 * attestationDelay)
	c.expectWriteSurvives(oldDisk)
}

// leaveAttestationAtThird isolates the follower, and then the third voter, which keeps the leader's attestation about it.
func (c rollbackCluster) leaveAttestationAtThird() {
	c.partition(c.follower)
	c.RunFor(3 * time.Second)
	c.partition(c.third)
}

func TestContactResumesOnlyAfterWitnessesHaveStoredRevocation(t *testing.T) {
	c := startRollbackCluster(t, 6)
	c.leaveAttestationAtThird()
	oldDisk := c.follower.Engine.Clone()
	c.SetBlocked(c.leader.Self.ID, c.follower.Self.ID, false)
	c.SetBlocked(c.follower.Self.ID, c.leader.Self.ID, false)
	for range 4 {
		if _, err := c.execute(c.leader, testShard, "new"); err == nil {
			c.expectWriteSurvives(oldDisk)
			t.Fatal("a write committed that no witness of the follower has recorded")
		}
	}
}

func TestRevokedAttestationClearsNoRestart(t *testing.T) {
	c := startRollbackCluster(t, 6)
	c.leaveAttestationAtThird()
	c.UnblockAll()
	c.partition(c.third)
	c.executeWithin(10*time.Second, c.leader, testShard, "old")
	c.partition(c.leader, c.follower)
	c.RunFor(3 * time.Second)
	oldDisk := c.follower.Engine.Clone()
	c.RunFor(time.Second)
	c.executeWithin(5*time.Second, c.leader, testShard, "new")
	c.expectWriteSurvives(oldDisk)
}
