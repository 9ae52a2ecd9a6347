package planner

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"sunkv/internal/placement/forecast"
	"sunkv/internal/shard"
)

const (
	tokyo = iota
	singapore
	mumbai
	frankfurt
	virginia
	oregon
	allRegions RegionSet = 1<<6 - 1
)

var midnight = time.Date(2030, time.January, 8, 0, 0, 0, 0, time.UTC)

func atHour(hour float64) time.Time { return midnight.Add(time.Duration(hour * float64(time.Hour))) }

func setOf(regions ...int) (set RegionSet) {
	for _, region := range regions {
		set = set.With(region)
	}
	return set
}

// newInput returns a shard of 300 KB at its home in tokyo, in real time.
func newInput(hour float64) *Input {
	input := &Input{
		Now: atHour(hour), Speed: 1, Policy: Predictive, Eligible: allRegions, Available: allRegions,
		Leader: tokyo, Home: tokyo, Voters: setOf(tokyo, singapore, oregon), SizeBytes: 300_000,
		RoundTripMs: [][]float64{
			{0, 70, 130, 250, 150, 100}, {70, 0, 60, 160, 215, 165}, {130, 60, 0, 120, 190, 220},
			{250, 160, 120, 0, 90, 140}, {150, 215, 190, 90, 0, 65}, {100, 165, 220, 140, 65, 0},
		},
	}
	for _, name := range []string{"tokyo", "singapore", "mumbai", "frankfurt", "virginia", "oregon"} {
		input.Regions = append(input.Regions, Region{Name: name})
	}
	return input
}

// addTeam gives a region a forecast of work from startHour to endHour, and a live session if that includes now.
func addTeam(input *Input, region int, startHour, endHour, readsPerHour float64) {
	prediction := forecast.NewPrediction(midnight, func(instant time.Time) forecast.Point {
		hour := instant.Sub(midnight).Hours()
		presence := 0.98 / (1 + math.Exp((startHour-hour)*8)) / (1 + math.Exp((hour-endHour)*8))
		return forecast.Point{Presence: presence, ReadsPerHour: presence * readsPerHour, WritesPerHour: presence * readsPerHour / 20}
	})
	input.Regions[region].Prediction = &prediction
	if input.Now.After(atHour(startHour)) && input.Now.Before(atHour(endHour)) {
		addSession(input, region, input.Now.Sub(atHour(startHour)), readsPerHour)
	}
}

func addSession(input *Input, region int, age time.Duration, readsPerHour float64) {
	input.Regions[region].Live = Live{
		Start: input.Now.Add(-age), LastRequest: input.Now, SilenceKnownAt: input.Now.Add(10 * time.Minute),
		RequestCount: int(age.Hours()*readsPerHour) + 1, ReadsPerHour: readsPerHour, WritesPerHour: readsPerHour / 20,
	}
}

func computePlan(input *Input) Plan { return New(DefaultTuning(input.Policy)).ComputePlan(input) }

func requireHolders(t *testing.T, plan Plan, leader int, readers RegionSet) {
	t.Helper()
	if plan.Leader != leader || plan.Readers != readers {
		t.Fatalf("leader %d and readers %06b: expected %d and %06b in %+v", plan.Leader, plan.Readers, leader, readers, plan)
	}
}

func TestShardOfOneRegionNeedsNoTimer(t *testing.T) {
	input := newInput(3)
	addTeam(input, tokyo, 0, 8, 100)
	plan := computePlan(input)
	requireHolders(t, plan, tokyo, 0)
	if plan.Voters != input.Voters || len(plan.Copies) > 0 || !plan.WakeAt.IsZero() {
		t.Fatalf("expected no change and no wake-up: %+v", plan)
	}
}

func TestOnlyAShardWithItsBestVotersIgnoresLeaderDemand(t *testing.T) {
	input := newInput(3)
	addTeam(input, tokyo, 0, 8, 1000)
	if plan := computePlan(input); !plan.IgnoresLeaderDemand || plan.Voters != input.Voters {
		t.Errorf("demand in the leader's region changed the plan: %+v", plan)
	}
	input.Voters = setOf(tokyo, virginia, oregon)
	if plan := computePlan(input); plan.IgnoresLeaderDemand || !plan.Voters.Has(singapore) {
		t.Errorf("expected the nearest region to become a voter: %+v", plan)
	}
	input.Voters = setOf(tokyo, singapore, frankfurt)
	addSession(input, frankfurt, 0, 1)
	if plan := computePlan(input); plan.IgnoresLeaderDemand {
		t.Errorf("a voter's demand must be weighed against the leader's: %+v", plan)
	}
}

func TestWaveIsPreparedHoursAhead(t *testing.T) {
	input := newInput(5)
	addTeam(input, tokyo, 0, 7, 100)
	addTeam(input, frankfurt, 8, 16, 100)
	addTeam(input, virginia, 14, 22, 100)
	plan := computePlan(input)
	requireHolders(t, plan, tokyo, 0)
	if plan.Voters != setOf(tokyo, singapore, frankfurt) || listRegions(plan.Learners) != setOf(virginia) {
		t.Fatalf("expected frankfurt to replace oregon, and a learner in virginia: %+v", plan)
	}
	if deadline := plan.Additions[0].Deadline; deadline.Before(atHour(6)) || deadline.After(atHour(7.75)) {
		t.Fatalf("deadline %v: expected shortly before 08:00", deadline)
	}
	if reason := Explain(input, &plan); !strings.Contains(reason, "frankfurt needs a voter by Tue 0") {
		t.Fatalf("reason %q does not name the addition", reason)
	}
}

func TestEveryRegionReadsWithoutAVoterChange(t *testing.T) {
	input := newInput(3)
	for region := range allRegions.All() {
		addSession(input, region, time.Minute, 1000)
	}
	input.HandoffCount = MaxHandoffCount
	plan := computePlan(input)
	requireHolders(t, plan, tokyo, allRegions.Without(tokyo))
	if plan.Voters != input.Voters || listRegions(plan.Learners) != allRegions&^input.Voters {
		t.Fatalf("expected three learners and the same voters: %+v", plan)
	}
}

func TestDeadlineOfAnIdleShardIsTheArrivalOfItsUsers(t *testing.T) {
	input := newInput(1)
	addTeam(input, frankfurt, 8, 16, 100)
	plan := computePlan(input)
	if addition := plan.Additions[0]; addition.Region != frankfurt || addition.Deadline.Before(atHour(7)) || addition.Deadline.After(atHour(7.9)) {
		t.Fatalf("expected a voter in frankfurt by shortly before 08:00: %+v", addition)
	}
}

func TestDistantNeedDoesNotDisplaceANeededVoter(t *testing.T) {
	input := newInput(1)
	input.Voters = setOf(tokyo, singapore, virginia)
	addTeam(input, tokyo, 0, 7, 100)
	addTeam(input, frankfurt, 8, 16, 100)
	addTeam(input, virginia, 14, 22, 100)
	plan := computePlan(input)
	if plan.Voters != input.Voters || listRegions(plan.Learners) != setOf(frankfurt) || !plan.WakeAt.Before(atHour(6)) {
		t.Fatalf("expected only a learner for frankfurt, and a wake-up in time for its swap: %+v", plan)
	}
}

func TestLeasesFollowTheWorkingHours(t *testing.T) {
	for _, test := range []struct {
		hour                   float64
		leader, expectedLeader int
		expectedReaders        RegionSet
	}{
		{6, tokyo, tokyo, 0},
		{7.75, tokyo, tokyo, setOf(frankfurt)},
		{9, frankfurt, frankfurt, setOf(tokyo)},
		{12, tokyo, frankfurt, 0},
	} {
		input := newInput(test.hour)
		input.Leader, input.Voters = test.leader, setOf(tokyo, singapore, frankfurt)
		addTeam(input, tokyo, 0, 10, 100)
		addTeam(input, frankfurt, 8, 16, 100)
		requireHolders(t, computePlan(input), test.expectedLeader, test.expectedReaders)
	}
}

func TestSilenceEndsALeaseThatTheForecastDoesNotSupport(t *testing.T) {
	input := newInput(3)
	input.Readers = setOf(singapore)
	addTeam(input, tokyo, 0, 8, 100)
	addSession(input, singapore, 2*time.Hour, 100)
	requireHolders(t, computePlan(input), tokyo, setOf(singapore))
	input.Now = atHour(3.5)
	addTeam(input, tokyo, 0, 8, 100)
	requireHolders(t, computePlan(input), tokyo, 0)
}

func TestSpikeIsCopiedAndTravellerIsNot(t *testing.T) {
	input := newInput(3)
	addTeam(input, tokyo, 0, 8, 50)
	addSession(input, frankfurt, 25*time.Minute, 8)
	if plan := computePlan(input); plan.Voters != input.Voters || len(plan.Copies) > 0 {
		t.Fatalf("a traveller caused a copy: %+v", plan)
	}
	addSession(input, frankfurt, 3*time.Minute, 120)
	plan := computePlan(input)
	if added := slices.Concat(plan.Additions, plan.Learners); len(added) == 0 || added[0].Region != frankfurt || added[0].Urgency != UrgencyPresent {
		t.Fatalf("a spike caused no urgent copy: %+v", plan)
	}
}

func TestPolicies(t *testing.T) {
	for policy, expectedVoters := range map[Policy]RegionSet{
		Static: setOf(tokyo, singapore, oregon), Reactive: setOf(tokyo, singapore, oregon), StaticReaders: setOf(tokyo, singapore, frankfurt),
	} {
		input := newInput(7)
		input.Policy = policy
		addTeam(input, tokyo, 0, 8, 100)
		addTeam(input, frankfurt, 8, 16, 100)
		if plan := computePlan(input); plan.Leader != tokyo || plan.Voters != expectedVoters {
			t.Errorf("policy %s: %+v", policy, plan)
		}
	}
}

func TestSuspectVoterLosesItsLeaseAndStopsSwaps(t *testing.T) {
	input := newInput(3)
	input.Readers, input.Available = setOf(singapore), allRegions.Without(singapore)
	addTeam(input, tokyo, 0, 8, 100)
	addTeam(input, singapore, 1, 9, 100)
	addTeam(input, frankfurt, 8, 16, 100)
	plan := computePlan(input)
	requireHolders(t, plan, tokyo, 0)
	if plan.Voters != input.Voters {
		t.Fatalf("voters changed beside a suspect one: %+v", plan)
	}
}

func TestSuspectPartnerIsNotSubstituted(t *testing.T) {
	input := newInput(3)
	input.Voters, input.Copies, input.Available = setOf(tokyo, singapore, frankfurt), setOf(virginia), allRegions.Without(virginia)
	addTeam(input, tokyo, 0, 8, 1000)
	addTeam(input, frankfurt, 8, 16, 1000)
	if plan := computePlan(input); len(plan.Additions)+len(plan.Copies) > 0 {
		t.Fatalf("a short failure of frankfurt's nearest region caused a copy: %+v", plan)
	}
}

func TestMoveLimitsStopMovesButNotRepair(t *testing.T) {
	input := newInput(12)
	input.HandoffCount, input.SwapCount, input.LearnerChangeCount = MaxHandoffCount, MaxSwapCount, MaxLearnerChangeCount
	addTeam(input, singapore, 10, 18, 1000)
	addTeam(input, frankfurt, 8, 16, 1000)
	plan := computePlan(input)
	requireHolders(t, plan, tokyo, setOf(singapore))
	if len(plan.Additions)+len(plan.Learners) > 0 {
		t.Fatalf("a change exceeds the limit: %+v", plan)
	}
	input.Eligible, input.Available = allRegions.Without(oregon), allRegions.Without(oregon)
	if plan = computePlan(input); len(plan.Additions) != 1 || plan.Additions[0].Urgency != UrgencyRepair || plan.Removals[0] != oregon {
		t.Fatalf("the lost voter is not replaced: %+v", plan)
	}
}

func drawInput(t *rapid.T) *Input {
	input := newInput(rapid.Float64Range(0, 8).Draw(t, "hour"))
	input.Policy, input.Speed = rapid.SampledFrom(Policies).Draw(t, "policy"), rapid.SampledFrom([]float64{1, 180, 720}).Draw(t, "speed")
	drawRegions := func(label string) []int { return rapid.Permutation([]int{0, 1, 2, 3, 4, 5}).Draw(t, label) }
	voters := drawRegions("voters")
	input.Leader, input.Voters, input.Readers = voters[0], setOf(voters[:3]...), setOf(voters[1:rapid.IntRange(1, 3).Draw(t, "holders")]...)
	input.Eligible = setOf(drawRegions("eligible")[:rapid.IntRange(3, 6).Draw(t, "eligible count")]...)
	input.Available = input.Eligible.Without(rapid.IntRange(NoRegion, 5).Draw(t, "suspect"))
	input.HandoffCount, input.SwapCount = rapid.IntRange(0, MaxHandoffCount).Draw(t, "handoffs"), rapid.IntRange(0, MaxSwapCount).Draw(t, "swaps")
	input.LearnerChangeCount = rapid.IntRange(0, MaxLearnerChangeCount).Draw(t, "learner changes")
	input.CopyBudget = rapid.SampledFrom([]CopyBudget{CopiesUnlimited, CopiesLimited, CopiesRefused}).Draw(t, "copy budget")
	for _, region := range drawRegions("teams")[:rapid.IntRange(0, 6).Draw(t, "team count")] {
		start := rapid.Float64Range(0, 20).Draw(t, "start")
		addTeam(input, region, start, start+rapid.Float64Range(1, 10).Draw(t, "hours"), rapid.Float64Range(0.1, 1e5).Draw(t, "rate"))
	}
	if rapid.Bool().Draw(t, "is pinned") {
		pinned := drawRegions("pin")
		input.Pin = &Pin{Leader: pinned[0], Readers: setOf(pinned[1:rapid.IntRange(1, 6).Draw(t, "pinned holders")]...)}
	}
	return input
}

// applyStep changes input as one step of the reconciler does, and reports whether there was a step to take.
func applyStep(input *Input, plan Plan) bool {
	switch learners := listRegions(plan.Additions, plan.Learners); {
	case plan.Readers.Without(input.Leader) != input.Readers.Without(plan.Leader) || learners != input.Learners:
		input.LearnerChangeCount += (learners &^ input.Learners).Len()
		input.Readers, input.Learners, input.Copies = plan.Readers.With(plan.Leader).Without(input.Leader), learners, input.Copies|input.Learners
	case plan.Leader != input.Leader:
		input.Leader, input.Readers, input.HandoffCount = plan.Leader, plan.Readers, input.HandoffCount+1
	default:
		return applySwap(input, plan)
	}
	return true
}

func applySwap(input *Input, plan Plan) bool {
	for _, added := range plan.Additions {
		for _, outgoing := range input.ListRemovals(&plan, added.Region) {
			if outgoing != input.Leader {
				input.Voters, input.Learners = input.Voters.Without(outgoing).With(added.Region), input.Learners.Without(added.Region).With(outgoing)
				input.SwapCount++
				return true
			}
		}
	}
	return false
}

func listRegions(lists ...[]Requirement) (regions RegionSet) {
	for _, required := range slices.Concat(lists...) {
		regions = regions.With(required.Region)
	}
	return regions
}

func TestPlansAreValidAndConverge(t *testing.T) {
	const maxStepCount = 20
	rapid.Check(t, func(t *rapid.T) {
		input := drawInput(t)
		for range maxStepCount {
			plan := computePlan(input)
			if !input.Voters.Has(plan.Leader) || plan.Readers&^(input.Voters|listRegions(plan.Additions, plan.Learners)) != 0 ||
				plan.Readers.Has(plan.Leader) || plan.Readers&^input.Available != 0 {
				t.Fatalf("invalid lease holders: %+v", plan)
			}
			if plan.Voters.Len() > shard.VoterCount || plan.Voters&^input.Eligible != 0 || plan.Voters&^input.Voters&^input.Available != 0 {
				t.Fatalf("invalid voters: %+v", plan)
			}
			if Explain(input, &plan) == "" {
				t.Fatalf("no reason for %+v", plan)
			}
			if applyStep(input, plan) {
				continue
			}
			if input.Available == input.Eligible && input.Voters&^input.Eligible != 0 {
				t.Fatalf("an ineligible voter remains: %+v", plan)
			}
			if pin := input.Pin; pin != nil && input.Available == allRegions && (input.Leader != pin.Leader || input.Readers != pin.Readers) {
				t.Fatalf("the pin was not reached: %+v", plan)
			}
			return
		}
		t.Fatalf("still moving after %d steps", maxStepCount)
	})
}

// TestVotersDoNotAlternate replans every 5 s for 2 minutes with noisy live rates, without the rising costs that would end any cycle.
func TestVotersDoNotAlternate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 2000 {
		input := newInput(8 * random.Float64())
		voters := random.Perm(6)[:shard.VoterCount]
		input.Leader, input.Voters = voters[0], setOf(voters...)
		for _, region := range random.Perm(6)[:2+random.IntN(3)] {
			start := 24*random.Float64()*random.Float64() - 2
			addTeam(input, region, start, start+2+8*random.Float64(), math.Pow(10, 1+4*random.Float64()))
		}
		history, steady := []RegionSet{input.Voters}, slices.Clone(input.Regions)
		for range 24 {
			for region := range steady {
				input.Regions[region].Live.ReadsPerHour = steady[region].Live.ReadsPerHour * (0.7 + 0.6*random.Float64())
				input.Regions[region].Live.WritesPerHour = steady[region].Live.WritesPerHour * (0.7 + 0.6*random.Float64())
			}
			leader := input.Leader
			applyStep(input, computePlan(input))
			if input.Leader != leader {
				input.LastHandoff = input.Now
			}
			input.Now, input.SwapCount, input.LearnerChangeCount = input.Now.Add(5*time.Second), 0, 0
			history = slices.Compact(append(history, input.Voters))
			input.BurstSwapCount = len(history) - 1
		}
		if swapCount := len(history) - 1; swapCount > shard.VoterCount {
			t.Errorf("trial %d has the voters %06b in turn", trial, history)
		}
	}
}

func BenchmarkComputePlan(b *testing.B) {
	input, planner := newInput(7.5), New(DefaultTuning(Predictive))
	addTeam(input, tokyo, 0, 9, 100)
	addTeam(input, frankfurt, 8, 16, 100)
	addTeam(input, virginia, 14, 22, 100)
	for b.Loop() {
		planner.ComputePlan(input)
	}
}
