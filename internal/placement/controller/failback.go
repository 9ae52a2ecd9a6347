package controller

import (
	"cmp"

	"sunkv/internal/placement/planner"
	"sunkv/internal/shard"
)

// recordFailover runs once per term. A change of the leader that demand did not cause, and the failback that undoes
// it, count against no limit.
func (s *Service) recordFailover(led *ledShard, status shard.Status) {
	state := led.state
	predecessor, isKnown := s.config.Topology.Node(status.Predecessor)
	wasVacated := isKnown && (s.IsShuttingDown(predecessor.ID) || s.config.Topology.SlotOwner(predecessor.Region, led.slot) != predecessor.ID)
	if status.IsFailover || wasVacated {
		state.FailbackRegion, state.LeaderRegion = cmp.Or(state.FailbackRegion, predecessor.Region, state.LeaderRegion), s.self.Region
	}
	if state.FailbackRegion == s.self.Region {
		state.FailbackRegion, state.LeaderRegion = "", s.self.Region
	}
	led.hasFailedBack = isKnown && !status.IsFailover && !wasVacated && predecessor.Region != s.self.Region && state.LeaderRegion == s.self.Region
}

// computePlan plans as if State.FailbackRegion still led, once its voter is available. Leadership thus returns unless
// demand would have moved it away meanwhile.
func (s *Service) computePlan(current *reconcileState) {
	state, input := current.led.state, &current.input
	region := s.view.findRegion(state.FailbackRegion)
	isDue := (input.Voters & input.Available).Has(region) && !input.IsHeld
	awaitsUsers := isDue && input.Pin == nil && input.Policy.UsesLiveDemand() && s.pollReturnWindow(current.led, current.regions[region].voter.Node())
	if isDue {
		failbackInput := *input
		failbackInput.Leader, failbackInput.Readers = region, input.Readers.Without(region)
		if awaitsUsers && s.pollUserReturn(current, region) {
			assumeUserReturn(&failbackInput, input.Leader, current.led.userReturn)
		}
		current.plan = s.planner.ComputePlan(&failbackInput)
		current.isFailback = current.plan.Leader == region
	}
	if !current.isFailback {
		s.holdReturnedLeader(current)
		current.plan = s.planner.ComputePlan(input)
	}
	if isDue && !current.isFailback && !awaitsUsers || !input.Voters.Has(region) || current.led.isSystem() {
		state.FailbackRegion = ""
	}
	current.plan.IgnoresLeaderDemand = current.plan.IgnoresLeaderDemand && !isDue
	s.avoidBrokenPaths(current)
	s.applyHoldDown(current)
	s.avoidUnviableSuccessor(current)
	s.keepLeaseDuringMove(current)
}

// avoidUnviableSuccessor hands off through the third voter if the link to the planned one is slow, since writes would miss
// their deadline in a direct handoff. A leader that must leave also does that if the planned one cannot lead.
func (s *Service) avoidUnviableSuccessor(current *reconcileState) {
	input := &current.input
	findProgress := func(region int) shard.Progress {
		return s.config.Host.Progress(current.led.id, current.regions[region].voter.Node())
	}
	planned := findProgress(current.plan.Leader)
	if !planned.IsCaughtUp || !planned.HasSlowLink && (planned.CanLead || input.Available.Has(input.Leader)) {
		return
	}
	for region := range (input.Voters & input.Available).All() {
		if region != current.plan.Leader && findProgress(region).CanLead {
			current.overrideLeader(region)
			return
		}
	}
}

// applyHoldDown gives a flapping node a read lease instead of the leadership. Its next outage then needs no election.
// A pin overrides that, because the operator has chosen the leader.
func (s *Service) applyHoldDown(current *reconcileState) {
	input, successor := &current.input, current.plan.Leader
	if input.Pin == nil && successor != input.Leader && input.Available.Has(input.Leader) && s.pollHoldDown(current.led, current.regions[successor].voter.Node()) {
		current.overrideLeader(input.Leader)
	}
}

// overrideLeader changes the planned leader. The former one gets a read lease if it has users.
func (r *reconcileState) overrideLeader(leader int) {
	input, plan, former := &r.input, &r.plan, r.plan.Leader
	plan.Leader, plan.Readers, plan.IgnoresLeaderDemand, r.isFailback = leader, plan.Readers.Without(leader), false, false
	if input.Pin != nil || input.Readers.Has(former) || estimatePresentReads(input, former) > 0 {
		plan.Readers = plan.Readers.With(former)
	}
}

// hasUnstoredFailback reports whether the planned leader would find a stale State.FailbackRegion.
func hasUnstoredFailback(current *reconcileState) bool {
	return !current.isFailback && DecodeState(current.status.Config).FailbackRegion != current.led.state.FailbackRegion
}

// isIdleFailback reports that no user waits for the planned handoff.
func isIdleFailback(current *reconcileState) bool {
	return current.isFailback && current.input.Policy != planner.Static && estimatePresentReads(&current.input, current.plan.Leader) == 0
}
