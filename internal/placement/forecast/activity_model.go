package forecast

import "math"

// cycleDays are the periods that activityModel may follow, besides the region's working days: a week, or a rota.
var cycleDays = [...]int{7, 2, 3, 4, 5, 6, 8, 9, 10, 14}

const maxCycleDays = 14

const (
	// dayTypeDecay and phaseDecay are the weight that older days keep when one of their kind is added.
	dayTypeDecay = 0.96
	phaseDecay   = 0.85
	// priorAttendance is assumed of a new team, with the weight of priorDays.
	priorAttendance = 0.6
	priorDays       = 0.5
	// weekOdds and rotaOdds are the prior odds of a weekly cycle, and of each other one, against the day type.
	weekOdds = 0.15
	rotaOdds = 0.002
	// leaveHazard is the daily probability that users leave, and returnShare their activityModel just after it.
	leaveHazard = 0.006
	returnShare = 0.5
	// restLevel is the region's relative presence below which a weekday is a rest day.
	restLevel = 0.6
)

// runningMean is a weighted mean with forgetting.
type runningMean struct{ sum, weight float64 }

func (m *runningMean) add(value, weight, decay float64) {
	m.sum, m.weight = m.sum*decay+value*weight, m.weight*decay+weight
}

// shrinkToward returns the mean after adding prior with the weight strength.
func (m *runningMean) shrinkToward(prior, strength float64) float64 {
	return (m.sum + prior*strength) / (m.weight + strength)
}

// activityModel estimates the probability that users come on a day. It is a Bayesian mixture of one hypothesis per
// cycle, and of the hypothesis that only the region's working and rest days matter.
type activityModel struct {
	// levelByAge is that of the calendar.
	levelByAge            [7]float64
	prior, priorStrength  float64
	workingDays, restDays runningMean
	phases                [len(cycleDays)][maxCycleDays]runningMean
	cycleOdds             [len(cycleDays)]float64
	// trust is the probability that the users have not left for good or for a vacation.
	trust float64
	// missCount is the expected activityModel since they last came.
	missCount float64
}

// learn replays the history. silentDayProbability is the chance that users come but send no request.
func (a *activityModel) learn(h *history, silentDayProbability float64) {
	// A short visit is weak evidence of a habit.
	brevity := math.Exp(-h.totalSteps / 8)
	a.levelByAge, a.prior, a.priorStrength = h.calendar.levelByAge, priorAttendance*(1-brevity), priorDays+4*brevity
	for index := range a.cycleOdds {
		a.cycleOdds[index] = rotaOdds
	}
	a.cycleOdds[0], a.trust = weekOdds, 1
	for age := h.oldestAge; age >= h.newestAge; age-- {
		if h.activity[age] == 0 && h.calendar.isHoliday[age] {
			continue
		}
		var byCycle [len(cycleDays)]float64
		expected, byDayType := a.mixHypotheses(age, &byCycle)
		if h.activity[age] > 0 {
			a.trust, a.missCount = 1, 0
		} else {
			staying := a.trust * (1 - leaveHazard)
			stayingUnseen := staying * (1 - expected*(1-silentDayProbability))
			a.trust, a.missCount = stayingUnseen/(stayingUnseen+1-staying), a.missCount+expected
		}
		a.addDay(age, h.activity[age], byDayType, &byCycle)
	}
}

// addDay learns from one day in proportion to trust, so that a vacation does not erase the habit.
func (a *activityModel) addDay(age int, activity, byDayType float64, byCycle *[len(cycleDays)]float64) {
	computeLikelihood := func(expected float64) float64 { return 0.02 + activity*expected + (1-activity)*(1-expected) }
	scale := 1 / computeLikelihood(byDayType)
	for index, period := range cycleDays {
		a.cycleOdds[index] *= 1 + a.trust*(computeLikelihood(byCycle[index])*scale-1)
		a.phases[index][findPhase(age, period)].add(activity, a.trust, 1-a.trust*(1-phaseDecay))
	}
	if a.levelByAge[findPhase(age, 7)] < restLevel {
		a.restDays.add(activity, a.trust, 1-a.trust*(1-dayTypeDecay))
	} else {
		a.workingDays.add(activity, a.trust, 1-a.trust*(1-dayTypeDecay))
	}
}

// findPhase returns age modulo period. age may be as low as -2.
func findPhase(age, period int) int { return int(uint32(age+period) % uint32(period)) }

// mixHypotheses returns the activityModel that the mixture and the day type predict, and stores that of each cycle.
func (a *activityModel) mixHypotheses(age int, byCycle *[len(cycleDays)]float64) (mixed, byDayType float64) {
	byDayType = a.workingDays.shrinkToward(a.prior, a.priorStrength)
	if level := a.levelByAge[findPhase(age, 7)]; level < restLevel {
		byDayType = a.restDays.shrinkToward(byDayType*level, 1)
	}
	sum, totalOdds := byDayType, 1.0
	for index, period := range cycleDays {
		byCycle[index] = a.phases[index][findPhase(age, period)].shrinkToward(byDayType, priorDays)
		sum, totalOdds = sum+a.cycleOdds[index]*byCycle[index], totalOdds+a.cycleOdds[index]
	}
	return sum / totalOdds, byDayType
}

// estimate returns the probability of activityModel on a day, less after each expected day that was missed.
func (a *activityModel) estimate(age int) float64 {
	var byCycle [len(cycleDays)]float64
	expected, _ := a.mixHypotheses(age, &byCycle)
	return expected * (a.trust + (1-a.trust)*returnShare/(1+a.missCount))
}
