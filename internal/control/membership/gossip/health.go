package gossip

import (
	"slices"
	"time"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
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
	brokenPaths []topology.BrokenPath
}

// OnPeerChange implements liveness.Observer.
func (s *Service) OnPeerChange(node topology.NodeID) {
	if s.config.Liveness.IsResponsive(node) == s.view.Load().Suspects[node] {
		s.scheduleView()
	}
}

// ListSilentNodes returns the nodes that this node or a majority of regions does not hear.
func (s *Service) ListSilentNodes() []topology.NodeID { return s.health.silentNodes }

// IsHeardByPeer reports whether a responsive peer watches the working node, and does not report it silent.
func (s *Service) IsHeardByPeer(node topology.NodeID) bool {
	member := s.layout.State.FindMember(node)
	return member.IsWorking() && slices.ContainsFunc(s.layout.ListWitnesses(member), func(witness topology.NodeID) bool {
		report := s.gossip.reports[witness]
		// A node that has always heard all its neighbors may have made no report. Only a working node gets every report.
		return (report != nil || s.self.IsWorking()) && witness != s.config.Self.ID && s.config.Liveness.IsResponsive(witness) && !slices.Contains(s.findReport(witness).SilentNodes, uint64(node))
	})
}

// MeasureSilence returns how long a majority of regions has reported node silent, as far as this boot has seen.
func (s *Service) MeasureSilence(node topology.NodeID) time.Duration {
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
	now, interval := s.config.Loop.Now(), time.Duration(len(s.layout.Nodes))*reportIntervalPerNode
	isDamped := s.health.burstRefillTime.Sub(now) > (ownReportBurstCount-1)*interval
	for _, n := range s.gossip.neighbors {
		silence := monitor.SilentFor(n.id)
		if silence >= dampedSilence || silence > 0 && (!isDamped || slices.Contains(previous.SilentNodes, uint64(n.id))) {
			report.SilentNodes = append(report.SilentNodes, uint64(n.id))
		}
	}
	report.SilentNodes = append(report.SilentNodes, s.listSilentExtraWatches()...)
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
	reportsByNode := make(map[topology.NodeID]failureReports)
	for _, report := range s.gossip.reportOrder {
		if len(report.SilentNodes) == 0 {
			continue
		}
		reporter := s.layout.State.FindMember(topology.NodeID(report.Node))
		if !reporter.IsWorking() || !isCredible(reporter.NodeID()) {
			continue
		}
		for _, node := range report.SilentNodes {
			a := reportsByNode[topology.NodeID(node)]
			if a.reporterCount++; !slices.Contains(a.regions, reporter.Region) {
				a.regions = append(a.regions, reporter.Region)
			}
			reportsByNode[topology.NodeID(node)] = a
		}
	}
	return reportsByNode
}

// findSuspects also updates silentSince, silentNodes and brokenPaths. This node's own heartbeats overrule the reports, and the
// report of a node that is silent itself may be out of date, so it does not count.
func (s *Service) findSuspects() map[topology.NodeID]bool {
	monitor, self := s.config.Liveness, s.config.Self
	isMajority := s.newMajorityPredicate()
	unfiltered := s.collectFailureReports(func(topology.NodeID) bool { return true })
	isCredible := func(reporter topology.NodeID) bool {
		return monitor.IsResponsive(reporter) || !isMajority(unfiltered[reporter].regions)
	}
	reportsByNode := s.collectFailureReports(isCredible)
	suspects, silentSince := make(map[topology.NodeID]bool), make(map[topology.NodeID]mono.Time)
	s.health.silentNodes, s.health.brokenPaths = nil, nil
	for _, member := range s.layout.State.Members {
		id, a := member.NodeID(), reportsByNode[member.NodeID()]
		if member.IsRetired() || id == self.ID {
			continue
		}
		isAgreed, isSilentHere := isMajority(a.regions) || !member.IsWorking(), monitor.SilentFor(id) > 0
		if isAgreed {
			if silentSince[id] = s.health.silentSince[id]; silentSince[id] == 0 {
				silentSince[id] = s.config.Loop.Now()
			}
		}
		isHeard := !isAgreed || s.isHeardInOtherRegion(member, a.regions, isCredible)
		for _, region := range a.regions {
			if isHeard && region != member.Region {
				s.health.brokenPaths = append(s.health.brokenPaths, topology.BrokenPath{FromRegion: region, To: id})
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

// isHeardInOtherRegion reports whether member has a credible witness outside its own region and reportingRegions.
func (s *Service) isHeardInOtherRegion(member *clusterstate.Member, reportingRegions []string, isCredible func(topology.NodeID) bool) bool {
	return member.IsWorking() && slices.ContainsFunc(s.layout.ListWitnesses(member), func(id topology.NodeID) bool {
		witness := s.layout.State.FindMember(id)
		return witness.IsWorking() && witness.Region != member.Region && !slices.Contains(reportingRegions, witness.Region) && isCredible(id)
	})
}

// newMajorityPredicate returns a function that reports whether its argument is a majority of the working regions. Colocated
// ones count once if enough locations remain, so that the others can agree on the failure of a location with many regions.
func (s *Service) newMajorityPredicate() func(regions []string) bool {
	working := slices.DeleteFunc(slices.Clone(s.layout.RegionNames), func(name string) bool { return len(s.layout.Regions[name].Working) == 0 })
	locations := s.layout.Locations
	if locations.Count(working) < shard.VoterCount {
		locations = nil
	}
	totalCount := locations.Count(working)
	return func(regions []string) bool { return 2*locations.Count(regions) > totalCount }
}
