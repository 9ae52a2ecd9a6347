package clusterstate

import (
	"bytes"
	"fmt"
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// maxFieldBytes limits a node's name, region and addresses.
const maxFieldBytes = 255

// Editor derives the next version of a State. A method that returns an error has changed nothing.
type Editor struct {
	base *Layout
	// Next is the version that is being built.
	Next  *State
	moves []SlotMove
}

// NewEditor starts the version after that of base.
func NewEditor(base *Layout) *Editor {
	next := base.State.copyShallow()
	next.Version++
	next.Regions = base.DeclaredRegions
	return &Editor{base: base, Next: next}
}

// EditMember returns an entry of the next version that may be modified.
func (e *Editor) EditMember(id topology.NodeID) *Member {
	member := e.Next.FindMember(id)
	if member.Version != e.Next.Version {
		member = member.CloneVT()
		member.Version = e.Next.Version
		e.Next.putMember(member)
	}
	return member
}

// ChangeStatus sets the status of a node that has the expected one.
func (e *Editor) ChangeStatus(id topology.NodeID, expected, status Status) {
	if member := e.Next.FindMember(id); member != nil && member.Status == expected {
		e.EditMember(id).Status = status
	}
}

// ValidateNode returns an ErrInvalid if a field of node is missing or too long.
func ValidateNode(node topology.Node) error {
	if node.ID == 0 || node.Name == "" || node.Region == "" || node.PeerAddress == "" {
		return fmt.Errorf("%w: a node needs an id, a name, a region and a peer address, but has %+v", ErrInvalid, node)
	}
	for _, field := range []string{node.Name, node.Region, node.Zone, node.PeerAddress, node.ClientAddress, node.AdminAddress} {
		if len(field) > maxFieldBytes {
			return fmt.Errorf("%w: %.40q... is longer than %d bytes", ErrInvalid, field, maxFieldBytes)
		}
	}
	return nil
}

// AdmitNode adds a node, readmits a replaced one, or updates a member's name and addresses. In the first two cases it
// replaces the member with the same name. An address alone identifies no node.
func (e *Editor) AdmitNode(node topology.Node, isAlive func(topology.NodeID) bool) error {
	if err := ValidateNode(node); err != nil {
		return err
	}
	existing := e.Next.FindMember(node.ID)
	if existing.IsRetired() {
		return nil
	}
	if existing != nil && existing.Region != node.Region {
		return fmt.Errorf("%w: node %q joined in region %q, and cannot move to %q", ErrInvalid, node.Name, existing.Region, node.Region)
	}
	if err := e.Next.ValidateNodeRegion(node.Region); err != nil {
		return err
	}
	isListed := existing != nil && !existing.IsUnlisted()
	predecessor := e.findNameHolder(node)
	// Two processes cannot listen at one address, so the predecessor has stopped even if nobody has noticed yet.
	if predecessor != nil && (isListed || predecessor.PeerAddress != node.PeerAddress && isAlive(predecessor.NodeID())) {
		return fmt.Errorf("%w: the name %q belongs to the node at %s", ErrInvalid, node.Name, predecessor.PeerAddress)
	}
	if predecessor != nil {
		if err := e.requireRemainingRegions(predecessor, node.Region); err != nil {
			return err
		}
	}
	member := NewMember(node)
	member.Version, member.AdmittedBootId = e.Next.Version, existing.GetAdmittedBootId()
	if member.PredecessorId = existing.GetPredecessorId(); existing == nil {
		member.PredecessorId = predecessor.GetId()
	}
	if existing != nil {
		member.MaxVersion, member.unknownFields = existing.MaxVersion, existing.unknownFields
	}
	if isListed {
		member.Position, member.Status, member.EarlierSlots = existing.Position, existing.Status, existing.EarlierSlots
	} else if member.Position = e.choosePosition(node.Region, predecessor); member.Position == topology.MaxPositionCount {
		return fmt.Errorf("%w: region %q has the maximum of %d nodes", ErrInvalid, node.Region, topology.MaxPositionCount)
	}
	if predecessor != nil {
		e.EditMember(predecessor.NodeID()).Status = Status_STATUS_REPLACED
	}
	e.Next.putMember(member)
	return nil
}

// AdmitBoot is AdmitNode, and records bootID if the id of node is new.
func (e *Editor) AdmitBoot(node topology.Node, bootID uint64, isAlive func(topology.NodeID) bool) error {
	isNew := e.Next.FindMember(node.ID) == nil
	err := e.AdmitNode(node, isAlive)
	if err == nil && isNew {
		e.EditMember(node.ID).AdmittedBootId = bootID
	}
	return err
}

// findNameHolder returns the listed member with the name of node and another id, or nil.
func (e *Editor) findNameHolder(node topology.Node) *Member {
	for _, other := range e.Next.Members {
		if other.Name == node.Name && other.NodeID() != node.ID && !other.IsUnlisted() {
			return other
		}
	}
	return nil
}

// choosePosition returns the position of predecessor, so that no other node's slots move, or the lowest vacant one.
func (e *Editor) choosePosition(region string, predecessor *Member) uint32 {
	if predecessor.GetRegion() == region {
		return predecessor.Position
	}
	var isTaken [topology.MaxPositionCount + 1]bool
	for _, member := range e.Next.Members {
		if member.Region == region && !member.IsUnlisted() {
			isTaken[member.Position] = true
		}
	}
	return uint32(slices.Index(isTaken[:], false))
}

// requireRemainingRegions returns an ErrInvalid if leaving is the last member of its region that is not draining, and the
// other regions, including lost ones and addedRegions, are too few for the voters of a new shard.
func (e *Editor) requireRemainingRegions(leaving *Member, addedRegions ...string) error {
	regions := addedRegions
	for _, member := range e.Next.Members {
		if member != leaving && !member.IsUnlisted() && member.Status != Status_STATUS_DRAINING && !slices.Contains(regions, member.Region) {
			regions = append(regions, member.Region)
		}
	}
	if len(regions) >= shard.VoterCount || slices.Contains(regions, leaving.Region) {
		return nil
	}
	return fmt.Errorf("%w: giving up node %q would leave %d regions, and a shard needs %d: first start a node in region %q or in one that sunkv region add has created",
		ErrInvalid, leaving.Name, len(regions), shard.VoterCount, leaving.Region)
}

// BuildState reassigns the slots, and returns the next version.
func (e *Editor) BuildState() (*State, error) {
	next, err := NewLayout(e.Next)
	if err != nil {
		return nil, err
	}
	for _, name := range next.RegionNames {
		e.reassignSlots(name, next)
	}
	return e.Next, nil
}

// ReplaceSystemShard puts successor in the place of an older incarnation of its name.
func (e *Editor) ReplaceSystemShard(successor *shard.Config) {
	for index, current := range e.base.SystemShards {
		if bytes.Equal(current.Name, successor.Name) && current.Incarnation < successor.Incarnation {
			e.Next.SystemShards = slices.Clone(e.Next.SystemShards)
			e.Next.SystemShards[index], e.Next.RecoveryVersion = peer.Marshal(successor), e.Next.Version
		}
	}
}
