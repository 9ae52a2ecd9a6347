package balancing

import (
	"maps"
	"math"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/topology"
)

// journal/balancing.md has the measurements behind these values.
const (
	// A node must lack space, be out of balance or be overloaded for this long before a slot moves.
	spaceDelay, bytesDelay, loadDelay = 5 * time.Second, 30 * time.Second, 45 * time.Second
	// After a move, a slot is frozen for minCooldown. Each further move within moveLifetime multiplies that by cooldownFactor.
	minCooldown, maxCooldown = 30 * time.Second, 30 * time.Minute
	cooldownFactor           = 4
	moveLifetime             = 2 * maxCooldown
	// maxMoveCount limits the moves of one plan, other than those for space.
	maxMoveCount = 128
	// maxPartnerCount limits the nodes that are tried for one move.
	maxPartnerCount = 16
	// minMoveDivisor is the inverse of the smallest share of a tolerance that is worth a move.
	minMoveDivisor = 16

	// A node is overloaded from overloadRatio times the mean load, and from minOverload. It then sheds load down to
	// settledLoadRatio. Moves for disk use raise no node above loadCeilingShare of that threshold.
	overloadRatio, settledLoadRatio = 1.5, 1.1
	minOverload                     = 2000
	loadCeilingShare                = 0.85
	// A slot moves for its load only if it has hotDensityRatio times the region's load per byte.
	hotDensityRatio = 1.5
	// overloadBytesPerSecond limits the size of such a slot by the age of the overload, so that a burst does not copy a large one.
	overloadBytesPerSecond = 25e6
)

type condition struct {
	node  topology.NodeID
	cause cause
}

// conditionStart is the first plan that found a condition.
type conditionStart struct {
	time        mono.Time
	regionBytes int64
}

type lastMove struct {
	commitTime mono.Time
	cooldown   time.Duration
}

// planner chooses the moves of one region. Each move for disk use lowers the squared deviations and overloads no node, and
// each move for load lowers the squared loads, so constant weights lead to a constant map.
type planner struct {
	// starts holds since when each condition has been found in every plan.
	starts    map[condition]conditionStart
	lastMoves map[uint16]lastMove
}

// plan appends to r.moves.
func (p *planner) plan(r *regionModel, now mono.Time) {
	maps.DeleteFunc(p.lastMoves, func(_ uint16, last lastMove) bool { return now.Sub(last.commitTime) >= moveLifetime })
	for slot, last := range p.lastMoves {
		r.slots[slot].isFrozen = r.slots[slot].isFrozen || now.Sub(last.commitTime) < last.cooldown
	}
	previousStarts := p.starts
	p.starts = make(map[condition]conditionStart)
	observeCondition := func(node *nodeModel, observed cause) (age time.Duration) {
		start, isKnown := previousStarts[condition{node.id, observed}]
		// A region that grows by a node's tolerance within bytesDelay is being loaded, and the load can end the imbalance.
		if !isKnown || observed == causeBytes && r.total.bytes-start.regionBytes > node.toleranceBytes {
			start = conditionStart{now, r.total.bytes}
		}
		p.starts[condition{node.id, observed}] = start
		return now.Sub(start.time)
	}
	for _, node := range r.nodes {
		if node.bytes > node.capacityBytes && observeCondition(node, causeSpace) >= spaceDelay {
			r.freeSpace(node)
		}
	}
	for _, node := range r.nodes {
		if float64(node.load) <= r.computeOverloadThreshold() {
			continue
		}
		if age := observeCondition(node, causeLoad); age >= loadDelay {
			r.shedLoad(node, int64(age.Seconds()*overloadBytesPerSecond))
		}
	}
	for _, node := range r.sortNodes(func(node *nodeModel) float64 { return -math.Abs(node.computeDeviation()) }) {
		if math.Abs(node.computeDeviation()) > 1 && observeCondition(node, causeBytes) >= bytesDelay {
			r.shedLargeSlots(node)
			r.levelBytes(node)
		}
	}
}

// recordMoves starts the cooldown of the slots of committed moves.
func (p *planner) recordMoves(moves []move, now mono.Time) {
	if p.lastMoves == nil {
		p.lastMoves = make(map[uint16]lastMove)
	}
	for _, moved := range moves {
		for slot := moved.first; slot <= moved.last; slot++ {
			p.lastMoves[slot] = lastMove{now, min(max(cooldownFactor*p.lastMoves[slot].cooldown, minCooldown), maxCooldown)}
		}
	}
}

// freeSpace moves slots from source until it is within its capacity and near its target, or no other node has space for one.
func (r *regionModel) freeSpace(source *nodeModel) {
	goalBytes := min(int64(maxFillShare*float64(source.capacityBytes)), source.targetBytes+source.toleranceBytes/2)
	moveTo := func(receiver *nodeModel) bool {
		desiredBytes := min(source.bytes-min(goalBytes, source.targetBytes), max(receiver.toleranceBytes/2-receiver.computeExcessBytes(), receiver.toleranceBytes/4+1))
		return receiver.computeFreeBytes() > 0 && r.moveRun(source, receiver, runQuery{
			cause: causeSpace, runLimit: weight{desiredBytes, math.MaxInt64}, limit: weight{receiver.computeFreeBytes(), math.MaxInt64},
			computeScore: func(run weight) float64 { return scoreSimilarity(run.bytes, desiredBytes) },
		})
	}
	for hasMoved := true; hasMoved && source.bytes > goalBytes; {
		hasMoved = slices.ContainsFunc(r.sortNodes((*nodeModel).computeDeviation), moveTo)
	}
}

func (r *regionModel) computeOverloadThreshold() float64 {
	return max(overloadRatio*float64(r.total.load)/float64(len(r.nodes)), minOverload)
}

// computeLimit returns the most that a move for disk use may add to receiver, given that maxBytes improve the balance.
func (r *regionModel) computeLimit(receiver *nodeModel, maxBytes int64) weight {
	return weight{min(maxBytes, receiver.computeFreeBytes()), max(int64(loadCeilingShare*r.computeOverloadThreshold())-receiver.load, 0)}
}

// tryPartners calls tryMove for the nodes with the lowest computeKey until it succeeds, and reports whether it did.
func (r *regionModel) tryPartners(computeKey func(*nodeModel) float64, tryMove func(partner *nodeModel) bool) bool {
	return len(r.moves) < maxMoveCount && slices.ContainsFunc(r.sortNodes(computeKey)[:min(len(r.nodes), maxPartnerCount)], tryMove)
}

// computeMaxTransfer returns the most that may move between two nodes whose values differ by gap, so that the gap halves at least.
func computeMaxTransfer(gap int64) int64 { return gap / 4 * 3 }

// shedLoad moves hot slots of at most maxSlotBytes from source. It keeps its hottest slot, and beside that nearly a median load.
func (r *regionModel) shedLoad(source *nodeModel, maxSlotBytes int64) {
	readLoad := func(node *nodeModel) float64 { return float64(node.load) }
	var hottestLoad int64
	for _, slot := range source.slots {
		hottestLoad = max(hottestLoad, r.slots[slot].load)
	}
	medianLoad := readLoad(r.sortNodes(readLoad)[(len(r.nodes)-1)/2])
	goalLoad := max(int64(settledLoadRatio*float64(r.total.load))/int64(len(r.nodes)), hottestLoad+int64(medianLoad/settledLoadRatio))
	minDensity := hotDensityRatio * float64(r.total.load) / float64(r.total.bytes)
	moveTo := func(receiver *nodeModel) bool {
		desiredLoad := max((source.load-receiver.load)/2, 1)
		return r.moveRun(source, receiver, runQuery{
			cause: causeLoad, limit: weight{min(maxSlotBytes, receiver.computeFreeBytes()), computeMaxTransfer(source.load - receiver.load)},
			computeScore: func(run weight) float64 {
				if float64(run.load) < minDensity*float64(run.bytes) {
					return 0
				}
				return scoreSimilarity(run.load, desiredLoad)
			},
		})
	}
	for hasMoved := true; hasMoved && source.load > goalLoad; {
		hasMoved = r.tryPartners(readLoad, moveTo)
	}
}

// shedLargeSlots spreads the slots that no node could take within its tolerance, if those alone put source out of balance. Each
// receiver then gives up small slots.
func (r *regionModel) shedLargeSlots(source *nodeModel) {
	minLargeBytes := source.toleranceBytes / 2
	computeLargeExcess := func(node *nodeModel) int64 {
		excessBytes := -node.targetBytes
		for _, slot := range node.slots {
			if slotBytes := r.slots[slot].bytes; slotBytes >= minLargeBytes {
				excessBytes += slotBytes
			}
		}
		return excessBytes
	}
	for hasMoved := true; hasMoved && computeLargeExcess(source) > source.toleranceBytes; {
		excesses := make(map[*nodeModel]int64)
		for _, node := range r.nodes {
			excesses[node] = computeLargeExcess(node)
		}
		hasMoved = r.tryPartners(func(node *nodeModel) float64 { return float64(excesses[node]) }, func(receiver *nodeModel) bool {
			isMoved := r.moveRun(source, receiver, runQuery{
				cause: causeBytes, limit: r.computeLimit(receiver, computeMaxTransfer(excesses[source]-excesses[receiver])),
				computeScore: func(run weight) float64 {
					if run.bytes < minLargeBytes {
						return 0
					}
					return scoreSimilarity(run.bytes, excesses[source])
				},
			})
			if isMoved {
				r.levelBytes(receiver)
			}
			return isMoved
		})
	}
}

// levelBytes brings node within half of its tolerance, and keeps each partner within its own.
func (r *regionModel) levelBytes(node *nodeModel) {
	for hasMoved := true; hasMoved && math.Abs(node.computeDeviation()) > 0.5; {
		sign := int64(math.Copysign(1, node.computeDeviation()))
		hasMoved = r.tryPartners(func(partner *nodeModel) float64 { return float64(sign) * partner.computeDeviation() }, func(partner *nodeModel) bool {
			source, receiver := node, partner
			if sign < 0 {
				source, receiver = partner, node
			}
			partnerBytes := sign * partner.computeExcessBytes()
			gapBytes, minBytes := source.computeExcessBytes()-receiver.computeExcessBytes(), min(node.toleranceBytes, partner.toleranceBytes)/minMoveDivisor
			desiredBytes := min(gapBytes/2, partner.toleranceBytes/2-partnerBytes, sign*node.computeExcessBytes()+node.toleranceBytes/2)
			return desiredBytes > minBytes && r.moveRun(source, receiver, runQuery{
				cause: causeBytes, runLimit: weight{desiredBytes, math.MaxInt64},
				limit: r.computeLimit(receiver, min(computeMaxTransfer(gapBytes), partner.toleranceBytes-partnerBytes)),
				computeScore: func(run weight) float64 {
					if run.bytes < minBytes {
						return 0
					}
					return scoreSimilarity(run.bytes, desiredBytes)
				},
			})
		})
	}
}
