package bandwidth

import (
	"cmp"
	"math"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
)

const (
	// maxCommonDelay bounds removeCommonDelay, so that congestion on all links at once is still found.
	maxCommonDelay = 30 * time.Millisecond
	// sustainedDelayMargin is how late one peer's heartbeats can be without a standing queue.
	sustainedDelayMargin = 10 * time.Millisecond
	// A node's rate falls linearly to minBackoffFactor as its delay approaches fullBackoffDelay above the link's mean.
	fullBackoffDelay = 200 * time.Millisecond
	minBackoffFactor = 0.1
	// urgencyWeightShift makes each Urgency weigh 16 times the one below it.
	urgencyWeightShift = 4
)

// allocator estimates the budget of each link into a region. It runs at the root of the region's tree, and stops when
// the node is no longer the root.
type allocator struct {
	config     Config
	tree       *tree
	estimators map[string]*estimator
	timer      eventloop.Timer
	// nextTime is when timer fires, or 0.
	nextTime mono.Time
}

func newAllocator(config Config, tree *tree) *allocator {
	a := &allocator{config: config, tree: tree, estimators: make(map[string]*estimator)}
	a.timer = config.Loop.NewTimer(a.allocate)
	return a
}

func (a *allocator) schedule(delay time.Duration) {
	if at := a.config.Loop.Now().Add(delay); a.nextTime == 0 || at < a.nextTime {
		a.nextTime = at
		a.timer.Reset(delay)
	}
}

func (a *allocator) allocate() {
	if a.nextTime = 0; !a.tree.isRoot() {
		return
	}
	totals, nodeCount := a.tree.sumReports(), countRegionNodes(a.config.Topology)
	for _, total := range totals {
		// If each sender has its own queue, only some heartbeats are late.
		total.QueueDelayNs = max(total.QueueDelayNs, total.SustainedDelayNs-int64(sustainedDelayMargin))
	}
	removeCommonDelay(totals)
	allocation := &Allocation{}
	for _, total := range totals {
		allocation.IsActive = allocation.IsActive || total.Urgency > 0
		allocation.Shares = append(allocation.Shares, buildShare(a.updateBudget(total), total, nodeCount))
	}
	a.tree.distribute(allocation)
	if allocation.IsActive {
		a.schedule(activeInterval)
	}
}

// removeCommonDelay subtracts the delay that all links show, which comes from busy processors and not from a queue.
func removeCommonDelay(totals []*Usage) {
	commonDelay, measuredCount := int64(maxCommonDelay), 0
	for _, total := range totals {
		if total.RoundTripNs > 0 {
			commonDelay, measuredCount = min(commonDelay, total.QueueDelayNs), measuredCount+1
		}
	}
	if measuredCount > 1 {
		for _, total := range totals {
			total.QueueDelayNs -= commonDelay
		}
	}
}

func (a *allocator) updateBudget(total *Usage) float64 {
	region, now := total.Region, a.config.Loop.Now()
	configured := findConfiguredCapacity(a.config.Topology, region)
	link := a.estimators[region]
	if link == nil || link.configured != configured {
		link = newEstimator(configured, now)
		a.estimators[region] = link
	}
	previousCeiling := link.ceiling
	link.update(total, now)
	if link.ceiling < 0.9*previousCeiling {
		a.config.Logger.Warn("link delivers less than expected, so copying slows down", "from_region", region, "mbit_s", math.Round(link.ceiling*8/1e5)/10)
	}
	return link.budget
}

// buildShare returns the Share of a whole region. The nodes that wait divide what the others leave unused. Any other node
// keeps an equal share, so that it can start at once; it reports as soon as that share limits it.
func buildShare(budget float64, total *Usage, nodeCount int) *Share {
	return &Share{
		Region: total.Region, Rate: float32(max(budget-float64(total.UnweightedRate), budget/4)),
		IdleRate: float32(budget / float64(nodeCount)), SustainedDelayNs: total.SustainedDelayNs, RegionRate: float32(budget),
	}
}

// divide returns the part of s for usage, which may be nil, out of totalWeight.
func (s *Share) divide(usage *Usage, totalWeight uint32) *Share {
	part := &Share{Region: s.Region, IdleRate: s.IdleRate, SustainedDelayNs: s.SustainedDelayNs, RegionRate: s.RegionRate}
	if usage.GetWeight() > 0 {
		part.Rate = s.Rate * float32(usage.Weight) / float32(totalWeight)
	}
	return part
}

// computeNodeRate returns the rate of the one node that has s and sustainedDelayNs. It is lower if that node's sources have longer
// queues than the others.
func (s *Share) computeNodeRate(sustainedDelayNs int64) float64 {
	excessNs := float64(sustainedDelayNs - s.SustainedDelayNs)
	return float64(cmp.Or(s.Rate, s.IdleRate)) * min(max(1-excessNs/float64(fullBackoffDelay), minBackoffFactor), 1)
}

// setUrgency sets the urgency and the weight of one node whose rates are filled in.
func (u *Usage) setUrgency(urgency Urgency) {
	if u.Urgency = uint32(urgency); urgency == 0 {
		u.UnweightedRate = u.BulkRate
	} else {
		u.Weight = 1 << (urgencyWeightShift * urgency)
	}
}
