package clusterstate

import (
	"slices"

	"sunkv/internal/topology"
)

// A majority of minWitnessCount witnesses survives the failure of one node, and of fullWitnessCount that of any two.
const minWitnessCount, fullWitnessCount = 3, 5

// ListWitnesses returns the counterpart of self in each other region. It completes them to fullWitnessCount if that takes
// at most two nodes of any region, so that a majority survives the loss of a region, and otherwise to minWitnessCount.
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
	if witnesses := slices.Concat(counterparts, firstLocal, remote, local[len(firstLocal):min(len(local), 2)]); len(witnesses) >= fullWitnessCount {
		return witnesses[:fullWitnessCount]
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
