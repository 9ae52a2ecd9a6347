package planner

import "time"

// maxReplicaRegionCount bounds the regions with a replica: the voters, and the readers if none of them is one.
const maxReplicaRegionCount = 8

// A recent holder keeps its learner while a day's writes, of replicatedWriteBytes each, cost less than another copy
// or than negligibleBytes.
const (
	replicatedWriteBytes = 1 << 10
	negligibleBytes      = 8 << 20
)

// reserveHysteresis multiplies the value of a reserve learner that exists, because forecast rates vary between days.
const reserveHysteresis = 3

// listHolders lists each region of the path, ahead of its first lease by the duration of a swap. The path moves an
// idle leader as early as it can, so the deadline is not that move but the arrival of the users.
func (p *Planner) listHolders() {
	lead := p.computeSwapLead()
	seen := p.cacheOnly
	for step, choice := range p.path {
		for region := range (choice.holders() &^ seen).All() {
			holder := requirement{Requirement{Region: region, Urgency: UrgencyForecast}, stepOffsets[step] - lead}
			dueStep := step
			if p.candidates.Has(region) {
				holder.ExpectedReads, dueStep = p.curves[region].totalReads, p.curves[region].findArrivalStep(step)
			}
			if _, live := p.selectDemand(region); holder.rank <= 0 && live.RequestCount > 0 {
				holder.Urgency, dueStep = UrgencyPresent, step
			}
			holder.Deadline = p.input.Now.Add(max(stepOffsets[dueStep]-lead, 0))
			p.holders = append(p.holders, holder)
		}
		seen |= choice.holders()
	}
}

// selectKeptLearners keeps the learners whose region may need a lease at short notice, if that repays the writes that
// they receive. In the second half of the daily limit all stay, because a removed one might not be added again.
func (p *Planner) selectKeptLearners() {
	input := p.input
	if input.CopyBudget != CopiesUnlimited {
		return
	}
	if input.LearnerChangeCount > MaxLearnerChangeCount/2 {
		p.keptLearners = input.Learners
		return
	}
	if p.totalWrites*replicatedWriteBytes <= max(float64(input.SizeBytes), negligibleBytes) {
		p.keptLearners = input.Learners & input.RecentHolders
	}
	for region := range (input.Learners & p.candidates).All() {
		curve := &p.curves[region]
		_, live := p.selectDemand(region)
		if (live.RequestCount > 0 || curve.peakPresence >= p.tuning.MinCopyPresence) && curve.totalValue >= p.totalWrites*p.tuning.LearnerCostPerWrite {
			p.keptLearners = p.keptLearners.With(region)
		}
	}
	p.keptLearners |= p.listReserveRegions()
	// The demand of a suspect region is not known.
	p.keptLearners |= input.Learners &^ input.Available
}

// listReserveRegions returns the regions that should have a learner although no users are expected there. Reads are
// remote for as long as a copy takes, so the gain and the price both grow with the size, and only the rate decides.
// Only a shard with teams in several regions is taken to be likely to gain another.
func (p *Planner) listReserveRegions() (regions RegionSet) {
	input := p.input
	var teamCount int
	var peakRate float64
	for region := range p.candidates.All() {
		if p.isRegular(region) {
			teamCount, peakRate = teamCount+1, max(peakRate, p.curves[region].peakRate)
		}
	}
	if teamCount < 2 || input.CopyBudget != CopiesUnlimited {
		return 0
	}
	valuePerSecond := p.tuning.NewTeamProbability * (1 + p.tuning.ArrivalWeight) * peakRate * input.Speed / time.Hour.Seconds()
	for region := range input.Available.All() {
		sizeBytes := float64(input.SizeBytes)
		value := valuePerSecond * max(p.estimateCopySeconds(region, sizeBytes), sizeBytes/maxCopyBytesPerSecond)
		if (input.Learners | input.Staging).Has(region) {
			value *= reserveHysteresis
		}
		if value >= p.computeCopyCost(region, sizeBytes)+p.tuning.LearnerCost+p.totalWrites*p.tuning.LearnerCostPerWrite {
			regions = regions.With(region)
		}
	}
	return regions
}

// chooseLearners gives a replica to each lease holder that is no voter.
func (p *Planner) chooseLearners(plan *Plan, allowance *moveAllowance) {
	input := p.input
	replicas := input.Voters | plan.Voters
	for _, holder := range p.holders {
		switch region := holder.Region; {
		case replicas.Has(region) || !input.Eligible.Has(region) || !(input.Learners | input.Available).Has(region):
		case replicas.Len() >= maxReplicaRegionCount || input.CopyBudget != CopiesUnlimited && holder.rank > leaseDwell:
			p.addCopy(plan, holder.Requirement)
		case allowance.admitReplica(input, region):
			plan.Learners, replicas = append(plan.Learners, holder.Requirement), replicas.With(region)
		}
	}
	for region := range (p.keptLearners & input.Eligible &^ replicas).All() {
		if replicas.Len() < maxReplicaRegionCount && allowance.admitReplica(input, region) {
			kept := Requirement{Region: region, Deadline: input.Now.Add(stepOffsets[stepCount]), Urgency: UrgencyForecast}
			plan.Learners, replicas = append(plan.Learners, kept), replicas.With(region)
		}
	}
	plan.Readers &= replicas
}

func (p *Planner) addCopy(plan *Plan, required Requirement) {
	if p.input.CopyBudget != CopiesUnlimited || !(p.input.Copies | p.input.Learners).Has(required.Region) {
		plan.Copies = append(plan.Copies, required)
	}
}

// admitReplica reports whether region has a replica or may get one, and counts the latter.
func (a *moveAllowance) admitReplica(input *Input, region int) bool {
	if input.Members().Has(region) {
		return true
	}
	a.learnerCount--
	return a.learnerCount >= 0
}
