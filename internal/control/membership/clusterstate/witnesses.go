package clusterstate

import (
	"slices"

	"sunkv/internal/topology"
)

// A majority of minWitnessCount witnesses survives the failure of one node, and of fullWitnessCount that of any two.
const minWitnessCount, fullWitnessCount = 3, 5

// ListWitnesses returns the counterpart of self in each other region. If those are fewer than fullWitnessCount, it adds
// nodes where a majority still survives the loss of a region. A node that is listed twice counts twice in a quorum.
func (l *Layout) ListWitnesses(self *Member) []topology.NodeID {
	counterparts := l.ListCounterparts(self)
	if len(counterparts) >= fullWitnessCount {
		return counterparts
	}
	local, remote := l.listRingNeighbors(self), l.listSecondCounterparts(self)
	missingCount := fullWitnessCount - len(counterparts) - len(remote)
	switch {
	case len(counterparts) < minWitnessCount && missingCount <= min(len(local), 2):
		return slices.Concat(counterparts, local[:missingCount], remote)
	case len(counterparts) != minWitnessCount:
		return append(counterparts, local[:min(len(local), 1)]...)
	case missingCount < 0:
		// The three counterparts alone stay a majority, and so does any one of them with the other three nodes.
		return slices.Concat(counterparts, remote, counterparts)
	case missingCount == 0:
		return append(counterparts, remote...)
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
