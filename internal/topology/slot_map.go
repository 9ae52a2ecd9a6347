package topology

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
)

// A slot map assigns a region's hash slots to its nodes. Each node has a position, a small integer that is unique
// in its region, and the map is a pure function of the positions and of their initial count. Each initial position
// owns one range, which overlaps few ranges of a region of any size. A node that joins or leaves moves only its own
// slots. Every node computes the map by itself, so changing this function changes the cluster's format.

const (
	// MaxPositionCount limits the nodes of one region.
	MaxPositionCount = 1024
	// fanOut is the number of positions from which a new one takes its slots, and among which a vacant one's slots are
	// divided. A larger value balances better, and gives each node more peers (journal/slot-map.md).
	fanOut = 12
)

// PositionRange assigns the slots First to Last, inclusive, to a position.
type PositionRange struct {
	First, Last uint16
	Position    int
}

func (r PositionRange) countSlots() int { return int(r.Last-r.First) + 1 }

// SlotMap is a sorted list of ranges. It covers every slot, unless it is empty.
type SlotMap []PositionRange

// Find returns the position that owns slot, or -1 if the map is empty.
func (m SlotMap) Find(slot uint16) int {
	if index := sort.Search(len(m), func(index int) bool { return m[index].Last >= slot }); index < len(m) {
		return m[index].Position
	}
	return -1
}

// ComputeSlotMap returns the map of a region that began with initialCount positions, at least 1, and in which position p may
// own slots if isEligible[p].
func ComputeSlotMap(initialCount int, isEligible []bool) SlotMap {
	isEligible = slices.Concat(isEligible, make([]bool, max(initialCount-len(isEligible), 0)))
	var eligible []int
	for position, ok := range isEligible {
		if ok {
			eligible = append(eligible, position)
		}
	}
	if len(eligible) == 0 {
		return nil
	}
	var ranges SlotMap
	for position, owned := range divideSlots(initialCount, len(isEligible)) {
		if isEligible[position] {
			ranges = append(ranges, owned.ranges...)
			continue
		}
		for partsLeft := min(fanOut, len(isEligible)-1); partsLeft > 0; partsLeft-- {
			recipient := (position + partsLeft) % len(isEligible)
			if !isEligible[recipient] {
				recipient = hashToPosition(position, partsLeft, eligible)
			}
			ranges = append(ranges, owned.take(owned.slotCount/partsLeft, recipient)...)
		}
	}
	return sortAndMerge(ranges)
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

// divideSlots starts from initialCount equal ranges. Each further position levels its share with the fanOut largest ones.
func divideSlots(initialCount, positionCount int) []*share {
	shares := make([]*share, initialCount)
	for position := range shares {
		first, end := computeFirstSlot(position, initialCount), computeFirstSlot(position+1, initialCount)
		shares[position] = &share{ranges: []PositionRange{{First: uint16(first), Last: uint16(end - 1), Position: position}}, slotCount: end - first}
	}
	largestFirst := slices.Clone(shares)
	for position := initialCount; position < positionCount; position++ {
		slices.SortStableFunc(largestFirst, func(a, b *share) int { return cmp.Compare(b.slotCount, a.slotCount) })
		sources := largestFirst[:min(fanOut, position)]
		total := 0
		for _, source := range sources {
			total += source.slotCount
		}
		added, level := &share{}, (total+len(sources)/2)/(len(sources)+1)
		for _, source := range sources {
			count := max(source.slotCount-level, 0)
			added.ranges = append(added.ranges, source.take(count, position)...)
			added.slotCount += count
		}
		shares, largestFirst = append(shares, added), append(largestFirst, added)
	}
	return shares
}

// hashToPosition picks one of eligible by rendezvous hashing, so that the choice changes only if that position leaves.
func hashToPosition(vacant, part int, eligible []int) int {
	score := func(position int) uint64 {
		var key [8]byte
		binary.LittleEndian.PutUint64(key[:], uint64(vacant)<<32|uint64(part)<<16|uint64(position))
		return xxhash.Sum64(key[:])
	}
	return slices.MaxFunc(eligible, func(a, b int) int { return cmp.Compare(score(a), score(b)) })
}

func sortAndMerge(ranges SlotMap) SlotMap {
	slices.SortFunc(ranges, func(a, b PositionRange) int { return cmp.Compare(a.First, b.First) })
	merged := ranges[:1]
	for _, next := range ranges[1:] {
		if last := &merged[len(merged)-1]; last.Position == next.Position {
			last.Last = next.Last
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
