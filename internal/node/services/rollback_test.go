package services_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// rollbackCluster is a cluster with one shard, whose first leader is on a0 and whose other voters are on b0 and c0.
type rollbackCluster struct {
	*testCluster
	leader, follower, third *virtualcluster.Node
}

const testShard = "s"

func startRollbackCluster(t *testing.T, regionCount int) rollbackCluster {
	c := startCluster(t, regionCount, 1)
	if err := c.updateSettings(c.Nodes[0], `{"repair_after_seconds": 60, "region_repair_after_seconds": 600}`); err != nil {
		t.Fatal(err)
	}
	c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[0], testShard, "old")
	c.RunFor(time.Second)
	return rollbackCluster{testCluster: c, leader: c.Nodes[0], follower: c.Nodes[1], third: c.Nodes[2]}
}

func runWithRegionCounts(t *testing.T, run func(*testing.T, rollbackCluster)) {
	for _, regionCount := range []int{3, 4, 6} {
		t.Run(fmt.Sprint(regionCount, " regions"), func(t *testing.T) { run(t, startRollbackCluster(t, regionCount)) })
	}
}

func (c rollbackCluster) expectRefusal(duration time.Duration) {
	c.t.Helper()
	for start := c.Now(); c.Now()-start < duration; c.RunFor(100 * time.Millisecond) {
		if value, err := c.execute(c.third, testShard, ""); err == nil {
			c.t.Fatalf("read %q while a rollback could not be ruled out", value)
		}
	}
}

// expectWriteSurvives rolls the follower back while the leader, which has the only other copy of the value "new", is
// down. The follower and the third voter are a quorum, and must not use it.
func (c rollbackCluster) expectWriteSurvives(oldDisk *memstore.Engine) {
	c.t.Helper()
	oldID := c.follower.Self.ID
	c.CutPower(c.leader, c.follower)
	c.restartOn(c.follower, oldDisk)
	c.UnblockAll()
	c.expectRefusal(20 * time.Second)
	c.Boot(c.leader)
	c.expectValue(15*time.Second, c.third, testShard, "new")
	if c.follower.Self.ID == oldID {
		c.t.Fatal("the follower kept its node id")
	}
}

func TestRollbackWhileThirdVoterIsPartitioned(t *testing.T) {
	runWithRegionCounts(t, func(_ *testing.T, c rollbackCluster) {
		c.partition(c.third)
		c.RunFor(3 * time.Second)
		oldDisk := c.follower.Engine.Clone()
		c.RunFor(time.Second)
		c.executeWithin(5*time.Second, c.leader, testShard, "new")
		c.expectWriteSurvives(oldDisk)
	})
}

func TestRollbackThatOnlyLeaderHasSeen(t *testing.T) {
	runWithRegionCounts(t, func(_ *testing.T, c rollbackCluster) {
		c.partition(c.leader, c.follower)
		c.RunFor(3 * time.Second)
		oldDisk := c.follower.Engine.Clone()
		c.RunFor(time.Second)
		c.executeWithin(5*time.Second, c.leader, testShard, "new")
		c.expectWriteSurvives(oldDisk)
	})
}

// Both voters lose power at the moment of the commit, at different times between two beacons.
func TestRollbackOfOneWrite(t *testing.T) {
	for offset := time.Duration(0); offset < 250*time.Millisecond; offset += 80 * time.Millisecond {
		for _, isLeaderRestored := range []bool{false, true} {
			c := startRollbackCluster(t, 4)
			c.RunFor(offset)
			c.partition(c.leader, c.follower)
			restored := c.follower
			if isLeaderRestored {
				restored = c.leader
			}
			oldDisk := restored.Engine.Clone()
			c.executeWithin(time.Second, c.leader, testShard, "new")
			c.CutPower(c.leader, c.follower)
			c.RunFor(time.Second)
			c.UnblockAll()
			restored.Engine = oldDisk
			c.bootNodes(c.leader, c.follower)
			// The intact voter answers the check, and fails again before any election.
			c.RunFor(time.Second)
			if isLeaderRestored {
				c.leader = c.follower
			}
			c.CutPower(c.leader)
			c.expectRefusal(5 * time.Second)
			c.Boot(c.leader)
			c.expectValue(15*time.Second, c.third, testShard, "new")
		}
	}
}

// The candidate loses power at the moment of its election, and its voter boots on a disk that lacks the vote.
func TestRollbackOfOneVote(t *testing.T) {
	for offset := time.Duration(0); offset < 250*time.Millisecond; offset += 80 * time.Millisecond {
		c := startRollbackCluster(t, 3)
		c.RunFor(offset)
		id, _ := c.leader.Host.FindShard(testShard)
		getTerm := func(node *virtualcluster.Node) uint64 {
			status, _ := node.Host.Status(id)
			return status.Term
		}
		candidate, voter := c.follower, c.third
		c.CutPower(c.leader)
		c.WaitUntil("a voter campaigns", 10*time.Second, func() bool { return getTerm(candidate) != getTerm(voter) })
		if getTerm(voter) > getTerm(candidate) {
			candidate, voter = voter, candidate
		}
		oldID, oldDisk := voter.Self.ID, voter.Engine.Clone()
		c.WaitUntil("the candidate leads", time.Second, func() bool {
			status, _ := candidate.Host.Status(id)
			return status.IsLeader
		})
		c.CutPower(candidate, voter)
		c.RunFor(time.Second)
		voter.Engine = oldDisk
		c.bootNodes(c.leader, candidate, voter)
		c.expectValue(15*time.Second, candidate, testShard, "old")
		c.WaitUntil("the restored voter takes a new node id", 15*time.Second, func() bool { return voter.Self.ID != oldID })
	}
}

// The old disk shows contact with the leader as closed, so the follower will not wait for the leader.
func TestRollbackToDiskOnWhichContactIsClosed(t *testing.T) {
	runWithRegionCounts(t, func(_ *testing.T, c rollbackCluster) {
		c.partition(c.leader)
		c.RunFor(5 * time.Second)
		c.partition(c.follower)
		oldDisk := c.follower.Engine.Clone()
		c.UnblockAll()
		c.partition(c.leader, c.follower)
		// Contact must not open, except in three regions, where the leader is half of the witnesses.
		for range 4 {
			if _, err := c.execute(c.follower, testShard, "attempt"); err == nil && len(c.Nodes) > 3 {
				c.t.Fatal("a write committed that no witness has recorded")
			}
		}
		c.UnblockAll()
		c.RunFor(3 * time.Second)
		c.partition(c.third)
		c.executeWithin(10*time.Second, c.leader, testShard, "new")
		c.expectWriteSurvives(oldDisk)
	})
}

// Neither other voter can expose this rollback: one is skipped, and the other has seen nothing later.
func TestRollbackThatOnlyWitnessesHaveSeen(t *testing.T) {
	c := startRollbackCluster(t, 6)
	c.partition(c.leader)
	c.RunFor(4 * time.Second)
	c.partition(c.third)
	oldDisk, oldID := c.follower.Engine.Clone(), c.follower.Self.ID
	c.UnblockAll()
	c.partition(c.third)
	c.executeWithin(5*time.Second, c.leader, testShard, "new")
	c.UnblockAll()
	c.CutPower(c.follower)
	c.restartOn(c.follower, oldDisk)
	c.partition(c.follower, c.third)
	for range 4 {
		if value, err := c.execute(c.third, testShard, ""); err == nil {
			t.Fatalf("read %q from the two voters that lack the last write", value)
		}
	}
	c.UnblockAll()
	c.waitForHealth(oldID, topology.Lost, 10*time.Second)
	c.expectValue(5*time.Second, c.third, testShard, "new")
}

func TestRollbackToDiskOfEarlierBoot(t *testing.T) {
	runWithRegionCounts(t, func(_ *testing.T, c rollbackCluster) {
		c.CutPower(c.follower)
		oldDisk := c.follower.Engine.Clone()
		c.Boot(c.follower)
		c.RunFor(3 * time.Second)
		c.partition(c.third)
		c.executeWithin(10*time.Second, c.leader, testShard, "new")
		c.expectWriteSurvives(oldDisk)
	})
}

func TestRestartIsClearedWhileRegionIsDown(t *testing.T) {
	runWithRegionCounts(t, func(t *testing.T, c rollbackCluster) {
		id := c.follower.Self.ID
		c.CutPower(c.leader)
		c.RunFor(2 * time.Second)
		for range 3 {
			// In three regions, only a restart of the process is verified by one witness.
			c.Kill(c.follower)
			if len(c.Nodes) > 3 {
				c.CutPower(c.follower)
			}
			c.Boot(c.follower)
			start := c.Now()
			if !c.RunUntil(time.Second, func() bool { return c.follower.Detector.IsDiskVerified(c.listIDs(c.leader, c.third)) }) {
				t.Fatalf("not verified after 1 s; it waits for %x", c.follower.Detector.ListAwaitedNodes())
			}
			t.Logf("verified after %v", c.Now()-start)
		}
		c.executeWithin(5*time.Second, c.third, testShard, "new")
		c.Boot(c.leader)
		c.RunFor(3 * time.Second)
		c.CutPower(c.third)
		c.expectValue(5*time.Second, c.leader, testShard, "new")
		if c.follower.Self.ID != id {
			t.Fatal("a normal restart changed the node id")
		}
	})
}

func TestAllNodesRestartAfterPowerLoss(t *testing.T) {
	runWithRegionCounts(t, func(t *testing.T, c rollbackCluster) {
		ids := c.listIDs(c.Nodes...)
		c.executeWithin(time.Second, c.leader, testShard, "new")
		c.Restart(c.Nodes...)
		t.Logf("ready after %v", c.waitForAll("is ready", 2*time.Second, (*virtualcluster.Node).IsReady))
		c.expectValue(5*time.Second, c.third, testShard, "new")
		if !slices.Equal(ids, c.listIDs(c.Nodes...)) {
			t.Fatal("a power loss changed a node id")
		}
	})
}

func TestNoTimeoutEndsWaitForSilentVoter(t *testing.T) {
	runWithRegionCounts(t, func(t *testing.T, c rollbackCluster) {
		if err := c.updateSettings(c.leader, testSettings); err != nil {
			t.Fatal(err)
		}
		c.rollBackUndetected()
		c.expectRefusal(70 * time.Second)
		c.Boot(c.leader)
		c.expectValue(15*time.Second, c.third, testShard, "new")
	})
}

// In three regions, contact opens with the leader as the only witness, so a reboot must ask both witnesses.
func TestRollbackThatOnlyOneOfTwoWitnessesHasSeen(t *testing.T) {
	c := startRollbackCluster(t, 3)
	c.partition(c.leader)
	c.RunFor(4 * time.Second)
	c.partition(c.third)
	oldDisk := c.follower.Engine.Clone()
	c.UnblockAll()
	c.partition(c.third)
	c.executeWithin(10*time.Second, c.leader, testShard, "new")
	c.expectWriteSurvives(oldDisk)
}

// replaceThirdUnnoticed swaps a new voter in for the third, while the follower reaches only that new voter. It returns
// a copy of the follower's disk, which does not list it.
func (c rollbackCluster) replaceThirdUnnoticed() (incoming *virtualcluster.Node, oldDisk *memstore.Engine) {
	incoming = c.Nodes[3]
	c.partition(c.follower)
	c.SetBlocked(c.follower.Self.ID, incoming.Self.ID, false)
	c.SetBlocked(incoming.Self.ID, c.follower.Self.ID, false)
	c.RunFor(3 * time.Second)
	oldDisk = c.follower.Engine.Clone()
	c.changeShard(func(id shard.ID) error { return c.leader.Host.AddLearner(id, incoming.Self) })
	c.changeShard(func(id shard.ID) error { return c.leader.Host.SwapVoter(id, incoming.Self.ID, c.third.Self.ID) })
	c.changeShard(func(id shard.ID) error { return c.leader.Host.RemoveLearner(id, c.third.Self.ID) })
	c.RunFor(time.Second)
	return incoming, oldDisk
}

func (c rollbackCluster) changeShard(change func(shard.ID) error) {
	c.t.Helper()
	id, _ := c.leader.Host.FindShard(testShard)
	if !c.RunUntil(10*time.Second, func() bool { return change(id) == nil }) {
		c.t.Fatalf("the leader refuses a change: %v", change(id))
	}
}

func TestRolledBackVoterIgnoresCandidateUntilNewVoterAnswers(t *testing.T) {
	c := startRollbackCluster(t, 6)
	incoming, oldDisk := c.replaceThirdUnnoticed()
	c.changeShard(func(id shard.ID) error { return c.leader.Host.TransferLeader(id, incoming.Self.ID) })
	c.RunFor(2 * time.Second)
	c.partition(c.follower, incoming)
	c.executeWithin(10*time.Second, incoming, testShard, "new")
	c.leader, c.third = incoming, c.leader
	c.expectWriteSurvives(oldDisk)
}

func TestRolledBackVoterIgnoresDeposedLeaderUntilNewVoterAnswers(t *testing.T) {
	c := startRollbackCluster(t, 6)
	incoming, oldDisk := c.replaceThirdUnnoticed()
	deposed := c.leader
	deposed.Pause()
	c.partition(c.follower, incoming)
	c.partition(deposed)
	c.executeWithin(10*time.Second, incoming, testShard, "new")
	c.After(0, deposed.Resume)
	c.leader, c.third = incoming, deposed
	c.expectWriteSurvives(oldDisk)
}

// An operator starts a node on a snapshot, which abandons its id, and then returns to the intact disk.
func TestWitnessCountsAgainAfterARevertedRestore(t *testing.T) {
	c := startRollbackCluster(t, 4)
	snapshot := c.follower.Engine.Clone()
	c.RunFor(2 * time.Second)
	for _, disk := range []*memstore.Engine{snapshot, c.follower.Engine} {
		c.CutPower(c.follower)
		c.restartOn(c.follower, disk)
		c.RunFor(10 * time.Second)
	}
	c.CutPower(c.Nodes[3])
	c.RunFor(3 * time.Second)
	c.addNode("c1", "a0")
	c.RunFor(15 * time.Second)
	for _, node := range c.Nodes[:3] {
		if wait := node.Detector.DescribeWait(nil); wait != "" {
			t.Errorf("with two of three witnesses running, %s %s", node.Self.Name, wait)
		}
	}
}
