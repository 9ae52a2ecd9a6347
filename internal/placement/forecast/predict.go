package forecast

import (
	"math"
	"time"
)

const (
	// minPresence is the probability of a visit at any time, and maxPresence allows for a day off.
	minPresence = 0.0005
	maxPresence = 0.995
	// maxRefreshSteps keeps the prediction at least 24 hours long.
	maxRefreshSteps = 4 * stepsPerHour
	// filterSteps is how far back today's silence is examined.
	filterSteps = 8 * stepsPerHour
	// graceSteps is how long users may be late before that counts against their coming. Those seen in the last
	// recentSteps get no grace.
	graceSteps  = 2
	recentSteps = 6
	// refreshPresenceSteps is the expected presence after which continued silence is news.
	refreshPresenceSteps = 0.8
)

// baseline is the probability of presence from history alone, from filterSteps before the current step on.
type baseline [filterSteps + StepCount]float64

// Predict returns the prediction from now on, and the time at which to predict again even if no demand is observed.
// Predict again after new demand or a hint too, and send the result if it Supersedes the last one sent.
func (m *Model) Predict(region *Region, now time.Time) (prediction Prediction, refreshAt time.Time) {
	s, minute := &m.state, toMinute(now)
	var h history
	h.load(s, region, minute)
	var prior baseline
	memorySteps := m.computeBaseline(&prior, &h, region, minute/stepMinutes)
	presence := m.conditionOnToday(&prior, memorySteps, minute)

	prediction.firstStep = minute / stepMinutes
	writeShare := min(s.Rates.writeShare(), 0.999)
	for block := range prediction.readRates {
		middle := (prediction.firstStep + int32(block*stepsPerRate+stepsPerRate/2)) * stepMinutes
		prediction.readRates[block] = encodeRate((1 - writeShare) * s.Rates.estimateRequestsPerHour(middle))
	}
	prediction.writeRatio = encodeRate(1024 * writeShare / (1 - writeShare))
	m.mergeHints(&presence, &prediction, minute)
	for index, probability := range presence {
		prediction.levels[index] = encodePresence(probability)
	}
	return prediction, now.Truncate(Step).Add(time.Duration(countStepsToRefresh(&presence)) * Step)
}

// computeBaseline fills prior, and returns for how many steps a deviation from it tends to last.
func (m *Model) computeBaseline(prior *baseline, h *history, region *Region, nowStep int32) (memorySteps float64) {
	if h.attendedCount == 0 {
		return 0
	}
	var days activityModel
	days.learn(h, math.Exp(-h.fullDaySteps*stepMinutes/m.state.Rates.meanGapMinutes()))
	hours := shapeEstimator{history: h}
	hours.learn(region)
	// position counts steps from the start of today. Today's curve also stands in for the end of yesterday.
	position := int(nowStep-h.todayStart) - filterSteps
	for index, age := 0, 0; index < len(prior); age-- {
		level, shape := days.estimate(age), hours.estimate(age)
		for ; index < len(prior) && position < (1-age)*stepsPerDay; index, position = index+1, position+1 {
			prior[index] = min(level*shape[(position+stepsPerDay)%stepsPerDay], maxPresence)
		}
	}
	return h.meanRunSteps * (1 + 2*hours.regularity*hours.regularity)
}

// conditionOnToday treats presence as a two-state Markov chain whose marginals are prior. It starts from the last
// demand, weighs the silence since then, and projects the result forward.
func (m *Model) conditionOnToday(prior *baseline, memorySteps float64, now int32) (presence [StepCount]float64) {
	s, nowStep := &m.state, now/stepMinutes
	for index := range prior {
		prior[index] = max(prior[index], minPresence)
	}
	lastStep := min((s.LastDemand-1)/stepMinutes, nowStep)
	lastIndex := int(lastStep-nowStep) + filterSteps
	if s.LastDemand > now+maxClockErrorMinutes {
		copy(presence[:], prior[filterSteps:])
		return presence // Imported rows from the future say nothing about today.
	}
	probability := prior[0]
	if lastIndex >= 0 {
		probability = 1
		// Unexpected demand is likely to last about as long again as it has.
		memorySteps = max(memorySteps, float64(s.Presence.countRunSteps(lastStep)), 1)
	}
	persistence := math.Exp(-1 / memorySteps)
	silenceLikelihood := math.Exp(-stepMinutes / s.Rates.meanBurstGapMinutes())
	for index := max(lastIndex, 0); index < len(prior); index++ {
		if index > max(lastIndex, 0) {
			from, to := prior[index-1], prior[index]
			probability = to + (probability-from)*persistence*min(to/from, (1-to)/(1-from))
			isLate := index >= filterSteps-graceSteps && lastIndex < filterSteps-recentSteps && probability <= to
			if index < filterSteps && !isLate {
				probability = probability * silenceLikelihood / (probability*silenceLikelihood + 1 - probability)
			}
		}
		if index >= filterSteps {
			presence[index-filterSteps] = probability
		}
	}
	return presence
}

// countStepsToRefresh returns the steps until continued silence would change the prediction.
func countStepsToRefresh(presence *[StepCount]float64) int {
	expectedSteps := 0.0
	for index, probability := range presence[:maxRefreshSteps] {
		if expectedSteps += probability; expectedSteps >= refreshPresenceSteps {
			return index + 1
		}
	}
	return maxRefreshSteps
}
