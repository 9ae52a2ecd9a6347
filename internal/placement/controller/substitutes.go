package controller

import (
	"slices"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A substitute learner is a region's second replica, on the node that takes the clients of the slot's owner when that is
// silent. That node also inherits the slot if the owner is lost, so the repair then needs no further copy.

const (
	// substituteDelay is the silence of an owner from which its shards are copied to their substitutes.
	substituteDelay = time.Second
	// congestedSubstituteDelay replaces it while this node's links are congested. Many owners are then silent for a moment,
	// and each substitute would add a copy, and heartbeats with all members of its shard.
	congestedSubstituteDelay = 10 * time.Second
	// presentWindow is the scenario time before and after now in which demand counts as present.
	presentWindow = 30 * time.Minute
	// minPresentReads is the forecast rate per hour below which demand does not.
	minPresentReads = 1
)

// estimatePresentReads returns a region's reads per hour of the scenario's clock, or 0 if it has no users now.
func estimatePresentReads(input *planner.Input, region int) (readsPerHour float64) {
	demand := &input.Regions[region]
	if demand.Prediction != nil {
		if expected := demand.Prediction.At(input.Now.Add(presentWindow)).ReadsPerHour; expected >= minPresentReads {
			readsPerHour = expected
		}
	}
	if input.Now.Sub(demand.Live.LastRequest) < presentWindow {
		readsPerHour = max(readsPerHour, demand.Live.ReadsPerHour)
	}
	return readsPerHour
}

// planSubstitutes lists the substitute learners, and adds the leases of their regions to the plan.
func (s *Service) planSubstitutes(current *reconcileState) {
	if current.led.isSystem() {
		return
	}
	input, config := &current.input, current.status.Config
	degraded, busiest := s.planDegradedLeases(current), s.selectSecondHolders(current)
	current.listsLeader = input.Caches.Without(input.Leader).Has(current.plan.Leader)
	for region := range ((input.Members() | degraded) & input.Eligible).All() {
		if !(degraded | busiest).Has(region) && len(config.Members) == shard.VoterCount {
			continue
		}
		node := s.config.Topology.SlotSubstitute(s.view.regions[region], current.led.slot)
		member := config.FindNode(node)
		if node == 0 || member.IsVoter() || s.readHealth(node) != topology.Live || !s.acceptsReplica(config, node) {
			continue
		}
		added := replacement{
			node: node, isSubstitute: true, priority: staging.PriorityDemand, deadline: input.Now, expectedReads: estimatePresentReads(input, region),
		}
		isOwnerServing := s.isOwnerServing(current, region)
		switch {
		case busiest.Has(region) && isOwnerServing:
			added.priority, added.deadline = staging.PriorityForecast, input.Now.Add(planner.MoveWindow)
		case member != nil && (!isOwnerServing || s.pollHoldDown(current.led, current.regions[region].target)):
		case degraded.Has(region) && s.pollSubstituteDelay(current.led, current.regions[region].target):
		default:
			continue
		}
		if member == nil && current.led.findStage(node) == nil && s.pollCongestion(current.led, current.regions[region].target) {
			continue
		}
		current.learners = append(current.learners, added)
		current.listsLeader = current.listsLeader || region == current.plan.Leader
	}
}

// pollSubstituteDelay reports whether owner has been silent for substituteDelay.
func (s *Service) pollSubstituteDelay(led *ledShard, owner topology.NodeID) bool {
	latest := s.findOutage(owner)
	return latest.startedAt != 0 && latest.endedAt == 0 && s.pollDeadline(led, latest.startedAt.Add(substituteDelay))
}

// pollCongestion reports whether congestion defers a new substitute for owner. If so, led is planned again later.
func (s *Service) pollCongestion(led *ledShard, owner topology.NodeID) bool {
	if !s.config.HasUnstablePeers() {
		return false
	}
	if latest := s.findOutage(owner); latest.startedAt != 0 && latest.endedAt == 0 && s.pollDeadline(led, latest.startedAt.Add(congestedSubstituteDelay)) {
		return false
	}
	s.schedule.Add(led.id, congestedSubstituteDelay/2)
	return true
}

// planDegradedLeases adds to the plan, and returns, the live regions that lack a lease only because one node has failed.
func (s *Service) planDegradedLeases(current *reconcileState) (degraded planner.RegionSet) {
	input, plan, config := &current.input, &current.plan, current.status.Config
	var unserved planner.RegionSet
	for region := range (input.Eligible &^ input.Available).Without(input.Leader).All() {
		isListed := func(member *shard.Member) bool {
			return member.Region == s.view.regions[region] && config.IsReader(member.Node()) && s.readHealth(member.Node()) == topology.Live
		}
		switch {
		case s.view.regionHealth[region] != topology.Live:
		case slices.ContainsFunc(config.Members, isListed):
			// The region's forecast is on the failed node, so a lack of known demand does not end this lease.
			degraded = degraded.With(region)
		case input.Pin != nil || estimatePresentReads(input, region) > 0:
			unserved = unserved.With(region)
		}
	}
	if unserved != 0 {
		healthyInput := *input
		healthyInput.Available |= unserved
		healthyPlan := s.planner.ComputePlan(&healthyInput)
		plan.Caches |= unserved & healthyPlan.Caches
		unserved &= healthyPlan.Readers.With(healthyPlan.Leader)
	}
	if unserved&input.Voters != 0 {
		// Every write needs both remaining voters anyway, and forwarded reads can then use the links to both.
		plan.Readers |= input.Voters & input.Available
	}
	plan.Readers = (plan.Readers | degraded | unserved).Without(plan.Leader)
	plan.Caches |= degraded | unserved
	return degraded | unserved
}

// isOwnerServing reports whether the slot's owner in region does all that the plan expects of that region.
func (s *Service) isOwnerServing(current *reconcileState, region int) bool {
	owner, plan := current.regions[region].target, &current.plan
	if !current.input.Available.Has(region) || owner == s.self.ID {
		return owner == s.self.ID
	}
	progress := s.config.Host.Progress(current.led.id, owner)
	if plan.Readers.With(plan.Leader).Has(region) {
		return progress.IsCaughtUp && progress.HasGrant
	}
	isPlanned := func(learner planner.Requirement) bool { return learner.Region == region }
	return progress.IsCaughtUp || !plan.Voters.Has(region) && !slices.ContainsFunc(plan.Learners, isPlanned)
}

// listCopySources returns the members from which a copy on target may fetch. One in its own region spares the links.
func (s *Service) listCopySources(id shard.ID, members []*shard.Member, target topology.NodeID) []*shard.Member {
	node, _ := s.config.Topology.Node(target)
	hasLocalSource := slices.ContainsFunc(members, func(member *shard.Member) bool { return member.Region == node.Region && s.isCaughtUp(id, member) })
	return slices.DeleteFunc(members, func(member *shard.Member) bool {
		return hasLocalSource && member.Region != node.Region || !member.IsVoter() && !s.isCaughtUp(id, member)
	})
}
