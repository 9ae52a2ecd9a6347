package backtest

import (
	"time"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/placement/forecast"
)

// forecaster predicts one pair's presence. It sees only the past.
type forecaster interface {
	importHistory(sample forecast.Sample)
	observeLive(sample forecast.Sample)
	addHint(now time.Time, hint demandcsv.Hint)
	// advance is called once per step, before estimatePresence.
	advance(now time.Time)
	estimatePresence(instant time.Time) float64
}

// regionState is what the forecasters of one region share in one run.
type regionState struct {
	forecast.Region
	predictionCount, predictionBytes int
}

// candidate is a named kind of forecaster.
type candidate struct {
	name   string
	create func(*regionState) forecaster
}

// candidates starts with the baseline, whose lease-hours are the unit of comparison.
var candidates = []candidate{
	{"same-hour-last-week", newHourlyForecaster(estimateSameHourLastWeek)},
	{"hour-of-week-average", newHourlyForecaster(estimateHourOfWeekAverage)},
	{"day-type-average", newHourlyForecaster(estimateDayTypeAverage)},
	{"sunkv", func(region *regionState) forecaster { return &nodeForecaster{region: region} }},
}

// nodeForecaster runs forecast.Model as a node does, and answers from the last prediction that it would have sent.
type nodeForecaster struct {
	region    *regionState
	model     forecast.Model
	sent      forecast.Prediction
	refreshAt time.Time
}

func (f *nodeForecaster) importHistory(sample forecast.Sample) {
	f.model.ImportHistory(&f.region.Region, sample)
}

func (f *nodeForecaster) observeLive(sample forecast.Sample) {
	f.model.ObserveLive(&f.region.Region, sample)
	f.refreshAt = time.Time{}
}

func (f *nodeForecaster) addHint(now time.Time, hint demandcsv.Hint) {
	f.model.AddHints(now, hint.ToForecast())
	f.refreshAt = time.Time{}
}

func (f *nodeForecaster) advance(now time.Time) {
	if now.Before(f.refreshAt) {
		return
	}
	var prediction forecast.Prediction
	if prediction, f.refreshAt = f.model.Predict(&f.region.Region, now); prediction.Supersedes(&f.sent) {
		encoded, _ := prediction.MarshalBinary() // It cannot fail.
		f.sent = prediction
		f.region.predictionCount++
		f.region.predictionBytes += len(encoded)
	}
}

func (f *nodeForecaster) estimatePresence(instant time.Time) float64 {
	return f.sent.At(instant).Presence
}

const (
	hoursPerWeek = 7 * 24
	// averagedWeeks is the history that the averages use, the same as forecast.Model keeps.
	averagedWeeks = 4
)

// hourlyForecaster remembers the hours that had demand. The reference forecasters differ only in estimate.
type hourlyForecaster struct {
	// hasDemand is indexed by hours since firstHour.
	hasDemand          []bool
	firstHour, nowHour int
	estimate           func(f *hourlyForecaster, hour int) float64
}

func newHourlyForecaster(estimate func(*hourlyForecaster, int) float64) func(*regionState) forecaster {
	return func(*regionState) forecaster { return &hourlyForecaster{estimate: estimate} }
}

func toHour(instant time.Time) int { return int(instant.Unix() / 3600) }

func (f *hourlyForecaster) importHistory(sample forecast.Sample) {
	if f.hasDemand == nil {
		f.firstHour = toHour(sample.Start)
	}
	for hour := toHour(sample.Start); hour <= toHour(sample.End().Add(-1)); hour++ {
		f.hasDemand = append(f.hasDemand, make([]bool, max(hour-f.firstHour+1-len(f.hasDemand), 0))...)
		f.hasDemand[hour-f.firstHour] = true
	}
}

func (f *hourlyForecaster) observeLive(sample forecast.Sample) { f.importHistory(sample) }

func (f *hourlyForecaster) addHint(time.Time, demandcsv.Hint) {}

func (f *hourlyForecaster) advance(now time.Time) { f.nowHour = toHour(now) }

func (f *hourlyForecaster) estimatePresence(instant time.Time) float64 {
	return f.estimate(f, toHour(instant))
}

func (f *hourlyForecaster) hadDemand(hour int) bool {
	index := hour - f.firstHour
	return index >= 0 && index < len(f.hasDemand) && f.hasDemand[index]
}

// scoreProximity returns 1 for an hour with demand and a small score for hours near one, so that a larger budget of
// lease-hours buys a margin around the demand.
func (f *hourlyForecaster) scoreProximity(hour int) float64 {
	for distance, score := range [...]float64{1, 0.15, 0.05, 0.02, 0.008, 0.003} {
		if f.hadDemand(hour-distance) || f.hadDemand(hour+distance) {
			return score
		}
	}
	return 0
}

func estimateSameHourLastWeek(f *hourlyForecaster, hour int) float64 {
	return f.scoreProximity(hour - hoursPerWeek)
}

func estimateHourOfWeekAverage(f *hourlyForecaster, hour int) float64 {
	return f.averagePastHours(hour, hoursPerWeek, 0.7, func(int) bool { return true })
}

// estimateDayTypeAverage averages the same hour of earlier weekdays, or of earlier weekend days, in UTC.
func estimateDayTypeAverage(f *hourlyForecaster, hour int) float64 {
	isWeekend := func(hour int) bool { return (hour/24+3)%7 >= 5 } // The Unix epoch is a Thursday.
	return f.averagePastHours(hour, 24, 0.93, func(past int) bool { return isWeekend(past) == isWeekend(hour) })
}

// averagePastHours is the exponentially weighted mean over the hours that lie a multiple of period before hour.
func (f *hourlyForecaster) averagePastHours(hour, period int, decay float64, isComparable func(hour int) bool) float64 {
	sum, totalWeight, weight := 0.0, 1e-9, 1.0
	for past := hour - period; past >= max(hour-averagedWeeks*hoursPerWeek, f.firstHour-12); past -= period {
		if past < f.nowHour && isComparable(past) {
			sum, totalWeight = sum+weight*f.scoreProximity(past), totalWeight+weight
		}
		weight *= decay
	}
	return sum / totalWeight
}
