package membership

import (
	"cmp"
	"slices"

	"sunkv/internal/topology"
)

func newMember(node topology.Node) *Member {
	return &Member{
		Id: uint64(node.ID), Name: node.Name, Region: node.Region,
		PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress, AdminAddress: node.AdminAddress,
	}
}

func (m *Member) nodeID() topology.NodeID { return topology.NodeID(m.GetId()) }

func (m *Member) toNode() topology.Node {
	return topology.Node{
		ID: m.nodeID(), Name: m.GetName(), Region: m.GetRegion(),
		PeerAddress: m.GetPeerAddress(), ClientAddress: m.GetClientAddress(), AdminAddress: m.GetAdminAddress(),
	}
}

// isRetired reports whether the node id has left the cluster for good.
func (m *Member) isRetired() bool {
	return m.GetStatus() == Status_STATUS_REMOVED || m.GetStatus() == Status_STATUS_SUPERSEDED
}

// isUnlisted reports whether the node id has no name and no position in the cluster any more.
func (m *Member) isUnlisted() bool { return m.isRetired() || m.GetStatus() == Status_STATUS_REPLACED }

// isWorking reports whether the member exists and is expected to answer.
func (m *Member) isWorking() bool {
	return m != nil && (m.Status == Status_STATUS_ACTIVE || m.Status == Status_STATUS_DRAINING)
}

func (m *Member) hasEarlierSlot(slot uint16) bool {
	return slices.ContainsFunc(m.EarlierSlots, func(span *SlotSpan) bool { return span.First <= uint32(slot) && uint32(slot) <= span.Last })
}

func (s *State) searchMember(id topology.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(s.Members, id, func(member *Member, id topology.NodeID) int { return cmp.Compare(member.nodeID(), id) })
}

// findMember returns the member with id, or nil.
func (s *State) findMember(id topology.NodeID) *Member {
	if index, found := s.searchMember(id); found {
		return s.Members[index]
	}
	return nil
}

// putMember adds or replaces a member of a State that is not shared yet.
func (s *State) putMember(member *Member) {
	if index, found := s.searchMember(member.nodeID()); found {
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

// subtract returns what a node with baseVersion lacks, or nil if it lacks nothing.
func (s *State) subtract(baseVersion uint64) *State {
	if baseVersion >= s.Version {
		return nil
	}
	if baseVersion == 0 || baseVersion < s.RecoveryVersion {
		return s
	}
	difference := &State{ClusterId: s.ClusterId, Version: s.Version, Settings: s.Settings, BaseVersion: baseVersion}
	for _, member := range s.Members {
		if member.Version > baseVersion {
			difference.Members = append(difference.Members, member)
		}
	}
	return difference
}

// merge returns the State that update describes, or nil if that is not newer or cannot be derived from s.
func (s *State) merge(update *State) *State {
	if update.GetVersion() <= s.Version || update.BaseVersion > s.Version || s.Version > 0 && update.ClusterId != s.ClusterId {
		return nil
	}
	if update.BaseVersion == 0 {
		return update
	}
	merged := s.copyShallow()
	merged.Version, merged.Settings = update.Version, update.Settings
	for _, member := range update.Members {
		merged.putMember(member)
	}
	return merged
}
