package replica

import "fmt"

// ReplicaState decides what a replica may do. It has two independent parts: how far the replica takes part in its shard, and
// what its records are good for. An action is permitted only if both parts permit it. docs/internals/replica-state.md has the tables.
type ReplicaState struct {
	participation participation
	contents      contents
}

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

// participation is how far a replica takes part in its shard.
type participation uint8

const (
	// held is the state after Load. The replica waits at the shard.Gate, and its host neither steps nor processes it.
	held participation = iota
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
	participationCount
)

// contents is what a replica's records are good for.
type contents uint8

const (
	// uninitialized has no records and no configuration.
	uninitialized contents = iota
	// complete has all records as of the applied index.
	complete
	// quarantined is complete, but checksums have found that its records may be wrong.
	quarantined
	// installing and installingQuarantined last from when Raft accepts a snapshot until its records are in place.
	installing
	installingQuarantined
	contentsCount
)

// stateEvent causes a transition of one part of a ReplicaState.
type stateEvent string

const (
	eventHold    stateEvent = "hold"
	eventRelease stateEvent = "release"
	eventFence   stateEvent = "fence"
	eventRemove  stateEvent = "remove"
	eventDestroy stateEvent = "destroy"

	// eventTrust and eventQuarantine are the adoption of a configuration that does not or does quarantine the replica.
	eventTrust         stateEvent = "trust"
	eventQuarantine    stateEvent = "quarantine"
	eventBeginInstall  stateEvent = "begin install"
	eventFinishInstall stateEvent = "finish install"
)

// stateRow is one row of a transition table. An event that next omits must not occur in that state.
type stateRow[State any] struct {
	name         string
	capabilities capabilities
	next         map[stateEvent]State
}

type participationByEvent = map[stateEvent]participation

var participationTable = [participationCount]stateRow[participation]{
	held:             {"held", 0, participationByEvent{eventRelease: inService, eventFence: fenced, eventRemove: heldRemoved}},
	heldRemoved:      {"held and removed", 0, participationByEvent{eventRelease: removed, eventFence: purged}},
	inService:        {"in service", canVote | canLead | canRead, participationByEvent{eventHold: held, eventFence: fenced, eventRemove: removed}},
	fenced:           {"fenced", 0, participationByEvent{eventRemove: purged}},
	removed:          {"removed", 0, participationByEvent{eventFence: purged, eventDestroy: destroying}},
	purged:           {"purged", 0, participationByEvent{eventDestroy: destroyingPurged}},
	destroying:       {"destroying", 0, participationByEvent{eventFence: destroyingPurged}},
	destroyingPurged: {"destroying and purged", 0, nil},
}

type contentsByEvent = map[stateEvent]contents

var contentsTable = [contentsCount]stateRow[contents]{
	uninitialized:         {"uninitialized", canVote, contentsByEvent{eventTrust: complete, eventQuarantine: quarantined, eventBeginInstall: installing}},
	complete:              {"complete", canVote | canLead | canRead, contentsByEvent{eventTrust: complete, eventQuarantine: quarantined, eventBeginInstall: installing}},
	quarantined:           {"quarantined", canVote, contentsByEvent{eventTrust: complete, eventQuarantine: quarantined, eventBeginInstall: installingQuarantined}},
	installing:            {"installing", canVote, contentsByEvent{eventTrust: installing, eventQuarantine: installingQuarantined, eventFinishInstall: complete}},
	installingQuarantined: {"installing and quarantined", canVote, contentsByEvent{eventTrust: installing, eventQuarantine: installingQuarantined, eventFinishInstall: quarantined}},
}

// findNextState returns the state after event. isAllowed is false if neither table has that transition.
func (s ReplicaState) findNextState(event stateEvent) (next ReplicaState, isAllowed bool) {
	if participation, isListed := participationTable[s.participation].next[event]; isListed {
		return ReplicaState{participation, s.contents}, true
	}
	contents, isListed := contentsTable[s.contents].next[event]
	return ReplicaState{s.participation, contents}, isListed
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
	return participationTable[s.participation].name + ", " + contentsTable[s.contents].name
}

func (s ReplicaState) hasCapability(capability capabilities) bool {
	return participationTable[s.participation].capabilities&contentsTable[s.contents].capabilities&capability != 0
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

func (s ReplicaState) isInstalling() bool {
	return s.contents == installing || s.contents == installingQuarantined
}

func (s ReplicaState) isQuarantined() bool {
	return s.contents == quarantined || s.contents == installingQuarantined
}

// Hold takes a replica that was just created out of service until Release.
func (s *ReplicaState) Hold() { s.applyEvent(eventHold) }

// Release ends the wait of a held replica.
func (s *ReplicaState) Release() { s.applyEvent(eventRelease) }

// Fence takes a replica that is not fenced yet out of service for the rest of this boot.
func (s *ReplicaState) Fence() { s.applyEvent(eventFence) }
