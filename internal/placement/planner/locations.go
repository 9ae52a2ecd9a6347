package planner

import (
	"cmp"
	"slices"

	"sunkv/internal/topology"
)

func (input *Input) areColocated(a, b int) bool {
	return input.Locations.AreColocated(input.Regions[a].Name, input.Regions[b].Name)
}

// findColocated returns the members of regions, other than region, that are in its location.
func (input *Input) findColocated(region int, regions RegionSet) (colocated RegionSet) {
	if len(input.Locations) == 0 {
		return 0
	}
	for other := range regions.Without(region).All() {
		if input.areColocated(region, other) {
			colocated = colocated.With(other)
		}
	}
	return colocated
}

// FindColocatedVoters returns the members of voters that share a location with another one.
func (input *Input) FindColocatedVoters(voters RegionSet) (colocated RegionSet) {
	for voter := range voters.All() {
		colocated |= input.findColocated(voter, voters)
	}
	return colocated
}

// CanSeparateVoters reports whether the eligible regions have a location for each voter.
func (input *Input) CanSeparateVoters() bool {
	_, isSeparated := topology.SelectVoters(slices.Collect(input.Eligible.All()), input.VoterCount(), input.areColocated)
	return isSeparated
}

// ListRemovals returns those of plan.Removals that the voter in the region added may replace. A removal in its own
// location excludes the others, so that no configuration on the way to plan.Voters has both.
func (input *Input) ListRemovals(plan *Plan, added int) []int {
	if colocated := input.findColocated(added, input.Voters&^plan.Voters); colocated != 0 && input.CanSeparateVoters() {
		return slices.DeleteFunc(slices.Clone(plan.Removals), func(region int) bool { return !colocated.Has(region) })
	}
	return plan.Removals
}

// findExcluded returns the regions that cannot be voters together with region.
func (p *Planner) findExcluded(region int) RegionSet {
	if !p.separatesVoters {
		return 0
	}
	return p.input.findColocated(region, p.input.Eligible)
}

// findNearestPartner is findNearest among the members of regions that can form a quorum with leader.
func (p *Planner) findNearestPartner(leader int, regions RegionSet) int {
	return p.findNearest(leader, regions&^p.findExcluded(leader))
}

// separateVoters replaces each of plan.Voters that shares a location with a preferred one. If the only region of a
// third location cannot take a voter now, the shard waits for it, because a write that two colocated voters have
// acknowledged can be lost.
func (p *Planner) separateVoters(plan *Plan) {
	input := p.input
	if !p.separatesVoters || input.FindColocatedVoters(plan.Voters) == 0 {
		return
	}
	voters, _ := topology.SelectVoters(p.rankVoterCandidates(plan), input.VoterCount(), func(a, b Requirement) bool {
		return input.areColocated(a.Region, b.Region)
	})
	plan.Voters, plan.Additions = 0, nil
	for _, voter := range voters {
		if (input.Voters | input.Available).Has(voter.Region) {
			p.addVoter(plan, voter)
		}
	}
	for region := range (input.Voters & input.Eligible).All() {
		if plan.Voters.Len() < input.VoterCount() && input.findColocated(region, plan.Voters&^input.Voters) == 0 {
			plan.Voters = plan.Voters.With(region)
		}
	}
}

// addSecondLocation replaces one of plan.Voters if all are in one location, and a region in the only other one can take a voter.
// That voter is no quorum, but keeps the writes if the first location is destroyed.
func (p *Planner) addSecondLocation(plan *Plan) {
	input := p.input
	if p.separatesVoters || plan.Voters.Len() < input.VoterCount() || input.findColocated(plan.Leader, plan.Voters) != plan.Voters.Without(plan.Leader) {
		return
	}
	remote := input.Eligible.Without(plan.Leader) &^ input.findColocated(plan.Leader, input.Eligible)
	source := cmp.Or(remote&input.Voters, remote&input.Learners&input.Available, remote&input.Available)
	if source == 0 || plan.Voters&^input.Available != 0 {
		return
	}
	// The voter that is needed last leaves. One without a requirement is never needed, and an addition is cheaper to undo.
	computeRank := func(region int) int {
		if index := findRequirement(p.requirements, region); index >= 0 {
			return index
		} else if input.Voters.Has(region) {
			return len(p.requirements)
		}
		return len(p.requirements) + 1
	}
	replaceable := slices.DeleteFunc(slices.Collect(plan.Voters.All()), func(region int) bool { return region == plan.Leader || region == input.Leader })
	replaced := slices.MaxFunc(replaceable, func(a, b int) int { return cmp.Compare(computeRank(a), computeRank(b)) })
	plan.Voters = plan.Voters.Without(replaced)
	plan.Additions = slices.DeleteFunc(plan.Additions, func(added Requirement) bool { return added.Region == replaced })
	p.addVoter(plan, p.requireRepair(plan, source))
}

// rankVoterCandidates returns every eligible region at least once: first the required ones among plan.Voters, and then
// the others in the order in which chooseVoters fills positions.
func (p *Planner) rankVoterCandidates(plan *Plan) (candidates []Requirement) {
	input := p.input
	for _, required := range p.requirements {
		if (plan.Voters & input.Available).Has(required.Region) {
			candidates = append(candidates, required.Requirement)
		}
	}
	serving := input.Voters & input.Available
	for _, source := range []RegionSet{serving, input.Voters & input.Eligible, input.Learners & input.Available, input.Available, input.Eligible} {
		for source != 0 {
			repair := p.requireRepair(plan, source)
			candidates, source = append(candidates, repair), source.Without(repair.Region)
		}
	}
	return candidates
}
