// Package bandwidth budgets bulk traffic on each link into a region. Every node reports its traffic and heartbeat
// delay through a tree to the region's allocator, which estimates each link's spare capacity and divides it. All state is soft.
package bandwidth

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/topology"
)

const (
	// Nodes report at activeInterval while any node of the region waits for budget, and otherwise at idleInterval.
	activeInterval = 100 * time.Millisecond
	idleInterval   = time.Second
	// From largeRegionNodeCount on, active nodes report only with their heartbeats. The sum of their reports still
	// changes more often than activeInterval.
	largeRegionNodeCount = 8
	// maxDelayStep is how far above its region's last mean the sustained delay of a node of such a region counts.
	// A queue of the link raises all delays, and an overloaded process only those of its peers.
	maxDelayStep = 50 * time.Millisecond
	// allocationLifetime is how long a node uses its share without a renewal.
	allocationLifetime = 3 * idleInterval
	// reallocationDelay coalesces the reports that announce new demand.
	reallocationDelay = 5 * time.Millisecond
	// minRate keeps every node's copies moving, in bytes per second.
	minRate = 4e3
)

// Config holds a Budget's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Topology topology.Topology
	Liveness *liveness.Monitor
	Logger   *slog.Logger
	// DisablePacing gives every link an unlimited rate. It is off by default because copies then fill the link's queue
	// and delay writes and heartbeats. Turn it on only to measure what pacing gains: see journal/link-budget.md.
	DisablePacing bool
}

// Budget holds a node's shares of the links into its region. Its methods, and those of its Links, must be called on
// the event loop.
type Budget struct {
	config            Config
	tree              *tree
	allocator         *allocator
	links             map[string]*Link
	linkOrder         []*Link
	timer             eventloop.Timer
	isReportScheduled bool
	// isActive repeats the last Allocation, which arrived at allocationTime.
	isActive       bool
	allocationTime mono.Time
	meanRegionRate float64
}

// New starts a Budget.
func New(config Config) *Budget {
	b := &Budget{config: config, links: make(map[string]*Link)}
	b.tree = newTree(config, b.handleChildReport, b.applyAllocation)
	b.allocator = newAllocator(config, b.tree)
	config.Liveness.ObserveRoundTrips(b.observeRoundTrip)
	b.timer = config.Loop.NewTimer(b.sendReport)
	b.scheduleReport()
	return b
}

// MessageCount returns the number of reports and allocations that this node has received.
func (b *Budget) MessageCount() uint64 { return b.tree.messageCount }

// MeanRegionRate returns the mean budget of the links from other regions, for all nodes of this region together, in
// bytes per second. It is 0 before the first allocation.
func (b *Budget) MeanRegionRate() float64 { return b.meanRegionRate }

// Link returns the link from region, which may be this node's own.
func (b *Budget) Link(region string) *Link {
	link := b.links[region]
	if link == nil {
		link = &Link{budget: b, region: region, rate: b.computeFallbackRate(region), flows: make(map[topology.NodeID]*Flow)}
		link.tokens, link.refillTime = link.burstBytes(), b.config.Loop.Now()
		b.links[region], b.linkOrder = link, append(b.linkOrder, link)
	}
	return link
}

// ListLinks returns the links from all regions of the Topology and all that Link has returned, nearest first.
func (b *Budget) ListLinks() []*Link {
	for _, region := range b.config.Topology.Regions() {
		b.Link(region)
	}
	return slices.SortedStableFunc(slices.Values(b.linkOrder), func(a, b *Link) int { return cmp.Compare(a.RoundTrip(), b.RoundTrip()) })
}

// computeFallbackRate returns the rate of a node without an allocation: half of an equal share.
func (b *Budget) computeFallbackRate(region string) float64 {
	if b.config.DisablePacing {
		return unlimitedRate
	}
	capacity := newEstimator(findConfiguredCapacity(b.config.Topology, region), 0).capacity
	return max(capacity/2/float64(countRegionNodes(b.config.Topology)), minRate)
}

func (b *Budget) observeRoundTrip(node topology.NodeID, roundTrip time.Duration) {
	if description, ok := b.config.Topology.Node(node); ok {
		b.Link(description.Region).meter.observeRoundTrip(node, roundTrip, b.config.Loop.Now())
	}
}

func (b *Budget) scheduleReport() {
	if !b.isReportScheduled && !b.config.DisablePacing {
		b.isReportScheduled = true
		b.timer.Reset(0)
	}
}

func (b *Budget) sendReport() {
	b.isReportScheduled = false
	now := b.config.Loop.Now()
	isExpired := now.Sub(b.allocationTime) > allocationLifetime
	isActive := b.isActive && !isExpired
	isLarge := len(topology.ListRegionNodes(b.config.Topology, b.config.Topology.Self().Region)) >= largeRegionNodeCount
	var usages []*Usage
	for _, region := range b.config.Topology.Regions() {
		link, usage := b.Link(region), &Usage{Region: region}
		link.meter.measureTraffic(usage, b.config.Network, link.requestedBytes, now)
		link.meter.measureDelay(usage, now)
		if link.sustainedDelayNs = usage.SustainedDelayNs; isLarge {
			usage.SustainedDelayNs = min(usage.SustainedDelayNs, link.meanDelayNs+int64(maxDelayStep))
		}
		if link.isStarved(usage) {
			link.sustainedDelayNs = max(link.sustainedDelayNs, usage.QueueDelayNs)
		}
		usage.setUrgency(link.findUrgency())
		usages, isActive = append(usages, usage), isActive || usage.Urgency > 0
		if isExpired {
			link.setRate(min(link.rate, b.computeFallbackRate(region)))
		}
	}
	hasNewDemand := b.tree.recordReport(b.config.Topology.Self().ID, usages)
	if b.tree.isRoot() {
		b.scheduleAllocation(hasNewDemand)
	} else {
		b.tree.reportToParent()
	}
	if isActive {
		b.config.Liveness.RecordActivity()
	}
	switch {
	case !isActive:
		b.timer.Reset(eventloop.AlignDelay(b.config.Loop, idleInterval))
	case isLarge:
		b.timer.Reset(eventloop.AlignDelay(b.config.Loop, liveness.HeartbeatInterval))
	default:
		b.timer.Reset(activeInterval)
	}
}

func (b *Budget) scheduleAllocation(hasNewDemand bool) {
	if hasNewDemand {
		b.allocator.schedule(reallocationDelay)
	} else {
		b.allocator.schedule(idleInterval)
	}
}

func (b *Budget) handleChildReport(hasNewDemand bool) {
	if b.tree.isRoot() {
		b.scheduleAllocation(hasNewDemand)
	} else if hasNewDemand {
		b.scheduleReport()
	}
}

// applyAllocation sets this node's rates.
func (b *Budget) applyAllocation(allocation *Allocation) {
	if allocation.IsActive && !b.isActive {
		b.scheduleReport()
	}
	b.isActive, b.allocationTime = allocation.IsActive, b.config.Loop.Now()
	b.meanRegionRate = 0
	for _, share := range allocation.Shares {
		if share.Region != b.config.Topology.Self().Region {
			b.meanRegionRate += float64(share.RegionRate) / float64(max(len(allocation.Shares)-1, 1))
		}
		if link := b.links[share.Region]; link != nil {
			link.meanDelayNs = share.SustainedDelayNs
			link.setRate(max(share.computeNodeRate(link.sustainedDelayNs), minRate))
		}
	}
}

// findConfiguredCapacity returns the bytes per second that the settings give the link from region, or 0.
func findConfiguredCapacity(clusterView topology.Topology, region string) float64 {
	if region == clusterView.Self().Region {
		return 0
	}
	return min(float64(flow.ReadLinkRate(clusterView)), unlimitedRate)
}

// countRegionNodes returns the number of working nodes in this node's region, which is at least 1.
func countRegionNodes(clusterView topology.Topology) int {
	self, count := clusterView.Self(), 1
	for _, node := range clusterView.Nodes() {
		if node.Region == self.Region && node.ID != self.ID && clusterView.Health(node.ID) != topology.Lost {
			count++
		}
	}
	return count
}
