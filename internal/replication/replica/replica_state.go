package replica

import "fmt"

// ReplicaState decides what a replica may do. It has three independent parts, and permits an action only if the condition of
// each part does. docs/internals/replica-state.md explains them.
type ReplicaState struct{ participation, contents, trust condition }

// loadedState is the state in which Load begins.
var loadedState = ReplicaState{participation: held, contents: uninitialized, trust: trusted}

// capabilities is a set of permitted actions.
type capabilities uint8

const (
	// canVote covers votes and campaigns. Whether the replica is a voter is a matter of the shard's configuration.
	canVote capabilities = 1 << iota
	// canLead is a preference. A voter without it leads only if no other has its log (rule 31).
	canLead
	// canRead covers reads under a lease.
	canRead
)

// condition is the value of one part of a ReplicaState.
type condition uint8

// The participation is how far a replica takes part in its shard.
const (
	// held waits at the shard.Gate, and its host neither steps nor processes it.
	held condition = iota
	// heldRemoved is a held replica that is no longer a member.
	heldRemoved
	inService
	// fenced sends and receives nothing for the rest of this boot, and keeps its records and its log. Every orphan is fenced.
	fenced
	// removed is no longer a member, and still releases its grants.
	removed
	// purged is both fenced and removed.
	purged
	// destroying and destroyingPurged wait for the write that replaces the replica with a tombstone.
	destroying
	destroyingPurged
)

// The contents are what a replica's records are good for.
const (
	// uninitialized has no records and no configuration.
	uninitialized = destroyingPurged + 1 + iota
	// complete has all records as of the applied index.
	complete
	// installing lasts from when Raft accepts a snapshot until its records are in place.
	installing
	// stopped applies nothing more, because this binary does not know its next committed entry.
	stopped
)

// The trust is whether the records may be wrong.
const (
	trusted = stopped + 1 + iota
	// quarantined is set by the applied configuration, and damaged by this node alone, which needs no commit.
	quarantined
	damaged
	damagedQuarantined
)

// stateEvent causes a transition of one part of a ReplicaState.
type stateEvent string

const (
	eventHold    stateEvent = "hold"
	eventRelease stateEvent = "release"
	eventFence   stateEvent = "fence"
	eventRemove  stateEvent = "remove"
	eventDestroy stateEvent = "destroy"

	eventLoadRecords   stateEvent = "load records"
	eventBeginInstall  stateEvent = "begin install"
	eventFinishInstall stateEvent = "finish install"
	eventStop          stateEvent = "stop"

	// eventTrust and eventQuarantine are the adoption of a configuration that does not or does quarantine the replica.
	eventTrust       stateEvent = "trust"
	eventQuarantine  stateEvent = "quarantine"
	eventSetDamage   stateEvent = "set damage"
	eventClearDamage stateEvent = "clear damage"
)

type transitions map[stateEvent]condition

// stateTable has the transitions and the capabilities of each condition. An event that no part of a state lists must not occur in it.
var stateTable = [...]struct {
	name         string
	capabilities capabilities
	transitions  transitions
}{
	held:             {"held", 0, transitions{eventRelease: inService, eventFence: fenced, eventRemove: heldRemoved}},
	heldRemoved:      {"held and removed", 0, transitions{eventRelease: removed, eventFence: purged}},
	inService:        {"in service", canVote | canLead | canRead, transitions{eventHold: held, eventFence: fenced, eventRemove: removed}},
	fenced:           {"fenced", 0, transitions{eventRemove: purged}},
	removed:          {"removed", 0, transitions{eventFence: purged, eventDestroy: destroying}},
	purged:           {"purged", 0, transitions{eventDestroy: destroyingPurged}},
	destroying:       {"destroying", 0, transitions{eventFence: destroyingPurged}},
	destroyingPurged: {"destroying and purged", 0, nil},

	uninitialized: {"uninitialized", canVote, transitions{eventLoadRecords: complete, eventBeginInstall: installing}},
	complete:      {"complete", canVote | canLead | canRead, transitions{eventBeginInstall: installing, eventStop: stopped}},
	installing:    {"installing", canVote, transitions{eventFinishInstall: complete}},
	stopped:       {"stopped", canVote, transitions{eventBeginInstall: installing}},

	trusted:            {"trusted", canVote | canLead | canRead, transitions{eventTrust: trusted, eventQuarantine: quarantined, eventSetDamage: damaged}},
	quarantined:        {"quarantined", canVote, transitions{eventTrust: trusted, eventQuarantine: quarantined, eventSetDamage: damagedQuarantined}},
	damaged:            {"damaged", canVote, transitions{eventTrust: damaged, eventQuarantine: damagedQuarantined, eventClearDamage: trusted}},
	damagedQuarantined: {"damaged and quarantined", canVote, transitions{eventTrust: damaged, eventQuarantine: damagedQuarantined, eventClearDamage: quarantined}},
}

// findNextState returns the state after event. isAllowed is false if stateTable has no such transition.
func (s ReplicaState) findNextState(event stateEvent) (next ReplicaState, isAllowed bool) {
	for _, part := range [...]*condition{&s.participation, &s.contents, &s.trust} {
		if nextCondition, isListed := stateTable[*part].transitions[event]; isListed {
			*part = nextCondition
			return s, true
		}
	}
	return s, false
}

// applyEvent is the only way in which a ReplicaState changes. It panics on a transition that is not allowed.
func (s *ReplicaState) applyEvent(event stateEvent) {
	next, isAllowed := s.findNextState(event)
	if !isAllowed {
		panic(fmt.Sprintf("the replica state (%s) has no transition for the event %q", s.formatState(), event))
	}
	*s = next
}

func (s ReplicaState) formatState() string {
	return stateTable[s.participation].name + ", " + stateTable[s.contents].name + ", " + stateTable[s.trust].name
}

func (s ReplicaState) hasCapability(capability capabilities) bool {
	return stateTable[s.participation].capabilities&stateTable[s.contents].capabilities&stateTable[s.trust].capabilities&capability != 0
}

// CanVote reports whether the replica may vote and campaign.
func (s ReplicaState) CanVote() bool { return s.hasCapability(canVote) }

// CanLead reports whether the replica may campaign without first leaving the election to the other voters.
func (s ReplicaState) CanLead() bool { return s.hasCapability(canLead) }

// CanRead reports whether a lease lets the replica answer reads from its records.
func (s ReplicaState) CanRead() bool { return s.hasCapability(canRead) }

// IsInService reports whether the replica is neither held, fenced nor removed.
func (s ReplicaState) IsInService() bool { return s.participation == inService }

// IsHeld reports whether the replica waits for Release.
func (s ReplicaState) IsHeld() bool { return s.participation == held || s.participation == heldRemoved }

// IsFenced reports whether Fence was called.
func (s ReplicaState) IsFenced() bool {
	return s.participation == fenced || s.participation == purged || s.participation == destroyingPurged
}

// IsRemoved reports whether Remove was called.
func (s ReplicaState) IsRemoved() bool {
	return s.participation == heldRemoved || s.participation == removed || s.participation == purged || s.IsDestroying()
}

// IsDestroying reports whether PrepareDestroy was called.
func (s ReplicaState) IsDestroying() bool {
	return s.participation == destroying || s.participation == destroyingPurged
}

// IsInitialized reports whether the replica has an applied state.
func (s ReplicaState) IsInitialized() bool { return s.contents != uninitialized }

// IsStopped reports whether the replica applies nothing more, because this binary does not know its next committed entry.
func (s ReplicaState) IsStopped() bool { return s.contents == stopped }

func (s ReplicaState) isInstalling() bool { return s.contents == installing }

// isQuarantined includes damage whose quarantine is not applied yet.
func (s ReplicaState) isQuarantined() bool { return s.trust != trusted }

func (s ReplicaState) isDamaged() bool { return s.trust == damaged || s.trust == damagedQuarantined }

// Hold takes a replica that was just created out of service until Release.
func (s *ReplicaState) Hold() { s.applyEvent(eventHold) }

// Release ends the wait of a held replica.
func (s *ReplicaState) Release() { s.applyEvent(eventRelease) }

// Fence takes a replica that is not fenced yet out of service for the rest of this boot.
func (s *ReplicaState) Fence() { s.applyEvent(eventFence) }
