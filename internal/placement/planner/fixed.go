package planner

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/placement/forecast"
	"sunkv/internal/shard"
)

// planFixed plans for lease holders that do not depend on time: a pin, or a static policy.
func (p *Planner) planFixed(leader int, readers RegionSet) Plan {
	input := p.input
	p.addRequirement(leader, 0, -2, UrgencyPresent, 0)
	for reader := range readers.All() {
		p.addRequirement(reader, 0, -1, UrgencyPresent, 0)
	}
	servingVoters := input.Voters & input.Available
	plan := Plan{Leader: input.Leader}
	if servingVoters.Has(leader) {
		plan.Leader = leader
	} else if !servingVoters.Has(input.Leader) && servingVoters != 0 {
		plan.Leader = p.findNearest(input.Leader, servingVoters)
	}
	plan.Readers = (readers & servingVoters).Without(plan.Leader)
	return plan
}

// requireNearestVoter gives a pinned leader its nearest region as a voter, unless a reader completes the quorum.
func (p *Planner) requireNearestVoter(leader int) {
	if len(p.requirements) == 1 && p.input.Available.Has(leader) {
		p.addRequirement(p.findNearest(leader, p.input.Available), time.Hour, 0, UrgencyForecast, 0)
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
	for _, region := range regular[:min(len(regular), shard.VoterCount-1)] {
		regions = regions.With(region)
	}
	return regions
}
