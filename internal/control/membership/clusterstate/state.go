// Package clusterstate defines the replicated record of a cluster's members and settings, its edits, and the slot maps and
// neighbors that follow from it. It does no I/O.
package clusterstate

import (
	"cmp"
	"errors"
	"slices"

	"sunkv/internal/topology"
)

// ErrInvalid classifies a request that cannot succeed as it is. Every other error of an operation is retryable.
var ErrInvalid = errors.New("invalid request")

// NewMember returns an active member at position 0.
func NewMember(node topology.Node) *Member {
	return &Member{
		Id: uint64(node.ID), Name: node.Name, Region: node.Region, Zone: node.Zone,
		PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress, AdminAddress: node.AdminAddress,
	}
}

// NodeID returns 0 if m is nil.
func (m *Member) NodeID() topology.NodeID { return topology.NodeID(m.GetId()) }

// ToNode returns the zero Node if m is nil.
func (m *Member) ToNode() topology.Node {
	return topology.Node{
		ID: m.NodeID(), Name: m.GetName(), Region: m.GetRegion(), Zone: m.GetZone(),
		PeerAddress: m.GetPeerAddress(), ClientAddress: m.GetClientAddress(), AdminAddress: m.GetAdminAddress(),
	}
}

// IsRetired reports whether the node id has left the cluster for good.
func (m *Member) IsRetired() bool {
	return m.GetStatus() == Status_STATUS_REMOVED || m.GetStatus() == Status_STATUS_SUPERSEDED
}

// IsUnlisted reports whether the node id has no name and no position in the cluster any more.
func (m *Member) IsUnlisted() bool { return m.IsRetired() || m.GetStatus() == Status_STATUS_REPLACED }

// IsWorking reports whether the member exists and is expected to answer.
func (m *Member) IsWorking() bool {
	return m != nil && (m.Status == Status_STATUS_ACTIVE || m.Status == Status_STATUS_DRAINING)
}

// HasEarlierSlot reports whether the member may still hold replicas in a slot that it has given up.
func (m *Member) HasEarlierSlot(slot uint16) bool {
	return slices.ContainsFunc(m.EarlierSlots, func(span *SlotSpan) bool { return span.First <= uint32(slot) && uint32(slot) <= span.Last })
}

func (s *State) searchMember(id topology.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(s.Members, id, func(member *Member, id topology.NodeID) int { return cmp.Compare(member.NodeID(), id) })
}

// FindMember returns the member with id, or nil.
func (s *State) FindMember(id topology.NodeID) *Member {
	if index, found := s.searchMember(id); found {
		return s.Members[index]
	}
	return nil
}

// putMember adds or replaces a member of a State that is not shared yet.
func (s *State) putMember(member *Member) {
	if index, found := s.searchMember(member.NodeID()); found {
		s.Members[index] = member
	} else {
		s.Members = slices.Insert(s.Members, index, member)
	}
}

// copyShallow returns a State that shares the members of s, but not the list of them.
func (s *State) copyShallow() *State {
	return &State{
		ClusterId: s.ClusterId, Version: s.Version, Members: slices.Clone(s.Members), Settings: s.Settings,
		SystemShards: s.SystemShards, InitialRegions: s.InitialRegions, RecoveryVersion: s.RecoveryVersion,
		Regions: s.Regions, MeasuredLocations: s.MeasuredLocations, ClusterVersion: s.ClusterVersion, unknownFields: s.unknownFields,
		Users: s.Users, UsersVersion: s.UsersVersion,
	}
}

// findInitialCount returns the number of nodes that region had in the init record. A region that was added later gets
// the smallest of those numbers, so that its slot map equals that region's when their sizes do.
func (s *State) findInitialCount(region string) int {
	smallestCount := uint32(0)
	for _, initial := range s.InitialRegions {
		if initial.Name == region {
			return int(initial.NodeCount)
		}
		smallestCount = min(cmp.Or(smallestCount, initial.NodeCount), initial.NodeCount)
	}
	return max(int(smallestCount), 1)
}

// Subtract returns what a node with baseVersion lacks, or nil if it lacks nothing.
func (s *State) Subtract(baseVersion uint64) *State {
	if baseVersion >= s.Version {
		return nil
	}
	if baseVersion == 0 || baseVersion < s.RecoveryVersion {
		return s
	}
	difference := s.copyShallow()
	difference.BaseVersion, difference.SystemShards, difference.InitialRegions, difference.RecoveryVersion = baseVersion, nil, nil, 0
	difference.Members = slices.DeleteFunc(difference.Members, func(member *Member) bool { return member.Version <= baseVersion })
	if s.UsersVersion <= baseVersion {
		difference.Users = nil
	}
	return difference
}

// Merge returns the State that update describes, or nil if that is not newer or cannot be derived from s.
func (s *State) Merge(update *State) *State {
	if update.GetVersion() <= s.Version || update.BaseVersion > s.Version || s.Version > 0 && update.ClusterId != s.ClusterId {
		return nil
	}
	if update.BaseVersion == 0 {
		return update
	}
	merged := update.copyShallow()
	merged.Members, merged.SystemShards, merged.InitialRegions, merged.RecoveryVersion = slices.Clone(s.Members), s.SystemShards, s.InitialRegions, s.RecoveryVersion
	for _, member := range update.Members {
		merged.putMember(member)
	}
	if len(update.Users) == 0 && update.UsersVersion <= update.BaseVersion {
		merged.Users = s.Users
	}
	return merged
}
