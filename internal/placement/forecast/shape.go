package forecast

import (
	"math"
	"slices"
)

// dayCurve has one value per step of a day.
type dayCurve [stepsPerDay]float64

const (
	// shapeDecay is the weight of a day relative to the next.
	shapeDecay = 0.96
	// Lags are scored on the latest lagScoreDays attended days, each with lagDecay of the next one's weight.
	// lagSharpness converts a lag's score to the logarithm of its weight.
	lagScoreDays = 10
	lagDecay     = 0.8
	lagSharpness = 8
	// The blur is minBlurSteps plus blurPerMismatch of the typical difference of two days, up to maxBlurSteps.
	// tailShare of the weight gets the widest blur, for unusually early and late days.
	minBlurSteps    = 0.7
	blurPerMismatch = 0.1
	maxBlurSteps    = 5
	tailShare       = 0.06
	// The region's shape counts as minBorrowedDays for regular users, and up to irregularBorrowedDays more for others.
	minBorrowedDays       = 0.1
	irregularBorrowedDays = 2
	// A day that differs by habitMismatchFactor times the usual starts a new habit, with the odds habitOdds.
	habitMismatchFactor = 2.5
	habitOdds           = 0.4
)

// shapeEstimator estimates at which hours users are present on a day that they attend. It averages earlier days,
// weighted by recency and by how well their lag has predicted lately, and blurs the result by the users' jitter.
type shapeEstimator struct {
	history *history
	// dayWeights is indexed by age, and lagWeights by the distance in days from the predicted day.
	dayWeights [historyDays]float64
	lagWeights [historyDays + 2]float64
	// regularity is the typical similarity of two days, and mismatchSteps their typical difference.
	regularity, mismatchSteps float64
	regionShape               dayCurve
}

func (e *shapeEstimator) learn(region *Region) {
	h := e.history
	e.regionShape = region.computeShape(h.todayStart)
	e.measureRegularity()
	weight, previousAge := 1.0, h.attended()[0]
	for _, age := range h.attended() {
		for ; previousAge < age; previousAge++ {
			weight *= shapeDecay
		}
		e.dayWeights[age] = weight
	}
	e.applyChangePoint()
	e.scoreLags()
}

// measureRegularity takes medians over consecutive attended days, so that an outlier or a change of habit is ignored.
func (e *shapeEstimator) measureRegularity() {
	h := e.history
	var mismatches [historyDays]int
	count := h.attendedCount - 1
	for index, age := range h.attended()[1:] {
		mismatches[index] = h.masks[age].countDifferences(h.masks[h.attendedAges[index]])
	}
	slices.Sort(mismatches[:count])
	// Users without history are assumed to differ by an hour from day to day.
	const priorSteps = stepsPerHour
	e.mismatchSteps = (float64(count)*float64(mismatches[count/3]+mismatches[count*2/3])/2 + priorSteps) / float64(count+1)
	meanSteps := h.totalSteps / float64(h.attendedCount)
	e.regularity = max(1-e.mismatchSteps/(meanSteps+e.mismatchSteps/2), 0)
}

// applyChangePoint looks for a run of latest days that differ from the days before by much more than usual. The odds of
// that run against the days before grow with the square of its length.
func (e *shapeEstimator) applyChangePoint() {
	h := e.history
	latest, limit := h.masks[h.attendedAges[0]], habitMismatchFactor*e.mismatchSteps+1
	if h.activity[h.attendedAges[0]] < 0.7 {
		return // A short day is not a habit.
	}
	var runWeight, similarWeight, otherWeight float64
	runLength := 0
	for _, age := range h.attended() {
		if float64(latest.countDifferences(h.masks[age])) > limit {
			otherWeight += e.dayWeights[age]
			continue
		}
		if similarWeight += e.dayWeights[age]; otherWeight == 0 {
			runLength, runWeight = runLength+1, similarWeight
		}
	}
	odds := habitOdds * e.regularity * float64(runLength*runLength)
	// Hours that were also worked before the run are a rotation, not a new habit.
	if factor := odds * otherWeight / runWeight; factor > 1 && similarWeight < 1.3*runWeight {
		for _, age := range h.attended()[:runLength] {
			e.dayWeights[age] *= factor
		}
	}
}

// scoreLags measures how well the day at each lag would have predicted the latest days. This finds weekly patterns and
// shift rotations.
func (e *shapeEstimator) scoreLags() {
	h := e.history
	var byLag [len(e.lagWeights)]runningMean
	var overall runningMean
	weight := 1.0
	for index, age := range h.attended()[:min(h.attendedCount, lagScoreDays)] {
		for _, earlier := range h.attended()[index+1:] {
			similarity, pairWeight := h.masks[age].computeSimilarity(h.masks[earlier]), weight*h.activity[age]*h.activity[earlier]
			byLag[earlier-age].add(similarity, pairWeight, 1)
			overall.add(similarity, pairWeight, 1)
		}
		weight *= lagDecay
	}
	mean := overall.shrinkToward(0, 1e-9)
	for lag := range byLag {
		e.lagWeights[lag] = math.Exp(lagSharpness * e.regularity * (byLag[lag].shrinkToward(mean, 1) - mean))
	}
}

// estimate returns the probability of presence in each step of the day of the given age, if users attend it.
func (e *shapeEstimator) estimate(targetAge int) dayCurve {
	h := e.history
	var edges [stepsPerDay + 1]float64
	var totalWeight float64
	for _, age := range h.attended() {
		weight := e.dayWeights[age] * e.lagWeights[age-targetAge]
		h.masks[age].addEdges(&edges, weight)
		totalWeight += weight * h.activity[age]
	}
	var average dayCurve
	sum := 0.0
	for index := range average {
		sum += edges[index]
		average[index] = sum / totalWeight
	}
	dayCount := float64(h.attendedCount)
	narrow := average.blur(min(minBlurSteps+blurPerMismatch*e.mismatchSteps*(1+1/dayCount), maxBlurSteps))
	wide := average.blur(maxBlurSteps)
	borrowedDays := minBorrowedDays + irregularBorrowedDays*(1-e.regularity)*(1-e.regularity)
	regionShare := borrowedDays / (borrowedDays + dayCount)
	for index := range average {
		own := (1-tailShare)*narrow[index] + tailShare*wide[index]
		average[index] = (1-regionShare)*own + regionShare*e.regionShape[index]*h.fullDaySteps
	}
	return average
}

// blur convolves the curve, taken as circular, with a Laplace kernel of the given scale in steps.
func (c *dayCurve) blur(scaleSteps float64) (blurred dayCurve) {
	const warmUpSteps = 20
	decay := math.Exp(-1 / scaleSteps)
	gain := (1 - decay) / (1 + decay)
	forward, backward := c[stepsPerDay-warmUpSteps]/(1-decay), c[warmUpSteps]/(1-decay)
	for index := range warmUpSteps {
		forward, backward = forward*decay+c[stepsPerDay-warmUpSteps+index], backward*decay+c[warmUpSteps-1-index]
	}
	for index := range c {
		mirrored := stepsPerDay - 1 - index
		forward, backward = forward*decay+c[index], backward*decay+c[mirrored]
		blurred[index] += gain * (forward - c[index])
		blurred[mirrored] += gain * backward
	}
	return blurred
}
