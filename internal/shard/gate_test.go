package shard

import "testing"

func TestHoldWithoutAnOwnerBlocksItsActions(t *testing.T) {
	for unowned := range holdReasonCount {
		var gate Gate
		for reason := range holdReasonCount {
			if reason != unowned {
				gate.Hold(reason, func(GateRequest) bool { return false })
			}
		}
		for _, action := range []GateAction{ActionStart, ActionCreate, ActionVote, ActionReceive} {
			if actual, expected := gate.IsHeld(GateRequest{Action: action}), blockedActions[unowned]&action != 0; actual != expected {
				t.Errorf("without an owner of hold %d, IsHeld of action %d is %t, expected %t", unowned, action, actual, expected)
			}
		}
	}
}
