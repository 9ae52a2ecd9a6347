package membership

import (
	"slices"
	"time"

	"sunkv/internal/control/membership/clusterstate"
	"sunkv/internal/platform/mono"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

var _ topology.Topology = (*Service)(nil)

// Self implements topology.Topology.
func (s *Service) Self() topology.Node { return s.config.Self }

// Node implements topology.Topology. It also finds nodes that were removed or replaced.
func (s *Service) Node(id topology.NodeID) (topology.Node, bool) {
	member := s.gossip.View().State.FindMember(id)
	return member.ToNode(), member != nil
}

// Nodes implements topology.Topology. It leaves out nodes that were removed or replaced.
func (s *Service) Nodes() []topology.Node { return s.gossip.View().Nodes }

// Regions implements topology.Topology.
func (s *Service) Regions() []string { return s.gossip.View().RegionNames }

// CountWorkingNodes returns the number of active and draining nodes in region, whether or not they respond.
func (s *Service) CountWorkingNodes(region string) int {
	if members := s.gossip.View().Regions[region]; members != nil {
		return len(members.Working)
	}
	return 0
}

// SlotOwner implements topology.Topology. An owner can be Suspect, but is never Draining or Lost.
func (s *Service) SlotOwner(region string, slot uint16) topology.NodeID {
	return s.gossip.View().Regions[region].FindOwner(slot).NodeID()
}

// SlotSubstitute implements topology.Topology.
func (s *Service) SlotSubstitute(region string, slot uint16) topology.NodeID {
	return s.gossip.View().FindSubstitute(region, slot)
}

// EarlierOwners implements topology.Topology.
func (s *Service) EarlierOwners(region string, slot uint16) []topology.NodeID {
	var owners []topology.NodeID
	if r := s.gossip.View().Regions[region]; r != nil {
		for _, member := range r.EarlierOwners {
			if member.HasEarlierSlot(slot) {
				owners = append(owners, member.NodeID())
			}
		}
	}
	return owners
}

// ServingRanges implements topology.Topology. If the region has no live owner, this node serves every slot.
func (s *Service) ServingRanges() []topology.SlotRange { return s.gossip.View().ServingRanges }

// Health implements topology.Topology. A node that this one has not heard of yet is Suspect.
func (s *Service) Health(id topology.NodeID) topology.Health {
	v := s.gossip.View()
	member := v.State.FindMember(id)
	switch {
	case member != nil && !member.IsWorking():
		return topology.Lost
	case member == nil || v.Suspects[id]:
		return topology.Suspect
	case member.Status == clusterstate.Status_STATUS_DRAINING:
		return topology.Draining
	}
	return topology.Live
}

// FindSuspectTime returns since when id has been a suspect for this node, or 0.
func (s *Service) FindSuspectTime(id topology.NodeID) mono.Time {
	return s.gossip.View().SuspectSince[id]
}

// RegionHealth implements topology.Topology. A region without members is Lost.
func (s *Service) RegionHealth(region string) topology.Health {
	if health, ok := s.gossip.View().RegionHealth[region]; ok {
		return health
	}
	return topology.Lost
}

// BrokenPaths implements topology.Topology.
func (s *Service) BrokenPaths() []topology.BrokenPath { return s.gossip.View().BrokenPaths }

// RoundTrip implements topology.Topology. It is 0 within a region.
func (s *Service) RoundTrip(from, to string) time.Duration {
	return s.gossip.View().RoundTrip(from, to)
}

// Locations implements topology.Topology.
func (s *Service) Locations() (confirmed, provisional topology.Locations) {
	view := s.gossip.View()
	return view.Locations, view.ProvisionalLocations
}

// Settings implements topology.Topology.
func (s *Service) Settings() topology.Settings { return s.gossip.View().Settings }

// ClusterID returns 0 until this node knows an initialized cluster. It is safe for concurrent use.
func (s *Service) ClusterID() uint64 { return s.gossip.View().State.ClusterId }

// Version increases with every change of the members, the slot map or the settings. It is safe for concurrent use.
func (s *Service) Version() uint64 { return s.gossip.View().State.Version }

// IsInitialMember reports whether this node's entry is that of the init record. It is safe for concurrent use.
func (s *Service) IsInitialMember() bool {
	return s.gossip.View().State.FindMember(s.config.Self.ID).GetVersion() == initVersion
}

// ViewSequence increases whenever a method of topology.Topology may have another result. It is safe for concurrent use.
func (s *Service) ViewSequence() uint64 { return s.gossip.View().Sequence }

// SystemShards implements catalog.Cluster.
func (s *Service) SystemShards() []*shard.Config { return s.gossip.View().SystemShards }

// HasRoundTrips implements catalog.Cluster.
func (s *Service) HasRoundTrips() bool { return s.gossip.View().HasRoundTrips }

// ListLostNodes implements catalog.Cluster.
func (s *Service) ListLostNodes() (nodes []topology.Node) {
	for _, member := range s.gossip.View().State.Members {
		if !member.IsWorking() {
			nodes = append(nodes, member.ToNode())
		}
	}
	return nodes
}

// IsRetired reports whether a node id was removed or superseded. It is safe for concurrent use.
func (s *Service) IsRetired(id topology.NodeID) bool {
	return s.gossip.View().State.FindMember(id).IsRetired()
}

// IsReplaced reports whether another node id has taken the name of id, which may still return. It is safe for concurrent use.
func (s *Service) IsReplaced(id topology.NodeID) bool {
	return s.gossip.View().State.FindMember(id).GetStatus() == clusterstate.Status_STATUS_REPLACED
}

// ListPredecessors implements rollback.Cluster.
func (s *Service) ListPredecessors(id topology.NodeID) (nodes []topology.NodeID) {
	state := s.layout.State
	for {
		if id = topology.NodeID(state.FindMember(id).GetPredecessorId()); id == 0 || slices.Contains(nodes, id) {
			return nodes
		}
		nodes = append(nodes, id)
	}
}

// FindCutRegions is gossip.Service.FindCutRegions. It must be called on the event loop.
func (s *Service) FindCutRegions() map[topology.NodeID][]string { return s.gossip.FindCutRegions() }

// ListFormerIDs implements rollback.Cluster.
func (s *Service) ListFormerIDs() (nodes []topology.NodeID) {
	for _, member := range s.layout.State.Members {
		if member.Status == clusterstate.Status_STATUS_REPLACED && member.Name == s.config.Self.Name && member != s.self {
			nodes = append(nodes, member.NodeID())
		}
	}
	return nodes
}
