package planner

import (
	"cmp"
	"math"
	"time"

	"sunkv/internal/shard"
)

const (
	// RegularPresence is the forecast presence from which demand counts as regular or announced.
	RegularPresence = 0.25
	// deltaShare is the share of a shard that a retained copy is assumed to lack.
	deltaShare = 0.02
	// moveCostGrowth is the factor by which each move in the second half of a daily limit raises the cost of the next.
	moveCostGrowth = 3
	// maxCandidateCount bounds the search in clusters with many regions.
	maxCandidateCount = MaxReaderCount + 1
	// unknownBytesPerSecond stands in for the budget of a link that has not been measured.
	unknownBytesPerSecond = 100e6
	// maxCopyBytesPerSecond is about what one node can receive and store.
	maxCopyBytesPerSecond = 200e6
	// The price of a copy doubles at a backlog of busyBacklog on the scenario's clock, and grows with its square.
	busyBacklog = 20 * time.Minute
	// A disk that waits for compaction counts as this many times busyBacklog.
	busyDiskBacklogs = 2
	// The price also grows with the square of the inverse of the free disk share, once that is below ampleDiskShare.
	ampleDiskShare = 0.3
	// maxScarcity bounds each of these factors. Demand that repays that price competes in the link's queue.
	maxScarcity = 100
	// tieBreakCost is too small to outweigh any real cost.
	tieBreakCost = 1e-6
	// handoffRoundTrips is the duration of a handoff, in round trips between its two leaders.
	handoffRoundTrips = 4
)

// escalateCost raises the cost of a move in the second half of the daily limit, which reserves the last moves for
// the most valuable ones.
func escalateCost(cost float64, moveCount, limit int) float64 {
	if moveCount >= limit {
		return math.Inf(1)
	}
	for range moveCount - limit/2 {
		cost *= moveCostGrowth
	}
	return cost
}

// computeSwapCost returns the cost of promoting a replica in region to a voter.
func (p *Planner) computeSwapCost(region int) float64 {
	if p.input.Voters.Has(region) {
		return 0
	}
	return escalateCost(max(p.tuning.SwapCost, p.tuning.SwapHysteresisMs*p.tuning.WriteCostPerMs*p.writesPerHour[0]), p.input.SwapCount, MaxSwapCount)
}

// estimateMissingBytes returns what a region without a replica lacks.
func (p *Planner) estimateMissingBytes(region int) float64 {
	if p.input.Copies.Has(region) {
		return deltaShare * float64(p.input.SizeBytes)
	}
	return float64(p.input.SizeBytes)
}

func (p *Planner) findLinkRate(region int) float64 {
	return cmp.Or(p.input.Regions[region].Load.BytesPerSecond, unknownBytesPerSecond)
}

// estimateCopySeconds returns the least real duration of an urgent copy, which uses the link of each voter.
func (p *Planner) estimateCopySeconds(region int, byteCount float64) float64 {
	return byteCount / (shard.VoterCount * p.findLinkRate(region))
}

// computeCopyCost returns the cost of copying byteCount bytes to region while its links are idle.
func (p *Planner) computeCopyCost(region int, byteCount float64) float64 {
	diskFactor := max(ampleDiskShare/max(1-p.input.Regions[region].Load.DiskUsedShare, 0), 1)
	return byteCount * (p.tuning.LinkCostPerSecond/p.findLinkRate(region) + 1/p.tuning.CopiedBytesPerRead) * min(diskFactor*diskFactor, maxScarcity)
}

// computeReplicaCost returns the cost of giving region a replica, at the present load of its links and its disk.
// Regular demand does not pay for the backlog: its copy serves for many days, and waits in the queue for its turn.
func (p *Planner) computeReplicaCost(region int) float64 {
	input := p.input
	if input.Members().Has(region) {
		return 0
	}
	load := input.Regions[region].Load
	cost := p.computeCopyCost(region, p.estimateMissingBytes(region))
	if !p.isRegular(region) && !input.Staging.Has(region) {
		linkFactor := load.Backlog.Seconds() * input.Speed / busyBacklog.Seconds()
		if load.IsDiskBusy {
			linkFactor += busyDiskBacklogs
		}
		cost *= min(1+linkFactor*linkFactor, maxScarcity)
	}
	return cost + escalateCost(p.tuning.LearnerCost, input.LearnerChangeCount, MaxLearnerChangeCount)
}

func (p *Planner) isRegular(region int) bool {
	return p.candidates.Has(region) && p.curves[region].peakPresence >= RegularPresence
}

// listDemandRegions returns the available regions with live demand, or with a forecast that could earn a lease.
func (p *Planner) listDemandRegions() (regions RegionSet) {
	for region := range p.input.Available.All() {
		prediction, live := p.selectDemand(region)
		if live.RequestCount > 0 || prediction != nil && (p.input.Members().Has(region) || prediction.MaxPresence() >= p.tuning.MinCopyPresence) {
			regions = regions.With(region)
		}
	}
	return regions
}

// selectCandidates projects the demand of demandRegions, and keeps those in which a lease could repay its cost.
func (p *Planner) selectCandidates(demandRegions RegionSet) {
	if len(p.curves) < len(p.input.Regions) {
		p.curves = make([]demandCurve, len(p.input.Regions))
	}
	p.candidates = demandRegions
	for region := range demandRegions.All() {
		p.projectDemand(region)
		if p.input.Members().Has(region) || p.isCopyAmortized(region) {
			continue
		}
		if _, live := p.selectDemand(region); live.RequestCount > 0 {
			p.cacheOnly = p.cacheOnly.With(region)
		} else {
			p.candidates = p.candidates.Without(region)
		}
	}
	for p.candidates.With(p.input.Leader).Len() > maxCandidateCount {
		p.candidates = p.candidates.Without(p.findLeastCandidate())
	}
	p.writesPerHour, p.totalWrites = [stepCount]float64{}, 0
	var maxWaitShare float64
	for region := range p.candidates.All() {
		maxWaitShare = max(maxWaitShare, p.input.Regions[region].Live.WaitShare)
	}
	for region := range p.candidates.All() {
		// A region that has only led is taken to read the same keys as the others.
		p.curves[region].waitShare = cmp.Or(p.input.Regions[region].Live.WaitShare, maxWaitShare)
		for step, rate := range &p.curves[region].writesPerHour {
			p.writesPerHour[step] += rate
			p.totalWrites += rate * stepHours[step]
		}
	}
}

func (p *Planner) findLeastCandidate() int {
	least, leastValue := NoRegion, 0.0
	for region := range p.candidates.Without(p.input.Leader).All() {
		value := p.curves[region].totalValue
		if p.input.Members().Has(region) {
			value *= p.tuning.LeaseHysteresis
		}
		if least == NoRegion || value < leastValue {
			least, leastValue = region, value
		}
	}
	return least
}

// isCopyAmortized reports whether the demand that remains after a copy to region repays it.
func (p *Planner) isCopyAmortized(region int) bool {
	curve := &p.curves[region]
	value := curve.totalValue
	if p.input.Staging.Has(region) {
		value *= p.tuning.LeaseHysteresis
	} else if !p.isRegular(region) {
		copyHours := p.estimateCopySeconds(region, p.estimateMissingBytes(region)) * p.input.Speed / time.Hour.Seconds()
		for step := 0; step < stepCount && stepEndHours[step] < copyHours; step++ {
			value -= curve.leaseValue[step] * stepHours[step]
		}
	}
	cost := p.computeReplicaCost(region)
	return value >= cost || curve.isAnnounced && !math.IsInf(cost, 1)
}
