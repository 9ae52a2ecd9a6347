package planner

import (
	"testing"
	"time"
)

func TestWritePathOfTwoDistantRegions(t *testing.T) {
	// Each row holds the writes from tokyo and frankfurt, and the waits in both for a write from frankfurt.
	for hasBoundedClocks, expected := range map[bool][4]float64{false: {250, 320, 180, 70}, true: {255, 380, 0, 0}} {
		input := newInput(0)
		input.HasBoundedClocks = hasBoundedClocks
		path := input.NewWritePath(tokyo, input.Voters, setOf(frankfurt))
		actual := [4]float64{path.WriteMs(tokyo), path.WriteMs(frankfurt), path.WaitMs(tokyo, frankfurt), path.WaitMs(frankfurt, frankfurt)}
		if actual != expected {
			t.Errorf("HasBoundedClocks %t: got %v ms, expected %v", hasBoundedClocks, actual, expected)
		}
	}
}

func TestFarthestHolderIsNoPartOfItsOwnConditionalQuorum(t *testing.T) {
	for thirdVoter, expectedMs := range map[int]float64{oregon: 155, mumbai: 180} {
		path := newInput(0).NewWritePath(virginia, setOf(frankfurt, thirdVoter), setOf(frankfurt))
		if actualMs := path.WriteMs(frankfurt); actualMs != expectedMs {
			t.Errorf("third voter %d: a write from frankfurt takes %v ms, expected %v", thirdVoter, actualMs, expectedMs)
		}
	}
}

func TestBurstOfWritesDoesNotOutweighTheForecast(t *testing.T) {
	for age, expectedLeader := range map[time.Duration]int{5 * time.Second: frankfurt, time.Hour: mumbai} {
		input := newInput(4)
		input.Leader, input.Voters, input.Readers = frankfurt, setOf(frankfurt, virginia, mumbai), setOf(mumbai)
		addTeam(input, frankfurt, 0, 8, 400_000)
		addTeam(input, mumbai, 0, 8, 200_000)
		addSession(input, frankfurt, age, 50_000)
		addSession(input, mumbai, age, 600_000)
		if plan := computePlan(input); plan.Leader != expectedLeader {
			t.Errorf("sessions of %v: leader %d, expected %d", age, plan.Leader, expectedLeader)
		}
	}
}

func TestPartnerServesConditionalCommits(t *testing.T) {
	input := newInput(1)
	input.Leader, input.Voters = frankfurt, setOf(frankfurt, virginia, mumbai)
	addTeam(input, frankfurt, 0, 8, 100_000)
	addTeam(input, virginia, 0, 8, 100_000)
	for range 10 {
		applyStep(input, computePlan(input))
	}
	if input.Leader != virginia || !input.Voters.Has(oregon) {
		t.Errorf("leader %d and voters %06b, expected virginia beside oregon", input.Leader, input.Voters)
	}
}
