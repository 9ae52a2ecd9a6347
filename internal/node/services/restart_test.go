package services_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

// recoveryTimeout is how long a shard with two running voters may refuse requests after a routine event.
const recoveryTimeout = 5 * time.Second

func (c *testCluster) stopCleanly(nodes ...*virtualcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		c.expectSuccess(func(done func(error)) { node.Detector.CloseContacts(func() { done(nil) }) })
		node.Crash()
	}
}

func (c *testCluster) bootNodes(nodes ...*virtualcluster.Node) {
	for _, node := range nodes {
		c.Boot(node)
	}
}

func TestProcessRestartsWaitForNoVoter(t *testing.T) {
	runWithRegionCounts(t, func(_ *testing.T, c rollbackCluster) {
		for index := range 2 {
			// One of two witnesses suffices only if it has not restarted too.
			restarted := c.Nodes[1:]
			if len(c.Nodes) == 3 {
				restarted = restarted[index : index+1]
			}
			c.Kill(c.leader)
			c.Kill(restarted...)
			c.bootNodes(restarted...)
			c.executeWithin(recoveryTimeout, c.third, testShard, "new")
		}
	})
}

// The leader's node may have recovered the shard meanwhile, and is then the only witness that knows of the fence.
func TestRestartedWitnessesDoNotVerifyEachOther(t *testing.T) {
	c := startRollbackCluster(t, 3)
	c.stopCleanly(c.follower, c.third)
	c.RunFor(time.Second)
	c.Kill(c.leader)
	c.bootNodes(c.follower, c.third)
	c.expectRefusal(recoveryTimeout)
	c.expectWaitIsReported(c.third, "`sunkv node accept-loss a0`")
	c.Boot(c.leader)
	c.expectValue(recoveryTimeout, c.third, testShard, "old")
}

func TestRestartedWitnessRelaysFence(t *testing.T) {
	c := startRollbackCluster(t, 3)
	c.Kill(c.follower, c.third)
	c.leader.Detector.SetFenceSequence(7)
	c.SetBlocked(c.leader.ID(), c.third.ID(), true)
	c.bootNodes(c.follower, c.third)
	c.WaitUntil("the third node is verified", recoveryTimeout, c.third.Detector.HasStarted)
	if sequence := c.third.Detector.PeerFenceSequence(); sequence != 7 {
		t.Fatalf("the boot was verified with the fence sequence %d, expected 7", sequence)
	}
}

func TestRebootAfterCleanStopWaitsForNoVoter(t *testing.T) {
	for _, regionCount := range []int{4, 5, 6} {
		t.Run(fmt.Sprint(regionCount, " regions"), func(t *testing.T) {
			c := startRollbackCluster(t, regionCount)
			c.stopCleanly(c.leader, c.follower)
			c.Restart(c.follower)
			c.expectValue(recoveryTimeout, c.third, testShard, "old")
		})
	}
}

func TestRollingRebootKeepsShardAvailable(t *testing.T) {
	runWithRegionCounts(t, func(_ *testing.T, c rollbackCluster) {
		for index, node := range c.Nodes {
			c.stopCleanly(node)
			c.executeWithin(recoveryTimeout, c.Nodes[(index+1)%len(c.Nodes)], testShard, "new")
			c.Restart(node)
			c.WaitUntil("the rebooted node is ready", recoveryTimeout, node.IsReady)
		}
	})
}

func TestAbsenceFollowedByCrashOfAnotherNode(t *testing.T) {
	for _, isPause := range []bool{true, false} {
		runWithRegionCounts(t, func(_ *testing.T, c rollbackCluster) {
			c.partition(c.leader)
			if isPause {
				c.leader.Pause()
			}
			c.RunFor(3 * time.Second)
			c.CutPower(c.follower)
			c.UnblockAll()
			if isPause {
				c.leader.Resume()
			}
			c.executeWithin(recoveryTimeout, c.third, testShard, "new")
		})
	}
}

// A node that has rebooted must be able to replace a lost voter with which it has never exchanged a message.
func TestRebootedNodeWaitsForNoUnknownPeer(t *testing.T) {
	c := startRollbackCluster(t, 4)
	c.CutPower(c.follower)
	unknown := c.addNode("d1", "a0")
	c.WaitUntil("the new node is ready", 20*time.Second, unknown.IsReady)
	c.CutPower(unknown)
	c.Boot(c.follower)
	c.WaitUntil("the disk is verified", time.Second, func() bool { return c.follower.Detector.IsDiskVerified(c.listIDs(unknown)) })
}

func TestProcessRestartKeepsWaitOfReboot(t *testing.T) {
	runWithRegionCounts(t, func(_ *testing.T, c rollbackCluster) {
		c.rollBackUndetected()
		c.Kill(c.follower)
		c.Boot(c.follower)
		c.expectRefusal(5 * time.Second)
	})
}

// The first machine's shared memory still matches the copy that was left on it.
func TestCopyLeftOnEarlierMachineIsDetected(t *testing.T) {
	c := startRollbackCluster(t, 6)
	c.Kill(c.follower)
	original := *c.follower
	// The third voter never hears the second machine, and keeps contact open because it is isolated.
	c.partition(c.third)
	c.Restart(c.follower)
	c.RunFor(3 * time.Second)
	if err := c.acceptLoss(c.leader, "c0"); err != nil {
		t.Fatal(err)
	}
	c.executeWithin(10*time.Second, c.leader, testShard, "new")
	c.CutPower(c.leader, c.follower)
	*c.follower = original
	c.UnblockAll()
	c.partition(c.follower, c.third)
	c.Boot(c.follower)
	c.expectRefusal(5 * time.Second)
	c.UnblockAll()
	c.WaitUntil("the copy has a new node id", 5*time.Second, func() bool { return c.follower.ID() != original.ID() })
	c.Boot(c.leader)
	// The third voter was given up, so the shard has no quorum, and the leader's log has the only copy of the write.
	c.Boot(c.leader)
	c.expectRefusal(15 * time.Second)
	id, _ := c.leader.Host.FindShard(testShard)
	hasWrite := false
	err := c.leader.Engine.ScanEntries(uint64(id), 0, math.MaxUint64, func(_ uint64, entry []byte) bool {
		hasWrite = bytes.Contains(entry, []byte("new"))
		return !hasWrite
	})
	if !hasWrite {
		t.Fatalf("the leader's log lacks the value %q: error %v", "new", err)
	}
}

func TestRollbackWithoutRebootWaits(t *testing.T) {
	c := startRollbackCluster(t, 4)
	c.partition(c.leader, c.follower)
	oldDisk := c.follower.Engine.Clone()
	c.executeWithin(time.Second, c.leader, testShard, "new")
	c.Kill(c.leader, c.follower)
	c.RunFor(time.Second)
	c.UnblockAll()
	c.restartOn(c.follower, oldDisk)
	c.expectRefusal(5 * time.Second)
}

// The follower closes contact after it has received an entry, and before it has stored it.
func TestClosedContactSendsNoAcknowledgment(t *testing.T) {
	c := startRollbackCluster(t, 4)
	c.partition(c.leader, c.follower)
	id, _ := c.follower.Host.FindShard(testShard)
	readLastIndex := func() uint64 {
		inspection, _ := c.follower.Host.Inspect(id)
		return inspection.LastIndex
	}
	lastIndex := readLastIndex()
	submitRequest(c.leader, testShard, "new", func(response kv.Response) {
		if response.Err == nil {
			t.Error("a write committed through a closed contact")
		}
	})
	c.WaitUntil("the follower has received the entry", time.Second, func() bool { return readLastIndex() > lastIndex })
	c.follower.Detector.CloseContacts(func() {})
	c.RunFor(virtualcluster.RequestTimeout)
}

// The catalog cannot admit the successor until the rebooted leader has its answer.
func TestSuccessorAtAnotherAddressAnswersForAbandonedID(t *testing.T) {
	c := startRollbackCluster(t, 3)
	oldDisk := c.follower.Engine.Clone()
	c.executeWithin(time.Second, c.leader, testShard, "new")
	c.RunFor(time.Second)
	c.CutPower(c.leader, c.follower)
	c.follower.Description.PeerAddress = "moved"
	c.restartOn(c.follower, oldDisk)
	c.RunFor(3 * time.Second)
	c.Boot(c.leader)
	c.expectValue(recoveryTimeout, c.third, testShard, "new")
}

func TestSuccessorAnswersForEachAbandonedID(t *testing.T) {
	c := startRollbackCluster(t, 3)
	c.CutPower(c.leader)
	for range 2 {
		c.follower.Detector.Abandon(errors.New("the disk is old"))
		c.RunFor(2 * time.Second)
	}
	c.Boot(c.leader)
	c.expectValue(recoveryTimeout, c.third, testShard, "old")
}

// The follower's old disk lists no peer, so its successor announces itself to none. The catalog cannot admit it either.
func TestJoiningSuccessorAnswersPeerThatItsDiskLacks(t *testing.T) {
	c := newTestCluster(t, 1)
	for _, name := range []string{"a0", "b0", "c0"} {
		c.addNode(name, "a0", "b0", "c0")
	}
	leader, follower, third := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	oldID, oldDisk := follower.ID(), follower.Engine.Clone()
	c.initialize(0, 0)
	c.executeWithin(virtualcluster.RequestTimeout, leader, testShard, "new")
	c.RunFor(time.Second)
	c.CutPower(leader, follower)
	c.RunFor(time.Second)
	c.restartOn(follower, oldDisk)
	c.WaitUntil("the follower has a new node id", recoveryTimeout, func() bool { return follower.ID() != oldID })
	c.Boot(leader)
	c.expectValue(recoveryTimeout, third, testShard, "new")
}

func TestSuccessorAnswersForIDThatWasNeverAdmitted(t *testing.T) {
	c := startRollbackCluster(t, 3)
	added := c.addNode("c1", "a0")
	formerIDs := c.listIDs(added)
	c.partition(added)
	added.Detector.Abandon(errors.New("the disk is old"))
	c.WaitUntil("the successor is ready", 20*time.Second, func() bool { return added.IsReady() })
	c.Restart(c.Nodes...)
	c.WaitUntil("the successor has answered", recoveryTimeout, func() bool { return c.leader.Detector.IsDiskVerified(formerIDs) })
}
