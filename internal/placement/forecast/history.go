package forecast

// history is a model's past, cut into days that begin twelve hours before its midday, so that a working day is rarely
// split. A day's age is 0 for today, and negative in the future.
type history struct {
	// todayStart is the first step of today.
	todayStart int32
	// newestAge and oldestAge bound the known days. Today is known once its usual hours are over.
	newestAge, oldestAge int
	masks                [historyDays]dayMask
	// activity is the presence on a day over fullDaySteps, at most 1.
	activity [historyDays]float64
	// attendedAges lists the known days with any presence, newest first, in its first attendedCount elements.
	attendedAges  [historyDays]int
	attendedCount int
	totalSteps    float64
	fullDaySteps  float64
	meanRunSteps  float64
	calendar      calendar
}

const (
	// fullDayShare is the share of a usual day's presence that counts as full activityModel.
	fullDayShare = 0.9
	// Today is known from dayEndStep on, after dayEndSilenceMinutes without demand.
	dayEndStep           = 3 * stepsPerDay / 4
	dayEndSilenceMinutes = 90
)

func (h *history) attended() []int { return h.attendedAges[:h.attendedCount] }

// load fills h with the days of model up to the minute now.
func (h *history) load(model *modelState, region *Region, now int32) {
	nowStep := now / stepMinutes
	h.todayStart = nowStep - (nowStep-model.Rates.findMiddayStep()+halfDaySteps)%stepsPerDay
	h.oldestAge = min(int(h.todayStart+stepsPerDay-1-model.FirstDemand/stepMinutes)/stepsPerDay, historyDays-1)
	if h.newestAge = 1; nowStep-h.todayStart >= dayEndStep && now-model.LastDemand >= dayEndSilenceMinutes {
		h.newestAge = 0
	}
	var squaredSteps, runCount float64
	for age := h.newestAge; age <= h.oldestAge; age++ {
		h.masks[age] = model.Presence.readDay(h.findDayStart(age))
		if stepCount := float64(h.masks[age].countSteps()); stepCount > 0 {
			h.attendedAges[h.attendedCount] = age
			h.attendedCount++
			h.totalSteps, squaredSteps = h.totalSteps+stepCount, squaredSteps+stepCount*stepCount
			runCount += float64(h.masks[age].countRuns())
		}
	}
	if h.attendedCount == 0 {
		return
	}
	h.fullDaySteps, h.meanRunSteps = fullDayShare*squaredSteps/h.totalSteps, h.totalSteps/runCount
	for _, age := range h.attended() {
		h.activity[age] = min(float64(h.masks[age].countSteps())/h.fullDaySteps, 1)
	}
	h.calendar = region.createCalendar(h.todayStart + halfDaySteps)
	if region.state.ChangeSteps != 0 {
		h.applyClockChange(&model.Presence, region.state.ChangeDay*stepsPerDay, region.state.ChangeSteps)
	}
}

func (h *history) findDayStart(age int) int32 { return h.todayStart - int32(age)*stepsPerDay }

// applyClockChange moves the days before changeStep by shift steps, unless later days show that these users follow
// UTC. Until there is a later day, it allows for both.
func (h *history) applyClockChange(ring *presenceRing, changeStep, shift int32) {
	ages := h.attended()
	for len(ages) > 0 && h.findDayStart(ages[0])+stepsPerDay > changeStep {
		ages = ages[1:]
	}
	laterAges := h.attended()[:h.attendedCount-len(ages)]
	var shifted [historyDays]dayMask
	gain := 0
	for _, age := range ages {
		if shifted[age] = ring.readDay(h.findDayStart(age) - shift); shifted[age] == (dayMask{}) {
			shifted[age] = h.masks[age]
		}
		for _, later := range laterAges[:min(len(laterAges), 3)] {
			gain += h.masks[age].countDifferences(h.masks[later]) - shifted[age].countDifferences(h.masks[later])
		}
	}
	for _, age := range ages {
		if len(laterAges) == 0 {
			h.masks[age] = h.masks[age].unite(shifted[age])
		} else if gain > 0 {
			h.masks[age] = shifted[age]
		}
	}
}
