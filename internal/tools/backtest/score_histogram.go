package backtest

import "math"

// binCount is the number of probability thresholds. Bins are uniform in the square root, finest near 0.
const binCount = 1000

// totals are the cost and the benefit of holding leases in some set of cells.
type totals struct {
	hours, reads, arrivalReads, firstReads float64
}

func (t *totals) addScaled(other totals, factor float64) {
	t.hours += factor * other.hours
	t.reads += factor * other.reads
	t.arrivalReads += factor * other.arrivalReads
	t.firstReads += factor * other.firstReads
}

// scoreHistogram groups the scored cells by predicted probability.
type scoreHistogram struct {
	bins                                           [binCount + 1]totals
	squaredErrorHours, presentHours                float64
	arrivalCount, predictionCount, predictionBytes int
}

func toBinIndex(probability float64) int { return int(math.Sqrt(probability) * binCount) }

func (h *scoreHistogram) findBin(probability float64) *totals {
	return &h.bins[toBinIndex(probability)]
}

func (h *scoreHistogram) addError(probability, presence float64) {
	h.squaredErrorHours += cell.Hours() * (presence*(1-probability)*(1-probability) + (1-presence)*probability*probability)
	h.presentHours += cell.Hours() * presence
}

func (h *scoreHistogram) merge(other *scoreHistogram) {
	for index, bin := range other.bins {
		h.bins[index].addScaled(bin, 1)
	}
	h.squaredErrorHours += other.squaredErrorHours
	h.presentHours += other.presentHours
	h.arrivalCount += other.arrivalCount
	h.predictionCount += other.predictionCount
	h.predictionBytes += other.predictionBytes
}

// sumAbove returns the totals of the cells with at least the probability threshold.
func (h *scoreHistogram) sumAbove(threshold float64) (sum totals) {
	for _, bin := range h.bins[toBinIndex(threshold):] {
		sum.addScaled(bin, 1)
	}
	return sum
}

// spendHours leases the most probable cells until budget is spent, with an equal share of all cells in the last bin.
func (h *scoreHistogram) spendHours(budget float64) Coverage {
	var leased totals
	for index := binCount; index > 0; index-- {
		if remaining := budget - leased.hours; h.bins[index].hours > remaining {
			leased.addScaled(h.bins[index], remaining/h.bins[index].hours)
			return h.computeCoverage(leased, math.Pow(float64(index)/binCount, 2))
		}
		leased.addScaled(h.bins[index], 1)
	}
	return h.computeCoverage(leased, 0)
}

func (h *scoreHistogram) computeCoverage(leased totals, threshold float64) Coverage {
	all := h.sumAbove(0)
	return Coverage{
		Threshold: threshold, LeaseHours: leased.hours,
		MissedArrivalReadShare: divide(all.arrivalReads-leased.arrivalReads, all.arrivalReads),
		MissedFirstReadShare:   divide(all.firstReads-leased.firstReads, all.firstReads),
		MissedReadShare:        divide(all.reads-leased.reads, all.reads),
	}
}

// divide returns 0 for an empty whole, and for a part that rounding made negative.
func divide(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return max(part/whole, 0)
}
