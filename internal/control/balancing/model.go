package balancing

import (
	"cmp"
	"slices"

	"sunkv/internal/topology"
)

const (
	// A node is out of balance once it deviates from its share of the region's bytes by toleranceShare of that share, and
	// by minToleranceBytes or minToleranceCapacityShare of the largest capacity, whichever is less.
	toleranceShare            = 0.1
	minToleranceBytes         = 4 << 20
	minToleranceCapacityShare = 0.001
	// emptySlotsWeight is the weight of one node's share of empty slots, in minimum tolerances. It stands for future shards.
	emptySlotsWeight = 1.5
	// maxFillShare is the share of its capacity up to which a node receives slots.
	maxFillShare = 0.97
	// splitPenalty lowers the score of a run for each cut that it makes in a range, because each range adds peers.
	splitPenalty = 0.6
)

// cause is the reason for a move.
type cause string

const (
	causeSpace cause = "disk space"
	causeLoad  cause = "load"
	causeBytes cause = "disk use"
)

// weight is the user data and the load of one or more slots.
type weight struct{ bytes, load int64 }

func (w weight) add(other weight) weight { return weight{w.bytes + other.bytes, w.load + other.load} }

func (w weight) subtract(other weight) weight {
	return weight{w.bytes - other.bytes, w.load - other.load}
}

func (w weight) fits(limit weight) bool { return w.bytes <= limit.bytes && w.load <= limit.load }

type slotModel struct {
	weight
	// isFrozen reports that the slot is moving or has moved recently, so that only a lack of space moves it again.
	isFrozen bool
}

type nodeModel struct {
	id topology.NodeID
	// capacityBytes is the user data that the node can hold. It is 0 for a node that leaves.
	capacityBytes int64
	// slots is sorted.
	slots []uint16

	weight
	targetBytes, toleranceBytes int64
}

func (n *nodeModel) computeExcessBytes() int64 { return n.bytes - n.targetBytes }

func (n *nodeModel) computeFreeBytes() int64 {
	return int64(maxFillShare*float64(n.capacityBytes)) - n.bytes
}

// computeDeviation returns the excess in tolerances.
func (n *nodeModel) computeDeviation() float64 {
	return float64(n.computeExcessBytes()) / float64(n.toleranceBytes)
}

// move reassigns the slots first to last.
type move struct {
	first, last uint16
	from, to    topology.NodeID
	weight
	cause cause
}

// regionModel is the nodes of a region that take part in balancing, as they will be once all moves have finished.
type regionModel struct {
	nodes []*nodeModel
	// slots has topology.SlotCount elements.
	slots []slotModel
	total weight
	moves []move
}

// newRegionModel takes ownership of nodes and slots.
func newRegionModel(nodes []*nodeModel, slots []slotModel) *regionModel {
	r := &regionModel{nodes: nodes, slots: slots}
	var totalCapacity, largestCapacity float64
	for _, node := range nodes {
		totalCapacity, largestCapacity = totalCapacity+float64(node.capacityBytes), max(largestCapacity, float64(node.capacityBytes))
	}
	minTolerance := min(minToleranceBytes, minToleranceCapacityShare*largestCapacity)
	emptySlotBytes := 1 + int64(emptySlotsWeight*minTolerance*float64(len(nodes))/topology.SlotCount)
	for _, node := range nodes {
		for _, slot := range node.slots {
			slots[slot].bytes += emptySlotBytes
			node.weight = node.add(slots[slot].weight)
		}
		r.total = r.total.add(node.weight)
	}
	for _, node := range nodes {
		node.targetBytes = int64(float64(r.total.bytes) * float64(node.capacityBytes) / max(totalCapacity, 1))
		node.toleranceBytes = int64(max(toleranceShare*float64(node.targetBytes), minTolerance, 1))
	}
	return r
}

// sortNodes returns the nodes in the order of rising computeKey.
func (r *regionModel) sortNodes(computeKey func(*nodeModel) float64) []*nodeModel {
	return slices.SortedStableFunc(slices.Values(r.nodes), func(a, b *nodeModel) int { return cmp.Compare(computeKey(a), computeKey(b)) })
}

// runQuery describes the consecutive slots to move.
type runQuery struct {
	cause cause
	// A run of several slots must fit runLimit, and every run must fit limit.
	runLimit, limit weight
	// computeScore returns how well a run suits, or 0 if it must stay.
	computeScore func(weight) float64
}

// scoreSimilarity returns 1 if value equals the positive desiredValue, and less the larger their ratio is.
func scoreSimilarity(value, desiredValue int64) float64 {
	return float64(min(value, desiredValue)) / float64(max(value, desiredValue))
}

// moveRun moves the run of source that has the best score to receiver, and reports whether there is one.
func (r *regionModel) moveRun(source, receiver *nodeModel, query runQuery) bool {
	var bestScore float64
	var bestStart, bestEnd, start int
	var best, sum weight
	slots := source.slots
	continuesRange := func(index int) bool { return index > 0 && index < len(slots) && slots[index-1]+1 == slots[index] }
	for index, slot := range slots {
		if r.slots[slot].isFrozen && query.cause != causeSpace {
			start, sum = index+1, weight{}
			continue
		}
		if !continuesRange(index) {
			start, sum = index, weight{}
		}
		for sum = sum.add(r.slots[slot].weight); start < index && (!sum.fits(query.runLimit) || !sum.fits(query.limit)); start++ {
			sum = sum.subtract(r.slots[slots[start]].weight)
		}
		score := query.computeScore(sum)
		for _, boundary := range [...]int{start, index + 1} {
			if continuesRange(boundary) {
				score *= splitPenalty
			}
		}
		if score > bestScore && sum.fits(query.limit) {
			bestScore, bestStart, bestEnd, best = score, start, index+1, sum
		}
	}
	if bestScore == 0 || source == receiver {
		return false
	}
	r.moves = append(r.moves, move{first: slots[bestStart], last: slots[bestEnd-1], from: source.id, to: receiver.id, weight: best, cause: query.cause})
	insertIndex, _ := slices.BinarySearch(receiver.slots, slots[bestStart])
	receiver.slots, receiver.weight = slices.Insert(receiver.slots, insertIndex, slots[bestStart:bestEnd]...), receiver.add(best)
	source.slots, source.weight = slices.Delete(slots, bestStart, bestEnd), source.subtract(best)
	return true
}
