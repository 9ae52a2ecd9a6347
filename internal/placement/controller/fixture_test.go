package controller_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/controller"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// fixture is a virtual cluster with the shard "acme", whose home is tokyo.
type fixture struct {
	*virtualcluster.Cluster
	t  *testing.T
	id shard.ID
}

func startFixture(t *testing.T, options virtualcluster.Options) *fixture {
	t.Parallel()
	options.EnablePlanner = true
	f := &fixture{Cluster: virtualcluster.Start(t, options), t: t}
	f.id = f.CreateShard(f.findOwner("tokyo"), "acme")
	return f
}

// findOwner returns the node of region on which the replica of acme belongs.
func (f *fixture) findOwner(region string) *virtualcluster.Node {
	owner := f.Node("mumbai").Topology.SlotOwner(region, topology.ComputeSlot("acme"))
	return f.Nodes[slices.IndexFunc(f.Nodes, func(node *virtualcluster.Node) bool { return node.ID() == owner })]
}

// await runs an operation until it calls done, and returns its error.
func (f *fixture) await(start func(done func(error))) (err error) {
	f.t.Helper()
	isDone := false
	start(func(result error) { err, isDone = result, true })
	f.WaitUntil("the operation is done", time.Minute, func() bool { return isDone })
	return err
}

func (f *fixture) mustAwait(start func(done func(error))) {
	f.t.Helper()
	if err := f.await(start); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) pin(leader string, readers ...string) {
	f.t.Helper()
	f.mustAwait(func(done func(error)) {
		f.Node("mumbai").Placement.SetPin("acme", &controller.Pin{LeaderRegion: leader, ReaderRegions: readers}, done)
	})
}

func (f *fixture) updateSettings(patch string) {
	f.t.Helper()
	f.mustAwait(func(done func(error)) {
		f.Node("mumbai").UpdateSettings([]byte(patch), func(_ topology.Settings, err error) { done(err) })
	})
}

func (f *fixture) describe() (description adminapi.Shard) {
	f.t.Helper()
	f.mustAwait(func(done func(error)) {
		f.Node("mumbai").Placement.DescribeShard("acme", func(result adminapi.Shard, err error) {
			description = result
			done(err)
		})
	})
	return description
}

// waitForPlacement waits until the shard is settled, and its leader, readers and voters print as expected.
func (f *fixture) waitForPlacement(timeout time.Duration, expected string) adminapi.Shard {
	f.t.Helper()
	for deadline := f.Now() + timeout; ; f.RunFor(100 * time.Millisecond) {
		description := f.describe()
		actual := fmt.Sprint(description.LeaderRegion, " ", description.ReaderRegions, description.VoterRegions)
		if description.IsSettled && actual == expected {
			return description
		}
		if f.Now() > deadline {
			f.t.Fatalf("placement is %q after %v, expected %q: %+v", actual, timeout, expected, description)
		}
	}
}

// repeat calls action at each interval, for as long as it returns true.
func (f *fixture) repeat(interval time.Duration, action func() bool) {
	f.After(interval, func() {
		if action() {
			f.repeat(interval, action)
		}
	})
}

func (f *fixture) hasLocalRead(region string) bool {
	_, ok := f.TryRead(f.findOwner(region), "GET", "{acme}seed")
	return ok
}

func (f *fixture) sumMoves() (handoffCount, voterChangeCount int) {
	for _, node := range f.Nodes {
		for _, moves := range node.Placement.ListMoves() {
			handoffCount, voterChangeCount = handoffCount+moves.HandoffCount, voterChangeCount+moves.VoterChangeCount
		}
	}
	return handoffCount, voterChangeCount
}

// listMisplacedReplicas names the replicas, of any shard, that are not on their slot's owner or not among three voters. A
// system shard has five voters in five regions, and a record shard a member in every live region.
func (f *fixture) listMisplacedReplicas() (misplaced []string) {
	for _, node := range f.Nodes {
		if !node.IsRunning() {
			continue
		}
		for _, id := range node.Host.ListShards() {
			status, _ := node.Host.Status(id)
			name, expectedVoterCount := string(status.Config.Name), shard.VoterCount
			liveRegionCount := len(slices.DeleteFunc(slices.Clone(node.Topology.Regions()), func(region string) bool { return node.Topology.RegionHealth(region) != topology.Live }))
			if topology.IsSystemShard(name) && liveRegionCount >= shard.SystemVoterCount {
				expectedVoterCount = shard.SystemVoterCount
			}
			expectedCount := expectedVoterCount
			if topology.IsSystemShard(name) && name != topology.ClusterShardName {
				expectedCount = liveRegionCount
			}
			hasExpectedMembers := len(status.Config.Members) == expectedCount && len(status.Config.ListVoterNodes(0)) == expectedVoterCount
			for _, member := range status.Config.Members {
				isOwner := node.Topology.SlotOwner(member.Region, topology.ComputeSlot(name)) == member.Node()
				if !isOwner || node.Topology.Health(member.Node()) != topology.Live || !hasExpectedMembers {
					misplaced = append(misplaced, name+" in "+member.Region)
				}
			}
		}
	}
	return misplaced
}

func (f *fixture) waitForRepair(timeout time.Duration) {
	f.t.Helper()
	for deadline := f.Now() + timeout; len(f.listMisplacedReplicas()) > 0; f.RunFor(time.Second) {
		if f.Now() > deadline {
			f.t.Fatalf("misplaced after %v: %v", timeout, f.listMisplacedReplicas())
		}
	}
}
