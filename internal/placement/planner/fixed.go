package planner

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/placement/forecast"
)

// planFixed plans for lease holders that do not depend on time: a pin, or a static policy. Two of the readers become
// voters, which saves two replicas.
func (p *Planner) planFixed(leader int, readers RegionSet) Plan {
	plan := p.planHolders(leader, readers)
	if readers.Has(p.input.Leader) {
		// Nodes measure different round trips. If each could choose itself for removal, two could hand off to each other for ever.
		p.requireVoter(p.input.Leader, 0, -1)
	}
	for _, group := range []RegionSet{readers & p.input.Voters, readers &^ p.input.Voters} {
		for group = group.Without(leader); group != 0; {
			nearest := p.findNearest(max(leader, 0), group)
			if nearest == NoRegion {
				break
			}
			p.requireVoter(nearest, 0, -1)
			group = group.Without(nearest)
		}
	}
	return plan
}

// planHeld keeps the lease holders and the learners.
func (p *Planner) planHeld() Plan {
	p.keptLearners = p.input.Learners
	return p.planHolders(p.input.Leader, p.input.Readers)
}

func (p *Planner) planHolders(leader int, readers RegionSet) Plan {
	input := p.input
	for region := range readers.With(leader).All() {
		p.holders = append(p.holders, requirement{Requirement: Requirement{Region: region, Deadline: input.Now, Urgency: UrgencyPresent}})
	}
	p.requireVoter(leader, 0, -2)
	servingVoters := input.Voters & input.Available
	plan := Plan{Leader: input.Leader}
	if servingVoters.Has(leader) {
		plan.Leader = leader
	} else if !servingVoters.Has(input.Leader) && servingVoters != 0 {
		plan.Leader = p.findNearest(input.Leader, servingVoters)
	}
	if input.Readers.Has(leader) && readers.Without(plan.Leader).Len() < MaxReaderCount {
		// The next leader keeps its read lease while it is not a voter.
		readers = readers.With(leader)
	}
	plan.Readers = (readers & input.Available).Without(plan.Leader)
	return plan
}

// requireNearestVoter gives a pinned leader its nearest region as a voter, unless a reader completes the quorum.
func (p *Planner) requireNearestVoter(leader int) {
	if len(p.requirements) == 1 && p.input.Available.Has(leader) {
		p.requireVoter(p.findNearestPartner(leader, p.input.Available), time.Hour, 0)
	}
}

// findRegularRegions returns the regions besides home with the most regular demand. A lease holder remains regular
// for as long as it has a forecast, so that a weekend does not revoke its lease.
func (p *Planner) findRegularRegions() RegionSet {
	input := p.input
	var regular []int
	reads := make([]float64, len(input.Regions))
	for region := range input.Eligible.Without(input.Home).All() {
		prediction := input.Regions[region].Prediction
		if prediction == nil {
			continue
		}
		var peakPresence float64
		for step := range forecast.StepCount {
			point := prediction.AtStep(step)
			peakPresence, reads[region] = max(peakPresence, point.Presence), reads[region]+point.ReadsPerHour
		}
		if input.Readers.Has(region) {
			reads[region] *= p.tuning.LeaseHysteresis
		}
		if input.Readers.Has(region) || peakPresence >= RegularPresence {
			regular = append(regular, region)
		}
	}
	slices.SortStableFunc(regular, func(a, b int) int { return cmp.Compare(reads[b], reads[a]) })
	var regions RegionSet
	for _, region := range regular[:min(len(regular), MaxReaderCount)] {
		regions = regions.With(region)
	}
	return regions
}
