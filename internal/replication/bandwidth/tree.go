package bandwidth

import (
	"maps"
	"slices"

	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// maxChildCount bounds the nodes that report to one node. Each level of the tree ages a report by up to one interval.
	maxChildCount = 16
	// reportLifetime is how long a node's report counts.
	reportLifetime = 2 * idleInterval
)

const (
	kindReport = peer.KindBaseBandwidth + iota
	kindAllocation
)

type receivedReport struct {
	links map[string]*Usage
	time  mono.Time
	// isAnswered reports that an allocation was sent since. The root of a large region sends one per report.
	isAnswered bool
}

// tree is a node's position in the tree of its region's live nodes. Reports are summed toward the root, and allocations
// are divided toward the leaves, so that no node's load grows with the region.
type tree struct {
	config Config
	// reports holds this node's own report and those of its children's subtrees.
	reports       map[topology.NodeID]receivedReport
	messageCount  uint64
	onChildReport func(hasNewDemand bool)
	onAllocation  func(*Allocation)
}

func newTree(config Config, onChildReport func(bool), onAllocation func(*Allocation)) *tree {
	t := &tree{config: config, reports: make(map[topology.NodeID]receivedReport), onChildReport: onChildReport, onAllocation: onAllocation}
	config.Network.Handle(kindReport, t.receiveReport)
	config.Network.Handle(kindAllocation, t.receiveAllocation)
	return t
}

// findParent returns the node that this one reports to, which is itself at the root. A parent precedes its children in
// the Topology, so nodes that disagree on who is live form no cycle. A silent node's children move to the next live
// node, and no other node changes its parent: one that does is counted twice for reportLifetime.
func (t *tree) findParent() topology.NodeID {
	self := t.config.Topology.Self()
	predecessors := topology.ListRegionNodes(t.config.Topology, self.Region)
	for index := range predecessors {
		if predecessors[index].ID == self.ID {
			predecessors = predecessors[:index]
			break
		}
	}
	for offset := range predecessors {
		node := predecessors[((len(predecessors)-1)/maxChildCount+offset)%len(predecessors)].ID
		if t.config.Topology.Health(node) == topology.Live && t.config.Liveness.SilentFor(node) == 0 {
			return node
		}
	}
	return self.ID
}

func (t *tree) isRoot() bool { return t.findParent() == t.config.Topology.Self().ID }

func (t *tree) receiveReport(message peer.Message) {
	t.messageCount++
	var report Report
	if report.UnmarshalVT(message.Payload) == nil && !slices.ContainsFunc(report.Links, (*Usage).isInvalid) {
		t.onChildReport(t.recordReport(message.From, report.Links))
	}
}

func (u *Usage) isInvalid() bool {
	return !isValidRate(u.LiveRate) || !isValidRate(u.BulkRate) || !isValidRate(u.RequestedRate) || !isValidRate(u.UnweightedRate) ||
		!isValidRate(u.ReplicationRate) || Urgency(u.Urgency) > UrgencyRepair
}

func (s *Share) isInvalid() bool { return !isValidRate(s.Rate) || !isValidRate(s.IdleRate) }

func isValidRate(rate float32) bool { return rate >= 0 && rate <= 2*unlimitedRate }

// recordReport replaces the report of node, and reports whether it is the first or has more weight than the last.
func (t *tree) recordReport(node topology.NodeID, usages []*Usage) (hasNewDemand bool) {
	previous, isKnown := t.reports[node]
	current := receivedReport{links: make(map[string]*Usage, len(usages)), time: t.config.Loop.Now()}
	for _, usage := range usages {
		current.links[usage.Region] = usage
		hasNewDemand = hasNewDemand || usage.Weight > previous.links[usage.Region].GetWeight()
	}
	t.reports[node] = current
	return hasNewDemand || !isKnown
}

// listReporters drops the expired reports, and returns the nodes of the others in order.
func (t *tree) listReporters() []topology.NodeID {
	now := t.config.Loop.Now()
	maps.DeleteFunc(t.reports, func(_ topology.NodeID, report receivedReport) bool { return now.Sub(report.time) > reportLifetime })
	return slices.Sorted(maps.Keys(t.reports))
}

func (t *tree) sumUsages(nodes []topology.NodeID, region string) *Usage {
	total := &Usage{Region: region}
	for _, node := range nodes {
		if usage := t.reports[node].links[region]; usage != nil {
			total.merge(usage)
		}
	}
	return total
}

// sumReports returns the usage of this node's subtree for each region.
func (t *tree) sumReports() (totals []*Usage) {
	nodes := t.listReporters()
	for _, region := range t.config.Topology.Regions() {
		totals = append(totals, t.sumUsages(nodes, region))
	}
	return totals
}

func (t *tree) reportToParent() {
	t.config.Network.Send(t.findParent(), peer.ClassReplication, kindReport, peer.Marshal(&Report{Links: t.sumReports()}))
}

func (t *tree) receiveAllocation(message peer.Message) {
	t.messageCount++
	var allocation Allocation
	if allocation.UnmarshalVT(message.Payload) == nil && message.From == t.findParent() && !slices.ContainsFunc(allocation.Shares, (*Share).isInvalid) {
		t.distribute(&allocation)
	}
}

// distribute divides the allocation of this node's subtree among the node and its children. A node without pacing has
// no report of its own, so it gets no part.
func (t *tree) distribute(allocation *Allocation) {
	nodes := t.listReporters()
	parts := make([]Allocation, len(nodes))
	for _, share := range allocation.Shares {
		totalWeight := t.sumUsages(nodes, share.Region).Weight
		for index, node := range nodes {
			parts[index].Shares = append(parts[index].Shares, share.divide(t.reports[node].links[share.Region], totalWeight))
		}
	}
	for index, node := range nodes {
		if parts[index].IsActive = allocation.IsActive; node == t.config.Topology.Self().ID {
			t.onAllocation(&parts[index])
		} else if report := t.reports[node]; !report.isAnswered || len(nodes) < largeRegionNodeCount || !t.isRoot() {
			report.isAnswered = true
			t.reports[node] = report
			t.config.Network.Send(node, peer.ClassReplication, kindAllocation, peer.Marshal(&parts[index]))
		}
	}
}
