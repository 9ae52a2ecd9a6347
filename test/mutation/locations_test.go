package mutation

func init() {
	const (
		controller, colocated = "internal/placement/controller:", "has colocated voters"
		moveTest, gossipFile  = controller + "TestNoMoveColocatesVoters", "control/membership/gossip/locations.go"
	)
	// journal/colocated-regions.md explains these rules.
	mutations = append(mutations, []mutation{
		{"region_admission", "internal/node/services:TestNodeJoinsOnlyAnAddedRegion", "expected a refusal", []patch{
			{"control/membership/clusterstate/edit.go", "ValidateNodeRegion(node.Region); err != nil", "ValidateNodeRegion(node.Region); false"},
		}},
		{"separated_catalog", moveTest, colocated, []patch{{"control/membership/bootstrap/init.go", "<= topology.MaxLocalRoundTrip", "< 0"}}},
		{"separated_creation", moveTest, colocated, []patch{{"control/catalog/voters.go", "if isSeparated &&", "if false && isSeparated &&"}}},
		{"isolated_creation", controller + "TestIsolatedLocationCreatesNoColocatedVoters", colocated, []patch{{"control/catalog/voters.go", "substitutes == nil &&", "false &&"}}},
		{"location_clocks", controller + "TestClocksOfOneLocationExpireNoKey", "clock step of tokyo", []patch{
			{"replication/liveness/clock.go", "locationCount < minLocationCount", "true"},
		}},
		{"separated_plan", moveTest, colocated, []patch{{"placement/planner/voters.go", "p.separateVoters(plan)", ""}}},
		{"separated_swap", moveTest, colocated, []patch{{"placement/controller/steps.go", "current.input.ListRemovals(&current.plan, addedRegion)", "current.plan.Removals"}}},
		{"provisional_location", moveTest, colocated, []patch{{"control/membership/gossip/view.go", "s.estimateLocations(next)", "next.Locations"}}},
		{"location_majority", controller + "TestLocationWithHalfOfTheRegionsIsRebuilt", "tokyo is lost", []patch{
			{"control/membership/gossip/health.go", "if locations.Count(working) <", "if true || locations.Count(working) <"},
		}},
		{"separation_first", controller + "TestVotersAreSeparatedWhileTheLeaderChangesItsNode", colocated, []patch{
			{"placement/controller/reconcile_state.go", "|| isSeparating", "|| false && isSeparating"},
			// keepLeaseDuringMove masks the livelock that isSeparating prevents.
			{"placement/controller/failback.go", "s.keepLeaseDuringMove(current)", ""},
		}},
		{"location_hysteresis", controller + "TestLocationsIgnoreNoise", "and no change", []patch{{gossipFile, "delay = relocationDelay", ""}}},
	}...)
}
