package rollback

import "slices"

// VolatileStore keeps one Position outside the data directory, where it survives the process but not the machine. A
// restored disk therefore never brings back an earlier value.
type VolatileStore interface {
	// Load returns the arguments of the last Store, or zeros.
	Load() (bootID, sequence uint64)
	Store(bootID, sequence uint64)
}

// MemoryStore is a VolatileStore that lasts as long as its value.
type MemoryStore struct{ bootID, sequence uint64 }

// Load implements VolatileStore.
func (s *MemoryStore) Load() (bootID, sequence uint64) { return s.bootID, s.sequence }

// Store implements VolatileStore.
func (s *MemoryStore) Store(bootID, sequence uint64) { s.bootID, s.sequence = bootID, sequence }

// bootKind is what a node knows about its disk before it has asked any peer.
type bootKind uint8

const (
	// bootFirst has a new node id, so no peer can know of a write that the disk lacks.
	bootFirst bootKind = iota
	// bootWarm has every write of the previous boot, and inherits that boot's verifications.
	bootWarm
	// bootCold may lack any number of writes.
	bootCold
)

func classifyBoot(boots []*Position, store VolatileStore) bootKind {
	bootID, sequence := store.Load()
	switch {
	case len(boots) == 1:
		return bootFirst
	case bootID == 0:
		return bootCold
	case !containsPosition(boots, &Position{BootId: bootID, Sequence: sequence}):
		// The peers still decide whether the node keeps its id, because they may all have been restored to the same state.
		return bootCold
	case bootID != boots[len(boots)-2].BootId:
		// The previous boot ran on another machine.
		return bootCold
	}
	return bootWarm
}

// startContinuity voids the stored verifications after a cold boot.
func (d *Detector) startContinuity() {
	boot := d.currentBoot()
	unconfirmed := append(d.continuity.UnconfirmedBoots, &UnconfirmedBoot{Sequence: boot.Sequence, WitnessSets: d.witnesses.stored.Sets, IsWarm: d.bootKind == bootWarm})
	switch d.bootKind {
	case bootFirst:
		d.continuity, d.hasWitnessVerification = &Continuity{HasWitnessVerification: true, MemoryId: boot.BootId}, true
	case bootCold:
		d.continuity = &Continuity{ColdBootSequence: boot.Sequence, MemoryId: boot.BootId, UnconfirmedBoots: unconfirmed}
	case bootWarm:
		d.continuity.UnconfirmedBoots = unconfirmed
	}
	d.writer.isContinuityDirty = true
}

// countBootQuorum returns how many of witnessCount witnesses must check this boot. A warm boot only has to rule out a
// cold boot of a copy of its disk on another machine, which a majority has stored. But it must also learn of every fence,
// which only half of them may have stored. A witness whose own boot is verified has learned of those.
func (d *Detector) countBootQuorum(witnessCount int) int {
	if d.continuity.HasWitnessVerification && !slices.ContainsFunc(d.contactOrder, d.isUnverifiedWitness) {
		return countHalf(witnessCount)
	}
	return countMajority(witnessCount)
}

func (d *Detector) isUnverifiedWitness(c *contact) bool {
	return c.isPeerUnverified && slices.ContainsFunc(d.witnesses.stored.Sets, func(set *WitnessSet) bool { return slices.Contains(set.Nodes, uint64(c.node)) })
}
