package membership

import (
	"maps"
	"slices"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

const (
	// viewBatchDelay collects the reports that arrive together into one view.
	viewBatchDelay = 10 * time.Millisecond
	// A view visits all members, so the time between two views grows by viewIntervalPerNode.
	viewIntervalPerNode = 250 * time.Microsecond
	// Every node handles every report. A node may make ownReportBurstCount in a row, and then one per
	// reportIntervalPerNode times the members. Beyond that, it reports a neighbor only after dampedSilence.
	ownReportBurstCount   = 4
	reportIntervalPerNode = 20 * time.Millisecond
	dampedSilence         = 4 * time.Second
)

// health derives which nodes are silent, from this node's own heartbeats and from the reports of all nodes.
type health struct {
	timer        eventloop.Timer
	isScheduled  bool
	nextViewTime mono.Time
	// burstRefillTime is when this node has its whole burst of reports again.
	burstRefillTime mono.Time
	// silentPeers is what the Monitor said when the view was last scheduled.
	silentPeers []topology.NodeID
	// silentSince holds the nodes that are lost or that a majority of regions reports silent, and since when.
	silentSince map[topology.NodeID]mono.Time
	silentNodes []topology.NodeID
}

func (s *Service) initializeHealth() {
	s.health.timer = s.config.Loop.NewTimer(func() {
		s.health.isScheduled = false
		s.health.nextViewTime = s.config.Loop.Now().Add(time.Duration(len(s.layout.nodes)) * viewIntervalPerNode)
		s.observeNeighbors()
		s.publishView()
	})
	s.roundTrips = roundTrips{samples: make(map[string]*samples), matrix: make(map[regionPair]time.Duration)}
	s.config.Liveness.Observe(s)
	s.config.Liveness.ObserveRoundTrips(s.observeRoundTrip)
}

// OnPeerChange implements liveness.Observer.
func (s *Service) OnPeerChange(node topology.NodeID) {
	if s.config.Liveness.IsResponsive(node) == s.view.Load().suspects[node] {
		s.scheduleView()
	}
}

// ListSilentNodes implements diskguard.Cluster.
func (s *Service) ListSilentNodes() []topology.NodeID { return s.health.silentNodes }

// measureSilence returns how long a majority of regions has reported node silent, as far as this boot has seen.
func (s *Service) measureSilence(node topology.NodeID) time.Duration {
	if since, ok := s.health.silentSince[node]; ok {
		return s.config.Loop.Now().Sub(since)
	}
	return 0
}

func (s *Service) scheduleView() {
	if !s.health.isScheduled {
		s.health.isScheduled = true
		s.health.timer.Reset(max(viewBatchDelay, s.health.nextViewTime.Sub(s.config.Loop.Now())))
	}
}

// observeNeighbors renews this node's own report if it no longer holds.
func (s *Service) observeNeighbors() {
	monitor := s.config.Liveness
	silentPeers := slices.DeleteFunc(monitor.Peers(), func(node topology.NodeID) bool { return monitor.SilentFor(node) == 0 })
	if !slices.Equal(silentPeers, s.health.silentPeers) {
		s.health.silentPeers = silentPeers
		s.scheduleView()
	}
	previous := s.findReport(s.config.Self.ID)
	report := &Report{Node: previous.Node, Sequence: previous.Sequence + 1, RoundTrips: s.measureRoundTrips()}
	now, interval := s.config.Loop.Now(), time.Duration(len(s.layout.nodes))*reportIntervalPerNode
	isDamped := s.health.burstRefillTime.Sub(now) > (ownReportBurstCount-1)*interval
	for _, n := range s.gossip.neighbors {
		silence := monitor.SilentFor(n.id)
		if silence >= dampedSilence || silence > 0 && (!isDamped || slices.Contains(previous.SilentNodes, uint64(n.id))) {
			report.SilentNodes = append(report.SilentNodes, uint64(n.id))
		}
	}
	if !slices.Equal(report.SilentNodes, previous.SilentNodes) || !areSimilar(report.RoundTrips, previous.RoundTrips) {
		s.health.burstRefillTime = min(max(s.health.burstRefillTime, now).Add(interval), now.Add(2*ownReportBurstCount*interval))
		s.storeReport(&storedReport{Report: report})
	}
}

// failureReports is the reports that one node is silent.
type failureReports struct {
	reporterCount int
	regions       []string
}

// collectFailureReports counts the reports of the working nodes that isCredible accepts.
func (s *Service) collectFailureReports(isCredible func(topology.NodeID) bool) map[topology.NodeID]failureReports {
	accusations := make(map[topology.NodeID]failureReports)
	for _, report := range s.gossip.reportOrder {
		if len(report.SilentNodes) == 0 {
			continue
		}
		reporter := s.layout.state.findMember(topology.NodeID(report.Node))
		if !reporter.isWorking() || !isCredible(reporter.nodeID()) {
			continue
		}
		for _, node := range report.SilentNodes {
			a := accusations[topology.NodeID(node)]
			if a.reporterCount++; !slices.Contains(a.regions, reporter.Region) {
				a.regions = append(a.regions, reporter.Region)
			}
			accusations[topology.NodeID(node)] = a
		}
	}
	return accusations
}

// findSuspects also updates silentSince and silentNodes. This node's own heartbeats overrule the reports, and the
// report of a node that is silent itself may be out of date, so it does not count.
func (s *Service) findSuspects() map[topology.NodeID]bool {
	monitor, self := s.config.Liveness, s.config.Self
	majority := s.countWorkingRegions()/2 + 1
	unfiltered := s.collectFailureReports(func(topology.NodeID) bool { return true })
	accusations := s.collectFailureReports(func(reporter topology.NodeID) bool {
		return monitor.IsResponsive(reporter) || len(unfiltered[reporter].regions) < majority
	})
	suspects, silentSince := make(map[topology.NodeID]bool), make(map[topology.NodeID]mono.Time)
	s.health.silentNodes = nil
	for _, member := range s.layout.state.Members {
		id, a := member.nodeID(), accusations[member.nodeID()]
		if member.isRetired() || id == self.ID {
			continue
		}
		isAgreed, isSilentHere := len(a.regions) >= majority || !member.isWorking(), monitor.SilentFor(id) > 0
		if isAgreed {
			if silentSince[id] = s.health.silentSince[id]; silentSince[id] == 0 {
				silentSince[id] = s.config.Loop.Now()
			}
		}
		isReported := a.reporterCount >= 2 || member.Region != self.Region && slices.Contains(a.regions, self.Region)
		if isSilentHere || (isAgreed || isReported) && !monitor.IsResponsive(id) {
			suspects[id] = true
		}
		if isSilentHere || isAgreed && suspects[id] {
			s.health.silentNodes = append(s.health.silentNodes, id)
		}
	}
	s.health.silentSince = silentSince
	return suspects
}

func (s *Service) countWorkingRegions() int {
	count := 0
	for _, r := range s.layout.regions {
		if len(r.working) > 0 {
			count++
		}
	}
	return count
}

// publishView replaces the view if it changed.
func (s *Service) publishView() {
	previous := s.view.Load()
	next := &view{layout: s.layout, suspects: s.findSuspects(), regionHealth: make(map[string]topology.Health)}
	for name, r := range s.layout.regions {
		next.regionHealth[name] = r.assessHealth(next.suspects)
	}
	next.roundTrips = maps.Clone(s.roundTrips.matrix)
	next.hasRoundTrips = previous != nil && previous.hasRoundTrips || s.isMatrixComplete(next.regionHealth)
	isSameHealth := previous != nil && previous.layout == next.layout && maps.Equal(previous.suspects, next.suspects)
	if isSameHealth && previous.hasRoundTrips == next.hasRoundTrips && maps.Equal(previous.roundTrips, next.roundTrips) {
		return
	}
	next.servingRanges, next.failedRegionCount = s.computeServingRanges(next.suspects), s.layout.countFailedRegions(next.suspects)
	if previous != nil {
		next.sequence = previous.sequence + 1
	}
	s.view.Store(next)
}

func (r *region) assessHealth(suspects map[topology.NodeID]bool) topology.Health {
	silentCount := 0
	for _, member := range r.working {
		if suspects[member.nodeID()] {
			silentCount++
		}
	}
	switch {
	case len(r.working) == 0:
		return topology.Lost
	case 2*silentCount > len(r.working):
		return topology.Suspect
	case len(r.slots) == 0:
		return topology.Draining
	}
	return topology.Live
}

// computeServingRanges gives a silent node's slots to the nodes that will own them if it is lost.
func (s *Service) computeServingRanges(suspects map[topology.NodeID]bool) []topology.SlotRange {
	var ranges []topology.SlotRange
	if home := s.layout.regions[s.config.Self.Region]; home != nil {
		slots := home.slots
		if slices.ContainsFunc(home.working, func(member *Member) bool { return suspects[member.nodeID()] }) {
			slots = home.computeSlots(func(member *Member) bool { return isActive(member) && !suspects[member.nodeID()] })
		}
		ranges = make([]topology.SlotRange, len(slots))
		for index, owned := range slots {
			ranges[index] = topology.SlotRange{First: owned.First, Last: owned.Last, Node: home.byPosition[owned.Position].toNode()}
		}
	}
	if len(ranges) == 0 {
		return []topology.SlotRange{{Last: topology.SlotCount - 1, Node: s.config.Self}}
	}
	return ranges
}
