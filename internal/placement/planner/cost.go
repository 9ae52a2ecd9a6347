package planner

import (
	"math"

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
	maxCandidateCount = 6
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

// computeAdditionCost returns the cost of making region a voter. recurrence is the probability that its copy will
// be used regularly.
func (p *Planner) computeAdditionCost(region int, recurrence float64) float64 {
	if p.input.Voters.Has(region) {
		return 0
	}
	byteCount := float64(p.input.SizeBytes)
	if p.input.Copies.Has(region) {
		byteCount *= deltaShare
	}
	wastedShare := max(1-recurrence/RegularPresence, 0)
	return escalateCost(p.tuning.SwapCost, p.input.SwapCount, MaxSwapCount) +
		byteCount*(wastedShare/p.tuning.WastedBytesPerRead+1/p.tuning.UsefulBytesPerRead)
}

// listDemandRegions returns the available regions with demand, except those that isWorthAdding is certain to refuse.
func (p *Planner) listDemandRegions() (regions RegionSet) {
	for region := range p.input.Available.All() {
		prediction, live := p.selectDemand(region)
		if prediction == nil && live.RequestCount == 0 {
			continue
		}
		if (p.input.Voters | p.input.Copies).Has(region) || float64(live.RequestCount) >= p.tuning.MinSpikeRequests ||
			prediction != nil && prediction.MaxPresence() >= RegularPresence {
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
	var busiestRate float64
	for region := range demandRegions.All() {
		prediction, live := p.selectDemand(region)
		p.projectDemand(region, prediction, live)
		if curve := &p.curves[region]; curve.peakPresence >= RegularPresence {
			busiestRate = max(busiestRate, curve.usualRate)
		}
	}
	for region := range (p.candidates &^ p.input.Voters).All() {
		if !p.isWorthAdding(region, busiestRate) {
			p.candidates = p.candidates.Without(region)
		}
	}
	switch {
	case !p.hasFewSwapsLeft():
		p.keepBestCandidates(maxCandidateCount)
	case p.input.Policy.UsesForecast():
		p.keepBestCandidates(shard.VoterCount)
	default:
		p.candidates &= p.input.Voters.With(p.input.Home)
		p.keepBestCandidates(shard.VoterCount - 1)
	}
}

// hasFewSwapsLeft reports that the remaining swaps are reserved for the three regions with the most demand over the
// next day, so that the limit never leaves one of those without a voter.
func (p *Planner) hasFewSwapsLeft() bool { return p.input.SwapCount >= MaxSwapCount-shard.VoterCount }

func (p *Planner) keepBestCandidates(count int) {
	for p.candidates.Len() > count {
		least, leastValue := NoRegion, 0.0
		for region := range p.candidates.All() {
			value := p.curves[region].totalValue
			if p.input.Voters.Has(region) {
				value *= p.tuning.LeaseHysteresis
			}
			if least == NoRegion || value < leastValue {
				least, leastValue = region, value
			}
		}
		p.candidates = p.candidates.Without(least)
	}
}

// isWorthAdding reports whether a region's demand repays a voter. Demand that is not regular needs a retained copy,
// or must be a spike: too many requests for a traveller.
func (p *Planner) isWorthAdding(region int, busiestRate float64) bool {
	curve := &p.curves[region]
	if curve.peakPresence < RegularPresence {
		_, live := p.selectDemand(region)
		isSpike := float64(live.RequestCount) >= p.tuning.MinSpikeRequests &&
			live.ReadsPerHour+live.WritesPerHour >= p.tuning.MinSpikeRateShare*busiestRate
		if isSpike {
			// The forecast takes any unexpected session for a short visit.
			p.projectDemand(region, nil, live)
		} else if !p.input.Copies.Has(region) {
			return false
		}
	}
	return curve.totalValue >= p.computeAdditionCost(region, curve.peakPresence)
}
