package services_test

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
)

// A learner's machine loses power together with a voter's, whose disk is replaced.
func TestWaitIsReportedOnlyWhileAReplicaWaits(t *testing.T) {
	f := newLossFixture(t, nil)
	f.RunFor(time.Second)
	f.CutPower(f.learner, f.follower)
	formerID := f.follower.ID()
	f.follower.Engine = memstore.New()
	f.Boot(f.follower)
	f.Boot(f.learner)
	for range 2 {
		f.RunFor(time.Minute)
		if wait := f.learner.Detector.FindWait(nil); len(wait.SilentNodes) != 1 || wait.SilentNodes[0] != formerID {
			t.Fatalf("the learner reports the wait %+v while it holds a replica, expected one for %d", wait, formerID)
		}
	}
	for _, node := range f.Nodes {
		for _, name := range []string{"s", "other"} {
			if id, isFound := node.Host.FindShard(name); isFound {
				node.Host.Purge(id)
			}
		}
	}
	f.RunFor(time.Minute)
	if description := f.learner.Detector.DescribeWait(nil); description != "" {
		t.Errorf("the node without a replica reports that it %s, expected no wait", description)
	}
}

func TestHeldLearnerIsDeletedAfterItsRemoval(t *testing.T) {
	f := newLossFixture(t, nil)
	f.RunFor(time.Second)
	f.CutPower(f.learner, f.follower)
	f.follower.Engine = memstore.New()
	f.Boot(f.follower)
	f.Boot(f.learner)
	f.RunFor(time.Minute)
	if _, exists := f.learner.Host.Inspect(f.id); !exists {
		t.Fatal("the held learner was deleted while it is a member")
	}
	f.removeReader()
	f.WaitUntil("the removed learner is deleted", time.Minute, func() bool {
		_, exists := f.learner.Host.Inspect(f.id)
		return !exists
	})
}

// startClusterWithLearner also returns a fourth node, which is a learner of testShard and has no voter.
func startClusterWithLearner(t *testing.T) (rollbackCluster, *virtualcluster.Node) {
	c := startRollbackCluster(t, 3)
	c.AddRegion("d")
	learner := c.addNode("d0", "a0")
	c.WaitUntil("the new node is ready", 20*time.Second, learner.IsReady)
	c.changeShard(func(id shard.ID) error { return c.leader.Host.AddLearner(id, learner.Self) })
	c.RunFor(3 * time.Second)
	return c, learner
}

// expectLossAdvice checks the wait that node reports during 45 s, which exceeds the lifetime of a wait without a renewal.
func (c rollbackCluster) expectLossAdvice(node *virtualcluster.Node, isAdviceExpected bool) {
	c.t.Helper()
	c.RunFor(10 * time.Second)
	for range 45 {
		wait := node.Stats(false).DiskCheckWait
		hasAdvice := strings.Contains(wait, "accept-loss") || strings.Contains(wait, "sunkv recover")
		if !strings.Contains(wait, "without an answer from") || hasAdvice != isAdviceExpected {
			c.t.Fatalf("%s reports %q, expected a wait with isAdviceExpected=%t", node.Self.Name, wait, isAdviceExpected)
		}
		c.RunFor(time.Second)
	}
}

func TestWaitOfLearnersAdvisesNoAcceptedLoss(t *testing.T) {
	c, learner := startClusterWithLearner(t)
	c.CutPower(learner, c.follower)
	c.restartOn(c.follower, memstore.New())
	c.Boot(learner)
	c.expectLossAdvice(learner, false)
	c.expectValue(recoveryTimeout, c.leader, testShard, "old")
}

func TestWaitOfVoterBesideLearnerAdvisesAcceptedLoss(t *testing.T) {
	c, learner := startClusterWithLearner(t)
	c.executeWithin(recoveryTimeout, learner, "other", "value")
	c.RunFor(time.Second)
	silent := c.follower
	if c.findConfig("other").FindNode(silent.ID()) == nil {
		silent = c.third
	}
	c.CutPower(learner, silent)
	c.Boot(learner)
	c.expectLossAdvice(learner, true)
}

// Only the vote requests of the former leader show that the shard needs the learner.
func TestLearnerThatMissedItsPromotionAdvisesAcceptedLoss(t *testing.T) {
	c, learner := startClusterWithLearner(t)
	c.changeShard(func(id shard.ID) error { return c.leader.Host.SwapVoter(id, learner.ID(), c.third.ID()) })
	c.CutPower(learner)
	c.WaitUntil("the swap has ended", recoveryTimeout, func() bool { return !c.findConfig(testShard).FindNode(c.third.ID()).IsVoter() })
	c.CutPower(c.follower)
	c.Boot(learner)
	c.RunFor(3 * time.Second)
	c.Kill(c.leader)
	c.Boot(c.leader)
	c.expectLossAdvice(learner, true)
}
