package balancing_test

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestSkewedRegionEndsInBalanceWithoutSlowReads(t *testing.T) {
	t.Parallel()
	for policy, regions := range map[string][]string{"predictive": {"tokyo", "singapore", "frankfurt"}, "reactive": {"tokyo", "frankfurt"}, "static": {"tokyo"}} {
		t.Run(policy, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, options{nodeCounts: []int{3, 2, 1, 2}, policy: policy})
			f.createShards("tokyo", f.chooseShardNames(12, f.Node("tokyo-1")), returnCount(16))
			l := f.startLoad(regions...)
			f.requireStableBalance("tokyo")
			l.requireUndisturbed()
		})
	}
}

func TestHeavyTailedRegionEndsInBalanceAfterGrowth(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{3, 1, 1}, diskBytes: 256 << 20})
	f.createShards("tokyo", f.chooseShardNames(150, f.Node("tokyo-1")), func() int { return 1 + int(min(math.Exp(2*f.Rand().NormFloat64()), 80)) })
	f.requireStableBalance("tokyo")
	for range 3 {
		f.addNode("tokyo")
	}
	f.requireStableBalance("tokyo")
}

func TestClientsFollowReplicasToAddedNode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{1, 1, 1}})
	f.createShards("tokyo", f.chooseShardNames(20, nil), returnCount(32))
	l, added, servedCount := f.startLoad("tokyo"), f.addNode("tokyo"), 0
	f.pollUntil("the added node serves its shards", settleTimeout, func() bool {
		servedCount = 0
		for _, name := range f.shardNames {
			if f.findServingNode(f.Node("tokyo-1").Topology.ServingRanges(), name) != added {
				continue
			}
			servedCount++
			if _, isLocal := f.TryRead(added, "GET", "{"+name+"}1"); !isLocal {
				t.Fatalf("clients of shard %s go to a node without its lease", name)
			}
		}
		return servedCount > 0 && f.isSettled()
	})
	l.requireUndisturbed()
}

func TestSlowCompactionMovesNoFurtherSlots(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{1, 1, 1}, diskBytes: 192 << 20, valueBytes: 256 << 10, delaysCompactions: true})
	f.createShards("tokyo", f.chooseShardNames(200, nil), returnCount(1))
	f.RunFor(20 * time.Second)
	f.addNode("tokyo")
	f.RunFor(5 * time.Second)
	f.waitUntilSettled()
	f.RunFor(3 * time.Minute)
	if deviation := f.measureDeviation("tokyo"); deviation > 0.15 {
		t.Errorf("the nodes differ from their mean by %.2f, expected at most 0.15:%s", deviation, f.describeNodes())
	}
}

func TestSlotsLeaveFullDisk(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{2, 1, 1}})
	f.createShards("tokyo", f.chooseShardNames(20, nil), returnCount(4))
	f.foreignBytes["tokyo-1"] = defaultDiskBytes * 7 / 10
	isRefused := func(name string) bool {
		_, err := f.Run(f.findAdmin(), "SET", "{"+name+"}"+f.Now().String(), "value")
		return err != nil
	}
	f.RunFor(3 * time.Second)
	if !slices.ContainsFunc(f.shardNames, isRefused) {
		t.Fatal("no shard refuses writes")
	}
	f.pollUntil("all shards accept writes", 45*time.Second, func() bool { return !slices.ContainsFunc(f.shardNames, isRefused) })
	if slices.ContainsFunc(f.chooseShardNames(10, nil), isRefused) {
		t.Error("a new shard refuses its first write")
	}
}

func TestHotSlotsLeaveOverloadedNodeUnlessPaused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{3, 1, 1}, diskBytes: 1 << 40})
	f.createShards("tokyo", f.chooseShardNames(12, f.Node("tokyo-2")), returnCount(1))
	countLeaders := func() (leaderCounts []int) {
		for _, n := range f.listRunningNodes("tokyo") {
			leaderCounts = append(leaderCounts, n.Host.Stats().LeaderCount)
		}
		return leaderCounts
	}
	f.updateSettings(`{"pause_balancing": true}`)
	l := f.startLoad("tokyo")
	l.repeatAction(100*time.Millisecond, func() {
		for _, name := range f.shardNames {
			f.findServingNode(l.ranges["tokyo"], name).Demand.ObserveRequest(name, 100, false, true)
		}
	})
	f.RunFor(90 * time.Second)
	if !slices.Equal(countLeaders(), []int{0, 12, 0}) {
		t.Fatalf("the leader counts are %v while balancing is paused", countLeaders())
	}
	f.updateSettings(`{"pause_balancing": false}`)
	f.RunFor(90 * time.Second)
	if !slices.Equal(countLeaders(), []int{4, 4, 4}) {
		t.Errorf("the leader counts are %v", countLeaders())
	}
	l.requireUndisturbed()
}

func TestBalancingContinuesWhileItsCoordinatorIsDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{4, 1, 1}})
	f.updateSettings(`{"repair_after_seconds": 3600}`)
	f.createShards("tokyo", f.chooseShardNames(30, f.Node("tokyo-2")), returnCount(8))
	f.CutPower(f.Node("tokyo-1"))
	f.requireStableBalance("tokyo")
}
