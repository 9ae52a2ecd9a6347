package clusterstate

import (
	"slices"

	"sunkv/internal/topology"
)

// A majority of minWitnessCount witnesses survives the failure of one node, of fullWitnessCount that of any two, and of
// maxWitnessCount that of a region and one more node.
const minWitnessCount, fullWitnessCount, maxWitnessCount = 3, 5, 7

// ListWitnesses returns the counterpart of self in each other region. If those are fewer than fullWitnessCount, it
// completes them to the highest of the three counts that takes at most two nodes of any region.
func (l *Layout) ListWitnesses(self *Member) []topology.NodeID {
	counterparts := l.ListCounterparts(self)
	if len(counterparts) >= fullWitnessCount {
		return counterparts
	}
	local := l.listRingNeighbors(self)
	firstLocal := local[:min(len(local), 1)]
	var remote []topology.NodeID
	// Half of four counterparts survive the loss of two regions, which a second node in one of those would prevent.
	if len(counterparts) < fullWitnessCount-1 {
		remote = l.listSecondCounterparts(self)
	}
	if witnesses := slices.Concat(counterparts, firstLocal, remote); len(witnesses) == maxWitnessCount {
		return witnesses
	}
	// A node often fails together with those of its region, so they are chosen last.
	remote = remote[:min(len(remote), fullWitnessCount-len(counterparts))]
	if localCount := fullWitnessCount - len(counterparts) - len(remote); localCount <= min(len(local), 2) {
		return slices.Concat(counterparts, local[:localCount], remote)
	}
	if len(counterparts) < minWitnessCount {
		return append(counterparts, firstLocal...)
	}
	return counterparts
}

// listSecondCounterparts returns the working node after each counterpart of self, beginning with the next region.
func (l *Layout) listSecondCounterparts(self *Member) (nodes []topology.NodeID) {
	homeIndex := slices.Index(l.RegionNames, self.Region)
	for _, name := range slices.Concat(l.RegionNames[homeIndex+1:], l.RegionNames[:homeIndex]) {
		if r := l.Regions[name]; len(r.Working) > 1 {
			nodes = append(nodes, r.findNext(r.FindCounterpart(l.Regions[self.Region], self.Position)).NodeID())
		}
	}
	return nodes
}

// findNext returns the node after the working member in the ring of r.
func (r *Region) findNext(member *Member) *Member {
	return r.Working[(r.findRank(member)+1)%len(r.Working)]
}

// isRemoteWitness reports whether witness is in ListWitnesses of subject, which is in another region.
func (l *Layout) isRemoteWitness(witness, subject *Member) bool {
	r := l.Regions[witness.Region]
	counterpart := r.FindCounterpart(l.Regions[subject.Region], subject.Position)
	return counterpart == witness || counterpart != nil && r.findNext(counterpart) == witness && slices.Contains(l.ListWitnesses(subject), witness.NodeID())
}

// ListUnwatchedNodes returns the neighbors of the suspects that directly precede self in the ring of its region. Unless
// self watches those nodes, its region may report none of their failures.
func (l *Layout) ListUnwatchedNodes(self *Member, suspects map[topology.NodeID]bool) (nodes []topology.NodeID) {
	if !self.IsWorking() {
		return nil
	}
	ring, rank := l.Regions[self.Region].Working, l.Regions[self.Region].findRank(self)
	for distance := 1; distance < len(ring); distance++ {
		previous := ring[(rank-distance+len(ring))%len(ring)]
		if !suspects[previous.NodeID()] {
			break
		}
		nodes = append(nodes, l.ListNeighbors(previous)...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
