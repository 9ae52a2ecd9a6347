package clusterstate

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"sunkv/internal/topology"
)

// newPositionalLayout returns a region "a" as a cluster from before data format 5 stores it. The id of position p is p+1.
func newPositionalLayout(t rapid.TB, initialCount int, statuses []Status) *Layout {
	state := &State{
		Version: 7, Settings: []byte("{}"), SystemShards: make([][]byte, 2), InitialRegions: []*InitialRegion{{Name: "a", NodeCount: uint32(initialCount)}},
	}
	for position, status := range statuses {
		state.Members = append(state.Members, &Member{Id: uint64(position + 1), Name: fmt.Sprint(position + 1), Region: "a", Position: uint32(position), Status: status})
	}
	layout, err := NewLayout(state)
	if err != nil {
		t.Fatal(err)
	}
	return layout
}

func applyEdit(t rapid.TB, base *Layout, edit func(*Editor)) *Layout {
	e := NewEditor(base)
	edit(e)
	state, err := e.BuildState()
	if err != nil {
		t.Fatal(err)
	}
	next, err := NewLayout(base.State.Merge(state.Subtract(base.State.Version)))
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestOlderClusterKeepsItsOwners(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		choices := []Status{Status_STATUS_ACTIVE, Status_STATUS_ACTIVE, Status_STATUS_DRAINING, Status_STATUS_LOST, Status_STATUS_REMOVED}
		statuses := append(rapid.SliceOfN(rapid.SampledFrom(choices), 0, 40).Draw(t, "statuses"), Status_STATUS_LOST)
		initialCount, isEligible := rapid.IntRange(1, 40).Draw(t, "initialCount"), make([]bool, len(statuses))
		for position, status := range statuses {
			isEligible[position] = status == Status_STATUS_ACTIVE
		}
		opened := newPositionalLayout(t, initialCount, statuses)
		edited := applyEdit(t, opened, func(*Editor) {}).Regions["a"]
		expected := topology.ComputePositionalSlotMap(initialCount, isEligible)
		if !slices.Equal(opened.Regions["a"].Slots, expected) || !slices.Equal(edited.Slots, expected) || edited.hasPositionalSlots || len(edited.EarlierOwners) > 0 {
			t.Fatalf("the first edit yields %+v, expected the map %v", edited, expected)
		}
	})
}

func TestLostRegionReturnsToItsMapAndOverloadsNoNode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeCount := rapid.IntRange(1, 30).Draw(t, "nodeCount")
		layout := newPositionalLayout(t, nodeCount, make([]Status, nodeCount))
		expected := layout.Regions["a"].Slots
		for _, member := range rapid.Permutation(layout.State.Members).Draw(t, "losses") {
			layout = applyEdit(t, layout, func(e *Editor) { e.ChangeStatus(member.NodeID(), Status_STATUS_ACTIVE, Status_STATUS_LOST) })
		}
		for index, member := range rapid.Permutation(layout.State.Members).Draw(t, "returns") {
			layout = applyEdit(t, layout, func(e *Editor) { e.ChangeStatus(member.NodeID(), Status_STATUS_LOST, Status_STATUS_ACTIVE) })
			largestCount := slices.Max(slices.AppendSeq([]int{0}, maps.Values(layout.Regions["a"].Slots.CountSlots())))
			if largestCount > 2*(topology.SlotCount/nodeCount+1) || largestCount == 0 && 3*(index+1) >= 2*nodeCount {
				t.Fatalf("with %d of %d nodes, the largest has %d slots", index+1, nodeCount, largestCount)
			}
		}
		if slots := layout.Regions["a"].Slots; !slices.Equal(slots, expected) {
			t.Fatalf("the map is %v, expected %v", slots, expected)
		}
	})
}

func TestEverySlotHasAnActiveOwnerAndItsPreviousOneIsRecorded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := newPositionalLayout(t, 3, make([]Status, 3))
		editRandomly := func(e *Editor) {
			for range rapid.IntRange(1, 3).Draw(t, "changeCount") {
				drawID := func() topology.NodeID { return topology.NodeID(rapid.IntRange(2, len(e.Next.Members)).Draw(t, "id")) }
				switch id, kind := drawID(), rapid.IntRange(0, 3).Draw(t, "kind"); {
				case kind == 0:
					added := topology.Node{ID: topology.NodeID(len(e.Next.Members) + 1), Name: fmt.Sprint(rapid.IntRange(2, 9).Draw(t, "name")), Region: "a", PeerAddress: "p"}
					if err := e.AdmitNode(added, func(topology.NodeID) bool { return false }); err != nil {
						t.Fatal(err)
					}
				case kind == 1:
					first := rapid.Uint16Range(0, topology.SlotCount/2).Draw(t, "first")
					e.MoveSlots([]SlotMove{{First: first, Last: first + topology.SlotCount/2 - 1, From: id, To: drawID()}})
				case !e.Next.FindMember(id).IsUnlisted():
					e.EditMember(id).Status = Status(rapid.Int32Range(0, int32(Status_STATUS_REMOVED)).Draw(t, "status"))
				}
			}
		}
		for range 10 {
			before := layout.Regions["a"]
			layout = applyEdit(t, layout, editRandomly)
			for slot := uint16(0); slot < topology.SlotCount; slot += 43 {
				previous, owner := layout.State.FindMember(before.FindOwner(slot).NodeID()), layout.Regions["a"].FindOwner(slot)
				if !IsActive(owner) || owner.HasEarlierSlot(slot) || previous != owner && !previous.IsUnlisted() && !previous.HasEarlierSlot(slot) {
					t.Fatalf("slot %d went from %v to %v", slot, previous, owner)
				}
			}
		}
	})
}

// The slots of the nodes that have left go to a few substitutes, which exceed the cap. No further node can return to lower their shares.
func TestCanceledRemovalOfALargeRegionRestoresItsOwners(t *testing.T) {
	const nodeCount, leftCount = 160, 64
	layout := newPositionalLayout(t, nodeCount, slices.Repeat([]Status{Status_STATUS_ACTIVE}, nodeCount))
	changeStatuses := func(count int, from, to Status) {
		layout = applyEdit(t, layout, func(e *Editor) {
			for index := range count {
				e.ChangeStatus(topology.NodeID(index+1), from, to)
			}
		})
	}
	changeStatuses(nodeCount, Status_STATUS_ACTIVE, Status_STATUS_DRAINING)
	changeStatuses(leftCount, Status_STATUS_DRAINING, Status_STATUS_REMOVED)
	changeStatuses(nodeCount, Status_STATUS_DRAINING, Status_STATUS_ACTIVE)
	slotCounts := layout.Regions["a"].Slots.CountSlots()
	if len(slotCounts) != nodeCount-leftCount {
		t.Fatalf("%d nodes own slots, expected %d", len(slotCounts), nodeCount-leftCount)
	}
	t.Logf("the largest share is %d slots, and the mean %d", slices.Max(slices.Collect(maps.Values(slotCounts))), topology.SlotCount/len(slotCounts))
}
