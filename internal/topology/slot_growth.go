package topology

import (
	"slices"
	"sort"
)

const (
	// sourcesPerPosition limits the positions from which a new one takes its slots.
	sourcesPerPosition = 12
	// peerCost is the cost of another peer, relative to that of another range.
	peerCost = 2
)

// cell is a range whose slots have the same owner in each region.
type cell struct {
	PositionRange
	// peers numbers those owners in the other regions.
	peers []int
}

func (m SlotMap) listCells(otherRegions []SlotMap) (cells []cell) {
	for _, r := range m {
		for first := r.First; first <= r.Last; first = cells[len(cells)-1].Last + 1 {
			added := cell{PositionRange{First: first, Last: r.Last, Position: r.Position}, make([]int, len(otherRegions))}
			for index, other := range otherRegions {
				position, last := other.findRun(first)
				added.Last, added.peers[index] = min(added.Last, last), index*MaxPositionCount+max(position, 0)
			}
			cells = append(cells, added)
		}
	}
	return cells
}

// AddPositions returns the map in which each of positions, which have no slots in m, has taken about a mean share. Of the
// largest shares, it takes the slots that add the fewest peers in otherRegions, but gives no peer more of them than an initial map would.
// m must not be empty.
func (m SlotMap) AddPositions(positions []int, otherRegions []SlotMap) SlotMap {
	if len(positions) == 0 {
		return m
	}
	cells, slotCounts, positionCount := m.listCells(otherRegions), make([]int, MaxPositionCount), len(positions)
	for position, slotCount := range m.CountSlots() {
		slotCounts[position] = slotCount
		positionCount++
	}
	var taken []PositionRange
	shareCount := SlotCount / positionCount
	maxSharedCounts := make([]int, len(otherRegions))
	for index, other := range otherRegions {
		maxSharedCounts[index] = shareCount/ChooseInitialRangeCount(min(positionCount, len(other.CountSlots()))) + 1
	}
	for index, position := range positions {
		keptCount := computeKeptCount(slotCounts, len(positions)-index)
		sharedCounts := make([]int, len(otherRegions)*MaxPositionCount)
		for neededCount := min(keptCount, shareCount); neededCount > 0; {
			var best *cell
			var bestCount, bestCost int
			for index := range cells {
				c := &cells[index]
				count, cost := min(c.countSlots(), slotCounts[c.Position]-keptCount, neededCount), 1
				if count <= 0 {
					continue
				}
				for region, peer := range c.peers {
					if count = min(count, maxSharedCounts[region]-sharedCounts[peer]); sharedCounts[peer] == 0 {
						cost += peerCost
					}
				}
				if count = max(count, 1); best == nil || count*bestCost > bestCount*cost {
					best, bestCount, bestCost = c, count, cost
				}
			}
			for _, peer := range best.peers {
				sharedCounts[peer] += bestCount
			}
			taken = append(taken, PositionRange{First: best.First, Last: best.First + uint16(bestCount-1), Position: position})
			best.First, slotCounts[best.Position], neededCount = best.First+uint16(bestCount), slotCounts[best.Position]-bestCount, neededCount-bestCount
		}
	}
	return m.Overlay(NewSlotMap(taken))
}

// computeKeptCount returns the most slots that the largest of slotCounts can keep, if addedCount positions get as many each.
func computeKeptCount(slotCounts []int, addedCount int) int {
	largest := slices.Sorted(slices.Values(slotCounts))[max(len(slotCounts)-addedCount*sourcesPerPosition, 0):]
	return sort.Search(SlotCount, func(keptCount int) bool {
		availableCount := 0
		for _, slotCount := range largest {
			availableCount += max(slotCount-keptCount, 0)
		}
		return availableCount < addedCount*keptCount
	}) - 1
}
