package topology

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// A slot map assigns a region's hash slots to its nodes. Each node has a position, a small integer that is unique in its
// region. A node's peers are the owners of its slots in other regions, so each range adds peers (journal/slot-map.md).

const (
	// MaxPositionCount limits the nodes of one region.
	MaxPositionCount = 1024
	// NoPosition is the owner of a slot that has none.
	NoPosition = -1
	// An initial position has one range per positionsPerRange positions of its region, and at most maxInitialRangeCount.
	// That many nodes of each other region are the sources of its repair (journal/repair-spread.md).
	positionsPerRange, maxInitialRangeCount = 4, 4
)

// PositionRange assigns the slots First to Last, inclusive, to a position.
type PositionRange struct {
	First, Last uint16
	Position    int
}

func (r PositionRange) countSlots() int { return int(r.Last) - int(r.First) + 1 }

// SlotMap is an immutable, sorted list of disjoint ranges.
type SlotMap []PositionRange

// NewSlotMap sorts and merges ranges, whose memory it reuses. Of overlapping ranges, the one that starts first prevails.
func NewSlotMap(ranges []PositionRange) SlotMap {
	if len(ranges) == 0 {
		return nil
	}
	slices.SortStableFunc(ranges, func(a, b PositionRange) int { return cmp.Compare(a.First, b.First) })
	merged := ranges[:1]
	for _, next := range ranges[1:] {
		last := &merged[len(merged)-1]
		switch next.First = max(next.First, last.Last+1); {
		case next.First > next.Last:
		case next.First == last.Last+1 && next.Position == last.Position:
			last.Last = next.Last
		default:
			merged = append(merged, next)
		}
	}
	return merged
}

// All yields each slot that has an owner, with its position.
func (m SlotMap) All() iter.Seq2[uint16, int] {
	return func(yield func(uint16, int) bool) {
		for _, r := range m {
			for slot := r.First; slot <= r.Last; slot++ {
				if !yield(slot, r.Position) {
					return
				}
			}
		}
	}
}

// search returns the index of the first range that ends at or after slot.
func (m SlotMap) search(slot uint16) int {
	return sort.Search(len(m), func(index int) bool { return m[index].Last >= slot })
}

// Find returns the position that owns slot, or NoPosition.
func (m SlotMap) Find(slot uint16) int {
	position, _ := m.findRun(slot)
	return position
}

// findRun returns the result of Find for slot, and the last slot of that range or gap.
func (m SlotMap) findRun(slot uint16) (position int, last uint16) {
	index := m.search(slot)
	switch {
	case index == len(m):
		return NoPosition, SlotCount - 1
	case m[index].First > slot:
		return NoPosition, m[index].First - 1
	}
	return m[index].Position, m[index].Last
}

// Combine returns the map in which each slot has the position that choose selects from its positions in m and in other. Any of
// the three can be NoPosition.
func (m SlotMap) Combine(other SlotMap, choose func(position, otherPosition int) int) SlotMap {
	var ranges []PositionRange
	for first := uint16(0); first < SlotCount; {
		position, last := m.findRun(first)
		otherPosition, otherLast := other.findRun(first)
		if chosen := choose(position, otherPosition); chosen != NoPosition {
			ranges = append(ranges, PositionRange{First: first, Last: min(last, otherLast), Position: chosen})
		}
		first = min(last, otherLast) + 1
	}
	return NewSlotMap(ranges)
}

// Overlay returns m with the slots of other reassigned to their positions there.
func (m SlotMap) Overlay(other SlotMap) SlotMap {
	if len(other) == 0 {
		return m
	}
	return m.Combine(other, func(position, otherPosition int) int {
		if otherPosition == NoPosition {
			return position
		}
		return otherPosition
	})
}

// Filter returns the ranges of the positions that isIncluded accepts.
func (m SlotMap) Filter(isIncluded func(position int) bool) SlotMap {
	return slices.DeleteFunc(slices.Clone(m), func(r PositionRange) bool { return !isIncluded(r.Position) })
}

// CountSlots returns the number of slots of each position that has any.
func (m SlotMap) CountSlots() map[int]int {
	slotCounts := make(map[int]int)
	for _, r := range m {
		slotCounts[r.Position] += r.countSlots()
	}
	return slotCounts
}

// splitShares returns the share of each position up to the highest one in m.
func (m SlotMap) splitShares() (shares []share) {
	for _, r := range m {
		shares = append(shares, make([]share, max(r.Position+1-len(shares), 0))...)
		shares[r.Position] = share{ranges: append(shares[r.Position].ranges, r), slotCount: shares[r.Position].slotCount + r.countSlots()}
	}
	return shares
}

// share is the slots of one position.
type share struct {
	ranges    []PositionRange
	slotCount int
}

// take removes slotCount slots from the end of the share, and returns them assigned to position.
func (s *share) take(slotCount, position int) []PositionRange {
	var taken []PositionRange
	s.slotCount -= slotCount
	for slotCount > 0 {
		last := &s.ranges[len(s.ranges)-1]
		count := min(slotCount, last.countSlots())
		taken = append(taken, PositionRange{First: last.Last - uint16(count-1), Last: last.Last, Position: position})
		if count == last.countSlots() {
			s.ranges = s.ranges[:len(s.ranges)-1]
		} else {
			last.Last -= uint16(count)
		}
		slotCount -= count
	}
	return taken
}

// FindEqualRange returns the index of the range that contains slot, among rangeCount consecutive ranges of equal size.
func FindEqualRange(slot uint16, rangeCount int) int {
	return int(slot) * rangeCount / SlotCount
}

// computeFirstSlot returns the lowest slot for which FindEqualRange returns index.
func computeFirstSlot(index, rangeCount int) int {
	return (index*SlotCount + rangeCount - 1) / rangeCount
}

// ChooseInitialRangeCount returns the number of ranges of each position in a region that begins with positionCount.
func ChooseInitialRangeCount(positionCount int) int {
	return min(max(positionCount/positionsPerRange, 1), maxInitialRangeCount)
}

// NewInitialSlotMap gives each of positionCount positions rangeCount equal ranges. In the map of another regionIndex, those
// ranges belong to different positions, of which one is the same position.
func NewInitialSlotMap(positionCount, rangeCount, regionIndex int) SlotMap {
	ranges := make([]PositionRange, positionCount*rangeCount)
	for index := range ranges {
		ranges[index] = PositionRange{
			First: uint16(computeFirstSlot(index, len(ranges))), Last: uint16(computeFirstSlot(index+1, len(ranges)) - 1),
			Position: (index/rangeCount + index%rangeCount*regionIndex) % positionCount,
		}
	}
	return NewSlotMap(ranges)
}
