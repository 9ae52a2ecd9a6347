package membership

import (
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// unknownRoundTrip stands in for a round trip that was never measured. It is long, so that such a region is chosen last.
const unknownRoundTrip = 400 * time.Millisecond

// view is an immutable snapshot of what a node knows, which other goroutines read without a lock.
type view struct {
	*layout
	suspects      map[topology.NodeID]bool
	regionHealth  map[string]topology.Health
	servingRanges []topology.SlotRange
	roundTrips    map[regionPair]time.Duration
	hasRoundTrips bool
	sequence      uint64
	// failedRegionCount counts the regions with a member that is suspect or not working.
	failedRegionCount int
}

type regionPair struct{ from, to string }

var _ topology.Topology = (*Service)(nil)

// Self implements cluster.Topology.
func (s *Service) Self() topology.Node { return s.config.Self }

// Node implements cluster.Topology. It also finds nodes that were removed or replaced.
func (s *Service) Node(id topology.NodeID) (topology.Node, bool) {
	member := s.view.Load().state.findMember(id)
	return member.toNode(), member != nil
}

// Nodes implements cluster.Topology. It leaves out nodes that were removed or replaced.
func (s *Service) Nodes() []topology.Node { return s.view.Load().nodes }

// Regions implements cluster.Topology.
func (s *Service) Regions() []string { return s.view.Load().regionNames }

// SlotOwner implements cluster.Topology. An owner can be Suspect, but is never Draining or Lost.
func (s *Service) SlotOwner(region string, slot uint16) topology.NodeID {
	return s.view.Load().regions[region].findOwner(slot).nodeID()
}

// EarlierOwners implements cluster.Topology.
func (s *Service) EarlierOwners(region string, slot uint16) []topology.NodeID {
	var owners []topology.NodeID
	if r := s.view.Load().regions[region]; r != nil {
		for _, member := range r.earlierOwners {
			if member.hasEarlierSlot(slot) {
				owners = append(owners, member.nodeID())
			}
		}
	}
	return owners
}

// ServingRanges implements cluster.Topology. If the region has no live owner, this node serves every slot.
func (s *Service) ServingRanges() []topology.SlotRange { return s.view.Load().servingRanges }

// Health implements cluster.Topology. A node that this one has not heard of yet is Suspect.
func (s *Service) Health(id topology.NodeID) topology.Health {
	v := s.view.Load()
	member := v.state.findMember(id)
	switch {
	case member != nil && !member.isWorking():
		return topology.Lost
	case member == nil || v.suspects[id]:
		return topology.Suspect
	case member.Status == Status_STATUS_DRAINING:
		return topology.Draining
	}
	return topology.Live
}

// RegionHealth implements cluster.Topology. A region without members is Lost.
func (s *Service) RegionHealth(region string) topology.Health {
	if health, ok := s.view.Load().regionHealth[region]; ok {
		return health
	}
	return topology.Lost
}

// RoundTrip implements cluster.Topology. It is 0 within a region.
func (s *Service) RoundTrip(from, to string) time.Duration {
	if from == to {
		return 0
	}
	roundTrips := s.view.Load().roundTrips
	forward, backward := roundTrips[regionPair{from, to}], roundTrips[regionPair{to, from}]
	switch {
	case forward > 0 && backward > 0:
		return min(forward, backward)
	case forward > 0 || backward > 0:
		return forward + backward
	}
	return unknownRoundTrip
}

// Settings implements cluster.Topology.
func (s *Service) Settings() topology.Settings { return s.view.Load().settings }

// ClusterID returns 0 until this node knows an initialized cluster. It is safe for concurrent use.
func (s *Service) ClusterID() uint64 { return s.view.Load().state.ClusterId }

// Version increases with every change of the members, the slot map or the settings. It is safe for concurrent use.
func (s *Service) Version() uint64 { return s.view.Load().state.Version }

// ViewSequence increases whenever a method of cluster.Topology may have another result. It is safe for concurrent use.
func (s *Service) ViewSequence() uint64 { return s.view.Load().sequence }

// SystemShards implements catalog.Cluster.
func (s *Service) SystemShards() []*shard.Config { return s.view.Load().systemShards }

// HasRoundTrips implements catalog.Cluster.
func (s *Service) HasRoundTrips() bool { return s.view.Load().hasRoundTrips }

// ListLostNodes implements catalog.Cluster.
func (s *Service) ListLostNodes() (nodes []topology.Node) {
	for _, member := range s.view.Load().state.Members {
		if !member.isWorking() {
			nodes = append(nodes, member.toNode())
		}
	}
	return nodes
}

// IsRetired reports whether a node id was removed or superseded. It is safe for concurrent use.
func (s *Service) IsRetired(id topology.NodeID) bool {
	return s.view.Load().state.findMember(id).isRetired()
}

// IsReplaced reports whether another node id has taken the name of id, which may still return. It is safe for concurrent use.
func (s *Service) IsReplaced(id topology.NodeID) bool {
	return s.view.Load().state.findMember(id).GetStatus() == Status_STATUS_REPLACED
}

// MayLackQuorum reports whether some shard may have lost two voters: nodes of two regions are silent or have left, or
// this node gets no failure reports.
func (s *Service) MayLackQuorum() bool {
	return !s.self.isWorking() || s.view.Load().failedRegionCount >= 2
}
