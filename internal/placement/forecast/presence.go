package forecast

import "math/bits"

const (
	ringWords = 44
	ringSteps = ringWords * 64
)

// presenceRing has one bit for each of the ringSteps steps up to Head.
type presenceRing struct {
	Words [ringWords]uint64
	Head  int32
}

// set marks a step, and reports whether it was unmarked and within the ring.
func (r *presenceRing) set(step int32) bool {
	if step-r.Head >= ringSteps {
		*r = presenceRing{Head: step}
	}
	for r.Head < step {
		r.Head++
		r.Words[r.Head/64%ringWords] &^= 1 << (r.Head % 64)
	}
	word, bit := &r.Words[step/64%ringWords], uint64(1)<<(step%64)
	if step <= r.Head-ringSteps || *word&bit != 0 {
		return false
	}
	*word |= bit
	return true
}

// read returns count bits from the step first on, lowest first. count is at most 63.
func (r *presenceRing) read(first, count int32) uint64 {
	index, shift := first/64%ringWords, first%64
	word := r.Words[index]>>shift | r.Words[(index+1)%ringWords]<<(64-shift)
	expired, recorded := max(r.Head-ringSteps+1-first, 0), min(max(r.Head+1-first, 0), count)
	return word & (1<<recorded - 1) >> expired << expired
}

// findArrivalNear returns the offset from step of a marked step that follows two unmarked hours, within 90 minutes.
func (r *presenceRing) findArrivalNear(step int32) (offset int32, ok bool) {
	const reach, silence = 6, 8
	index := int32(bits.TrailingZeros64(r.read(step-reach-silence, 2*reach+silence+1)))
	return index - reach - silence, index >= silence && index < 64
}

// dayMask has one bit for each step of a day, half a day to a word.
type dayMask [2]uint64

const halfDaySteps = stepsPerDay / 2

func (r *presenceRing) readDay(first int32) dayMask {
	return dayMask{r.read(first, halfDaySteps), r.read(first+halfDaySteps, halfDaySteps)}
}

func (d dayMask) countSteps() int { return bits.OnesCount64(d[0]) + bits.OnesCount64(d[1]) }

func (d dayMask) unite(other dayMask) dayMask { return dayMask{d[0] | other[0], d[1] | other[1]} }

func (d dayMask) countDifferences(other dayMask) int {
	return dayMask{d[0] ^ other[0], d[1] ^ other[1]}.countSteps()
}

// computeSimilarity returns the Jaccard index of two days, of which one must not be empty.
func (d dayMask) computeSimilarity(other dayMask) float64 {
	return 1 - float64(d.countDifferences(other))/float64(d.unite(other).countSteps())
}

// countRuns returns the number of separate periods of presence.
func (d dayMask) countRuns() int {
	return dayMask{d[0] &^ (d[0] << 1), d[1] &^ (d[1]<<1 | d[0]>>(halfDaySteps-1))}.countSteps()
}

// addEdges adds weight where presence starts and subtracts it where it ends, so that a prefix sum restores the day.
func (d dayMask) addEdges(edges *[stepsPerDay + 1]float64, weight float64) {
	for half, word := range d {
		signedWeight := weight
		for changes := word ^ word<<1; changes != 0; changes &= changes - 1 {
			edges[half*halfDaySteps+bits.TrailingZeros64(changes)] += signedWeight
			signedWeight = -signedWeight
		}
	}
}

// countRunSteps returns the length, up to 48, of the period of presence that ends at step or just before it.
func (r *presenceRing) countRunSteps(step int32) int {
	return bits.LeadingZeros64(^(r.read(step-halfDaySteps+1, halfDaySteps)<<(64-halfDaySteps) | 1<<63))
}
