package bandwidth

import (
	"maps"
	"math"
	"slices"
	"time"

	"sunkv/internal/cluster"
	"sunkv/internal/eventloop"
	"sunkv/internal/mono"
	"sunkv/internal/peer"
)

const (
	// reportLifetime is how long a node's report counts.
	reportLifetime = 2 * idleInterval
	// reallocationDelay coalesces the reports that announce new demand.
	reallocationDelay = 5 * time.Millisecond
	// maxCommonDelay bounds removeCommonDelay, so that congestion on all links at once is still found.
	maxCommonDelay = 30 * time.Millisecond
	// A node's rate falls linearly to minBackoffFactor as its delay approaches fullBackoffDelay above the link's mean.
	fullBackoffDelay = 200 * time.Millisecond
	minBackoffFactor = 0.1
	// urgencyWeightShift makes each Urgency weigh 16 times the one below it.
	urgencyWeightShift = 4
)

type receivedReport struct {
	links map[string]*Usage
	time  mono.Time
}

// allocator divides the budget of each link into a region among that region's nodes. It runs on whichever node
// receives reports, and stops when they do.
type allocator struct {
	config     Config
	reports    map[cluster.NodeID]receivedReport
	estimators map[string]*estimator
	timer      eventloop.Timer
	// nextTime is when timer fires, or 0.
	nextTime mono.Time
}

func newAllocator(config Config) *allocator {
	a := &allocator{config: config, reports: make(map[cluster.NodeID]receivedReport), estimators: make(map[string]*estimator)}
	a.timer = config.Loop.NewTimer(a.allocate)
	config.Network.Handle(kindReport, a.receiveReport)
	return a
}

func (a *allocator) receiveReport(message peer.Message) {
	var report Report
	if report.UnmarshalVT(message.Payload) != nil {
		return
	}
	previous, isKnown := a.reports[message.From]
	current := receivedReport{links: make(map[string]*Usage, len(report.Links)), time: a.config.Loop.Now()}
	delay := idleInterval
	for _, usage := range report.Links {
		if !isValidRate(usage.LiveRate) || !isValidRate(usage.BulkRate) || !isValidRate(usage.RequestedRate) || Urgency(usage.Urgency) > UrgencyRepair {
			return
		}
		current.links[usage.Region] = usage
		if !isKnown || usage.Urgency > previous.links[usage.Region].GetUrgency() {
			delay = reallocationDelay
		}
	}
	a.reports[message.From] = current
	a.schedule(delay)
}

func isValidRate(rate float32) bool { return rate >= 0 && rate <= 2*unlimitedRate }

func (a *allocator) schedule(delay time.Duration) {
	if at := a.config.Loop.Now().Add(delay); a.nextTime == 0 || at < a.nextTime {
		a.nextTime = at
		a.timer.Reset(delay)
	}
}

func (a *allocator) allocate() {
	a.nextTime = 0
	now := a.config.Loop.Now()
	maps.DeleteFunc(a.reports, func(_ cluster.NodeID, report receivedReport) bool { return now.Sub(report.time) > reportLifetime })
	nodes := slices.Sorted(maps.Keys(a.reports))
	allocations := make([]Allocation, len(nodes))
	nodeCount := max(len(nodes), countRegionNodes(a.config.Topology))
	isActive := false
	regions := a.config.Topology.Regions()
	usages, totals := a.collectUsages(regions, nodes)
	removeCommonDelay(totals)
	for position, region := range regions {
		isActive = isActive || totals[position].Urgency > 0
		for index, rate := range divideBudget(a.updateBudget(region, totals[position], now), usages[position], nodeCount) {
			rate *= computeBackoffFactor(usages[position][index], totals[position])
			allocations[index].Shares = append(allocations[index].Shares, &Share{Region: region, Rate: float32(rate)})
		}
	}
	for index, node := range nodes {
		allocations[index].IsActive = isActive
		a.config.Network.Send(node, peer.ClassReplication, kindAllocation, peer.Marshal(&allocations[index]))
	}
	if isActive {
		a.schedule(activeInterval)
	}
}

// collectUsages returns, for each region, the usage of each node, which may be nil, and their total.
func (a *allocator) collectUsages(regions []string, nodes []cluster.NodeID) (usages [][]*Usage, totals []*Usage) {
	for _, region := range regions {
		regionUsages := make([]*Usage, len(nodes))
		for index, node := range nodes {
			regionUsages[index] = a.reports[node].links[region]
		}
		usages, totals = append(usages, regionUsages), append(totals, sumUsages(regionUsages))
	}
	return usages, totals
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

func (a *allocator) updateBudget(region string, total *Usage, now mono.Time) float64 {
	configured := findConfiguredCapacity(a.config.Topology, region)
	link := a.estimators[region]
	if link == nil || link.configured != configured {
		link = newEstimator(configured, now)
		a.estimators[region] = link
	}
	previousCeiling := link.ceiling
	if link.update(total, now); link.ceiling < 0.9*previousCeiling {
		a.config.Logger.Warn("link delivers less than expected, so copying slows down", "from_region", region, "mbit_s", math.Round(link.ceiling*8/1e5)/10)
	}
	return link.budget
}

// divideBudget returns the rate of each node. The nodes that wait divide, by urgency, what the others leave unused.
// Any other node keeps an equal share, so that it can start at once; it reports as soon as that share limits it.
func divideBudget(budget float64, usages []*Usage, nodeCount int) []float64 {
	unused, totalWeight := budget, 0.0
	for _, usage := range usages {
		if usage.GetUrgency() == 0 {
			unused -= float64(usage.GetBulkRate())
		} else {
			totalWeight += computeWeight(usage)
		}
	}
	unused = max(unused, budget/4)
	rates := make([]float64, len(usages))
	for index, usage := range usages {
		if usage.GetUrgency() == 0 {
			rates[index] = budget / float64(nodeCount)
		} else {
			rates[index] = unused * computeWeight(usage) / totalWeight
		}
	}
	return rates
}

// computeBackoffFactor returns the part of its rate that a node keeps if its sources have longer queues than the others.
func computeBackoffFactor(usage, total *Usage) float64 {
	excessNs := float64(usage.GetSustainedDelayNs() - total.SustainedDelayNs)
	return min(max(1-excessNs/float64(fullBackoffDelay), minBackoffFactor), 1)
}

func computeWeight(usage *Usage) float64 {
	return float64(int(1) << (urgencyWeightShift * usage.Urgency))
}
