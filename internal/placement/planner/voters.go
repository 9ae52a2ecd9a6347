package planner

import (
	"cmp"
	"math"
	"slices"
	"time"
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

// moveAllowance is what the daily limits leave to one plan.
type moveAllowance struct{ swapCount, learnerCount int }

func findRequirement(requirements []requirement, region int) int {
	return slices.IndexFunc(requirements, func(r requirement) bool { return r.Region == region })
}

// requireVoter records that region should be a voter offset from now. Only its lowest rank counts.
func (p *Planner) requireVoter(region int, offset, rank time.Duration) {
	if !p.input.Eligible.Has(region) || !(p.input.Voters | p.input.Available).Has(region) {
		return
	}
	if rank > displacementLead && !p.input.Voters.Has(region) {
		rank += stepOffsets[stepCount]
	}
	added := requirement{Requirement{Region: region, Deadline: p.input.Now.Add(offset), Urgency: UrgencyForecast}, rank}
	if index := findRequirement(p.holders, region); index >= 0 {
		holder := p.holders[index]
		if added.Urgency, added.ExpectedReads = holder.Urgency, holder.ExpectedReads; holder.Deadline.Before(added.Deadline) {
			added.Deadline = holder.Deadline
		}
	}
	if index := findRequirement(p.requirements, region); index < 0 {
		p.requirements = append(p.requirements, added)
	} else if rank < p.requirements[index].rank {
		p.requirements[index] = added
	}
}

// requireVoters requires each leader of the path and its quorum partner. Under a limit on copies, readers are
// required too, because a learner is one more copy.
func (p *Planner) requireVoters() {
	var holders RegionSet
	for _, holder := range p.holders {
		if holders = holders.With(holder.Region); p.input.CopyBudget != CopiesUnlimited {
			p.requireVoter(holder.Region, stepOffsets[stepCount], holder.rank)
		}
	}
	for first, end := 0, 0; first < stepCount; first = end {
		leader := p.path[first].leader
		for end < stepCount && p.path[end].leader == leader {
			end++
		}
		p.requireVoter(leader, stepOffsets[stepCount], stepOffsets[first]-p.computeSwapLead())
		p.requireQuorumPartner(first, end, holders)
	}
}

func (p *Planner) computeSwapLead() time.Duration {
	return p.toScenarioDuration(fromSeconds(p.tuning.SwapLeadSeconds)) + fineStep
}

// requireQuorumPartner requires the second voter that makes the writes of the steps from first to end cheapest. A
// partner that is nearer than the farthest reader gains only for that reader's writes.
func (p *Planner) requireQuorumPartner(first, end int, holders RegionSet) {
	input, leader := p.input, p.path[first].leader
	// sumDelay returns the cost of waiting for partner, and the step in which that exceeds limit.
	sumDelay := func(partner int, limit float64) (cost float64, step int) {
		var delayMs [MaxRegionCount]float64
		for step = first; step < end; step++ {
			if readers := p.path[step].readers; step == first || readers != p.path[step-1].readers {
				path, idealPath := input.NewWritePath(leader, RegionSet(0).With(partner), readers), input.NewWritePath(leader, 0, readers)
				for writer := range p.candidates.All() {
					delayMs[writer] = path.WriteMs(writer) - idealPath.WriteMs(writer)
				}
			}
			for writer := range p.candidates.All() {
				cost += p.curves[writer].writesPerHour[step] * stepHours[step] * p.tuning.WriteCostPerMs * delayMs[writer]
			}
			if cost > limit {
				break
			}
		}
		return cost, step
	}
	// neighbors are voters around this period anyway.
	neighbors := RegionSet(0).With(p.path[max(first-1, 0)].leader).With(p.path[min(end, stepCount-1)].leader)
	best, bestCost := NoRegion, math.Inf(1)
	// A suspect region counts, because a short failure does not justify a copy elsewhere.
	for region := range (input.Eligible.Without(leader) &^ p.findExcluded(leader)).All() {
		cost, _ := sumDelay(region, math.Inf(1))
		if !neighbors.Has(region) {
			cost += p.computeSwapCost(region)
		}
		if !holders.Has(region) {
			cost += p.computeReplicaCost(region)
		}
		if cost += input.RoundTripMs[leader][region] * tieBreakCost; cost < bestCost {
			best, bestCost = region, cost
		}
	}
	if best == NoRegion {
		return
	}
	// The partner is due when writes would begin to wait for the farthest region. A time that depended on the current
	// voters would change with each swap, and two partners would displace each other.
	farthest := slices.Index(input.RoundTripMs[leader], slices.Max(input.RoundTripMs[leader]))
	total, _ := sumDelay(farthest, math.Inf(1))
	_, step := sumDelay(farthest, total*partnerWriteShare)
	rank := stepOffsets[step]
	if input.CopyBudget == CopiesRefused {
		if !holders.Has(best) && !input.Voters.Has(best) {
			return
		}
		rank += lastHolderRank
	}
	if step < end {
		p.requireVoter(best, stepOffsets[step], rank)
	}
}

// chooseVoters keeps the regions that are needed soonest, as an optimal cache does. It fills the remaining positions
// with current voters, then with learners, and then with the regions nearest to the leader. Only repair exceeds allowance.
func (p *Planner) chooseVoters(plan *Plan, allowance *moveAllowance) {
	input := p.input
	slices.SortStableFunc(p.requirements, func(a, b requirement) int { return cmp.Compare(a.rank, b.rank) })
	keptVoters := input.Voters & input.Eligible
	isFrozen := keptVoters&^input.Available != 0
	if isFrozen {
		// A swap beside a silent voter would leave no slack, so only repair goes on.
		plan.Voters = keptVoters
	}
	for _, required := range p.requirements {
		switch region := required.Region; {
		case !input.Voters.Has(region) && len(plan.Additions) >= allowance.swapCount:
		case plan.Voters.Len() < input.VoterCount():
			if allowance.admitReplica(input, region) {
				p.addVoter(plan, required.Requirement)
			}
		case !(input.Voters | plan.Voters).Has(region) && findRequirement(p.holders, region) < 0 && !p.keptLearners.Has(region):
			p.addCopy(plan, required.Requirement)
		}
	}
	for _, source := range []RegionSet{keptVoters & RegionSet(0).With(input.Leader), keptVoters, input.Learners & input.Available, input.Available} {
		for plan.Voters.Len() < input.VoterCount() && source&^plan.Voters != 0 {
			p.addVoter(plan, p.requireRepair(plan, source&^plan.Voters))
		}
	}
	p.separateVoters(plan)
	p.addSecondLocation(plan)
	p.orderRemovals(plan)
	needsRepair := keptVoters.Len() < input.Voters.Len() || p.separatesVoters && input.FindColocatedVoters(keptVoters) != 0
	if needsRepair && len(plan.Additions) > 0 {
		addsLocation := func(added Requirement) bool { return input.findColocated(added.Region, keptVoters) == 0 }
		repair := &plan.Additions[max(slices.IndexFunc(plan.Additions, addsLocation), 0)]
		repair.Urgency, repair.Deadline = UrgencyRepair, input.Now
	}
}

// requireRepair returns an immediate requirement for plan.Leader if it is in regions, and else for the member nearest to it.
func (p *Planner) requireRepair(plan *Plan, regions RegionSet) Requirement {
	region := plan.Leader
	if !regions.Has(region) {
		region = p.findNearest(plan.Leader, regions)
	}
	return Requirement{Region: region, Deadline: p.input.Now, Urgency: UrgencyRepair}
}

func (p *Planner) addVoter(plan *Plan, required Requirement) {
	if !(plan.Voters | p.input.Voters).Has(required.Region) {
		plan.Additions = append(plan.Additions, required)
	}
	plan.Voters = plan.Voters.With(required.Region)
}

// orderRemovals puts ineligible voters first, then colocated ones, and then those that are needed last. The leader comes last.
func (p *Planner) orderRemovals(plan *Plan) {
	computeRank := func(region int) float64 {
		index := findRequirement(p.requirements, region)
		switch {
		case region == p.input.Leader || region == plan.Leader:
			return 0
		case !p.input.Eligible.Has(region):
			return -1e9
		case p.input.findColocated(region, p.input.Voters) != 0:
			return -1e8
		case index >= 0:
			return -1 - float64(index)
		case findRequirement(p.holders, region) >= 0:
			// Its replica would stay as a learner.
			return -1e2
		}
		return -1e3 - p.input.RoundTripMs[plan.Leader][region]
	}
	plan.Removals = slices.SortedStableFunc((p.input.Voters &^ plan.Voters).All(), func(a, b int) int {
		return cmp.Compare(computeRank(a), computeRank(b))
	})
}

// transferLeadership moves leadership away if the leader is the only voter left to replace, because it cannot replace
// itself.
func (p *Planner) transferLeadership(plan *Plan) {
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
