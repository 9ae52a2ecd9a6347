package services_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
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

// appender appends unique entries to one shard, and checks every read against the acknowledged ones.
type appender struct {
	*testCluster
	name         string
	writeCount   int
	acknowledged []string
}

func (a *appender) step() {
	node := a.Nodes[a.Rand().IntN(len(a.Nodes))]
	if !node.IsRunning() {
		return
	}
	expected := a.acknowledged
	submitRequest(node, a.name, "", func(response kv.Response) {
		if response.Err == nil {
			a.checkValue(string(response.Result), expected)
		}
	})
	a.writeCount++
	entry := fmt.Sprintf("[%d]", a.writeCount)
	submitRequest(node, a.name, entry, func(response kv.Response) {
		if response.Err == nil {
			a.acknowledged = append(a.acknowledged, entry)
		}
	})
}

func (a *appender) checkValue(value string, expected []string) {
	for _, entry := range expected {
		if !strings.Contains(value, entry) {
			a.t.Fatalf("at %v, a read of shard %s lacks the acknowledged entry %s", a.Now(), a.name, entry)
		}
	}
}

func TestRandomFaultsAroundRollback(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newTestCluster(t, seed)
			c.machine = appendMachine{}
			c.initialize(3+c.Rand().IntN(4), 1+c.Rand().IntN(2))
			if err := c.updateSettings(c.Nodes[0], `{"repair_after_seconds": 90, "region_repair_after_seconds": 600}`); err != nil {
				t.Fatal(err)
			}
			runRandomRollback(c)
		})
	}
}

func runRandomRollback(c *testCluster) {
	var appenders []*appender
	for index := range 4 {
		appenders = append(appenders, &appender{testCluster: c, name: fmt.Sprint("s", index)})
		c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[index%len(c.Nodes)], appenders[index].name, "0")
	}
	run := func(duration time.Duration) {
		for end := c.Now() + duration; c.Now() < end; c.RunFor(40 * time.Millisecond) {
			appenders[c.Rand().IntN(len(appenders))].step()
		}
	}
	runWithFaults := func(faultCount int) {
		for range faultCount {
			injectFault(c)
			run(time.Second + c.RandomDuration(3*time.Second))
		}
	}
	ids, restored := c.listIDs(c.Nodes...), c.Nodes[c.Rand().IntN(3)]
	runWithFaults(3)
	oldDisk := restored.Engine.CrashClone(0)
	runWithFaults(c.Rand().IntN(3))
	// The last writes reach only the restored node and one other node, and the next faults start without that node.
	partner := c.Nodes[(slices.Index(c.Nodes, restored)+1+c.Rand().IntN(2))%len(c.Nodes)]
	repairFaults(c)
	c.partition(restored, partner)
	run(time.Second + c.RandomDuration(5*time.Second))
	repairFaults(c)
	c.partition(partner)
	if c.Rand().IntN(2) > 0 {
		c.CutPower(restored)
	}
	c.restartOn(restored, oldDisk)
	run(c.RandomDuration(8 * time.Second))
	runWithFaults(3)
	repairFaults(c)
	for _, a := range appenders {
		expected := a.acknowledged
		a.checkValue(c.executeWithin(100*time.Second, c.Nodes[0], a.name, ""), expected)
	}
	for index, node := range c.Nodes {
		if node != restored && node.Self.ID != ids[index] {
			c.t.Errorf("%s changed its node id without a rollback", node.Self.Name)
		}
	}
}

func repairFaults(c *testCluster) {
	c.UnblockAll()
	for _, node := range c.Nodes {
		if node.IsStopped() && node.Failure == nil {
			c.Boot(node)
		}
	}
}

// injectFault replaces the faults in force by a random partition, a random power loss, both or neither.
func injectFault(c *testCluster) {
	repairFaults(c)
	drawNodes := func(share float64) []*virtualcluster.Node {
		return slices.DeleteFunc(slices.Clone(c.Nodes), func(*virtualcluster.Node) bool { return c.Rand().Float64() > share })
	}
	if c.Rand().IntN(3) > 0 {
		c.partition(drawNodes(0.35)...)
	}
	if c.Rand().IntN(2) > 0 {
		c.CutPower(drawNodes(0.25)...)
	}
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

func (c rollbackCluster) expectWaitIsReported(waiting *virtualcluster.Node, expected string) {
	c.t.Helper()
	c.RunFor(5 * time.Second)
	if wait := waiting.Stats(false).DiskCheckWait; !strings.Contains(wait, expected) {
		c.t.Errorf("%s reports %q, expected %q", waiting.Self.Name, wait, expected)
	}
	if _, err := c.execute(waiting, testShard, "new"); err == nil || !strings.Contains(err.Error(), expected) {
		c.t.Errorf("a write returned %v, expected %q", err, expected)
	}
}

func TestWaitForVoterIsReported(t *testing.T) {
	c := startRollbackCluster(t, 4)
	c.CutPower(c.leader)
	c.Restart(c.follower)
	c.expectWaitIsReported(c.follower, "has restarted, and cannot prove that its data directory is current without an answer from a0")
	if _, err := c.execute(c.third, testShard, "new"); err == nil || !strings.Contains(err.Error(), "node b0 has restarted") {
		t.Errorf("a write at another node returned %v", err)
	}
	c.Boot(c.leader)
	c.RunFor(3 * time.Second)
	if c.follower.Stats(false).DiskCheckWait != "" {
		t.Error("the wait is reported after its end")
	}
}

func TestWaitForWitnessIsReported(t *testing.T) {
	c := startRollbackCluster(t, 3)
	c.CutPower(c.leader)
	c.RunFor(3 * time.Second)
	c.Restart(c.follower)
	c.expectWaitIsReported(c.follower, "`sunkv node accept-loss a0`")
}

func TestWaitToOpenContactIsReported(t *testing.T) {
	c := startRollbackCluster(t, 4)
	c.partition(c.follower)
	c.RunFor(3 * time.Second)
	c.CutPower(c.leader, c.Nodes[3])
	c.UnblockAll()
	c.expectWaitIsReported(c.third, "cannot resume contact with node")
	if err := c.acceptLoss(c.third, "a0", "d0"); err != nil {
		t.Fatal(err)
	}
	c.executeWithin(recoveryTimeout, c.third, testShard, "new")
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
