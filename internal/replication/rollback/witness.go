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
}

// countCheckQuorum returns how many of witnessCount witnesses must clear a boot. The node's own region counts for
// nothing, because its disk is what is in doubt.
func countCheckQuorum(witnessCount int) int { return (witnessCount + 1) / 2 }

// countRecordQuorum returns how many witnesses must store a sequence, so that every check quorum includes one of them.
func countRecordQuorum(witnessCount int) int { return witnessCount/2 + 1 }

// awaitWitnesses reports whether a quorum of each set has stored sequence, and otherwise asks those that have not.
func (g *Detector) awaitWitnesses(sets []*WitnessSet, sequence uint64, countQuorum func(int) int) bool {
	isReached := true
	for _, set := range sets {
		missing, _ := g.listMissingWitnesses(set, sequence, countQuorum)
		for _, c := range missing {
			isReached = false
			g.requestCheck(c)
		}
	}
	return isReached
}

// listMissingWitnesses returns the witnesses that have not stored sequence and how many of them must, or none if a
// quorum has. If too many witnesses are gone for a quorum, all the others suffice.
func (g *Detector) listMissingWitnesses(set *WitnessSet, sequence uint64, countQuorum func(int) int) (missing []*contact, neededCount int) {
	neededCount = countQuorum(len(set.Nodes))
	for _, node := range set.Nodes {
		if c := g.ensureContact(topology.NodeID(node)); c.recordedSequence >= sequence {
			neededCount--
		} else if !g.isGone(c.node) {
			missing = append(missing, c)
		}
	}
	if neededCount <= 0 {
		return nil, 0
	}
	return missing, min(neededCount, len(missing))
}

func (g *Detector) hasResponsiveWitnesses() bool {
	for _, set := range g.witnesses.stored.Sets {
		responsiveCount, silentCount := 0, 0
		for _, node := range set.Nodes {
			if g.config.Liveness.IsResponsive(topology.NodeID(node)) {
				responsiveCount++
			} else if !g.isGone(topology.NodeID(node)) {
				silentCount++
			}
		}
		if responsiveCount < countCheckQuorum(len(set.Nodes)) && silentCount > 0 {
			return false
		}
	}
	return len(g.witnesses.stored.Sets) > 0
}

// updateWitnesses begins a change to the witnesses that the cluster proposes, one change at a time.
func (g *Detector) updateWitnesses() {
	sets := g.witnesses.stored.Sets
	proposed := &WitnessSet{}
	for _, node := range g.config.Cluster.ListWitnesses() {
		proposed.Nodes = append(proposed.Nodes, uint64(node))
	}
	if len(sets) > 1 || len(proposed.Nodes) == 0 || len(sets) == 1 && slices.Equal(sets[0].Nodes, proposed.Nodes) {
		return
	}
	g.witnesses = witnesses{stored: &Witnesses{Sets: append(sets, proposed)}, isDirty: true, changeSequence: g.writer.prepared + 1}
	g.requestSync()
}

func (g *Detector) finishWitnessChange() {
	w := &g.witnesses
	if sets := w.stored.Sets; len(sets) > 1 && g.hasWitnessClearance && g.writer.durable >= w.changeSequence &&
		g.awaitWitnesses(sets[:1], w.changeSequence, countRecordQuorum) {
		w.stored, w.isDirty = &Witnesses{Sets: sets[1:]}, true
	}
}
