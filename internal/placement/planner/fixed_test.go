package planner

import "testing"

func TestPinnedLeaderKeepsItsReadLeaseUntilItLeads(t *testing.T) {
	input := newInput(10)
	input.Learners, input.Readers, input.Pin = setOf(frankfurt), setOf(frankfurt), &Pin{Leader: frankfurt}
	if plan := computePlan(input); plan.Leader != tokyo || plan.Readers != setOf(frankfurt) {
		t.Errorf("plan is %+v, expected the leader tokyo and the reader frankfurt", plan)
	}
}

func TestStaticReadersObeysTheMoveLimits(t *testing.T) {
	input := newInput(10)
	input.Policy, input.SwapCount = StaticReaders, MaxSwapCount
	addTeam(input, frankfurt, 8, 16, 1000)
	if plan := computePlan(input); len(plan.Additions) != 0 || len(plan.Learners) != 1 {
		t.Errorf("plan at the swap limit is %+v, expected only a learner", plan)
	}
	input.LearnerChangeCount = MaxLearnerChangeCount
	if plan := computePlan(input); len(plan.Additions)+len(plan.Learners) != 0 {
		t.Errorf("plan at both limits is %+v, expected no new replica", plan)
	}
	input.Home = mumbai
	if plan := computePlan(input); len(plan.Additions) != 1 || plan.Additions[0].Region != mumbai {
		t.Errorf("plan at both limits is %+v, expected only a voter in the home region", plan)
	}
}

// Each node has its own round trips, so two voters can each take themselves for the farthest from the pinned leader.
func TestVoterAmongThePinnedReadersMakesTheSwapItself(t *testing.T) {
	input := newInput(10)
	input.Pin = &Pin{Leader: frankfurt, Readers: input.Voters}
	for input.Leader = range input.Voters.All() {
		if plan := computePlan(input); plan.Leader != input.Leader || !plan.Voters.Has(input.Leader) || !plan.Voters.Has(frankfurt) {
			t.Errorf("the plan of region %d is %+v, expected it to lead until frankfurt is a voter", input.Leader, plan)
		}
	}
}
