package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/placement/planner"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// findSubstitute returns the node of region that serves acme while its owner is silent.
func (f *fixture) findSubstitute(region string) *virtualcluster.Node {
	clusterView := f.Node("mumbai").Topology
	substitute, _ := clusterView.Node(clusterView.SlotSubstitute(region, topology.ComputeSlot("acme")))
	return f.Node(substitute.Name)
}

// startClient sends nine reads and one write of acme a second, to the first of nodes that serves.
func (f *fixture) startClient(nodes ...*virtualcluster.Node) {
	requestCount := 0
	f.repeat(100*time.Millisecond, func() bool {
		words := []string{"GET", "{acme}seed"}
		if requestCount++; requestCount%10 == 0 {
			words = []string{"INCR", "{acme}counter"}
		}
		if index := slices.IndexFunc(nodes, func(node *virtualcluster.Node) bool { return node.IsRunning() && node.IsReady() }); index >= 0 {
			nodes[index].Executor.Submit(f.NewRequest(nodes[index], words...), func(kv.Response) {})
		}
		return true
	})
}

func (f *fixture) hasLease(node *virtualcluster.Node) bool {
	status, _ := node.Host.Status(f.id)
	return status.HasLease
}

func (f *fixture) hasReplica(node *virtualcluster.Node) bool {
	_, ok := node.Host.Status(f.id)
	return ok
}

func TestSubstituteServesWhileOwnerIsSilent(t *testing.T) {
	for role, region := range map[string]string{"leader": "tokyo", "voter": "singapore", "learner": "frankfurt"} {
		t.Run(role, func(t *testing.T) {
			f := startFixture(t, virtualcluster.Options{Seed: 21, NodesPerRegion: 3})
			owner, substitute := f.findOwner(region), f.findSubstitute(region)
			f.startClient(owner, substitute)
			if region != "tokyo" {
				f.pin("tokyo", "singapore", "oregon", "frankfurt")
			}
			f.RunFor(10 * time.Second)
			owner.Crash()
			f.WaitUntil("the substitute holds a lease", 5*time.Second, func() bool { return f.hasLease(substitute) })
			for _, served := range substitute.Topology.ServingRanges() {
				if slot := topology.ComputeSlot("acme"); served.First <= slot && slot <= served.Last && served.Node.ID != substitute.ID() {
					t.Errorf("clients are sent to %s, expected %s", served.Node.Name, substitute.Self.Name)
				}
			}
			f.RunFor(10 * time.Second)
			f.Restart(owner)
			f.WaitUntil("the substitute gives up its lease", 10*time.Second, func() bool { return !f.hasLease(substitute) })
			if !f.hasLease(owner) {
				t.Error("the substitute gave up its lease before the owner had one")
			}
			f.WaitUntil("the substitute learner is removed", 5*time.Second, func() bool { return !f.hasReplica(substitute) })
		})
	}
}

func TestIdleShardGetsNoSubstitute(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 22, NodesPerRegion: 2})
	substitute := f.findSubstitute("singapore")
	f.startClient(f.findOwner("tokyo"))
	f.findOwner("singapore").Crash()
	if f.RunUntil(20*time.Second, func() bool { return f.hasReplica(substitute) || substitute.Staging.HasCopy(f.id) }) {
		t.Error("a region without demand copied the shard")
	}
}

func TestReturnCancelsSubstituteCopy(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 23, NodesPerRegion: 2})
	owner, substitute := f.findOwner("tokyo"), f.findSubstitute("tokyo")
	f.fillShard(8 << 20)
	f.updateSettings(`{"link_mbit_s": 1}`)
	f.startClient(owner, substitute)
	f.RunFor(5 * time.Second)
	isCopying := func() bool {
		_, ok := substitute.Staging.Progress(f.id)
		return ok
	}
	owner.Crash()
	f.WaitUntil("the copy starts", 5*time.Second, isCopying)
	f.Restart(owner)
	f.WaitUntil("the copy ends", 3*time.Second, func() bool { return !isCopying() })
	if f.RunUntil(time.Minute, func() bool { return isCopying() || f.hasReplica(substitute) }) {
		t.Error("the copy continued after the owner's return")
	}
}

func TestLeaderReturnsAfterEveryRestart(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 24})
	tokyo := f.Node("tokyo")
	for index := range planner.MaxHandoffCount + 1 {
		switch index % 3 {
		case 0:
			tokyo.Crash()
			f.RunFor(6 * time.Second)
			f.Restart(tokyo)
		case 1:
			f.mustAwait(func(done func(error)) { tokyo.Placement.Drain(func() { done(nil) }) })
			f.Restart(tokyo)
		case 2:
			f.Restart(tokyo)
		}
		f.WaitUntil(fmt.Sprintf("tokyo leads after restart %d", index), 6*time.Second, func() bool { return f.FindLeader(f.id) == tokyo })
		f.RunFor(2 * time.Second)
		// This also clears the peers' record of the outage.
		f.Restart(f.Nodes...)
		f.RunFor(8 * time.Second)
		if description := f.describe(); description.LeaderRegion != "tokyo" || description.HandoffCount != 0 {
			t.Fatalf("after restart %d of all nodes, expected tokyo to lead with no counted handoff: %+v", index, description)
		}
	}
}

func TestFlappingNodeGetsLeaseInsteadOfLeadership(t *testing.T) {
	const restartCount, uptime, maxReturnCount = 10, 15 * time.Second, 2
	f := startFixture(t, virtualcluster.Options{Seed: 25})
	tokyo, returnCount := f.Node("tokyo"), 0
	f.startClient(tokyo)
	for index := range restartCount {
		tokyo.Crash()
		f.RunFor(5 * time.Second)
		f.Restart(tokyo)
		f.RunFor(uptime)
		if !f.hasLease(tokyo) {
			t.Errorf("tokyo has no lease after restart %d", index)
		}
		if f.FindLeader(f.id) == tokyo {
			returnCount++
		}
	}
	if returnCount > maxReturnCount {
		t.Errorf("leadership returned %d times in %d restarts, expected at most %d", returnCount, restartCount, maxReturnCount)
	}
	f.WaitUntil("the stable node leads", 10*time.Second, func() bool { return f.FindLeader(f.id) == tokyo })
}

func TestPinOverridesTheHoldDownOfAFlappingNode(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 25})
	tokyo := f.Node("tokyo")
	f.pin("tokyo")
	for index := range 4 {
		tokyo.Crash()
		f.RunFor(5 * time.Second)
		f.Restart(tokyo)
		f.RunFor(8 * time.Second)
		if f.FindLeader(f.id) != tokyo {
			t.Fatalf("the pinned region does not lead 8 s after restart %d", index)
		}
	}
}

func TestSecondHolderServesThroughItsOwnersFailure(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 26, NodesPerRegion: 2, Settings: `{"second_holder_share": 0.3, "pause_balancing": true}`})
	owner, substitute := f.findOwner("tokyo"), f.findSubstitute("tokyo")
	f.fillShard(1 << 20)
	for index, idleCount := 0, 0; idleCount < 12; index++ {
		if name := fmt.Sprint("idle", index); owner.Topology.SlotOwner("tokyo", topology.ComputeSlot(name)) == owner.ID() {
			f.MustRun(owner, "SET", "{"+name+"}key", string(make([]byte, 1<<20)))
			f.MustRun(owner, "GET", "{"+name+"}key")
			idleCount++
		}
	}
	f.startClient(owner, substitute)
	f.RunFor(time.Minute)
	if stats := substitute.Stats(false); !f.hasLease(substitute) || stats.ReplicaCount != 1 || stats.StagedBytes > 0 {
		t.Fatalf("expected a second holder of acme alone, copied within the region: %+v", stats)
	}
	owner.Crash()
	if f.RunUntil(20*time.Second, func() bool { return !f.hasLease(substitute) }) {
		t.Error("the second holder lost its lease in the failure")
	}
	f.Restart(owner)
	if f.RunUntil(20*time.Second, func() bool { return !f.hasLease(substitute) }) {
		t.Error("the second holder lost its lease in the owner's return")
	}
	f.updateSettings(`{"second_holder_share": 0}`)
	f.WaitUntil("the second holder is removed", 5*time.Second, func() bool { return !f.hasReplica(substitute) })
}

func TestLeaderAvoidsBrokenLinkBetweenItsReaders(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Seed: 27})
	tokyo, singapore := f.Node("tokyo"), f.Node("singapore")
	f.startClient(tokyo)
	f.startClient(singapore)
	f.pin("tokyo", "singapore")
	f.waitForPlacement(10*time.Second, "tokyo [singapore] [oregon singapore tokyo]")
	f.SetBlocked(tokyo.ID(), singapore.ID(), true)
	f.RunFor(4 * time.Second)
	if f.RunUntil(time.Minute, func() bool { return !f.hasLease(tokyo) || !f.hasLease(singapore) }) {
		t.Fatalf("expected leases on both sides of the broken link: %+v", f.describe())
	}
	f.UnblockAll()
	f.waitForPlacement(5*time.Second, "tokyo [singapore] [oregon singapore tokyo]")
	if handoffCount, _ := f.sumMoves(); handoffCount != 2 {
		t.Errorf("%d handoffs, expected 2", handoffCount)
	}
	singapore.Crash()
	if f.RunUntil(10*time.Second, func() bool { return f.FindLeader(f.id) != tokyo }) {
		t.Error("the failure of a reader was taken for a broken link")
	}
}

func TestNodeOnOldDiskFetchesOnlyChanges(t *testing.T) {
	const sizeBytes = 4 << 20
	f := startFixture(t, virtualcluster.Options{Seed: 28})
	tokyo := f.Node("tokyo")
	f.fillShard(sizeBytes)
	f.RunFor(time.Second)
	oldDisk, oldID := tokyo.Engine.Clone(), tokyo.ID()
	f.RunFor(time.Second)
	f.MustRun(tokyo, "SET", "{acme}1", "new")
	f.MustRun(tokyo, "DEL", "{acme}2")
	f.updateSettings(`{"link_mbit_s": 1}`)
	f.startClient(tokyo)
	tokyo.Crash()
	tokyo.Engine = oldDisk
	f.Boot(tokyo)
	f.WaitUntil("tokyo leads under a new id", 6*time.Second, func() bool { return tokyo.ID() != oldID && f.FindLeader(f.id) == tokyo })
	if reply := f.MustRun(tokyo, "MGET", "{acme}1", "{acme}2"); reply != "*2\r\n$3\r\nnew\r\n$-1\r\n" {
		t.Errorf("the keys that changed after the disk was copied are %.40q", reply)
	}
	if stagedBytes := tokyo.Stats(false).StagedBytes; stagedBytes > sizeBytes/100 {
		t.Errorf("%d bytes were copied, expected at most %d", stagedBytes, sizeBytes/100)
	}
}
