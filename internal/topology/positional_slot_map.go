package topology

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// positionalFanOut is the number of positions from which a new one takes its slots, and among which a vacant one's are divided.
const positionalFanOut = 12

// ComputePositionalSlotMap returns the map of a region whose members store no slots, as before data format 5. The region began
// with initialCount positions, at least 1, and position p may own slots if isEligible[p]. It is part of those formats.
func ComputePositionalSlotMap(initialCount int, isEligible []bool) SlotMap {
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
		for partsLeft := min(positionalFanOut, len(isEligible)-1); partsLeft > 0; partsLeft-- {
			recipient := (position + partsLeft) % len(isEligible)
			if !isEligible[recipient] {
				recipient = hashToPosition(position, partsLeft, eligible)
			}
			ranges = append(ranges, owned.take(owned.slotCount/partsLeft, recipient)...)
		}
	}
	return NewSlotMap(ranges)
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
		sources := largestFirst[:min(positionalFanOut, position)]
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
