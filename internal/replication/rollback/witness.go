package rollback

import (
	"slices"

	"sunkv/internal/topology"
)

// witnesses is the nodes that store this node's sequence on behalf of the peers with which contact is closed.
type witnesses struct {
	stored  *Witnesses
	isDirty bool
	// changeSequence is the write that added the second set. The first set is dropped once it has stored that write,
	// so that every disk that lists only the first set is known to be old.
	changeSequence uint64
	// changeTick is the Detector.tickCount of that write, or 0 if an earlier boot made it.
	changeTick int
}

// countMajority returns how many of witnessCount witnesses must verify a cold boot. The node itself is not counted,
// because its disk is what is being checked.
func countMajority(witnessCount int) int { return witnessCount/2 + 1 }

// countHalf returns how many witnesses must store a sequence, so that every majority includes one of them.
func countHalf(witnessCount int) int { return (witnessCount + 1) / 2 }

// awaitWitnesses reports whether a quorum of each set has stored sequence, and otherwise asks those that have not.
func (d *Detector) awaitWitnesses(sets []*WitnessSet, sequence uint64, countQuorum func(int) int) bool {
	isReached := true
	for _, set := range sets {
		missing, _ := d.listMissingWitnesses(set, sequence, countQuorum)
		for _, c := range missing {
			isReached = false
			d.requestCheck(c)
		}
	}
	return isReached
}

// listMissingWitnesses returns the witnesses that have not stored sequence and how many of them must, or none if a
// quorum has. If too many witnesses are gone for a quorum, all the others suffice.
func (d *Detector) listMissingWitnesses(set *WitnessSet, sequence uint64, countQuorum func(int) int) (missing []*contact, neededCount int) {
	neededCount = countQuorum(len(set.Nodes))
	for _, node := range set.Nodes {
		if c := d.ensureContact(topology.NodeID(node)); c.recordedSequence >= sequence {
			neededCount--
		} else if !d.isExcluded(c) {
			missing = append(missing, c)
		}
	}
	if neededCount <= 0 {
		return nil, 0
	}
	return missing, min(neededCount, len(missing))
}

func (d *Detector) hasResponsiveWitnesses() bool {
	return d.hasHalfOfWitnesses(d.config.Liveness.IsResponsive)
}

// hasHalfOfWitnesses reports whether isReached accepts half of each set, or all of its witnesses that are not excluded.
func (d *Detector) hasHalfOfWitnesses(isReached func(topology.NodeID) bool) bool {
	for _, set := range d.witnesses.stored.Sets {
		responsiveCount, silentCount := 0, 0
		for _, node := range set.Nodes {
			if isReached(topology.NodeID(node)) {
				responsiveCount++
			} else if !d.isExcluded(d.ensureContact(topology.NodeID(node))) {
				silentCount++
			}
		}
		if responsiveCount < countHalf(len(set.Nodes)) && silentCount > 0 {
			return false
		}
	}
	return len(d.witnesses.stored.Sets) > 0
}

// updateWitnesses begins a change to the witnesses that the cluster proposes, one change at a time.
func (d *Detector) updateWitnesses() {
	sets := d.witnesses.stored.Sets
	proposed := &WitnessSet{}
	for _, node := range d.config.Cluster.ListWitnesses() {
		proposed.Nodes = append(proposed.Nodes, uint64(node))
		if c := d.ensureContact(node); c.memoryID == 0 {
			d.requestCheck(c)
		}
	}
	if len(sets) > 1 || len(proposed.Nodes) == 0 || len(sets) == 1 && slices.Equal(sets[0].Nodes, proposed.Nodes) {
		return
	}
	d.witnesses = witnesses{stored: &Witnesses{Sets: append(sets, proposed)}, isDirty: true, changeSequence: d.writer.prepared + 1, changeTick: d.tickCount}
	d.requestSync()
}

func (d *Detector) finishWitnessChange() {
	w := &d.witnesses
	if sets := w.stored.Sets; len(sets) > 1 && d.hasWitnessVerification && d.writer.durable >= w.changeSequence &&
		d.awaitWitnesses(sets[:1], w.changeSequence, countHalf) {
		w.stored, w.isDirty = &Witnesses{Sets: sets[1:]}, true
	}
}
