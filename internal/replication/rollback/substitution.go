package rollback

import (
	"slices"

	"sunkv/internal/topology"
)

// The successor of a replaced witness substitutes for it when contact with that successor opens, and for no other
// purpose. The replaced disk may be intact, and then confirms a boot without knowing of that contact. So a boot whose
// confirmation needed a witness skips no successor of that witness.

// minSubstitutionSetSize is the size of the smallest set in which a majority can omit a witness.
const minSubstitutionSetSize = 3

// listOpeningSets returns the sets of which half must store a sequence before contact with the peer opens.
func (d *Detector) listOpeningSets(c *contact) []*WitnessSet {
	sets := d.witnesses.stored.Sets
	for _, predecessor := range d.config.Cluster.ListPredecessors(c.node) {
		for setIndex, set := range sets {
			if slices.Contains(set.Nodes, uint64(predecessor)) && len(set.Nodes) >= minSubstitutionSetSize && !slices.Contains(set.Nodes, uint64(c.node)) {
				sets = slices.Clone(sets)
				sets[setIndex] = replaceWitness(set, predecessor, c.node)
			}
		}
	}
	return sets
}

// replaceWitness returns a copy of set in which successor has every vote of predecessor.
func replaceWitness(set *WitnessSet, predecessor, successor topology.NodeID) *WitnessSet {
	replaced := set.CloneVT()
	for index, node := range set.Nodes {
		if node == uint64(predecessor) {
			replaced.Nodes[index] = uint64(successor)
		}
	}
	return replaced
}

// listRequiredWitnesses returns each witness without whose votes the confirming ones are no majority of set.
func (d *Detector) listRequiredWitnesses(boot *UnconfirmedBoot, set *WitnessSet) []topology.NodeID {
	if len(set.Nodes) < minSubstitutionSetSize {
		return nil
	}
	votes, voteCounts := d.listConfirmingWitnesses(boot, set), make(map[topology.NodeID]int)
	for _, node := range votes {
		voteCounts[node]++
	}
	spareCount := len(votes) - countMajority(len(set.Nodes))
	return slices.DeleteFunc(votes, func(node topology.NodeID) bool { return voteCounts[node] <= spareCount })
}

// updateRequiredWitnesses derives each contact's requiredSequence from minimalQuorumBoots.
func (d *Detector) updateRequiredWitnesses() {
	if len(d.minimalQuorumBoots) == 0 {
		return
	}
	sequences := make(map[topology.NodeID]uint64)
	d.minimalQuorumBoots = slices.DeleteFunc(d.minimalQuorumBoots, func(boot *UnconfirmedBoot) bool {
		hasSpareWitness := true
		for _, set := range boot.WitnessSets {
			for _, node := range d.listRequiredWitnesses(boot, set) {
				hasSpareWitness, sequences[node] = false, max(sequences[node], boot.Sequence)
			}
		}
		return hasSpareWitness
	})
	for _, c := range d.contactOrder {
		// A witness that has rebooted since no longer confirms, but the confirmation still rests on it.
		sequence := max(c.requiredSequence, sequences[c.node])
		if len(d.minimalQuorumBoots) == 0 {
			sequence = c.loadedRequiredSequence
		}
		if c.requiredSequence != sequence {
			c.requiredSequence = sequence
			d.markDirty(c)
		}
	}
}

// maySucceedRequiredWitness reports whether the peer may have substituted for a witness that confirmed a boot which the
// peer has not checked. That includes a peer which the cluster state does not list yet.
func (d *Detector) maySucceedRequiredWitness(c *contact) bool {
	_, isKnown := d.config.Cluster.Node(c.node)
	predecessors := d.config.Cluster.ListPredecessors(c.node)
	return (!isKnown || len(predecessors) > 0) && slices.ContainsFunc(d.contactOrder, func(witness *contact) bool {
		return witness.requiredSequence > c.checkedSequence && (!isKnown || slices.Contains(predecessors, witness.node))
	})
}
