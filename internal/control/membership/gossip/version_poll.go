package gossip

import (
	"cmp"
	"slices"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// VersionPoll asks nodes directly for their version of the State. The View cannot replace that, because it is out of date
// in the first seconds of a partition, and can stay incomplete behind one.
type VersionPoll struct {
	service *Service
	// isConfirmation judges a node's version, and countRequired returns the confirmations that a region of nodeCount needs.
	isConfirmation func(version uint64) bool
	countRequired  func(nodeCount int) int
	nodes          map[topology.NodeID]polledNode
}

type polledNode struct {
	isConfirmed, isCalling bool
	failureCount           int
}

// NewVersionPoll returns a poll for the regions in which most nodes have minVersion, which this node's State must have reached.
func (s *Service) NewVersionPoll(minVersion uint64) *VersionPoll {
	return s.newPoll(func(version uint64) bool { return version >= minVersion }, func(nodeCount int) int { return nodeCount/2 + 1 })
}

// NewLaterStatePoll returns a poll for the regions in which half of the nodes have no later State than this node.
func (s *Service) NewLaterStatePoll() *VersionPoll {
	return s.newPoll(func(version uint64) bool { return version <= s.layout.State.Version }, func(nodeCount int) int { return max((nodeCount+1)/2, 1) })
}

func (s *Service) newPoll(isConfirmation func(uint64) bool, countRequired func(int) int) *VersionPoll {
	return &VersionPoll{service: s, isConfirmation: isConfirmation, countRequired: countRequired, nodes: map[topology.NodeID]polledNode{s.config.Self.ID: {isConfirmed: true}}}
}

// MayLackReports reports whether several nodes of this node's region are silent. Reports spread along that region's ring,
// which may then be split, so the View can show unreachable nodes of any region as responsive.
func (s *Service) MayLackReports() bool {
	silentCount, home := 0, s.config.Self.Region
	for id, reports := range s.collectFailureReports(func(topology.NodeID) bool { return true }) {
		if member := s.layout.State.FindMember(id); member.IsWorking() && member.Region == home && slices.Contains(reports.regions, home) {
			silentCount++
		}
	}
	return silentCount > 1
}

// PollRegions counts the regions with enough confirmations from their working nodes, and sends the requests that the others need.
func (p *VersionPoll) PollRegions() (regionCount int) {
	layout := p.service.layout
	for _, name := range layout.RegionNames {
		if p.pollMembers(layout.Regions[name].Working) {
			regionCount++
		}
	}
	return regionCount
}

// pollMembers reports whether enough members have confirmed. It contacts no more of them than that needs.
func (p *VersionPoll) pollMembers(members []*clusterstate.Member) bool {
	missingCount, callCount, suspects := p.countRequired(len(members)), 0, p.service.View().Suspects
	var candidates []topology.NodeID
	for _, member := range members {
		switch id := member.NodeID(); {
		case p.nodes[id].isConfirmed:
			missingCount--
		case suspects[id]:
		case p.nodes[id].isCalling:
			callCount++
		default:
			candidates = append(candidates, id)
		}
	}
	slices.SortStableFunc(candidates, func(a, b topology.NodeID) int { return cmp.Compare(p.nodes[a].failureCount, p.nodes[b].failureCount) })
	for _, id := range candidates[:min(max(missingCount-callCount, 0), len(candidates))] {
		p.requestVersion(id)
	}
	return missingCount <= 0
}

func (p *VersionPoll) requestVersion(id topology.NodeID) {
	s, failureCount := p.service, p.nodes[id].failureCount
	p.nodes[id] = polledNode{isCalling: true}
	request := &Gossip{Version: s.layout.State.Version, BootId: uint64(s.config.BootID)}
	s.gossip.method.Call(id, peer.ClassReplication, peer.Marshal(request), gossipTimeout, func(payload []byte, err error) {
		var reply Gossip
		isAnswered := err == nil && reply.UnmarshalVT(payload) == nil
		if isAnswered {
			s.receiveGossip(id, &reply)
		}
		p.nodes[id] = polledNode{isConfirmed: isAnswered && p.isConfirmation(reply.Version), failureCount: failureCount + 1}
	})
}
