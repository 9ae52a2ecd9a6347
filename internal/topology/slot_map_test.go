package topology

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func newInitialMap(positionCount, regionIndex int) SlotMap {
	return NewInitialSlotMap(positionCount, ChooseInitialRangeCount(positionCount), regionIndex)
}

// listOwners also checks that the ranges cover every slot once.
func listOwners(t rapid.TB, m SlotMap) []int {
	var owners []int
	for _, r := range m {
		if int(r.First) != len(owners) || r.Last < r.First || m.Find(r.First) != r.Position || m.Find(r.Last) != r.Position {
			t.Fatalf("range %+v follows slot %d", r, len(owners)-1)
		}
		owners = append(owners, slices.Repeat([]int{r.Position}, r.countSlots())...)
	}
	if len(owners) != SlotCount {
		t.Fatalf("the map covers %d slots", len(owners))
	}
	return owners
}

func TestAddedPositionTakesOnlyItsShare(t *testing.T) {
	for _, initialCount := range []int{1, 3, 10, 65, 160} {
		checkGrowth(t, initialCount)
	}
}

func TestDoubledRegionsKeepFewPeersAndSpreadThem(t *testing.T) {
	const initialCount, count = 40, 80
	var added []int
	for position := initialCount; position < count; position++ {
		added = append(added, position)
	}
	first := newInitialMap(initialCount, 0).AddPositions(added, []SlotMap{newInitialMap(initialCount, 1)})
	second, sharedCounts := newInitialMap(initialCount, 1).AddPositions(added, []SlotMap{first}), make(map[[2]int]int)
	for slot, position := range second.All() {
		sharedCounts[[2]int{position, first.Find(slot)}]++
	}
	for pair, sharedCount := range sharedCounts {
		if pair[0] >= initialCount && sharedCount > SlotCount/count/2 || len(sharedCounts) > 6*count {
			t.Fatalf("there are %d pairs, and the positions %v share %d slots", len(sharedCounts), pair, sharedCount)
		}
	}
}

func checkGrowth(t *testing.T, initialCount int) {
	m := newInitialMap(initialCount, 1)
	previous := listOwners(t, m)
	for count := initialCount + 1; count <= 200; count++ {
		m = m.AddPositions([]int{count - 1}, []SlotMap{newInitialMap(initialCount, 0), nil})
		owners, slotCounts := listOwners(t, m), make([]int, count)
		for slot, owner := range owners {
			if slotCounts[owner]++; owner != previous[slot] && owner != count-1 {
				t.Fatalf("adding position %d moved slot %d from %d to %d", count-1, slot, previous[slot], owner)
			}
		}
		if mean := float64(SlotCount) / float64(count); float64(slices.Max(slotCounts)) > 1.1*mean || float64(slices.Min(slotCounts)) < 0.85*mean {
			t.Fatalf("%d positions own from %d to %d slots", count, slices.Min(slotCounts), slices.Max(slotCounts))
		}
		previous = owners
	}
}

func TestInitialPositionsHaveEqualSharesAndFourPeersPerRegion(t *testing.T) {
	for _, count := range []int{16, 167, MaxPositionCount} {
		for regionIndex := 1; regionIndex < 6; regionIndex++ {
			m, pairs := newInitialMap(count, regionIndex), make(map[[2]int]bool)
			for slot, owner := range listOwners(t, newInitialMap(count, 0)) {
				pairs[[2]int{owner, m.Find(uint16(slot))}] = true
			}
			slotCounts := slices.Collect(maps.Values(m.CountSlots()))
			if len(pairs) != maxInitialRangeCount*count || slices.Max(slotCounts)-slices.Min(slotCounts) > maxInitialRangeCount {
				t.Errorf("%d positions of region %d are in %d pairs, and own %d to %d slots", count, regionIndex, len(pairs), slices.Min(slotCounts), slices.Max(slotCounts))
			}
		}
	}
}

func TestSubstitutesTakeOnlyIneligibleSlotsAndAreInAnotherZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		holders := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) SlotHolder {
			state := rapid.IntRange(0, 3).Draw(t, "state")
			return SlotHolder{IsMember: state > 0, IsEligible: state > 1, Zone: rapid.SampledFrom([]string{"", "a", "b", "c"}).Draw(t, "zone")}
		}), 1, 60).Draw(t, "holders")
		before := newInitialMap(rapid.IntRange(1, 70).Draw(t, "initialCount"), 1)
		after := before.ReplaceIneligible(holders)
		if !slices.ContainsFunc(holders, func(holder SlotHolder) bool { return holder.IsEligible }) {
			if after != nil {
				t.Fatalf("a region without eligible positions has the map %v", after)
			}
			return
		}
		holders = append(holders, make([]SlotHolder, 70)...)
		listOwners(t, after)
		before.Combine(after, func(owner, substitute int) int {
			zone := holders[owner].Zone
			hasOtherZone := slices.ContainsFunc(holders, func(holder SlotHolder) bool { return holder.IsEligible && holder.Zone != zone })
			if !holders[substitute].IsEligible || substitute != owner && (holders[owner].IsEligible || zone != "" && holders[substitute].Zone == zone && hasOtherZone) {
				t.Fatalf("slots went from position %d to %d", owner, substitute)
			}
			return substitute
		})
	})
}

func TestFailedPositionsLoadTheOthersEvenly(t *testing.T) {
	const count = 167
	for _, test := range []struct{ zoneCount, adjacentCount int }{{0, 1}, {0, 10}, {0, 20}, {0, 83}, {0, 150}, {2, 0}, {3, 0}, {16, 0}} {
		holders := make([]SlotHolder, count)
		for position := range holders {
			holders[position] = SlotHolder{IsMember: true, IsEligible: position >= test.adjacentCount}
			if test.zoneCount > 0 {
				holders[position].Zone, holders[position].IsEligible = fmt.Sprint(position%test.zoneCount), position%test.zoneCount > 0
			}
		}
		slotCounts := newInitialMap(count, 1).ReplaceIneligible(holders).CountSlots()
		largest, even := float64(slices.Max(slices.Collect(maps.Values(slotCounts))))*count/SlotCount, count/float64(len(slotCounts))
		t.Logf("%+v: the largest share is %.2f times the normal one, and an even one %.2f", test, largest, even)
		if largest > 1.1*even {
			t.Error("expected at most 10% more")
		}
	}
}

func TestOverlayKeepsGapsAndPrefersTheFirstOfOverlappingRanges(t *testing.T) {
	m := SlotMap{{0, 9, 1}, {20, 29, 1}}.Overlay(NewSlotMap([]PositionRange{{8, 14, 3}, {5, 11, 2}, {6, 7, 4}, {19, 19, 1}}))
	if expected := (SlotMap{{0, 4, 1}, {5, 11, 2}, {12, 14, 3}, {19, 29, 1}}); !slices.Equal(m, expected) || m.Find(15) != NoPosition || m.Find(30) != NoPosition {
		t.Errorf("the map is %v, expected %v", m, expected)
	}
}
