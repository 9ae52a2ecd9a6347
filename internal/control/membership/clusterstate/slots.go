package clusterstate

import (
	"cmp"
	"fmt"
	"slices"

	"sunkv/internal/topology"
)

// SlotMove reassigns those of the slots First to Last that the node From owns.
type SlotMove struct {
	First, Last uint16
	From, To    topology.NodeID
}

// convertSpans appends spans to ranges, as those of position.
func convertSpans(ranges []topology.PositionRange, spans []*SlotSpan, position uint32) []topology.PositionRange {
	for _, span := range spans {
		ranges = append(ranges, topology.PositionRange{First: uint16(span.First), Last: uint16(span.Last), Position: int(position)})
	}
	return ranges
}

// groupSpans returns the spans of each position of slots.
func groupSpans(slots topology.SlotMap) map[uint32][]*SlotSpan {
	spans := make(map[uint32][]*SlotSpan)
	for _, r := range slots {
		spans[uint32(r.Position)] = append(spans[uint32(r.Position)], &SlotSpan{First: uint32(r.First), Last: uint32(r.Last)})
	}
	return spans
}

func hasSameSpans(a, b []*SlotSpan) bool {
	return slices.EqualFunc(a, b, func(a, b *SlotSpan) bool { return a.First == b.First && a.Last == b.Last })
}

// EarlierSlotMap returns EarlierSlots as a map to the member's position.
func (m *Member) EarlierSlotMap() topology.SlotMap {
	return convertSpans(nil, m.EarlierSlots, m.Position)
}

func validateSpans(spans []*SlotSpan) error {
	for index, span := range spans {
		if span.First > span.Last || span.Last >= topology.SlotCount || index > 0 && span.First <= spans[index-1].Last {
			return fmt.Errorf("the slots %d to %d are out of range or out of order", span.First, span.Last)
		}
	}
	return nil
}

// indexSlots fills in Slots and claims.
func (r *Region) indexSlots() {
	var owned, claimed []topology.PositionRange
	for _, member := range r.ByPosition {
		owned, claimed = convertSpans(owned, member.GetSlots(), member.GetPosition()), convertSpans(claimed, member.GetClaimedSlots(), member.GetPosition())
	}
	if r.Slots, r.claims = topology.NewSlotMap(owned), topology.NewSlotMap(claimed); len(owned)+len(claimed) > 0 {
		return
	}
	computePositionalMap := func(mayOwn func(*Member) bool) topology.SlotMap {
		isEligible := make([]bool, len(r.ByPosition))
		for position, member := range r.ByPosition {
			isEligible[position] = mayOwn(member)
		}
		return topology.ComputePositionalSlotMap(r.initialCount, isEligible)
	}
	r.hasPositionalSlots, r.Slots = true, computePositionalMap(IsActive)
	r.claims = computePositionalMap(func(member *Member) bool { return member != nil }).
		Filter(func(position int) bool { return !IsActive(r.ByPosition[position]) })
}

func (r *Region) listHolders(mayOwn func(*Member) bool) []topology.SlotHolder {
	holders := make([]topology.SlotHolder, len(r.ByPosition))
	for position, member := range r.ByPosition {
		holders[position] = topology.SlotHolder{IsMember: member != nil, IsEligible: IsActive(member) && mayOwn(member), Zone: member.GetZone()}
	}
	return holders
}

// ComputeSlots returns the slot map that r has once the members that mayOwn refuses are lost.
func (r *Region) ComputeSlots(mayOwn func(*Member) bool) topology.SlotMap {
	return r.Slots.ReplaceIneligible(r.listHolders(mayOwn))
}

// ComputeServingSlots returns the nodes to which clients should send each slot's requests. A slot stays with an earlier owner
// until its replicas have moved, and a suspect owner's slots go to the nodes that will own them if it is lost.
func (r *Region) ComputeServingSlots(suspects map[topology.NodeID]bool) topology.SlotMap {
	slots := r.ComputeSlots(func(member *Member) bool { return !suspects[member.NodeID()] })
	var earlierRanges []topology.PositionRange
	for _, member := range r.EarlierOwners {
		if member.IsWorking() && !suspects[member.NodeID()] {
			earlierRanges = convertSpans(earlierRanges, member.EarlierSlots, member.Position)
		}
	}
	return slots.Overlay(topology.NewSlotMap(earlierRanges))
}

// MoveSlots makes BuildState apply the moves whose receivers are active then.
func (e *Editor) MoveSlots(moves []SlotMove) { e.moves = append(e.moves, moves...) }

// NewReleaseEdit returns an Edit that reduces the EarlierSlots of member to remaining.
func (s *State) NewReleaseEdit(member *Member, remaining topology.SlotMap) *Edit {
	return s.NewEdit(member.NodeID(), &Edit_Release{Release: &SlotRelease{RemainingSlots: groupSpans(remaining)[member.Position]}})
}

func (e *Editor) releaseSlots(id topology.NodeID, remaining []*SlotSpan) error {
	if err := validateSpans(remaining); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	e.EditMember(id).EarlierSlots = remaining
	return nil
}

// AssignInitialSlots divides the slots among the members of the init record.
func (e *Editor) AssignInitialSlots() {
	for regionIndex, initial := range e.Next.InitialRegions {
		nodeCount := int(initial.NodeCount)
		e.storeSlots(initial.Name, topology.NewInitialSlotMap(nodeCount, topology.ChooseInitialRangeCount(nodeCount), regionIndex), nil)
	}
}

// reassignSlots derives the slots of the region with name from those of the base version, and from its members in next.
func (e *Editor) reassignSlots(name string, next *Layout) {
	before, after := cmp.Or(e.base.Regions[name], &Region{}), next.Regions[name]
	if !before.hasPositionalSlots && len(e.moves) == 0 && slices.Equal(before.ByPosition, after.ByPosition) {
		return
	}
	holders := after.listHolders(IsActive)
	isMember := func(position int) bool { return position < len(holders) && holders[position].IsMember }
	isEligible := func(position int) bool { return isMember(position) && holders[position].IsEligible }
	isIneligible := func(position int) bool { return !isEligible(position) }

	claims := before.Slots.Filter(isIneligible).Overlay(before.claims).Filter(isMember)
	slots := before.Slots.Overlay(claims.Filter(isEligible))
	if len(before.Slots) == 0 {
		vacantPosition := len(holders)
		slots = topology.SlotMap{{Last: topology.SlotCount - 1, Position: vacantPosition}}.Overlay(claims)
	}
	slots = e.applyMoves(name, slots).ReplaceIneligible(holders)
	var addedPositions []int
	slotCounts := slots.CountSlots()
	for position := range holders {
		if isAdded := position >= len(before.ByPosition) || before.ByPosition[position] == nil; isAdded && isEligible(position) && slotCounts[position] == 0 {
			addedPositions = append(addedPositions, position)
		}
	}
	slots = slots.AddPositions(addedPositions, next.listOtherSlotMaps(name))
	if len(before.Slots) == 0 && len(claims.Filter(isIneligible)) > 0 && exceedsReturnCap(slots, claims) {
		slots = nil
	} else {
		claims = claims.Filter(isIneligible)
	}
	e.storeSlots(name, slots, claims)
	e.recordEarlierSlots(before, after, slots)
	after.Slots = slots // Later regions of this version align their added nodes with it.
}

func (l *Layout) listOtherSlotMaps(excludedRegion string) (slotMaps []topology.SlotMap) {
	for _, name := range l.RegionNames {
		if name != excludedRegion {
			slotMaps = append(slotMaps, l.Regions[name].Slots)
		}
	}
	return slotMaps
}

// exceedsReturnCap reports whether slots gives a node of a region that had no owners more than twice its claim, or twice the
// mean claim if that is larger. The region then stays without owners, until more nodes have returned or the others are removed.
func exceedsReturnCap(slots, claims topology.SlotMap) bool {
	claimedCounts := claims.CountSlots()
	for position, slotCount := range slots.CountSlots() {
		if slotCount > 2*max(claimedCounts[position], (topology.SlotCount+len(claimedCounts)-1)/len(claimedCounts)) {
			return true
		}
	}
	return false
}

func (e *Editor) applyMoves(region string, slots topology.SlotMap) topology.SlotMap {
	for _, move := range e.moves {
		from, to := e.Next.FindMember(move.From), e.Next.FindMember(move.To)
		if !from.IsWorking() || !IsActive(to) || from.Region != region || to.Region != region {
			continue
		}
		slots = slots.Combine(topology.SlotMap{{First: move.First, Last: move.Last, Position: int(from.Position)}}, func(owner, expectedOwner int) int {
			if owner == expectedOwner {
				return int(to.Position)
			}
			return owner
		})
	}
	return slots
}

func (e *Editor) storeSlots(region string, slots, claims topology.SlotMap) {
	ownedSpans, claimedSpans := groupSpans(slots), groupSpans(claims)
	for _, member := range e.Next.Members {
		owned, claimed := ownedSpans[member.Position], claimedSpans[member.Position]
		if member.IsUnlisted() {
			owned, claimed = nil, nil
		}
		if member.Region == region && (!hasSameSpans(member.Slots, owned) || !hasSameSpans(member.ClaimedSlots, claimed)) {
			edited := e.EditMember(member.NodeID())
			edited.Slots, edited.ClaimedSlots = owned, claimed
		}
	}
}

// recordEarlierSlots adds the slots that each member of after has given up to its EarlierSlots, and removes those that it owns in slots.
func (e *Editor) recordEarlierSlots(before, after *Region, slots topology.SlotMap) {
	excludeOwned := func(position, owner int) int {
		if position == owner {
			return topology.NoPosition
		}
		return position
	}
	vacatedSpans, ownedSpans := groupSpans(before.Slots.Combine(slots, excludeOwned)), groupSpans(slots)
	for position, member := range after.ByPosition {
		if member == nil || position >= len(before.ByPosition) || before.ByPosition[position].GetId() != member.Id {
			continue
		}
		earlier := member.EarlierSlotMap().Overlay(convertSpans(nil, vacatedSpans[member.Position], member.Position))
		earlier = earlier.Combine(convertSpans(nil, ownedSpans[member.Position], member.Position), excludeOwned)
		if spans := groupSpans(earlier)[member.Position]; !hasSameSpans(member.EarlierSlots, spans) {
			e.EditMember(member.NodeID()).EarlierSlots = spans
		}
	}
}
