package topology

import (
	"slices"
	"testing"
)

// Clusters from before data format 5 keep their owners.
func TestPositionalMapIsStable(t *testing.T) {
	expected := SlotMap{{0, 0xfff, 0}, {0x1000, 0x1aaa, 3}, {0x1aab, 0x2555, 0}, {0x2556, 0x2aaa, 3}, {0x2aab, 0x2fff, 0}, {0x3000, 0x3fff, 3}}
	if m := ComputePositionalSlotMap(1, []bool{true, false, false, true}); !slices.Equal(m, expected) {
		t.Errorf("the map is %#v", m)
	}
}
