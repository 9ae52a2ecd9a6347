package balancing_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

var seedCount = flag.Uint64("seed-count", 2, "number of seeds of TestRandomFaultsDuringBalancing")

func (f *fixture) listZone(region string, index int) []*node {
	return slices.DeleteFunc(f.listRunningNodes(region), func(n *node) bool { return n.Self.Zone != fmt.Sprint("zone-", index) })
}

func (f *fixture) waitUntilLost(nodes ...*node) {
	f.t.Helper()
	f.pollUntil("the nodes are lost", time.Minute, func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return f.findAdmin().Topology.Health(n.ID()) != topology.Lost })
	})
}

func TestZoneFailsOverToItsSubstitutesAndReturns(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{6, 1, 1}, zoneCount: 3, diskBytes: 1 << 40})
	f.createShards("tokyo", f.chooseShardNames(30, nil), returnCount(2))
	l, failed, view := f.startLoad("tokyo", "singapore"), f.listZone("tokyo", 1), f.findAdmin().Topology
	var owners, substitutes [topology.SlotCount]topology.NodeID
	for slot := range uint16(topology.SlotCount) {
		owner, _ := view.Node(view.SlotOwner("tokyo", slot))
		substitute, _ := view.Node(view.SlotSubstitute("tokyo", slot))
		if owners[slot], substitutes[slot] = owner.ID, owner.ID; owner.Zone == failed[0].Self.Zone {
			substitutes[slot] = substitute.ID
		}
		if substitute.Zone == "" || substitute.Zone == owner.Zone {
			t.Fatalf("slot %d has the owner %+v and the substitute %+v", slot, owner, substitute)
		}
	}
	requireOwners := func(expected []topology.NodeID) {
		t.Helper()
		f.waitUntilSettled()
		for slot, id := range expected {
			if owner := view.SlotOwner("tokyo", uint16(slot)); owner != id {
				t.Fatalf("slot %d belongs to node %x, expected %x", slot, owner, id)
			}
		}
	}
	f.CutPower(failed...)
	f.waitUntilLost(failed...)
	requireOwners(substitutes[:])
	f.Restart(failed...)
	requireOwners(owners[:])
	l.checkHistory()
}

func TestRestartChangesZone(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{2, 1, 1}})
	n, expectedSlots := f.Node("tokyo-2"), f.findAdmin().Membership.Layout().Regions["tokyo"].Slots
	n.Description.Zone = "rack-7"
	f.Restart(n)
	f.pollUntil("the cluster knows the zone", time.Minute, func() bool {
		member, _ := f.findAdmin().Topology.Node(n.ID())
		return member.Zone == "rack-7"
	})
	if slots := f.findAdmin().Membership.Layout().Regions["tokyo"].Slots; !slices.Equal(slots, expectedSlots) {
		t.Errorf("the slot map is %v, expected %v", slots, expectedSlots)
	}
}

func TestRepairFillsNoDisk(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodeCounts []int
		canRepair  bool
	}{
		"another node has space":   {[]int{3, 1, 1}, true},
		"another region has space": {[]int{2, 1, 1, 1}, true},
		"nothing has space":        {[]int{2, 1, 1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, options{nodeCounts: test.nodeCounts, policy: "static"})
			failed, laterNames := f.Node("tokyo-2"), f.chooseShardNames(1, f.Node("tokyo-1"))
			f.createShards("singapore", f.chooseShardNames(18, failed), returnCount(64))
			f.foreignBytes["tokyo-1"] = defaultDiskBytes/2 - 9<<19 // Four shards and a half fit above the reserve.
			f.CutPower(failed)
			f.waitUntilLost(failed)
			if test.canRepair {
				f.waitUntilSettled()
			} else {
				f.RunFor(2 * time.Minute)
			}
			// Users must still be able to write.
			f.createShards("singapore", laterNames, returnCount(64))
			f.RunFor(3 * time.Second)
			f.requireNoLowDisk()
		})
	}
}

// Each step changes the slot map or fails nodes, while earlier moves are in progress.
func TestRandomFaultsDuringBalancing(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, options{nodeCounts: []int{4, 3, 1, 1}, zoneCount: 3, seed: seed, linkMbitS: 20})
			f.createShards("tokyo", f.chooseShardNames(12, f.Node("tokyo-2")), func() int { return 1 + f.Rand().IntN(16) })
			l := f.startLoad("tokyo", "singapore")
			for range 10 {
				f.injectRandomEvent([]string{"tokyo", "tokyo", "singapore"}[f.Rand().IntN(3)])
				f.RunFor(f.RandomDuration(15 * time.Second))
			}
			f.RunFor(maxFaultDuration)
			f.waitUntilSettled()
			l.checkHistory()
		})
	}
}

const maxFaultDuration = 25 * time.Second

func (f *fixture) injectRandomEvent(region string) {
	nodes, admin := f.listRunningNodes(region), f.findAdmin().Balancing
	if len(nodes) == 0 {
		return
	}
	target, duration := nodes[f.Rand().IntN(len(nodes))], f.RandomDuration(maxFaultDuration)
	switch name := target.Self.Name; f.Rand().IntN(7) {
	case 0, 1:
		for _, n := range f.listZone(region, f.Rand().IntN(f.options.zoneCount)) {
			f.Kill(n)
			f.After(duration, func() { f.Boot(n) })
		}
	case 2:
		f.addNode(region)
	case 3:
		admin.RemoveNodes([]string{name}, func(error) {})
		f.After(duration, func() { admin.CancelRemoval([]string{name}, func(error) {}) })
	case 4:
		f.foreignBytes[name] = defaultDiskBytes * 6 / 10
		f.After(maxFaultDuration, func() { delete(f.foreignBytes, name) })
	case 5:
		f.Isolate(target.ID())
		f.After(duration, f.UnblockAll)
	default:
		target.Pause()
		f.After(duration, target.Resume)
	}
}

func TestReturnOfOneNodeDoesNotStopTheRepairOfItsRegion(t *testing.T) {
	t.Parallel()
	f := startFixture(t, options{nodeCounts: []int{3, 1, 1, 1}, diskBytes: 1 << 40, linkMbitS: 2})
	f.updateSettings(`{"region_repair_after_seconds": 10}`)
	f.createShards("tokyo", f.chooseShardNames(12, nil), returnCount(32))
	failed := f.listRunningNodes("tokyo")
	f.CutPower(failed...)
	f.waitUntilLost(failed...)
	f.Restart(failed[0])
	f.pollUntil("no shard has a voter on a lost node", settleTimeout, func() bool {
		host := f.Node("singapore").Host
		return !slices.ContainsFunc(host.ListShards(), func(id shard.ID) bool {
			status, _ := host.Status(id)
			return status.Config.FindNode(failed[1].ID()).IsVoter() || status.Config.FindNode(failed[2].ID()).IsVoter()
		})
	})
}
