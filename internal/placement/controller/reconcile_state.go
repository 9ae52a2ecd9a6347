package controller

import (
	"slices"
	"time"

	"sunkv/internal/placement/planner"
	"sunkv/internal/replication/staging"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// regionMembers is a shard's presence in one region.
type regionMembers struct {
	voter *shard.Member
	// target is the node on which the region's replica belongs, or 0 if there is none.
	target topology.NodeID
	// isTargetLive reports that target can receive a replica now.
	isTargetLive bool
}

// replacement is a replica to add.
type replacement struct {
	node topology.NodeID
	// outgoing is the voter of the same region that it replaces. If it is 0, the plan's removals apply.
	outgoing      topology.NodeID
	priority      staging.Priority
	deadline      time.Time
	expectedReads float64
	// isStandby and isPinned are those of staging.Request.
	isStandby, isPinned bool
	// isSubstitute reports that node is not the target of its region.
	isSubstitute bool
}

// reconcileState is a shard's current placement together with its plan.
type reconcileState struct {
	led    *ledShard
	status shard.Status
	caches []shard.CacheInfo
	// regions is indexed like clusterView.regions.
	regions []regionMembers
	input   planner.Input
	plan    planner.Plan
	// replacements become voters, and learners do not. Either may be a member already.
	replacements, learners []replacement
	// isFailback reports that plan.Leader is State.FailbackRegion, and listsLeader that its region has a substitute learner.
	isFailback, listsLeader bool
	// avoidsBrokenPath reports that avoidBrokenPaths has replaced plan.Leader.
	avoidsBrokenPath bool
	// chargedNodes holds the nodes whose budget has been charged for this plan.
	chargedNodes map[topology.NodeID]bool
}

// isLeaving reports that the learner that replaces the region's voter exists.
func (m *regionMembers) isLeaving(config *shard.Config) bool {
	return m.voter != nil && m.voter.Node() != m.target && config.FindNode(m.target) != nil
}

// planShard returns nil while a voter's region is not in the topology. The configuration must not be joint.
func (s *Service) planShard(led *ledShard, status shard.Status) *reconcileState {
	now, tuning := s.config.Clock.Now(), planner.DefaultTuning(s.view.policy)
	s.recordMoves(led, status, now)
	current := &reconcileState{led: led, status: status, regions: make([]regionMembers, len(s.view.regions))}
	current.input = planner.Input{
		Now: now, Speed: s.config.Clock.Speed(), Policy: s.view.policy, RoundTripMs: s.view.roundTripMs, HasBoundedClocks: s.config.Topology.Settings().BoundedClocks,
		Leader: s.view.findRegion(s.self.Region), Home: s.view.findRegion(led.state.HomeRegion),
		Copies: s.view.findRegions(led.state.CopyRegions), CopyBudget: s.findCopyBudget(led.state, now), SizeBytes: status.UserBytes,
		HandoffCount: len(led.state.HandoffMinutes), SwapCount: len(led.state.SwapMinutes), LearnerChangeCount: len(led.state.LearnerMinutes),
		IsHeld: led.isSystem() || led.subscription != nil && !s.config.Demand.IsComplete(led.subscription),
	}
	if current.input.Leader == planner.NoRegion {
		return nil
	}
	if minutes := led.state.HandoffMinutes; len(minutes) > 0 {
		current.input.LastHandoff = time.Unix(int64(minutes[len(minutes)-1])*60, 0)
	}
	for _, minute := range led.state.SwapMinutes {
		if !isOutsideWindow(minute, uint32(now.Unix()/60), planner.SwapBurstWindow) {
			current.input.BurstSwapCount++
		}
	}
	if pin := led.state.Pin; pin != nil {
		current.input.Pin = &planner.Pin{Leader: s.view.findRegion(pin.LeaderRegion), Readers: s.view.findRegions(pin.ReaderRegions)}
	}
	s.describeMembers(current)
	s.describeCaches(current)
	s.describeRegions(current)
	s.describeLocations(current)
	s.describeVoterCount(current)
	s.preferRegionsWithSpace(current)
	s.describeRecentHolders(current)
	s.planner.SetTuning(tuning)
	s.computePlan(current)
	s.listReplacements(current)
	s.planSubstitutes(current)
	s.omitEvictedLearners(current)
	s.limitLearners(current)
	return current
}

// describeMembers fills in the voters, readers and learners. A voter in a region that has left the cluster is omitted,
// so that the plan adds another.
func (s *Service) describeMembers(current *reconcileState) {
	config, input := current.status.Config, &current.input
	for _, member := range config.Members {
		region := s.view.findRegion(member.Region)
		if region == planner.NoRegion {
			continue
		}
		if member.IsVoter() {
			current.regions[region].voter, input.Voters = member, input.Voters.With(region)
		} else if !current.led.isSystem() {
			input.Learners = input.Learners.With(region)
		}
		if config.IsReader(member.Node()) && region != input.Leader {
			input.Readers = input.Readers.With(region)
		}
	}
	input.Learners &^= input.Voters
	for _, request := range current.led.stages {
		node, _ := s.config.Topology.Node(request.node)
		input.Staging = input.Staging.With(s.view.findRegion(node.Region))
	}
}

// describeRecentHolders adds the current lease holders to the shard's state, and fills in those of the last day.
func (s *Service) describeRecentHolders(current *reconcileState) {
	state, input := current.led.state, &current.input
	holders, minute := input.Readers.With(input.Leader), uint32(input.Now.Unix()/60)
	state.RecentHolders = slices.DeleteFunc(state.RecentHolders, func(holder *RecentHolder) bool {
		return holders.Has(s.view.findRegion(holder.Region)) || isOutsideWindow(holder.Minute, minute, planner.MoveWindow)
	})
	for region := range holders.All() {
		state.RecentHolders = append(state.RecentHolders, &RecentHolder{Region: s.view.regions[region], Minute: minute})
	}
	for _, holder := range state.RecentHolders {
		input.RecentHolders = input.RecentHolders.With(s.view.findRegion(holder.Region))
	}
}

func (s *Service) describeRegions(current *reconcileState) {
	config, input := current.status.Config, &current.input
	input.Regions = make([]planner.Region, len(s.view.regions))
	for region, name := range s.view.regions {
		input.Regions[region] = current.led.subscription.FindRegion(name)
		input.Regions[region].Load = s.config.Demand.EstimateLoad(name)
		members, regionHealth := &current.regions[region], s.view.regionHealth[region]
		if !config.AllowsRegion(name) || regionHealth == topology.Lost {
			continue
		}
		if members.target = s.findTarget(name, current.led.slot, members.voter); members.target == 0 {
			continue
		}
		input.Eligible = input.Eligible.With(region)
		// A pin has no alternative, so its copy waits at the target, which reports the lack of space.
		isPinned := input.Pin != nil && input.Pin.Readers.With(input.Pin.Leader).Has(region)
		members.isTargetLive = regionHealth == topology.Live && s.readHealth(members.target) == topology.Live && (isPinned || s.acceptsReplica(config, members.target))
		isAvailable := members.isTargetLive
		if voter := members.voter.Node(); voter != 0 {
			// A leader cannot replace itself.
			isLeaving := voter == s.self.ID && members.isLeaving(config)
			isAvailable = regionHealth == topology.Live && s.canServe(voter, members) && !isLeaving
		}
		if isAvailable {
			input.Available = input.Available.With(region)
		}
	}
}

// listReplacements lists the voters to add: first those that replace a voter of their own region, then the plan's.
// It also lists the plan's learners.
func (s *Service) listReplacements(current *reconcileState) {
	var hasFailedVoter bool
	for region := range current.input.Voters.All() {
		members := current.regions[region]
		health := s.readHealth(members.voter.Node())
		// A lost voter that nothing can replace would otherwise keep the others from following their slots indefinitely.
		isRepairable := members.isTargetLive || len(current.plan.Additions) > 0
		hasFailedVoter = hasFailedVoter || health == topology.Suspect || health == topology.Lost && isRepairable
	}
	// A leader's replacement makes its region unavailable, which could reverse the choice between two colocated voters.
	isSeparating := len(current.plan.Additions) > 0 && current.input.FindColocatedVoters(current.input.Voters) != 0
	for region := range (current.plan.Voters & current.input.Voters).All() {
		members := current.regions[region]
		voter := members.voter.Node()
		if voter == members.target || !members.isTargetLive {
			continue
		}
		added := replacement{node: members.target, outgoing: voter, priority: staging.PriorityRegionRepair, deadline: current.input.Now}
		if s.config.Topology.Health(voter) == topology.Lost {
			added.priority = staging.PriorityRepair
		} else if hasFailedVoter || isSeparating {
			continue
		}
		added.expectedReads = s.estimateVoterValue(current, region)
		current.replacements = append(current.replacements, added)
	}
	for _, addition := range current.plan.Additions {
		current.replacements = append(current.replacements, s.convertRequirement(current, addition))
	}
	for _, learner := range current.plan.Learners {
		current.learners = append(current.learners, s.convertRequirement(current, learner))
	}
}

// estimateVoterValue orders repairs and quorum partners: first the shards whose users are in the region of the new voter, because their
// reads cross a link until then, and otherwise the busiest.
func (s *Service) estimateVoterValue(current *reconcileState, target int) (reads float64) {
	const otherRegionWeight = 0.02
	for region, name := range s.view.regions {
		weight := otherRegionWeight
		if region == target {
			weight = 1
		}
		reads += weight * current.led.subscription.EstimateReads(name, current.input.Now)
	}
	return reads
}

func (s *Service) convertRequirement(current *reconcileState, required planner.Requirement) replacement {
	added := replacement{
		node: current.regions[required.Region].target, priority: staging.PriorityForecast,
		deadline: required.Deadline, expectedReads: required.ExpectedReads, isPinned: current.input.Pin != nil,
	}
	switch required.Urgency {
	case planner.UrgencyPresent:
		added.priority = staging.PriorityDemand
	case planner.UrgencyRepair:
		added.priority, added.expectedReads = staging.PriorityRegionRepair, s.estimateVoterValue(current, required.Region)
		for region := range current.input.Voters.All() {
			if s.view.regionHealth[region] != topology.Lost && s.config.Topology.Health(current.regions[region].voter.Node()) == topology.Lost {
				added.priority = staging.PriorityRepair
			}
		}
	case planner.UrgencyForecast:
		if added.expectedReads == 0 && current.status.Config.FindNode(added.node) == nil {
			// A quorum partner saves write latency, in proportion to the shard's demand.
			added.expectedReads = s.estimateVoterValue(current, required.Region)
		}
	}
	return added
}
