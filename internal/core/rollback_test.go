package core

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/storage"
)

// trio is a cluster with one shard, whose first leader is on a0 and whose other voters are on b0 and c0.
type trio struct {
	*testCluster
	leader, victim, third *testNode
}

const trioShard = "s"

func runTrios(t *testing.T, run func(*testing.T, trio)) {
	for _, regionCount := range []int{3, 4, 6} {
		t.Run(fmt.Sprint(regionCount, " regions"), func(t *testing.T) {
			c := startCluster(t, regionCount, 1)
			if err := c.updateSettings(c.nodes[0], `{"repair_after_seconds": 60, "region_repair_after_seconds": 600}`); err != nil {
				t.Fatal(err)
			}
			c.executeWithin(requestTimeout, c.nodes[0], trioShard, "old")
			c.RunFor(time.Second)
			run(t, trio{testCluster: c, leader: c.nodes[0], victim: c.nodes[1], third: c.nodes[2]})
		})
	}
}

// expectWriteSurvives rolls the victim back while the leader, which has the only other copy of the value "new", is
// down. The victim and the third voter are a quorum, and must not use it.
func (c trio) expectWriteSurvives(oldDisk *storage.MemoryEngine) {
	c.t.Helper()
	oldID := c.victim.self.ID
	c.cutPower(c.leader)
	c.restartOn(c.victim, oldDisk)
	c.UnblockAll()
	for start := c.Now(); c.Now()-start < 20*time.Second; c.RunFor(100 * time.Millisecond) {
		if value, err := c.execute(c.third, trioShard, ""); err == nil {
			c.t.Fatalf("read %q while the last write was only on a node that is down", value)
		}
	}
	c.start(c.leader)
	c.expectValue(15*time.Second, c.third, trioShard, "new")
	if c.victim.self.ID == oldID {
		c.t.Fatal("the victim kept its node id")
	}
}

func TestRollbackWhileThirdVoterIsPartitioned(t *testing.T) {
	runTrios(t, func(_ *testing.T, c trio) {
		c.partition(c.third)
		c.RunFor(3 * time.Second)
		oldDisk := c.victim.engine.Clone()
		c.RunFor(time.Second)
		c.executeWithin(5*time.Second, c.leader, trioShard, "new")
		c.expectWriteSurvives(oldDisk)
	})
}

func TestRollbackThatOnlyLeaderHasSeen(t *testing.T) {
	runTrios(t, func(_ *testing.T, c trio) {
		c.partition(c.leader, c.victim)
		c.RunFor(3 * time.Second)
		oldDisk := c.victim.engine.Clone()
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
		oldDisk := c.victim.engine.Clone()
		c.UnblockAll()
		c.partition(c.leader, c.victim)
		// No witness can store a later sequence, so contact must not resume.
		for range 4 {
			if _, err := c.execute(c.victim, trioShard, "new"); err == nil {
				c.t.Fatal("a write committed that no witness could testify to")
			}
		}
		c.UnblockAll()
		c.RunFor(3 * time.Second)
		c.partition(c.third)
		c.executeWithin(10*time.Second, c.leader, trioShard, "new")
		c.expectWriteSurvives(oldDisk)
	})
}

func TestRollbackToDiskOfEarlierBoot(t *testing.T) {
	runTrios(t, func(_ *testing.T, c trio) {
		c.cutPower(c.victim)
		oldDisk := c.victim.engine.Clone()
		c.start(c.victim)
		c.RunFor(3 * time.Second)
		c.partition(c.third)
		c.executeWithin(10*time.Second, c.leader, trioShard, "new")
		c.expectWriteSurvives(oldDisk)
	})
}

func TestRestartIsClearedWhileRegionIsDown(t *testing.T) {
	runTrios(t, func(t *testing.T, c trio) {
		id := c.victim.self.ID
		c.cutPower(c.leader)
		c.RunFor(2 * time.Second)
		for range 3 {
			c.restart(c.victim)
			start := c.Now()
			if !c.RunUntil(time.Second, func() bool { return c.victim.Guard.IsCleared(c.listIDs(c.leader, c.third)) }) {
				t.Fatalf("not cleared after 1 s; it waits for %x", c.victim.Guard.ListAwaitedNodes())
			}
			t.Logf("cleared after %v", c.Now()-start)
		}
		c.executeWithin(5*time.Second, c.third, trioShard, "new")
		c.start(c.leader)
		c.RunFor(3 * time.Second)
		c.cutPower(c.third)
		c.expectValue(5*time.Second, c.leader, trioShard, "new")
		if c.victim.self.ID != id {
			t.Fatal("a normal restart changed the node id")
		}
	})
}

func TestAllNodesRestartAfterPowerLoss(t *testing.T) {
	runTrios(t, func(t *testing.T, c trio) {
		ids := c.listIDs(c.nodes...)
		c.executeWithin(time.Second, c.leader, trioShard, "new")
		c.restart(c.nodes...)
		t.Logf("ready after %v", c.waitForAll("is ready", 2*time.Second, (*testNode).IsReady))
		c.expectValue(5*time.Second, c.third, trioShard, "new")
		if !slices.Equal(ids, c.listIDs(c.nodes...)) {
			t.Fatal("a power loss changed a node id")
		}
	})
}

// The restarted node cannot tell this from a rollback that only the missing voter has seen.
func TestVoterThatFailedAtSameTimeIsSkippedAfterRepairTime(t *testing.T) {
	runTrios(t, func(t *testing.T, c trio) {
		c.cutPower(c.leader)
		c.restart(c.victim)
		c.RunFor(55 * time.Second)
		if c.victim.Guard.IsCleared(c.listIDs(c.leader, c.third)) {
			t.Fatal("a silent voter was skipped before the repair time")
		}
		c.expectValue(12*time.Second, c.third, trioShard, "old")
	})
}

// counter writes increasing numbers to one shard, and checks every read against the acknowledged ones.
type counter struct {
	*testCluster
	name                      string
	lastWritten, acknowledged int
}

func (c *counter) step() {
	node := c.nodes[c.Rand().IntN(len(c.nodes))]
	if !node.loop.IsRunning() {
		return
	}
	minimum := c.acknowledged
	node.submit(c.name, "", func(response kv.Response) {
		if value, _ := strconv.Atoi(string(response.Result)); response.Err == nil && value < minimum {
			c.t.Errorf("at %v, %s read %d from shard %s after %d was acknowledged", c.Now(), node.self.Name, value, c.name, minimum)
		}
	})
	c.lastWritten++
	value := c.lastWritten
	node.submit(c.name, strconv.Itoa(value), func(response kv.Response) {
		if response.Err == nil {
			c.acknowledged = max(c.acknowledged, value)
		}
	})
}

func TestRandomFaultsAroundRollback(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newTestCluster(t, seed)
			c.machine = maximumMachine{}
			c.initialize(3+c.Rand().IntN(4), 1+c.Rand().IntN(2))
			if err := c.updateSettings(c.nodes[0], `{"repair_after_seconds": 90, "region_repair_after_seconds": 600}`); err != nil {
				t.Fatal(err)
			}
			runRandomRollback(c)
		})
	}
}

func runRandomRollback(c *testCluster) {
	var counters []*counter
	for index := range 4 {
		counters = append(counters, &counter{testCluster: c, name: fmt.Sprint("s", index)})
		c.executeWithin(requestTimeout, c.nodes[index%len(c.nodes)], counters[index].name, "0")
	}
	runWithFaults := func(faultCount int) {
		for range faultCount {
			injectFault(c)
			for end := c.Now() + time.Second + c.RandomDuration(3*time.Second); c.Now() < end; c.RunFor(40 * time.Millisecond) {
				counters[c.Rand().IntN(len(counters))].step()
			}
		}
	}
	ids, victim := c.listIDs(c.nodes...), c.nodes[c.Rand().IntN(3)]
	runWithFaults(3)
	oldDisk := victim.engine.CrashClone(0)
	runWithFaults(1 + c.Rand().IntN(3))
	injectFault(c)
	c.restartOn(victim, oldDisk)
	runWithFaults(4)
	repairFaults(c)
	for _, counter := range counters {
		minimum := counter.acknowledged
		if value, _ := strconv.Atoi(c.executeWithin(100*time.Second, c.nodes[0], counter.name, "")); value < minimum {
			c.t.Errorf("shard %s ends at %d after %d was acknowledged", counter.name, value, minimum)
		}
	}
	for index, node := range c.nodes {
		if node != victim && node.self.ID != ids[index] {
			c.t.Errorf("%s changed its node id without a rollback", node.self.Name)
		}
	}
}

func repairFaults(c *testCluster) {
	c.UnblockAll()
	for _, node := range c.nodes {
		if node.loop.IsStopped() && node.failure == nil {
			c.start(node)
		}
	}
}

// injectFault replaces the faults in force by a random partition, a random power loss, both or neither.
func injectFault(c *testCluster) {
	repairFaults(c)
	drawNodes := func(share float64) []*testNode {
		return slices.DeleteFunc(slices.Clone(c.nodes), func(*testNode) bool { return c.Rand().Float64() > share })
	}
	if c.Rand().IntN(3) > 0 {
		c.partition(drawNodes(0.35)...)
	}
	if c.Rand().IntN(2) > 0 {
		c.cutPower(drawNodes(0.25)...)
	}
}
