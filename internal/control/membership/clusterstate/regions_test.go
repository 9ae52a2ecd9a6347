package clusterstate

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"sunkv/internal/topology"
)

// newFormat4Layout returns a layout with one member in each of regions, and without State.Regions.
func newFormat4Layout(t *testing.T, regions ...string) *Layout {
	state := &State{}
	for index, region := range regions {
		state.Members = append(state.Members, &Member{Id: uint64(index + 1), Name: region + "-1", Region: region})
	}
	layout, err := NewLayout(state)
	if err != nil {
		t.Fatal(err)
	}
	return layout
}

func TestAddRegionRefusesInvalidNames(t *testing.T) {
	e := NewEditor(newFormat4Layout(t, "tokyo", "us-east"))
	for _, name := range []string{
		"Tokyo", "to kyo", "ｔｏｋｙｏ", "US East", "us_east", "useast", "US.East", "", " oregon", "a,b", "a\nb", "\xff", strings.Repeat("x", 64),
	} {
		if err := e.AddRegion(name); !errors.Is(err, ErrInvalid) {
			t.Errorf("AddRegion(%q) returned %v, expected ErrInvalid", name, err)
		}
	}
	for count := 2; count <= topology.MaxRegionCount; count++ {
		if err := errors.Join(e.AddRegion("tokyo"), e.AddRegion(fmt.Sprint("us-east-", count))); (err != nil) != (count == topology.MaxRegionCount) {
			t.Errorf("AddRegion returned %v with %d regions", err, count)
		}
	}
}

func TestFormat4StateKeepsBothSpellingsUntilOneIsEmpty(t *testing.T) {
	layout := newFormat4Layout(t, "Tokyo", "tokyo", "mumbai", "oregon")
	if expected := (topology.Locations{{"Tokyo", "tokyo"}}); !layout.Locations.Equal(expected) {
		t.Errorf("the locations are %q, expected %q", layout.Locations, expected)
	}
	e := NewEditor(layout)
	if err := e.Next.ValidateNodeRegion("Tokyo"); err != nil {
		t.Errorf("a node with a new disk cannot return to Tokyo: %v", err)
	}
	e.EditMember(1).Status, e.EditMember(3).Status = Status_STATUS_REMOVED, Status_STATUS_REMOVED
	for region, isExpected := range map[string]bool{"Tokyo": false, "tokyo": true, "mumbai": true, "virginia": false} {
		if err := e.Next.ValidateNodeRegion(region); (err == nil) != isExpected {
			t.Errorf("ValidateNodeRegion(%q) returned %v after the removals", region, err)
		}
	}
}
