package gossip

import (
	"slices"
	"time"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

const (
	// gossipBatchDelay collects the changes that arrive together into one exchange.
	gossipBatchDelay = 10 * time.Millisecond
	gossipTimeout    = 1500 * time.Millisecond
	// idleGossipInterval is the time between exchanges that carry nothing but versions.
	idleGossipInterval = 10 * time.Second
	// lostGossipInterval replaces it at a lost node, which gets reports only in replies.
	lostGossipInterval = time.Second
	// A neighbor gets reports in reportBurstCount exchanges in a row, and then once per TickInterval. In a large cluster
	// under load, some report is always changing.
	reportBurstCount = 8
	// A node gets an unrequested difference from most of its neighbors. If its size times the number of nodes exceeds
	// maxPushedBytes, they therefore announce only the version, and the node requests it from one of them.
	maxPushedBytes = 100_000
	// stateRequestInterval is how long a node waits for a requested State before it asks another neighbor.
	stateRequestInterval = 500 * time.Millisecond
)

// gossip floods new versions of the State and new reports over the neighbor graph. An exchange is repeated until it is
// answered, so nothing needs to be sent again while nothing changes.
type gossip struct {
	method      *peer.Method
	timer       eventloop.Timer
	isScheduled bool
	neighbors   []*neighbor
	reports     map[topology.NodeID]*storedReport
	reportOrder []*storedReport
	// lastChange counts the reports that this node has stored.
	lastChange uint64
	// nextStateRequest is in the future while a request for the State is outstanding.
	nextStateRequest mono.Time
	// divergentVersion is the last State of this node that has failed as a dictionary.
	divergentVersion uint64
}

type storedReport struct {
	*Report
	// change is the value of lastChange that storing the report produced, and source is the node that sent it.
	change     uint64
	source     topology.NodeID
	sourceBoot uint64
}

type neighbor struct {
	id   topology.NodeID
	boot uint64
	// version is the State that the neighbor is known to have, if boot is set.
	version uint64
	// announcedVersion is the latest State of this node that the neighbor can request.
	announcedVersion uint64
	// acknowledgedChange is the change up to which the neighbor has all reports.
	acknowledgedChange uint64
	// receivedChange is Gossip.LastChange of the last reply of boot.
	receivedChange uint64
	isCalling      bool
	lastExchange   mono.Time
	// reportExchangeCount counts the exchanges with reports, less one per TickInterval.
	reportExchangeCount int
}

func (s *Service) findNeighbor(id topology.NodeID) *neighbor {
	if index := slices.IndexFunc(s.gossip.neighbors, func(n *neighbor) bool { return n.id == id }); index >= 0 {
		return s.gossip.neighbors[index]
	}
	return nil
}

// setNeighbors leaves the neighbors of a retired node unchanged, so that it can tell them.
func (s *Service) setNeighbors(ids []topology.NodeID) {
	if s.self.IsUnlisted() {
		return
	}
	neighbors := make([]*neighbor, len(ids))
	for index, id := range ids {
		if neighbors[index] = s.findNeighbor(id); neighbors[index] == nil {
			neighbors[index] = &neighbor{id: id}
			s.config.Liveness.Watch(id)
		}
	}
	for _, previous := range s.gossip.neighbors {
		if !slices.Contains(ids, previous.id) {
			s.config.Liveness.Unwatch(previous.id)
		}
	}
	s.gossip.neighbors = neighbors
}

// ScheduleExchange sends the changes to the neighbors soon.
func (s *Service) ScheduleExchange() {
	if !s.gossip.isScheduled {
		s.gossip.isScheduled = true
		s.gossip.timer.Reset(gossipBatchDelay)
	}
}

func (s *Service) spreadGossip() {
	s.gossip.isScheduled = false
	now := s.config.Loop.Now()
	for _, n := range s.gossip.neighbors {
		areReportsDue := n.acknowledgedChange < s.gossip.lastChange && n.reportExchangeCount < reportBurstCount
		isDue := n.boot == 0 || s.isStateDue(n) || areReportsDue || now.Sub(n.lastExchange) >= s.selectIdleInterval()
		if isDue && !n.isCalling {
			s.exchangeGossip(n)
		}
	}
}

// isStateDue reports whether n must learn of this node's version, or this node must request that of n.
func (s *Service) isStateDue(n *neighbor) bool {
	return max(n.version, n.announcedVersion) < s.layout.State.Version || s.mayRequestState(n)
}

func (s *Service) mayRequestState(n *neighbor) bool {
	return n.version > s.layout.State.Version && s.config.Loop.Now() >= s.gossip.nextStateRequest
}

// selectState returns what a node with version lacks, or nil if it must request that. A node without a State has no neighbor to ask.
func (s *Service) selectState(version uint64, isRequested bool) *clusterstate.State {
	difference := s.layout.State.Subtract(version)
	if isRequested || version == 0 || difference.SizeVT()*len(s.layout.Nodes) <= maxPushedBytes {
		return difference
	}
	return nil
}

func (s *Service) selectIdleInterval() time.Duration {
	// A node that has just started may have been declared lost before its neighbors sent their reports.
	if !s.self.IsWorking() || !s.view.Load().HasRoundTrips {
		return lostGossipInterval
	}
	return idleGossipInterval
}

// exchangeGossip sends a silent neighbor only the version. One that does not know of this node yet is silent too.
func (s *Service) exchangeGossip(n *neighbor) {
	request := &Gossip{Version: s.layout.State.Version, BootId: uint64(s.config.BootID)}
	change, boot, base := n.acknowledgedChange, n.boot, s.layout.State
	if boot != 0 && s.config.Liveness.SilentFor(n.id) == 0 {
		request.State, request.Reports, change = s.selectState(n.version, false), s.listReportsFor(n), s.gossip.lastChange
		if len(request.Reports) == 0 && !s.isStateDue(n) && s.config.Loop.Now().Sub(n.lastExchange) < s.selectIdleInterval() {
			n.acknowledgedChange = change
			return
		}
	}
	if len(request.Reports) > 0 {
		n.reportExchangeCount = min(n.reportExchangeCount+1, reportBurstCount)
	}
	if request.RequestsState = s.mayRequestState(n); request.RequestsState {
		s.gossip.nextStateRequest = s.config.Loop.Now().Add(stateRequestInterval)
		request.AcceptsCompression = request.Version != s.gossip.divergentVersion
	}
	isAnnouncement := boot != 0 && s.config.Liveness.SilentFor(n.id) == 0 && request.State == nil
	if n.receivedChange != 0 {
		request.LastChange, request.LastChangeBoot = n.receivedChange, boot
	}
	n.isCalling = true
	s.gossip.method.Call(n.id, peer.ClassReplication, peer.Marshal(request), gossipTimeout, func(payload []byte, err error) {
		n.isCalling = false
		var reply Gossip
		if err != nil || reply.UnmarshalVT(payload) != nil {
			return
		}
		n.lastExchange = s.config.Loop.Now()
		if reply.BootId == boot && n.boot == boot {
			if n.acknowledgedChange = change; isAnnouncement {
				n.announcedVersion = request.Version
			}
		}
		if request.RequestsState {
			s.gossip.nextStateRequest = 0
		}
		if len(reply.CompressedState) > 0 {
			if reply.State, err = decompressDifference(reply.CompressedState, base); err != nil {
				s.gossip.divergentVersion = base.Version
			}
		}
		s.receiveGossip(n.id, &reply)
		n.receivedChange = reply.LastChange
		if s.config.Liveness.SilentFor(n.id) == 0 && (reply.Version >= request.Version || request.State == nil) {
			s.ScheduleExchange()
		}
	})
}

// listReportsFor returns the reports that n lacks. Each node sends its own to every region, so few need to relay others.
func (s *Service) listReportsFor(n *neighbor) []*Report {
	sendsAll := s.layout.State.FindMember(n.id).GetRegion() == s.config.Self.Region || s.layout.IsRelay(s.self)
	var reports []*Report
	for _, stored := range s.gossip.reportOrder {
		isNew := stored.change > n.acknowledgedChange && (stored.source != n.id || stored.sourceBoot != n.boot)
		if isNew && (sendsAll || stored.Node == uint64(s.config.Self.ID)) {
			reports = append(reports, stored.Report)
		}
	}
	return reports
}

func (s *Service) serveGossip(message peer.Message, reply func([]byte)) {
	var request Gossip
	if request.UnmarshalVT(message.Payload) != nil {
		return
	}
	n := s.findNeighbor(message.From)
	isNewBoot := n != nil && n.boot != request.BootId
	s.receiveGossip(message.From, &request)
	state := s.layout.State
	result := &Gossip{Version: state.Version, State: s.selectState(request.Version, request.RequestsState), BootId: uint64(s.config.BootID)}
	if request.AcceptsCompression {
		if result.CompressedState = s.compression.compressDifference(result.State); result.CompressedState != nil {
			result.State = nil
		}
	}
	// A lost node is nobody's neighbor until the catalog has recorded its return, and needs the reports to serve.
	sender := state.FindMember(message.From)
	isLost := sender != nil && !sender.IsWorking()
	if isLost {
		result.LastChange = s.gossip.lastChange
	}
	for _, stored := range s.gossip.reportOrder {
		isReceived := request.LastChangeBoot == result.BootId && stored.change <= request.LastChange
		// A new boot needs the round trips before this node's call to the previous one has timed out.
		if isLost && !isReceived || isNewBoot && len(stored.RoundTrips) > 0 {
			result.Reports = append(result.Reports, stored.Report)
		}
	}
	reply(peer.Marshal(result))
}

func (s *Service) receiveGossip(from topology.NodeID, received *Gossip) {
	// A node without a cluster takes only a State that lists it: another cluster may remember this address.
	if state := received.State; state != nil && (s.layout.State.Version > 0 || state.FindMember(s.config.Self.ID) != nil) {
		s.config.AdoptState(state)
	}
	if n := s.findNeighbor(from); n != nil {
		if n.boot != received.BootId {
			n.boot, n.version, n.announcedVersion, n.acknowledgedChange, n.receivedChange = received.BootId, 0, 0, 0, 0
			s.ScheduleExchange()
		}
		if n.version = max(n.version, received.Version); s.mayRequestState(n) {
			s.ScheduleExchange()
		}
	}
	for _, report := range received.Reports {
		s.receiveReport(&storedReport{Report: report, source: from, sourceBoot: received.BootId})
	}
}

func (s *Service) receiveReport(received *storedReport) {
	known := s.findReport(topology.NodeID(received.Node))
	if received.Node != uint64(s.config.Self.ID) {
		// Two boots of a node can use one sequence. Ordering by content lets the later boot learn of the conflict.
		if received.Sequence > known.Sequence || received.Sequence == known.Sequence && compareContent(received.Report, known) > 0 {
			s.storeReport(received)
		}
	} else if received.Sequence > known.Sequence || received.Sequence == known.Sequence && compareContent(received.Report, known) != 0 {
		s.storeReport(&storedReport{Report: &Report{Node: known.Node, Sequence: received.Sequence + 1, SilentNodes: known.SilentNodes, RoundTrips: known.RoundTrips}})
	}
}

// compareContent orders two reports with the same node and sequence.
func compareContent(a, b *Report) int {
	if len(a.RoundTrips)+len(b.RoundTrips) == 0 && slices.Equal(a.SilentNodes, b.SilentNodes) {
		return 0
	}
	return slices.Compare(peer.Marshal(a), peer.Marshal(b))
}

// findReport returns the latest report of node, which is empty if it has made none.
func (s *Service) findReport(node topology.NodeID) *Report {
	if stored := s.gossip.reports[node]; stored != nil {
		return stored.Report
	}
	return &Report{Node: uint64(node)}
}

func (s *Service) storeReport(report *storedReport) {
	g := &s.gossip
	g.lastChange++
	report.change = g.lastChange
	if stored := g.reports[topology.NodeID(report.Node)]; stored != nil {
		*stored = *report
	} else {
		g.reports[topology.NodeID(report.Node)] = report
		g.reportOrder = append(g.reportOrder, report)
	}
	s.recordRoundTrips(report.Report)
	s.ScheduleExchange()
	s.scheduleView()
}
