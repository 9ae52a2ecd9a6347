package replica

import (
	"strings"
	"testing"
)

var allStateEvents = []stateEvent{
	eventHold, eventRelease, eventFence, eventRemove, eventDestroy, eventTrust, eventQuarantine, eventLoadRecords, eventBeginInstall, eventFinishInstall, eventStop,
	eventSetDamage, eventClearDamage,
}

// visitTransitions calls visit for every transition that is reachable from loadedState, and returns the number of states.
func visitTransitions(visit func(from ReplicaState, event stateEvent, to ReplicaState)) (stateCount int) {
	isReached := map[ReplicaState]bool{loadedState: true}
	for queue := []ReplicaState{loadedState}; len(queue) > 0; queue = queue[1:] {
		for _, event := range allStateEvents {
			next, isAllowed := queue[0].findNextState(event)
			if !isAllowed {
				continue
			}
			visit(queue[0], event, next)
			if !isReached[next] {
				isReached[next], queue = true, append(queue, next)
			}
		}
	}
	return len(isReached)
}

func TestEveryReplicaStateIsReachable(t *testing.T) {
	expectedCount := int(uninitialized-held) * int(trusted-uninitialized) * (len(stateTable) - int(trusted))
	if stateCount := visitTransitions(func(ReplicaState, stateEvent, ReplicaState) {}); stateCount != expectedCount {
		t.Errorf("%d states are reachable, expected %d", stateCount, expectedCount)
	}
}

// A property without a clearing event is permanent.
func TestEachEventChangesOnlyItsOwnProperty(t *testing.T) {
	for _, property := range []struct {
		name                        string
		isSet                       func(ReplicaState) bool
		settingEvent, clearingEvent stateEvent
	}{
		{"IsHeld", ReplicaState.IsHeld, eventHold, eventRelease},
		{"IsFenced", ReplicaState.IsFenced, eventFence, ""},
		{"IsRemoved", ReplicaState.IsRemoved, eventRemove, ""},
		{"IsDestroying", ReplicaState.IsDestroying, eventDestroy, ""},
		{"isInstalling", ReplicaState.isInstalling, eventBeginInstall, eventFinishInstall},
		{"IsStopped", ReplicaState.IsStopped, eventStop, eventBeginInstall},
		{"isDamaged", ReplicaState.isDamaged, eventSetDamage, eventClearDamage},
		{"the applied quarantine", func(s ReplicaState) bool { return s.trust == quarantined || s.trust == damagedQuarantined }, eventQuarantine, eventTrust},
	} {
		visitTransitions(func(from ReplicaState, event stateEvent, to ReplicaState) {
			// A fenced replica sends nothing, and so has nothing to wait for.
			isCleared := event == property.clearingEvent || property.settingEvent == eventHold && event == eventFence
			if expected := event == property.settingEvent || property.isSet(from) && !isCleared; property.isSet(to) != expected {
				t.Errorf("after %q in the state (%s), %s is %t, expected %t", event, from.formatState(), property.name, !expected, expected)
			}
		})
	}
}

func TestCapabilitiesOfEveryReplicaState(t *testing.T) {
	visitTransitions(func(_ ReplicaState, _ stateEvent, state ReplicaState) {
		expectsVote := !state.IsHeld() && !state.IsFenced() && !state.IsRemoved()
		expectsService := expectsVote && state.IsInitialized() && !state.isInstalling() && !state.IsStopped() && !state.isQuarantined()
		if state.CanVote() != expectsVote || state.CanLead() != expectsService || state.CanRead() != expectsService {
			t.Errorf("in the state (%s), CanVote, CanLead and CanRead are %t, %t and %t, expected %t, %t and %[6]t",
				state.formatState(), state.CanVote(), state.CanLead(), state.CanRead(), expectsVote, expectsService)
		}
	})
}

func TestReleaseOfFencedReplicaPanics(t *testing.T) {
	state := loadedState
	state.Fence()
	defer func() {
		if message, _ := recover().(string); !strings.Contains(message, `(fenced, uninitialized, trusted) has no transition for the event "release"`) {
			t.Errorf("Release panicked with %q, expected the state and the event", message)
		}
	}()
	state.Release()
}
