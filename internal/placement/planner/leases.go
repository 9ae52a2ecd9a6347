package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sunkv/internal/shard"
)

const (
	// leaseDwell is how far ahead a held lease is valued, so that a short lull does not revoke it.
	leaseDwell = 15 * time.Minute
	// leaderDwell is the shortest time between two handoffs that demand causes.
	leaderDwell = 30 * time.Minute
	// maxWakeInterval bounds the time between plans of a shard with demand from several regions.
	maxWakeInterval = displacementLead / 2
	// maxAssumedWaitShare bounds the waits that follow from Tuning.ConflictShare. Larger shares are measured quickly.
	maxAssumedWaitShare = 0.05
	// A measured share of waits counts from minLastingWaitShare. A burst of edits to one document causes a smaller one, and
	// ends long before leaderDwell.
	minLastingWaitShare = 0.25
	// earlyHandoffDiscount breaks ties toward the earliest handoff, which leaves the most slack.
	earlyHandoffDiscount = 1e-4
)

// leaseChoice names the lease holders in one step.
type leaseChoice struct {
	leader  int
	readers RegionSet
}

func (c leaseChoice) holders() RegionSet { return c.readers.With(c.leader) }

// leaderOption is one row of the dynamic program: the best choices in each step, given that region leads in it.
type leaderOption struct {
	region int
	// path has the nearest regions that could be voters, and no readers.
	path WritePath
	// others holds the otherCount other candidates, nearest first.
	others     [maxCandidateCount]int
	otherCount int
	readers    [stepCount]RegionSet
	// costToEnd is the least cost from the current step on, and nextOption the row that attains it from each step.
	costToEnd  float64
	nextOption [stepCount]uint8
}

// planFromDemand finds the cheapest sequence of lease holders over the next day, and returns its first step.
func (p *Planner) planFromDemand() Plan {
	input := p.input
	demandRegions := p.listDemandRegions()
	if demandRegions.Without(input.Leader) == 0 && input.Learners == 0 && p.hasBestVotersForLeader() {
		return Plan{Leader: input.Leader, IgnoresLeaderDemand: true}
	}
	p.selectCandidates(demandRegions)
	p.selectCacheOnlyRegions()
	p.selectKeptLearners()
	leaders := p.candidates &^ p.cacheOnly
	if input.Available.Has(input.Leader) {
		// A region in the location of the leader could vote only by replacing it, and a read lease serves it as well.
		leaders = leaders.With(input.Leader) &^ p.findExcluded(input.Leader)
	} else if leaders&input.Voters == 0 {
		leaders = leaders.With(p.findNearest(input.Leader, input.Voters&input.Available))
	}
	if leaders&input.Voters == 0 {
		return Plan{Leader: input.Leader}
	}
	p.searchPath(leaders)
	p.listHolders()
	p.requireVoters()
	plan := Plan{Leader: p.path[0].leader, Readers: p.path[0].readers}
	for step, choice := range p.path {
		if choice != p.path[0] {
			plan.NextMove = Move{At: input.Now.Add(stepOffsets[step]), Leader: choice.leader, Readers: choice.readers}
			break
		}
	}
	plan.WakeAt = p.computeWakeTime(&plan, demandRegions)
	return plan
}

// hasBestVotersForLeader reports whether no demand in the leader's region alone could justify a swap.
func (p *Planner) hasBestVotersForLeader() bool {
	input := p.input
	return input.Voters&^(input.Available&input.Eligible) == 0 && input.Voters.Has(p.findNearestPartner(input.Leader, input.Eligible))
}

// computeWakeTime polls while silence could end a lease, and otherwise sleeps until shortly before the next move.
func (p *Planner) computeWakeTime(plan *Plan, demandRegions RegionSet) time.Time {
	interval := maxWakeInterval
	switch {
	case plan.Readers != 0 || p.input.BurstSwapCount >= shard.VoterCount:
		interval = fineStep
	case !plan.NextMove.At.IsZero():
		remaining := plan.NextMove.At.Sub(p.input.Now) - p.toScenarioDuration(fromSeconds(p.tuning.SwapLeadSeconds))
		interval = min(max(remaining/2, fineStep), interval)
	case (demandRegions | p.input.Learners).Without(plan.Leader) == 0:
		return time.Time{}
	}
	return p.input.Now.Add(interval)
}

// searchPath fills p.path by dynamic programming over the leader of each step, from the last step to the first.
func (p *Planner) searchPath(leaders RegionSet) {
	input := p.input
	if p.options = p.options[:0]; leaders|p.candidates == RegionSet(0).With(input.Leader) {
		for step := range p.path {
			p.path[step] = leaseChoice{leader: input.Leader}
		}
		return
	}
	for region := range leaders.All() {
		p.addOption(region)
	}
	for step := stepCount - 1; step >= 0; step-- {
		p.relaxOptions(step)
	}
	option := p.chooseFirstOption()
	for step := range p.path {
		p.path[step] = leaseChoice{leader: option.region, readers: option.readers[step]}
		option = &p.options[option.nextOption[step]]
	}
}

func (p *Planner) addOption(leader int) {
	input, roundTrips := p.input, p.input.RoundTripMs[leader]
	p.options = append(p.options, leaderOption{region: leader})
	option := &p.options[len(p.options)-1]
	option.path = input.NewWritePath(leader, input.Available&^p.findExcluded(leader), 0)
	for region := range p.candidates.Without(leader).All() {
		option.others[option.otherCount] = region
		option.otherCount++
	}
	slices.SortStableFunc(option.others[:option.otherCount], func(a, b int) int { return cmp.Compare(roundTrips[a], roundTrips[b]) })
}

// relaxOptions extends every option backward by one step.
func (p *Planner) relaxOptions(step int) {
	var costs [maxCandidateCount + 1]float64
	for index := range p.options {
		option := &p.options[index]
		option.nextOption[step], costs[index] = uint8(index), option.costToEnd
		for nextIndex := range p.options {
			next := &p.options[nextIndex]
			if next.costToEnd >= costs[index] {
				continue
			}
			if cost := next.costToEnd + p.computeHandoffCost(option.region, next.region, step+1); cost < costs[index] {
				option.nextOption[step], costs[index] = uint8(nextIndex), cost
			}
		}
	}
	for index := range p.options {
		p.options[index].costToEnd = costs[index] + p.chooseReaders(&p.options[index], step)*stepHours[step]
	}
}

// chooseFirstOption returns the cheapest leader among the current voters.
func (p *Planner) chooseFirstOption() *leaderOption {
	var best *leaderOption
	var bestCost float64
	for index := range p.options {
		option, cost := &p.options[index], p.options[index].costToEnd
		if option.region != p.input.Leader && p.input.Available.Has(p.input.Leader) {
			cost += p.computeHandoffCost(p.input.Leader, option.region, 0)
		}
		if p.input.Voters.Has(option.region) && (best == nil || cost < bestCost) {
			best, bestCost = option, cost
		}
	}
	return best
}

// computeHandoffCost returns the cost of changing the leader at the start of step. Writes pause meanwhile.
func (p *Planner) computeHandoffCost(from, to, step int) float64 {
	if step > 1 && p.input.HandoffCount == MaxHandoffCount-1 {
		// The last handoff of the day must choose a leader that suits the whole day.
		return math.Inf(1)
	}
	if stepOffsets[step] < leaderDwell && p.input.Now.Add(stepOffsets[step]).Sub(p.input.LastHandoff).Abs() < leaderDwell {
		return math.Inf(1)
	}
	step = min(step, stepCount-1)
	pauseMs := handoffRoundTrips * p.input.RoundTripMs[from][to]
	costPerHour := p.writesPerHour[step] * pauseMs / 2 * p.tuning.WriteCostPerMs
	cost := p.tuning.HandoffCost + costPerHour*pauseMs*p.input.Speed/float64(time.Hour/time.Millisecond)
	return escalateCost(cost, p.input.HandoffCount, MaxHandoffCount) + p.computeSwapCost(to) + earlyHandoffDiscount*float64(step)
}

// chooseReaders stores the option's best readers in step, and returns the cost per hour of that choice. Writes wait for
// the farthest reader, so it compares the sets of all regions within some distance.
func (p *Planner) chooseReaders(option *leaderOption, step int) float64 {
	path := option.path
	var remoteCost, savedValue float64
	bestCost := p.computeWriteCost(&path, step)
	option.readers[step] = 0
	for _, region := range option.others[:option.otherCount] {
		value := p.computeLeaseValue(region, step)
		if remoteCost += value; value <= p.tuning.LeaseCostPerHour {
			continue
		}
		path.addReader(region)
		savedValue += value - p.tuning.LeaseCostPerHour
		if cost := p.computeWriteCost(&path, step) - savedValue; cost < bestCost {
			if cost += p.computeWaitCost(&path, step); cost < bestCost {
				bestCost, option.readers[step] = cost, path.holders.Without(option.region)
			}
		}
	}
	return remoteCost + bestCost
}

// computeWriteCost returns the cost per hour of the latency of all writes in step.
func (p *Planner) computeWriteCost(path *WritePath, step int) (cost float64) {
	for writer := range p.candidates.All() {
		cost += p.curves[writer].writesPerHour[step] * path.WriteMs(writer)
	}
	return cost * p.tuning.WriteCostPerMs
}

// computeWaitCost returns the cost per hour of the holders' reads that wait for a write in step.
func (p *Planner) computeWaitCost(path *WritePath, step int) (cost float64) {
	hoursPerMs := p.input.Speed / float64(time.Hour/time.Millisecond)
	for reader := range (path.holders & p.candidates).All() {
		var inFlightCount float64
		for writer := range p.candidates.All() {
			inFlightCount += p.curves[writer].writesPerHour[step] * hoursPerMs * path.WaitMs(reader, writer)
		}
		waitShare := min(inFlightCount*p.tuning.ConflictShare, maxAssumedWaitShare)
		// A leader suspends conditional commits if many of its reads wait, so a measured share does not apply to it.
		if measured := p.curves[reader].waitShare; measured >= minLastingWaitShare && reader != path.leader {
			waitShare = max(waitShare, min(measured, inFlightCount))
		}
		cost += waitShare * p.curves[reader].leaseValue[step]
	}
	return cost
}

// computeLeaseValue returns the value per hour of a lease in step, with hysteresis for the lease holders of now.
func (p *Planner) computeLeaseValue(region, step int) float64 {
	values := &p.curves[region].leaseValue
	if step > 0 || !(p.input.Readers | p.input.Caches).With(p.input.Leader).Has(region) {
		return values[step]
	}
	return max(values[0], values[findStep(leaseDwell)]) * p.tuning.LeaseHysteresis
}
