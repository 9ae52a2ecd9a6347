package planner

import (
	"cmp"
	"slices"
	"time"

	"sunkv/internal/shard"
)

const (
	// partnerWriteShare is the share of a leader's writes that may precede the arrival of its quorum partner.
	partnerWriteShare = 0.02
	// displacementLead is how soon a region must be needed to displace a voter that is needed too. Distant forecasts
	// change their order too often.
	displacementLead = 3 * time.Hour
	// lastHolderRank exceeds the rank of every lease holder.
	lastHolderRank = 48 * time.Hour
)

// requirement is a Requirement with its rank: the three regions with the lowest ranks are the voters.
type requirement struct {
	Requirement
	rank time.Duration
}

// addRequirement records that region is needed offset from now. Only its lowest rank counts.
func (p *Planner) addRequirement(region int, offset, rank time.Duration, urgency Urgency, expectedReads float64) {
	if !p.input.Eligible.Has(region) || !(p.input.Voters | p.input.Available).Has(region) {
		return
	}
	if rank > displacementLead && !p.input.Voters.Has(region) {
		rank += stepOffsets[stepCount]
	}
	added := requirement{Requirement{region, p.input.Now.Add(offset), urgency, expectedReads}, rank}
	index := slices.IndexFunc(p.requirements, func(r requirement) bool { return r.Region == region })
	if index < 0 {
		p.requirements = append(p.requirements, added)
	} else if rank < p.requirements[index].rank {
		p.requirements[index] = added
	}
}

// requireHolders requires a voter in each region of the path, ahead of its first lease by the duration of a swap.
// The path moves an idle leader as early as it can, so the deadline is not that move but the arrival of the users.
func (p *Planner) requireHolders() {
	lead := p.toScenarioDuration(fromSeconds(p.tuning.SwapLeadSeconds)) + fineStep
	var seen RegionSet
	for step, choice := range p.path {
		for region := range (choice.holders() &^ seen).All() {
			var expectedReads float64
			dueStep := step
			if p.candidates.Has(region) {
				expectedReads, dueStep = p.curves[region].totalReads, p.curves[region].findArrivalStep(step)
			}
			offset, urgency := stepOffsets[step]-lead, UrgencyForecast
			if _, live := p.selectDemand(region); offset <= 0 && live.RequestCount > 0 {
				urgency, dueStep = UrgencyPresent, step
			}
			p.addRequirement(region, max(stepOffsets[dueStep]-lead, 0), offset, urgency, expectedReads)
		}
		seen |= choice.holders()
	}
}

// requireRecentHolders keeps the voters that held a lease lately. They rank after the lease holders of now, and before
// any quorum partner.
func (p *Planner) requireRecentHolders() {
	if p.tuning.KeepsRecentHolders {
		for region := range (p.input.RecentHolders & p.input.Voters).All() {
			p.addRequirement(region, 0, -1, UrgencyForecast, 0)
		}
	}
}

// requireQuorumPartners requires, for each leader of the path, the second voter that makes its writes cheapest. Steps
// with a reader do not count, because the reader then completes the quorum.
func (p *Planner) requireQuorumPartners() {
	var holders RegionSet
	for _, required := range p.requirements {
		holders = holders.With(required.Region)
	}
	for first := 0; first < stepCount; {
		leader, end := p.path[first].leader, first
		var writes [stepCount]float64
		var writeCount float64
		// neighbors are voters around this period anyway.
		neighbors := p.path[max(first-1, 0)].holders()
		for ; end < stepCount && p.path[end].leader == leader; end++ {
			if p.path[end].readers == 0 {
				for region := range p.candidates.All() {
					writeCount += p.curves[region].writesPerHour[end] * stepHours[end]
				}
			}
			writes[end] = writeCount
		}
		neighbors |= p.path[min(end, stepCount-1)].holders()
		if p.input.CopyBudget == CopiesRefused {
			neighbors = holders
		}
		if writeCount > 0 {
			step := slices.IndexFunc(writes[:], func(count float64) bool { return count > writeCount*partnerWriteShare })
			partner := p.choosePartner(leader, writeCount, neighbors)
			rank := stepOffsets[step]
			if p.input.CopyBudget == CopiesRefused {
				rank += lastHolderRank
			}
			p.addRequirement(partner, stepOffsets[step], rank, UrgencyForecast, 0)
		}
		first = end
	}
}

func (p *Planner) choosePartner(leader int, writeCount float64, neighbors RegionSet) int {
	var recurrence float64
	if p.candidates.Has(leader) && p.input.CopyBudget != CopiesRefused {
		recurrence = p.curves[leader].peakPresence
	}
	best, bestCost := NoRegion, 0.0
	// A suspect region counts, because a short failure does not justify a copy elsewhere.
	for region := range p.input.Eligible.Without(leader).All() {
		cost := writeCount * p.tuning.WriteCostPerMs * p.input.RoundTripMs[leader][region]
		if !neighbors.Has(region) {
			cost += p.computeAdditionCost(region, recurrence)
		}
		if best == NoRegion || cost < bestCost {
			best, bestCost = region, cost
		}
	}
	return best
}

// chooseVoters keeps the regions that are needed soonest, as an optimal cache does. It fills the remaining positions
// with current voters, and then with the regions nearest to the leader. It adds at most swapAllowance voters, except
// for repair.
func (p *Planner) chooseVoters(plan *Plan, swapAllowance int) {
	input := p.input
	slices.SortStableFunc(p.requirements, func(a, b requirement) int { return cmp.Compare(a.rank, b.rank) })
	keptVoters := input.Voters & input.Eligible
	isFrozen := keptVoters&^input.Available != 0
	if isFrozen {
		// A swap beside a silent voter would leave no slack, so only repair goes on.
		plan.Voters = keptVoters
	}
	for _, required := range p.requirements {
		if !input.Voters.Has(required.Region) && len(plan.Additions) >= swapAllowance {
			continue
		} else if plan.Voters.Len() < shard.VoterCount {
			p.addVoter(plan, required.Requirement)
		} else if !(input.Voters | plan.Voters).Has(required.Region) && (input.CopyBudget != CopiesUnlimited || !input.Copies.Has(required.Region)) {
			plan.Copies = append(plan.Copies, required.Requirement)
		}
	}
	for _, source := range []RegionSet{keptVoters & RegionSet(0).With(input.Leader), keptVoters, input.Available} {
		for plan.Voters.Len() < shard.VoterCount && source&^plan.Voters != 0 {
			region := p.findNearest(plan.Leader, source&^plan.Voters)
			if (source &^ plan.Voters).Has(plan.Leader) {
				region = plan.Leader
			}
			p.addVoter(plan, Requirement{Region: region, Deadline: input.Now, Urgency: UrgencyRepair})
		}
	}
	p.orderRemovals(plan)
	if keptVoters.Len() < input.Voters.Len() && len(plan.Additions) > 0 {
		plan.Additions[0].Urgency, plan.Additions[0].Deadline = UrgencyRepair, input.Now
	}
}

func (p *Planner) addVoter(plan *Plan, required Requirement) {
	if !(plan.Voters | p.input.Voters).Has(required.Region) {
		plan.Additions = append(plan.Additions, required)
	}
	plan.Voters = plan.Voters.With(required.Region)
}

// orderRemovals puts ineligible voters first, and then those that are needed last. The leader comes last.
func (p *Planner) orderRemovals(plan *Plan) {
	computeRank := func(region int) float64 {
		index := slices.IndexFunc(p.requirements, func(r requirement) bool { return r.Region == region })
		switch {
		case region == p.input.Leader || plan.Readers.With(plan.Leader).Has(region):
			return 0
		case !p.input.Eligible.Has(region):
			return -1e9
		case index >= 0:
			return -1 - float64(index)
		}
		return -1e3 - p.input.RoundTripMs[plan.Leader][region]
	}
	plan.Removals = slices.SortedStableFunc((p.input.Voters &^ plan.Voters).All(), func(a, b int) int {
		return cmp.Compare(computeRank(a), computeRank(b))
	})
}

// vacateLeader moves leadership away if the leader is the only voter left to replace, because it cannot replace
// itself.
func (p *Planner) vacateLeader(plan *Plan) {
	if len(plan.Removals) != 1 || plan.Removals[0] != plan.Leader || len(plan.Additions) == 0 {
		return
	}
	successors := plan.Voters & p.input.Voters & p.input.Available
	if successors&plan.Readers != 0 {
		successors &= plan.Readers
	}
	if successor := p.findNearest(plan.Additions[0].Region, successors); successor != NoRegion {
		plan.Leader, plan.Readers = successor, plan.Readers.Without(successor)
	}
}
