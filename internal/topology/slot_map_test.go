package topology

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func computeFull(initialCount, positionCount int) SlotMap {
	return ComputeSlotMap(initialCount, slices.Repeat([]bool{true}, positionCount))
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

func checkGrowth(t *testing.T, initialCount int) {
	previous := listOwners(t, computeFull(initialCount, initialCount))
	for count := initialCount + 1; count <= 200; count++ {
		owners, slotCounts := listOwners(t, computeFull(initialCount, count)), make([]int, count)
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
	listOwners(t, computeFull(initialCount, MaxPositionCount))
}

func TestIneligiblePositionGivesUpOnlyItsSlots(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		isEligible := rapid.SliceOfN(rapid.Bool(), 2, 60).Draw(t, "isEligible")
		leaving := rapid.IntRange(0, len(isEligible)-1).Draw(t, "leaving")
		initialCount := rapid.IntRange(1, 70).Draw(t, "initialCount")
		isEligible[leaving] = true
		before := listOwners(t, ComputeSlotMap(initialCount, isEligible))
		if isEligible[leaving] = false; !slices.Contains(isEligible, true) {
			if m := ComputeSlotMap(initialCount, isEligible); m.Find(0) != -1 {
				t.Fatalf("a region without eligible positions has the map %v", m)
			}
			return
		}
		for slot, owner := range listOwners(t, ComputeSlotMap(initialCount, isEligible)) {
			if !isEligible[owner] || owner != before[slot] && before[slot] != leaving {
				t.Fatalf("slot %d went from %d to %d", slot, before[slot], owner)
			}
		}
	})
}

func TestInitialPositionsOwnEqualRanges(t *testing.T) {
	for _, count := range []int{1, 7, 160, MaxPositionCount} {
		for slot, owner := range listOwners(t, computeFull(count, count)) {
			if expected := FindEqualRange(uint16(slot), count); owner != expected {
				t.Fatalf("slot %d belongs to position %d of %d, expected %d", slot, owner, count, expected)
			}
		}
	}
}

// Every node computes the map by itself, so versions of the program must agree on it.
func TestMapIsStable(t *testing.T) {
	expected := SlotMap{{0, 0xfff, 0}, {0x1000, 0x1aaa, 3}, {0x1aab, 0x2555, 0}, {0x2556, 0x2aaa, 3}, {0x2aab, 0x2fff, 0}, {0x3000, 0x3fff, 3}}
	if m := ComputeSlotMap(1, []bool{true, false, false, true}); !slices.Equal(m, expected) {
		t.Errorf("the map is %#v", m)
	}
}
