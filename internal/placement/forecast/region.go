package forecast

import "errors"

const (
	regionDays  = 35
	regionHours = regionDays * 24
	// minRegionSteps is the least presence in a working day, about five teams' worth, that says anything about a region.
	minRegionSteps = 150
	// minClockVotes is the least number of punctual teams that reveal a clock change.
	minClockVotes = 5
)

// Region is the state that all models on one node share: the region's daily and weekly cycle, its holidays and its
// clock changes. The order in which different models report to it does not matter. The zero value is ready to use.
type Region struct {
	state regionState
}

type regionState struct {
	// HeadDay is the latest UTC day in the rings, counted from the Unix epoch.
	HeadDay int32
	// PresentSteps counts the marked steps of all models in each hour.
	PresentSteps [regionHours]uint32
	// StepsByHourOfDay sums PresentSteps over the days.
	StepsByHourOfDay [24]uint32
	// ClockVotes counts each day's arrivals that were an hour earlier than a week before, on time, and an hour later.
	ClockVotes [regionDays][3]uint32
	// ChangeDay is the first UTC day after the latest clock change, which moved arrivals by ChangeSteps.
	ChangeDay, ChangeSteps int32
}

// advanceTo extends the rings to day, and reports whether they hold it.
func (s *regionState) advanceTo(day int32) bool {
	for cleared := max(s.HeadDay, day-regionDays) + 1; cleared <= day; cleared++ {
		for hour := range int32(24) {
			s.StepsByHourOfDay[hour] -= s.PresentSteps[cleared%regionDays*24+hour]
			s.PresentSteps[cleared%regionDays*24+hour] = 0
		}
		s.ClockVotes[cleared%regionDays] = [3]uint32{}
	}
	s.HeadDay = max(s.HeadDay, day)
	return day > s.HeadDay-regionDays
}

func (r *Region) addPresence(step int32) {
	if r.state.advanceTo(step / stepsPerDay) {
		r.state.PresentSteps[step/stepsPerHour%regionHours]++
		r.state.StepsByHourOfDay[step/stepsPerHour%24]++
	}
}

// addArrival records an arrival that was delay steps later than a week before.
func (r *Region) addArrival(step, delay int32) {
	for index, expected := range [...]int32{-stepsPerHour, 0, stepsPerHour} {
		if max(delay-expected, expected-delay) <= 1 && r.state.advanceTo(step/stepsPerDay) {
			r.state.ClockVotes[step/stepsPerDay%regionDays][index]++
			r.state.detectClockChange()
		}
	}
}

// detectClockChange finds the first day on which most arrivals moved by an hour, and stayed so for the next week.
func (s *regionState) detectClockChange() {
	s.ChangeDay, s.ChangeSteps = 0, 0
	for day := s.HeadDay - regionDays + 1; day <= s.HeadDay; day++ {
		shift := electShift(s.ClockVotes[day%regionDays])
		if shift == 0 {
			continue
		}
		var week [3]uint32
		for later := day; later < day+7 && later <= s.HeadDay; later++ {
			for index, count := range s.ClockVotes[later%regionDays] {
				week[index] += count
			}
		}
		if electShift(week) == shift {
			s.ChangeDay, s.ChangeSteps = day, shift
			return
		}
	}
}

func electShift(votes [3]uint32) int32 {
	switch {
	case votes[0] >= minClockVotes && votes[0] > votes[1]+votes[2]:
		return -stepsPerHour
	case votes[2] >= minClockVotes && votes[2] > votes[1]+votes[0]:
		return stepsPerHour
	}
	return 0
}

// sumPresence returns the marked steps of all models in hourCount hours from firstHour on.
func (r *Region) sumPresence(firstHour, hourCount int32) (sum float64) {
	s := &r.state
	for hour := max(firstHour, (s.HeadDay-regionDays+1)*24); hour < min(firstHour+hourCount, (s.HeadDay+1)*24); hour++ {
		sum += float64(s.PresentSteps[hour%regionHours])
	}
	return sum
}

// computeShape returns the region's presence by step of a day that begins at firstStep, normalized to sum to 1.
func (r *Region) computeShape(firstStep int32) (shape dayCurve) {
	byHour := &r.state.StepsByHourOfDay
	total := uint64(len(byHour))
	for _, count := range byHour {
		total += uint64(count)
	}
	scale := 1 / float64(total*stepsPerHour)
	for index := range shape {
		shape[index] = float64(byHour[(int(firstStep)+index)/stepsPerHour%24]+1) * scale
	}
	return shape
}

// calendar describes the region's days as one model sees them.
type calendar struct {
	// levelByAge is the usual presence on a weekday over that of the busiest weekday, by age in days modulo 7.
	levelByAge [7]float64
	// isHoliday marks past days with far less presence than usual. An outage of the node looks the same.
	isHoliday [historyDays]bool
}

// createCalendar looks at the ten hours around midday, a step of today, and around the same time on earlier days.
func (r *Region) createCalendar(midday int32) (c calendar) {
	var presence [historyDays]float64
	var usual [7]float64
	var busiest float64
	for age := 1; age < historyDays; age++ {
		presence[age] = r.sumPresence(midday/stepsPerHour-5-24*int32(age), 10)
		usual[age%7] = max(usual[age%7], presence[age])
		busiest = max(busiest, presence[age])
	}
	for age := range c.levelByAge {
		c.levelByAge[age] = 1
		if busiest >= minRegionSteps && usual[age] > 0 {
			c.levelByAge[age] = usual[age] / busiest
		} else if weekday := (midday/stepsPerDay - int32(age) + 3) % 7; weekday >= 5 { // The Unix epoch is a Thursday.
			c.levelByAge[age] = 0.2
		}
	}
	for age := 1; age < historyDays; age++ {
		c.isHoliday[age] = usual[age%7] >= max(minRegionSteps, busiest/2) && presence[age] < 0.4*usual[age%7]
	}
	return c
}

// MarshalBinary encodes the region.
func (r *Region) MarshalBinary() ([]byte, error) { return encodeState(nil, &r.state) }

// UnmarshalBinary decodes the output of MarshalBinary, and leaves r unchanged if that fails.
func (r *Region) UnmarshalBinary(data []byte) error {
	var state regionState
	if err := decodeState(data, &state); err != nil {
		return err
	}
	if state.HeadDay < 0 || state.HeadDay > 1e6 || max(state.ChangeSteps, -state.ChangeSteps) > stepsPerHour {
		return errors.New("invalid forecast region: a day or a clock change is out of range")
	}
	r.state = state
	return nil
}
