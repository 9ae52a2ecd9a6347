package controller_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/catalog"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// A region named CITY.ZONE is 2 ms from the other regions of CITY.
var zonedRegions = []string{"tokyo", "tokyo.b", "singapore", "singapore.b", "mumbai", "oregon"}

func parseCity(region string) string { return strings.Split(region, ".")[0] }

func findZonedRoundTrip(from, to string) time.Duration {
	return max(virtualcluster.FindDefaultRoundTrip(parseCity(from), parseCity(to)), 2*time.Millisecond)
}

func startZonedFixture(t *testing.T, policy string, regions ...string) *fixture {
	return startFixture(t, virtualcluster.Options{Regions: regions, FindRoundTrip: findZonedRoundTrip, Settings: fmt.Sprintf(fastRepair, policy)})
}

// findColocatedVoters describes a shard whose leader has two voters in one city outside a joint configuration, or returns "".
func (f *fixture) findColocatedVoters() string {
	for _, node := range f.Nodes {
		for _, id := range node.Host.ListShards() {
			status, _ := node.Host.Status(id)
			if !node.IsRunning() || !status.IsLeader || status.Config.IsJoint() {
				continue
			}
			var cities []string
			for _, member := range status.Config.Members {
				if member.IsVoter() {
					cities = append(cities, parseCity(member.Region))
				}
			}
			if len(slices.Compact(slices.Sorted(slices.Values(cities)))) < shard.VoterCount {
				return fmt.Sprintf("shard %s has colocated voters in %q", status.Config.Name, cities)
			}
		}
	}
	return ""
}

// forbidColocatedVoters fails the test if findColocatedVoters has a result at any later time.
func (f *fixture) forbidColocatedVoters() {
	f.repeat(5*time.Millisecond, func() bool {
		if violation := f.findColocatedVoters(); violation != "" {
			f.t.Fatalf("at %v, %s", f.Now(), violation)
		}
		return true
	})
}

func (f *fixture) writeFor(duration time.Duration, region string) {
	for deadline := f.Now() + duration; f.Now() < deadline; f.RunFor(100 * time.Millisecond) {
		f.MustRun(f.Node(region), "INCR", "{acme}count")
	}
}

func TestNoMoveColocatesVoters(t *testing.T) {
	f := startZonedFixture(t, "predictive", zonedRegions...)
	f.forbidColocatedVoters()
	for _, node := range f.Nodes {
		f.MustRun(node, "SET", "{"+node.Self.Name+"}key", "value")
	}
	f.writeFor(10*time.Second, "tokyo")
	f.pin("tokyo.b", "tokyo", "singapore.b")
	f.waitForPlacement(time.Minute, "tokyo.b [singapore.b tokyo] [oregon singapore.b tokyo.b]")
	f.pin("mumbai", "singapore", "tokyo")
	f.waitForPlacement(time.Minute, "mumbai [singapore tokyo] [mumbai singapore tokyo]")
	f.pin("singapore.b")
	f.Change(f.id, func(leader *virtualcluster.Node, config *shard.Config) error {
		settings := config.Settings.CloneVT()
		settings.AllowedRegions = []string{"oregon", "singapore", "singapore.b", "tokyo.b"}
		return leader.Host.UpdateSettings(f.id, settings)
	})
	f.waitForPlacement(time.Minute, "singapore.b [] [oregon singapore.b tokyo.b]")
	f.CutPower(f.Node("singapore"), f.Node("singapore.b"))
	f.RunFor(5 * time.Second)
	for _, node := range f.Nodes {
		f.MustRun(f.Node("mumbai"), "SET", "{"+node.Self.Name+"}key", "value")
	}
	f.writeFor(40*time.Second, "mumbai")
}

func TestAddedZoneBecomesNoQuorumPartner(t *testing.T) {
	f := startZonedFixture(t, "predictive", "mumbai", "tokyo", "singapore")
	f.forbidColocatedVoters()
	f.pin("tokyo")
	f.AddRegion("tokyo.b")
	f.Boot(f.AddNode("tokyo.b-1", "tokyo.b", "mumbai-1"))
	for index := range 20 {
		f.MustRun(f.Node("tokyo"), "SET", fmt.Sprintf("{new%d}key", index), "value")
	}
	f.writeFor(15*time.Second, "tokyo.b")
}

func TestExistingColocatedVotersAreSeparated(t *testing.T) {
	for _, policy := range []string{"static", "predictive"} {
		t.Run(policy, func(t *testing.T) {
			f := startZonedFixture(t, policy, "tokyo", "tokyo.b", "mumbai")
			f.RunFor(10 * time.Second)
			if reason := f.describe().Reason; !strings.Contains(reason, "its voters in tokyo, tokyo.b are in one location; its allowed regions") {
				t.Errorf("the reason is %q, expected it to name the colocated voters", reason)
			}
			f.AddRegion("oregon")
			f.Boot(f.AddNode("oregon-1", "oregon", "mumbai-1"))
			f.WaitUntil("no shard has colocated voters", 30*time.Second, func() bool { return f.findColocatedVoters() == "" })
			f.waitForPlacement(10*time.Second, "tokyo [] [mumbai oregon tokyo]")
		})
	}
}

func TestVotersAreSeparatedWhileTheLeaderChangesItsNode(t *testing.T) {
	// With a joinDelay of 500 ms, tokyo-2 receives its slots while the voters in oregon are being added.
	for _, joinDelay := range []time.Duration{0, 500 * time.Millisecond} {
		t.Run(joinDelay.String(), func(t *testing.T) {
			f := startZonedFixture(t, "predictive", "tokyo", "tokyo.b", "mumbai")
			for index := range 20 {
				f.MustRun(f.Node("tokyo"), "SET", fmt.Sprintf("{s%d}key", index), "value")
			}
			f.RunFor(10 * time.Second)
			f.AddRegion("oregon")
			f.Boot(f.AddNode("oregon-1", "oregon", "mumbai-1"))
			f.RunFor(joinDelay)
			f.Boot(f.AddNode("tokyo-2", "tokyo", "mumbai-1"))
			f.RunFor(10 * time.Second)
			f.forbidColocatedVoters()
			expected := f.Node("tokyo").Placement.ListMoves()
			f.RunFor(3 * time.Second)
			if moves := f.Node("tokyo").Placement.ListMoves(); !slices.Equal(moves, expected) || !f.describe().IsSettled {
				t.Errorf("the shards keep moving: the moves are %+v, expected %+v", moves, expected)
			}
		})
	}
}

func TestLocationWithHalfOfTheRegionsIsRebuilt(t *testing.T) {
	f := startZonedFixture(t, "static", "tokyo", "tokyo.b", "tokyo.c", "singapore", "mumbai", "oregon")
	f.RunFor(10 * time.Second)
	f.CutPower(f.Nodes[:3]...)
	f.WaitUntil("tokyo is lost", time.Minute, func() bool { return f.Node("mumbai").Topology.RegionHealth("tokyo") == topology.Lost })
	f.waitForRepair(time.Minute)
}

func TestRecoveryChoosesSeparatedVoters(t *testing.T) {
	view := startZonedFixture(t, "static", zonedRegions...).Node("tokyo.b").Topology
	successors, successorErr := catalog.ChooseSuccessorVoters(view, "acme", nil, view.Nodes())
	catalogVoters, catalogErr := catalog.ChooseRecoveryVoters(view, topology.ClusterShardName, view.Nodes())
	for _, voters := range [][]topology.Node{successors, catalogVoters} {
		expected := []string{"tokyo.b", "singapore", "oregon"}
		if !slices.EqualFunc(voters, expected, func(node topology.Node, region string) bool { return node.Region == region }) {
			t.Errorf("the voters are %+v (errors: %v, %v), expected those of %q", voters, successorErr, catalogErr, expected)
		}
	}
}

func TestLocationsIgnoreNoise(t *testing.T) {
	for _, test := range []struct {
		name      string
		roundTrip time.Duration
		expected  topology.Locations
	}{{"zones", 0, topology.Locations{{"tokyo", "tokyo.b"}}}, {"one machine", 200 * time.Microsecond, nil}} {
		t.Run(test.name, func(t *testing.T) {
			regions := []string{"tokyo", "tokyo.b", "singapore", "mumbai"}
			f := startFixture(t, virtualcluster.Options{Regions: regions, RoundTrip: test.roundTrip, FindRoundTrip: findZonedRoundTrip})
			f.RunFor(10 * time.Second)
			version := f.Nodes[0].Membership.Version()
			for _, delay := range []time.Duration{5 * time.Millisecond, 80 * time.Millisecond, 0} {
				f.SetExtraDelay(func(from, _ topology.NodeID) time.Duration {
					if parseCity(f.FindNode(from).Self.Region) != "tokyo" {
						return 0
					}
					return delay + f.RandomDuration(delay)
				})
				f.RunFor(2 * time.Minute)
			}
			if locations, _ := f.Nodes[0].Topology.Locations(); !locations.Equal(test.expected) || f.Nodes[0].Membership.Version() != version {
				t.Errorf("the locations are %q after %d changes, expected %q and no change", locations, f.Nodes[0].Membership.Version()-version, test.expected)
			}
		})
	}
}

func TestRelocatedRegionLeavesItsLocation(t *testing.T) {
	f := startZonedFixture(t, "static", "tokyo", "tokyo.b", "mumbai")
	isGrouped := func() bool {
		locations, _ := f.Node("mumbai").Topology.Locations()
		return locations.AreColocated("tokyo", "tokyo.b")
	}
	f.WaitUntil("the zones are grouped", 10*time.Second, isGrouped)
	f.SetExtraDelay(func(_, _ topology.NodeID) time.Duration { return 10 * time.Millisecond })
	f.Restart(f.Nodes...)
	f.RunFor(29 * time.Minute)
	if !isGrouped() {
		t.Fatal("the location did not outlast a restart and 29 minutes of long round trips")
	}
	f.WaitUntil("the regions are separate", 2*time.Minute, func() bool { return !isGrouped() })
}
