package planner

import (
	"testing"

	"pgregory.net/rapid"

	"sunkv/internal/topology"
)

// drawLocations moves each region of input to the location of a random one.
func drawLocations(t *rapid.T, input *Input) {
	names, original := input.ListNames(allRegions), newInput(0).RoundTripMs
	locationIndexes := make(map[string]int)
	for _, name := range names {
		locationIndexes[name] = rapid.IntRange(0, 3).Draw(t, "location of "+name)
	}
	for from := range names {
		for to := range allRegions.Without(from).All() {
			input.RoundTripMs[from][to] = max(original[locationIndexes[names[from]]][locationIndexes[names[to]]], 1)
		}
	}
	input.Locations = topology.GroupRegions(names, func(a, b string) bool { return locationIndexes[a] == locationIndexes[b] })
}

func TestNoStepColocatesVoters(t *testing.T) {
	const maxStepCount = 30
	rapid.Check(t, func(t *rapid.T) {
		input := drawInput(t)
		drawLocations(t, input)
		input.IsHeld = rapid.IntRange(0, 3).Draw(t, "is held") == 3
		for range maxStepCount {
			plan, previous := computePlan(input), input.Voters
			hasStep := applyStep(input, plan)
			isAvoidable := input.FindColocatedVoters(input.Voters) != 0 && input.CanSeparateVoters()
			if isAvoidable && input.FindColocatedVoters(previous) == 0 {
				t.Fatalf("a swap colocates the voters %q: %+v", input.ListNames(input.Voters), plan)
			}
			if hasStep {
				continue
			}
			if input.Available == input.Eligible && (isAvoidable || input.Voters&^input.Eligible != 0) {
				t.Fatalf("the voters %q are not repaired: %+v", input.ListNames(input.Voters), plan)
			}
			isInOneLocation := func(regions RegionSet) bool {
				return input.findColocated(input.Leader, regions) == regions.Without(input.Leader)
			}
			if input.Available == input.Eligible && isInOneLocation(input.Voters) && !isInOneLocation(input.Eligible) {
				t.Fatalf("the voters %q avoid a second location: %+v", input.ListNames(input.Voters), plan)
			}
			if pin := input.Pin; pin != nil && input.Available == allRegions && (input.Leader != pin.Leader || input.Readers != pin.Readers) {
				t.Fatalf("the pin was not reached: %+v", plan)
			}
			return
		}
		t.Fatalf("still moving after %d steps", maxStepCount)
	})
}
