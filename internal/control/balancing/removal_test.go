package balancing_test

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/placement/controller"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

func (f *fixture) removeNodes(names ...string) error {
	return f.awaitResult(func(done func(error)) { f.findAdmin().Balancing.RemoveNodes(names, done) })
}

func (f *fixture) requireRefusedRemoval(expectedCause string, names ...string) {
	f.t.Helper()
	if err := f.removeNodes(names...); !errors.Is(err, clusterstate.ErrInvalid) || !strings.Contains(err.Error(), expectedCause) {
		f.t.Fatalf("removal of %q: %v, expected %q", names, err, expectedCause)
	}
	if slices.ContainsFunc(f.Nodes, func(n *node) bool { return f.findAdmin().Topology.Health(n.ID()) == topology.Draining }) {
		f.t.Fatalf("a node drains after the refused removal of %q", names)
	}
}

func (f *fixture) requireRemoval(names ...string) {
	f.t.Helper()
	if err := f.removeNodes(names...); err != nil {
		f.t.Fatal(err)
	}
	f.pollUntil("the nodes have exited", settleTimeout, func() bool {
		return !slices.ContainsFunc(names, func(name string) bool { return f.Node(name).IsRunning() })
	})
}

func TestRemovalNeedsSpaceAndFillsNoDisk(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{4, 1, 1}})
	for _, n := range f.listRunningNodes("tokyo") {
		f.limitCapacity(n.Self.Name, 6<<20)
		f.createShards("tokyo", f.chooseShardNames(8, n), returnCount(32))
	}
	l := f.startLoad("tokyo")
	f.requireRefusedRemoval("do not fit on the remaining nodes", "tokyo-1", "tokyo-2")
	f.requireRefusedRemoval(`no node is named "tokyo-9"`, "tokyo-1", "tokyo-9")
	f.requireRefusedRemoval("would leave 2 regions", "tokyo-1", "singapore-1")
	f.requireRefusedRemoval("0 nodes are named")
	f.limitCapacity("tokyo-4", 14<<20)
	f.RunFor(3 * time.Second)
	f.requireRemoval("tokyo-1", "tokyo-2")
	if storedBytes := countStoredBytes(f.Node("tokyo-3")); storedBytes > 6<<20 {
		t.Errorf("tokyo-3 stores %d bytes, which exceed its capacity", storedBytes)
	}
	f.requireNoLowDisk()
	l.requireUndisturbed()
}

func TestEmptyNodeReplacesOneWithMoreUserDataThanDiskSpace(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{1, 1, 1}, compressionRatio: 0.5})
	f.limitCapacity("tokyo-1", 6<<20)
	f.createShards("tokyo", f.chooseShardNames(16, nil), returnCount(32))
	f.limitCapacity("tokyo-2", 3<<20)
	added := f.addNode("tokyo")
	f.pollUntil("the added node is ready", time.Minute, added.IsReady)
	f.requireRefusedRemoval("do not fit on the remaining nodes", "tokyo-1")
	f.limitCapacity("tokyo-2", 6<<20)
	f.RunFor(3 * time.Second)
	f.requireRemoval("tokyo-1")
	if storedBytes := countStoredBytes(added); storedBytes < 8<<20 {
		t.Errorf("tokyo-2 stores %d bytes, expected all 8 MiB", storedBytes)
	}
	f.requireNoLowDisk()
}

func TestCanceledRemovalRestoresSlots(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"tokyo-2"}, {"tokyo-1", "tokyo-2", "tokyo-3"}} {
		f := startFixture(t, options{nodeCounts: []int{3, 1, 1, 1}, diskBytes: 1 << 40})
		f.createShards("tokyo", f.chooseShardNames(20, nil), returnCount(4))
		readSlots := func() topology.SlotMap { return f.findAdmin().Membership.Layout().Regions["tokyo"].Slots }
		l, expected := f.startLoad("tokyo"), readSlots()
		if err := f.removeNodes(names...); err != nil || slices.Equal(readSlots(), expected) {
			t.Fatalf("the removal of %q moved no slot: %v", names, err)
		}
		f.RunFor(time.Second)
		f.requireSuccess(func(done func(error)) { f.findAdmin().Balancing.CancelRemoval(names, done) })
		f.RunFor(20 * time.Second)
		f.waitUntilSettled()
		if !slices.Equal(readSlots(), expected) || len(f.listRunningNodes("tokyo")) != 3 {
			t.Errorf("after %q, the slot map is %v, expected %v", names, readSlots(), expected)
		}
		l.checkHistory()
	}
}

func TestRegionDrainsDirectlyIntoRegionsWithSpace(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{3, 1, 1, 1}, policy: "static"})
	var names []string
	for _, n := range f.listRunningNodes("tokyo") {
		f.createShards("singapore", f.chooseShardNames(8, n), returnCount(16))
		names = append(names, n.Self.Name)
	}
	f.limitCapacity("frankfurt-1", 4<<20)
	l := f.startLoad("singapore")
	f.requireRefusedRemoval("nodes of other regions that answer have space for", names...)
	f.limitCapacity("frankfurt-1", 8<<20)
	f.RunFor(3 * time.Second)
	l.repeatAction(pollInterval, func() {
		for _, n := range f.listRunningNodes("tokyo") {
			if replicaCount := n.Host.Stats().ReplicaCount; replicaCount > 8 {
				t.Fatalf("%s has %d replicas while its region drains", n.Self.Name, replicaCount)
			}
		}
	})
	f.requireRemoval(names...)
	f.requireSuccess(func(done func(error)) { f.findAdmin().Membership.RemoveRegion("tokyo", done) })
	f.requireNoLowDisk()
	l.requireUndisturbed()
}

func TestPartlyCanceledRemovalOfARegionEnds(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{3, 1, 1, 1}, diskBytes: 1 << 40, linkMbitS: 2})
	f.createShards("tokyo", f.chooseShardNames(12, nil), returnCount(16))
	if err := f.removeNodes("tokyo-1", "tokyo-2", "tokyo-3"); err != nil {
		t.Fatal(err)
	}
	f.requireSuccess(func(done func(error)) { f.findAdmin().Balancing.CancelRemoval([]string{"tokyo-1"}, done) })
	f.pollUntil("only tokyo-1 remains, with all slots", settleTimeout, func() bool {
		return len(f.listRunningNodes("tokyo")) == 1 && f.Node("tokyo-1").Balancing.DescribeSlots().OwnedCount == topology.SlotCount
	})
}

func TestVoterSwapsRefuseNoRemovalOfARegion(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{1, 1, 1, 1}, diskBytes: 1 << 40})
	names := f.chooseShardNames(30, nil)
	f.createShards("tokyo", names, returnCount(1))
	for _, name := range names {
		f.Node("tokyo").Placement.SetPin(name, &controller.Pin{LeaderRegion: "frankfurt"}, func(error) {})
		f.RunFor(100 * time.Millisecond)
	}
	if err := f.removeNodes("singapore-1"); err != nil {
		t.Error(err)
	}
}

func TestRemovalOfARegionThatARestrictedShardNeedsIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{2, 1, 1, 1}, diskBytes: 1 << 40})
	id := f.CreateShard(f.Node("singapore"), "s")
	restrictShard := func(regions ...string) {
		t.Helper()
		f.Change(id, func(leader *node, config *shard.Config) error {
			settings := cmp.Or(config.Settings.CloneVT(), &shard.Settings{})
			settings.AllowedRegions = slices.Sorted(slices.Values(regions))
			return leader.Host.UpdateSettings(id, settings)
		})
		f.RunFor(30 * time.Second)
	}
	restrictShard("tokyo", "singapore", "mumbai")
	f.requireRefusedRemoval(`shard "s" has the allowed regions ["mumbai" "singapore" "tokyo"], of which only ["mumbai" "singapore"]`, "tokyo-1", "tokyo-2")
	f.requireRemoval("tokyo-2")
	f.requireRefusedRemoval("sunkv shard restrict", "tokyo-1")
	restrictShard("tokyo", "singapore", "mumbai", "frankfurt")
	f.requireRemoval("tokyo-1")
}
