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

// trio is a cluster with one shard, whose first leader is on a0 and whose other voters are on b0 and c0.
type trio struct {
	*testCluster
	leader, victim, third *virtualcluster.Node
}

const trioShard = "s"

func startTrio(t *testing.T, regionCount int) trio {
	c := startCluster(t, regionCount, 1)
	if err := c.updateSettings(c.Nodes[0], `{"repair_after_seconds": 60, "region_repair_after_seconds": 600}`); err != nil {
		t.Fatal(err)
	}
	c.executeWithin(virtualcluster.RequestTimeout, c.Nodes[0], trioShard, "old")
	c.RunFor(time.Second)
	return trio{testCluster: c, leader: c.Nodes[0], victim: c.Nodes[1], third: c.Nodes[2]}
}

func runTrios(t *testing.T, run func(*testing.T, trio)) {
	for _, regionCount := range []int{3, 4, 6} {
		t.Run(fmt.Sprint(regionCount, " regions"), func(t *testing.T) { run(t, startTrio(t, regionCount)) })
	}
}

// expectWriteSurvives rolls the victim back while the leader, which has the only other copy of the value "new", is
// down. The victim and the third voter are a quorum, and must not use it.
func (c trio) expectWriteSurvives(oldDisk *memstore.Engine) {
	c.t.Helper()
	oldID := c.victim.Self.ID
	c.CutPower(c.leader)
	c.restartOn(c.victim, oldDisk)
	c.UnblockAll()
	for start := c.Now(); c.Now()-start < 20*time.Second; c.RunFor(100 * time.Millisecond) {
		if value, err := c.execute(c.third, trioShard, ""); err == nil {
			c.t.Fatalf("read %q while the last write was only on a node that is down", value)
		}
	}
	c.Boot(c.leader)
	c.expectValue(15*time.Second, c.third, trioShard, "new")
	if c.victim.Self.ID == oldID {
		c.t.Fatal("the victim kept its node id")
	}
}

func TestRollbackWhileThirdVoterIsPartitioned(t *testing.T) {
	runTrios(t, func(_ *testing.T, c trio) {
		c.partition(c.third)
		c.RunFor(3 * time.Second)
		oldDisk := c.victim.Engine.Clone()
		c.RunFor(time.Second)
		c.executeWithin(5*time.Second, c.leader, trioShard, "new")
		c.expectWriteSurvives(oldDisk)
	})
}

func TestRollbackThatOnlyLeaderHasSeen(t *testing.T) {
	runTrios(t, func(_ *testing.T, c trio) {
		c.partition(c.leader, c.victim)
		c.RunFor(3 * time.Second)
		oldDisk := c.victim.Engine.Clone()
		c.RunFor(time.Second)
		c.executeWithin(5*time.Second, c.leader, trioShard, "new")
		c.expectWriteSurvives(oldDisk)
	})
}

// The old disk shows contact with the leader as closed, so the victim will not wait for the leader.
func TestRollbackToDiskOnWhichContactIsClosed(t *testing.T) {
	runTrios(t, func(_ *testing.T, c trio) {
		c.partition(c.leader)
		c.RunFor(5 * time.Second)
		c.partition(c.victim)
		oldDisk := c.victim.Engine.Clone()
		c.UnblockAll()
		c.partition(c.leader, c.victim)
		// No witness can store a later sequence, so contact must not resume.
		for range 4 {
			if _, err := c.execute(c.victim, trioShard, "attempt"); err == nil {
				c.t.Fatal("a write committed that no witness has recorded")
			}
		}
		c.UnblockAll()
		c.RunFor(3 * time.Second)
		c.partition(c.third)
		c.executeWithin(10*time.Second, c.leader, trioShard, "new")
		c.expectWriteSurvives(oldDisk)
	})
}

// Neither other voter can expose this rollback: one is skipped, and the other has seen nothing later.
func TestRollbackThatOnlyWitnessesHaveSeen(t *testing.T) {
	c := startTrio(t, 6)
	c.partition(c.leader)
	c.RunFor(4 * time.Second)
	c.partition(c.third)
	oldDisk, oldID := c.victim.Engine.Clone(), c.victim.Self.ID
	c.UnblockAll()
	c.partition(c.third)
	c.executeWithin(5*time.Second, c.leader, trioShard, "new")
	c.UnblockAll()
	c.restartOn(c.victim, oldDisk)
	c.partition(c.victim, c.third)
	for range 4 {
		if value, err := c.execute(c.third, trioShard, ""); err == nil {
			t.Fatalf("read %q from the two voters that lack the last write", value)
		}
	}
	c.UnblockAll()
	c.waitForHealth(oldID, topology.Lost, 10*time.Second)
	c.expectValue(5*time.Second, c.third, trioShard, "new")
}

func TestRollbackToDiskOfEarlierBoot(t *testing.T) {
	runTrios(t, func(_ *testing.T, c trio) {
		c.CutPower(c.victim)
		oldDisk := c.victim.Engine.Clone()
		c.Boot(c.victim)
		c.RunFor(3 * time.Second)
		c.partition(c.third)
		c.executeWithin(10*time.Second, c.leader, trioShard, "new")
		c.expectWriteSurvives(oldDisk)
	})
}

func TestRestartIsClearedWhileRegionIsDown(t *testing.T) {
	runTrios(t, func(t *testing.T, c trio) {
		id := c.victim.Self.ID
		c.CutPower(c.leader)
		c.RunFor(2 * time.Second)
		for range 3 {
			c.Restart(c.victim)
			start := c.Now()
			if !c.RunUntil(time.Second, func() bool { return c.victim.Guard.IsDiskVerified(c.listIDs(c.leader, c.third)) }) {
				t.Fatalf("not cleared after 1 s; it waits for %x", c.victim.Guard.ListAwaitedNodes())
			}
			t.Logf("cleared after %v", c.Now()-start)
		}
		c.executeWithin(5*time.Second, c.third, trioShard, "new")
		c.Boot(c.leader)
		c.RunFor(3 * time.Second)
		c.CutPower(c.third)
		c.expectValue(5*time.Second, c.leader, trioShard, "new")
		if c.victim.Self.ID != id {
			t.Fatal("a normal restart changed the node id")
		}
	})
}

func TestAllNodesRestartAfterPowerLoss(t *testing.T) {
	runTrios(t, func(t *testing.T, c trio) {
		ids := c.listIDs(c.Nodes...)
		c.executeWithin(time.Second, c.leader, trioShard, "new")
		c.Restart(c.Nodes...)
		t.Logf("ready after %v", c.waitForAll("is ready", 2*time.Second, (*virtualcluster.Node).IsReady))
		c.expectValue(5*time.Second, c.third, trioShard, "new")
		if !slices.Equal(ids, c.listIDs(c.Nodes...)) {
			t.Fatal("a power loss changed a node id")
		}
	})
}

// The restarted node cannot tell this from a rollback that only the missing voter has seen.
func TestVoterThatFailedAtSameTimeIsSkippedAfterRepairTime(t *testing.T) {
	runTrios(t, func(t *testing.T, c trio) {
		c.CutPower(c.leader)
		c.Restart(c.victim)
		c.RunFor(55 * time.Second)
		if c.victim.Guard.IsDiskVerified(c.listIDs(c.leader, c.third)) {
			t.Fatal("a silent voter was skipped before the repair time")
		}
		c.expectValue(12*time.Second, c.third, trioShard, "old")
	})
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
	ids, victim := c.listIDs(c.Nodes...), c.Nodes[c.Rand().IntN(3)]
	runWithFaults(3)
	oldDisk := victim.Engine.CrashClone(0)
	runWithFaults(c.Rand().IntN(3))
	// The last writes reach only the victim and one other node, and the next faults start without that node.
	partner := c.Nodes[(slices.Index(c.Nodes, victim)+1+c.Rand().IntN(2))%len(c.Nodes)]
	repairFaults(c)
	c.partition(victim, partner)
	run(time.Second + c.RandomDuration(5*time.Second))
	repairFaults(c)
	c.partition(partner)
	c.restartOn(victim, oldDisk)
	run(c.RandomDuration(8 * time.Second))
	runWithFaults(3)
	repairFaults(c)
	for _, a := range appenders {
		expected := a.acknowledged
		a.checkValue(c.executeWithin(100*time.Second, c.Nodes[0], a.name, ""), expected)
	}
	for index, node := range c.Nodes {
		if node != victim && node.Self.ID != ids[index] {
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

// replaceThirdUnnoticed swaps a new voter in for the third, while the victim reaches only that new voter. It returns
// a copy of the victim's disk, which does not list it.
func (c trio) replaceThirdUnnoticed() (incoming *virtualcluster.Node, oldDisk *memstore.Engine) {
	incoming = c.Nodes[3]
	c.partition(c.victim)
	c.SetBlocked(c.victim.Self.ID, incoming.Self.ID, false)
	c.SetBlocked(incoming.Self.ID, c.victim.Self.ID, false)
	c.RunFor(3 * time.Second)
	oldDisk = c.victim.Engine.Clone()
	c.changeShard(func(id shard.ID) error { return c.leader.Host.AddLearner(id, incoming.Self) })
	c.changeShard(func(id shard.ID) error { return c.leader.Host.SwapVoter(id, incoming.Self.ID, c.third.Self.ID) })
	c.changeShard(func(id shard.ID) error { return c.leader.Host.RemoveLearner(id, c.third.Self.ID) })
	c.RunFor(time.Second)
	return incoming, oldDisk
}

func (c trio) changeShard(change func(shard.ID) error) {
	c.t.Helper()
	id, _ := c.leader.Host.FindShard(trioShard)
	if !c.RunUntil(10*time.Second, func() bool { return change(id) == nil }) {
		c.t.Fatalf("the leader refuses a change: %v", change(id))
	}
}

func TestRolledBackVoterIgnoresCandidateUntilNewVoterAnswers(t *testing.T) {
	c := startTrio(t, 6)
	incoming, oldDisk := c.replaceThirdUnnoticed()
	c.changeShard(func(id shard.ID) error { return c.leader.Host.TransferLeader(id, incoming.Self.ID) })
	c.RunFor(2 * time.Second)
	c.partition(c.victim, incoming)
	c.executeWithin(10*time.Second, incoming, trioShard, "new")
	c.leader, c.third = incoming, c.leader
	c.expectWriteSurvives(oldDisk)
}

func TestRolledBackVoterIgnoresDeposedLeaderUntilNewVoterAnswers(t *testing.T) {
	c := startTrio(t, 6)
	incoming, oldDisk := c.replaceThirdUnnoticed()
	deposed := c.leader
	deposed.Pause()
	c.partition(c.victim, incoming)
	c.partition(deposed)
	c.executeWithin(10*time.Second, incoming, trioShard, "new")
	c.After(0, deposed.Resume)
	c.leader, c.third = incoming, deposed
	c.expectWriteSurvives(oldDisk)
}

// attestationDelay is how long a node is silent before its peers have attested what they saw of it.
const attestationDelay = 2 * time.Second

func TestRestartIsClearedByVoterThatFailedMeanwhile(t *testing.T) {
	for _, regionCount := range []int{4, 5, 6} {
		t.Run(fmt.Sprint(regionCount, " regions"), func(t *testing.T) {
			c := startTrio(t, regionCount)
			c.CutPower(c.victim)
			c.RunFor(attestationDelay)
			c.executeWithin(time.Second, c.leader, trioShard, "new")
			c.CutPower(c.leader)
			if regionCount > 4 {
				// The attestation must survive a restart of all nodes that relay it.
				c.RunFor(attestationDelay)
				c.Restart(c.Nodes[2:]...)
			}
			c.Boot(c.victim)
			c.expectValue(5*time.Second, c.third, trioShard, "new")
		})
	}
}

func TestRestartIsClearedByVoterBehindCutLink(t *testing.T) {
	c := startTrio(t, 4)
	c.SetBlocked(c.leader.Self.ID, c.victim.Self.ID, true)
	c.Restart(c.victim)
	c.RunFor(attestationDelay)
	c.CutPower(c.leader)
	c.executeWithin(5*time.Second, c.third, trioShard, "new")
}

func TestAttestationExposesRollback(t *testing.T) {
	c := startTrio(t, 6)
	c.partition(c.leader, c.victim)
	c.RunFor(3 * time.Second)
	oldDisk := c.victim.Engine.Clone()
	c.executeWithin(5*time.Second, c.leader, trioShard, "new")
	c.CutPower(c.victim)
	c.UnblockAll()
	c.partition(c.third)
	c.RunFor(2 * attestationDelay)
	c.expectWriteSurvives(oldDisk)
}

// leaveAttestationAtThird isolates the victim, and then the third voter, which keeps the leader's attestation about it.
func (c trio) leaveAttestationAtThird() {
	c.partition(c.victim)
	c.RunFor(3 * time.Second)
	c.partition(c.third)
}

func TestContactResumesOnlyAfterWitnessesHaveStoredRevocation(t *testing.T) {
	c := startTrio(t, 6)
	c.leaveAttestationAtThird()
	oldDisk := c.victim.Engine.Clone()
	c.SetBlocked(c.leader.Self.ID, c.victim.Self.ID, false)
	c.SetBlocked(c.victim.Self.ID, c.leader.Self.ID, false)
	for range 4 {
		if _, err := c.execute(c.leader, trioShard, "new"); err == nil {
			c.expectWriteSurvives(oldDisk)
			t.Fatal("a write committed that no witness of the victim has recorded")
		}
	}
}

func TestRevokedAttestationClearsNoRestart(t *testing.T) {
	c := startTrio(t, 6)
	c.leaveAttestationAtThird()
	c.UnblockAll()
	c.partition(c.third)
	c.executeWithin(10*time.Second, c.leader, trioShard, "old")
	c.partition(c.leader, c.victim)
	c.RunFor(3 * time.Second)
	oldDisk := c.victim.Engine.Clone()
	c.RunFor(time.Second)
	c.executeWithin(5*time.Second, c.leader, trioShard, "new")
	c.expectWriteSurvives(oldDisk)
}

func (c trio) expectWaitIsReported(waiting *virtualcluster.Node, expected string) {
	c.t.Helper()
	c.RunFor(5 * time.Second)
	if wait := waiting.Stats(false).DiskCheckWait; !strings.Contains(wait, expected) {
		c.t.Errorf("%s reports %q, expected %q", waiting.Self.Name, wait, expected)
	}
	if _, err := c.execute(waiting, trioShard, "new"); err == nil || !strings.Contains(err.Error(), expected) {
		c.t.Errorf("a write returned %v, expected %q", err, expected)
	}
}

func TestWaitForVoterIsReported(t *testing.T) {
	c := startTrio(t, 4)
	c.CutPower(c.leader)
	c.Restart(c.victim)
	c.expectWaitIsReported(c.victim, "has restarted, and cannot prove that its data directory is current without an answer from a0")
	if _, err := c.execute(c.third, trioShard, "new"); err == nil || !strings.Contains(err.Error(), "node b0 has restarted") {
		t.Errorf("a write at another node returned %v", err)
	}
	c.Boot(c.leader)
	if c.RunFor(3 * time.Second); c.victim.Stats(false).DiskCheckWait != "" {
		t.Error("the wait is reported after its end")
	}
}

func TestWaitForWitnessIsReported(t *testing.T) {
	c := startTrio(t, 3)
	c.partition(c.victim)
	c.RunFor(3 * time.Second)
	c.CutPower(c.leader)
	c.UnblockAll()
	c.expectWaitIsReported(c.third, "without an answer from a0")
	if wait := c.third.Stats(false).DiskCheckWait; !strings.HasPrefix(wait, "cannot resume contact with node b0") {
		t.Errorf("c0 reports %q", wait)
	}
}
