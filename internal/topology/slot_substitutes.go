package topology

import (
	"cmp"
	"slices"
)

// substituteCount is the number of positions among which the slots of a failed one are divided.
const substituteCount = 12

// SlotHolder describes a position of a region.
type SlotHolder struct {
	// IsMember is false for a vacant position. IsEligible reports that the member may own slots.
	IsMember, IsEligible bool
	// Zone is the member's failure domain. If it is empty, the member is a domain of its own.
	Zone string
}

// ReplaceIneligible returns the map in which substitutes own the slots of the ineligible positions, or nil if none is eligible. holders
// is indexed by position. A substitute is in another zone if any eligible position is.
//
// Consecutive members of a zone have consecutive runs of substitutes, so the failure of a whole zone loads the others evenly. An
// eligible substitute does not depend on the eligibility of other positions.
func (m SlotMap) ReplaceIneligible(holders []SlotHolder) SlotMap {
	if !slices.ContainsFunc(holders, func(holder SlotHolder) bool { return holder.IsEligible }) {
		return nil
	}
	shares := m.splitShares()
	holders = slices.Concat(holders, make([]SlotHolder, max(len(shares)-len(holders), 0)))
	var ranges []PositionRange
	inheritedCounts := make([]int, len(holders))
	assignPart := func(part []PositionRange, substitute int) {
		for _, r := range part {
			ranges = append(ranges, PositionRange{First: r.First, Last: r.Last, Position: substitute})
			inheritedCounts[substitute] += r.countSlots()
		}
	}
	var unassignedParts [][]PositionRange
	for position, owned := range shares {
		if holders[position].IsEligible || owned.slotCount == 0 {
			ranges = append(ranges, owned.ranges...)
			continue
		}
		substitutes := listSubstitutes(holders, position)
		for index, substitute := range substitutes {
			if part := owned.take(owned.slotCount/(len(substitutes)-index), position); holders[substitute].IsEligible {
				assignPart(part, substitute)
			} else if len(part) > 0 {
				unassignedParts = append(unassignedParts, part)
			}
		}
	}
	for _, part := range unassignedParts {
		assignPart(part, chooseFallbackSubstitute(holders, inheritedCounts, part[0]))
	}
	return NewSlotMap(ranges)
}

func shareZone(holders []SlotHolder, a, b int) bool {
	return a == b || holders[a].Zone != "" && holders[a].Zone == holders[b].Zone
}

// listSubstitutes returns the members that inherit equal parts of the slots of position, unless they are ineligible too.
func listSubstitutes(holders []SlotHolder, position int) []int {
	var candidates, zoneMembers []int
	rankInZone := 0
	for other, holder := range holders {
		switch {
		case !holder.IsMember || other == position:
			continue
		case shareZone(holders, position, other):
			zoneMembers = append(zoneMembers, other)
		default:
			candidates = append(candidates, other)
		}
		if other < position && holder.Zone == holders[position].Zone {
			rankInZone++
		}
	}
	if len(candidates) == 0 {
		candidates = zoneMembers
	}
	firstIndex := rankInZone * substituteCount % len(candidates)
	return slices.Concat(candidates[firstIndex:], candidates[:firstIndex])[:min(substituteCount, len(candidates))]
}

// chooseFallbackSubstitute returns the eligible position that has inherited the fewest slots, preferably outside the zone of part.
func chooseFallbackSubstitute(holders []SlotHolder, inheritedCounts []int, part PositionRange) int {
	computeCost := func(position int) int {
		switch {
		case !holders[position].IsEligible:
			return 3 * SlotCount
		case shareZone(holders, part.Position, position):
			return SlotCount + inheritedCounts[position]
		}
		return inheritedCounts[position]
	}
	// Each part begins its search elsewhere, so that its substitute rarely depends on other parts.
	positions := make([]int, len(holders))
	for offset := range positions {
		positions[offset] = (int(part.First) + offset) % len(holders)
	}
	return slices.MinFunc(positions, func(a, b int) int { return cmp.Compare(computeCost(a), computeCost(b)) })
}
