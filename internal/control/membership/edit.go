package membership

import (
	"fmt"
	"slices"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// maxFieldBytes limits a node's name, region and addresses.
const maxFieldBytes = 255

// editor derives the next version of a State. A method that returns an error has changed nothing.
type editor struct {
	base *layout
	next *State
}

func newEditor(base *layout) *editor {
	next := base.state.copyShallow()
	next.Version++
	return &editor{base: base, next: next}
}

// editMember returns an entry of the next version that may be modified.
func (e *editor) editMember(id topology.NodeID) *Member {
	member := e.next.findMember(id)
	if member.Version != e.next.Version {
		member = member.CloneVT()
		member.Version = e.next.Version
		e.next.putMember(member)
	}
	return member
}

// changeStatus sets the status of a node that has the expected one.
func (e *editor) changeStatus(id topology.NodeID, expected, status Status) {
	if member := e.next.findMember(id); member != nil && member.Status == expected {
		e.editMember(id).Status = status
	}
}

func validateNode(node topology.Node) error {
	if node.ID == 0 || node.Name == "" || node.Region == "" || node.PeerAddress == "" {
		return fmt.Errorf("%w: a node needs an id, a name, a region and a peer address, but has %+v", ErrInvalid, node)
	}
	for _, field := range []string{node.Name, node.Region, node.PeerAddress, node.ClientAddress, node.AdminAddress} {
		if len(field) > maxFieldBytes {
			return fmt.Errorf("%w: %.40q... is longer than %d bytes", ErrInvalid, field, maxFieldBytes)
		}
	}
	return nil
}

// admitNode adds a node, readmits a replaced one, or updates a member's name and addresses. In the first two cases it
// replaces the member with the same name. An address alone identifies no node.
func (e *editor) admitNode(node topology.Node, isAlive func(topology.NodeID) bool) error {
	if err := validateNode(node); err != nil {
		return err
	}
	existing := e.next.findMember(node.ID)
	if existing.isRetired() {
		return nil
	}
	if existing != nil && existing.Region != node.Region {
		return fmt.Errorf("%w: node %q joined in region %q, and cannot move to %q", ErrInvalid, node.Name, existing.Region, node.Region)
	}
	isListed := existing != nil && !existing.isUnlisted()
	predecessor := e.findNameHolder(node)
	// Two processes cannot listen at one address, so the predecessor has stopped even if nobody has noticed yet.
	if predecessor != nil && (isListed || predecessor.PeerAddress != node.PeerAddress && isAlive(predecessor.nodeID())) {
		return fmt.Errorf("%w: the name %q belongs to the node at %s", ErrInvalid, node.Name, predecessor.PeerAddress)
	}
	member := newMember(node)
	member.Version = e.next.Version
	if isListed {
		member.Position, member.Status, member.EarlierSlots = existing.Position, existing.Status, existing.EarlierSlots
	} else if member.Position = e.choosePosition(node.Region, predecessor); member.Position == topology.MaxPositionCount {
		return fmt.Errorf("%w: region %q has the maximum of %d nodes", ErrInvalid, node.Region, topology.MaxPositionCount)
	}
	if predecessor != nil {
		e.editMember(predecessor.nodeID()).Status = Status_STATUS_REPLACED
	}
	e.next.putMember(member)
	return nil
}

// findNameHolder returns the listed member with the name of node and another id, or nil.
func (e *editor) findNameHolder(node topology.Node) *Member {
	for _, other := range e.next.Members {
		if other.Name == node.Name && other.nodeID() != node.ID && !other.isUnlisted() {
			return other
		}
	}
	return nil
}

// choosePosition returns the position of predecessor, so that no other node's slots move, or the lowest vacant one.
func (e *editor) choosePosition(region string, predecessor *Member) uint32 {
	if predecessor.GetRegion() == region {
		return predecessor.Position
	}
	var isTaken [topology.MaxPositionCount + 1]bool
	for _, member := range e.next.Members {
		if member.Region == region && !member.isUnlisted() {
			isTaken[member.Position] = true
		}
	}
	return uint32(slices.Index(isTaken[:], false))
}

// removeNode starts to drain the node with this name, or removes it at once if it is lost.
func (e *editor) removeNode(name string) error {
	var target *Member
	var otherRegions []string
	wasRemoved := false
	for _, member := range e.next.Members {
		switch {
		case member.Name == name && member.isUnlisted():
			wasRemoved = true
		case member.Name == name:
			target = member
		case isActive(member) && !slices.Contains(otherRegions, member.Region):
			otherRegions = append(otherRegions, member.Region)
		}
	}
	switch {
	case target == nil && wasRemoved:
		return nil
	case target == nil:
		return fmt.Errorf("%w: no node is named %q", ErrInvalid, name)
	case isActive(target) && len(otherRegions) < shard.VoterCount:
		return fmt.Errorf("%w: removing node %q would leave %d regions, and a shard needs %d", ErrInvalid, name, len(otherRegions), shard.VoterCount)
	}
	e.changeStatus(target.nodeID(), Status_STATUS_ACTIVE, Status_STATUS_DRAINING)
	e.changeStatus(target.nodeID(), Status_STATUS_LOST, Status_STATUS_REMOVED)
	return nil
}

// finish records which slots each node has given up, and returns the next version.
func (e *editor) finish() (*State, error) {
	next, err := newLayout(e.next, e.base)
	if err != nil {
		return nil, err
	}
	for _, name := range e.base.regionNames {
		before, after := e.base.regions[name], next.regions[name]
		if after != nil && !before.hasSameOwners(after) {
			e.recordEarlierSlots(before, after)
		}
	}
	return e.next, nil
}

func (e *editor) recordEarlierSlots(before, after *region) {
	spans := make(map[topology.NodeID][]*SlotSpan)
	addSlot := func(member *Member, slot uint16) {
		id := member.nodeID()
		if member == nil || id == after.findOwner(slot).nodeID() {
			return
		}
		if count := len(spans[id]); count > 0 && spans[id][count-1].Last+1 >= uint32(slot) {
			spans[id][count-1].Last = uint32(slot)
		} else {
			spans[id] = append(spans[id], &SlotSpan{First: uint32(slot), Last: uint32(slot)})
		}
	}
	earlierOwners := make([][]*Member, topology.SlotCount)
	for _, member := range after.earlierOwners {
		for _, span := range member.EarlierSlots {
			for slot := span.First; slot <= min(span.Last, topology.SlotCount-1); slot++ {
				earlierOwners[slot] = append(earlierOwners[slot], member)
			}
		}
	}
	for slot, members := range earlierOwners {
		for _, member := range append(members, before.findOwner(uint16(slot))) {
			addSlot(member, uint16(slot))
		}
	}
	for _, member := range after.byPosition {
		if member != nil && !hasSameSpans(member.EarlierSlots, spans[member.nodeID()]) {
			e.editMember(member.nodeID()).EarlierSlots = spans[member.nodeID()]
		}
	}
}

func hasSameSpans(a, b []*SlotSpan) bool {
	return slices.EqualFunc(a, b, func(a, b *SlotSpan) bool { return a.First == b.First && a.Last == b.Last })
}
