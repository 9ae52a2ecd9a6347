package demand

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/forecast"
)

const (
	// A series covers a day on either side of the current step.
	seriesDayStepCount = int64(24 * time.Hour / forecast.Step)
	// ringStepCount holds that day of history, the current step and a prediction.
	ringStepCount         = seriesDayStepCount + 1 + forecast.StepCount
	minListedReadsPerHour = 0.5
)

// RequestTotals counts a node's client requests since it started. Reads includes ForwardedReads.
type RequestTotals struct{ Reads, ForwardedReads, Writes uint64 }

type stepReads struct {
	// step counts forecast.Step since the Unix epoch.
	step     int64
	actual   uint64
	forecast float64
}

// activity sums the demand of all shards for the dashboard. It is updated with each change, so that reading it costs the
// same for any number of shards.
type activity struct {
	totals RequestTotals
	// For each step after currentStep, ring holds the sum of all records' predictions. Earlier forecasts are final.
	ring        [ringStepCount]stepReads
	currentStep int64
	// busiest is sorted by falling reads as of the last call of rankRecord.
	busiest []*record
}

func toStep(instant time.Time) int64 { return instant.Unix() / int64(forecast.Step/time.Second) }

func (a *activity) ensureStep(step int64) *stepReads {
	entry := &a.ring[(step%ringStepCount+ringStepCount)%ringStepCount]
	if entry.step != step {
		*entry = stepReads{step: step}
	}
	return entry
}

// addPrediction adds weight times the prediction to the steps that have not begun.
func (a *activity) addPrediction(prediction *forecast.Prediction, weight float64) {
	firstStep := toStep(prediction.Start())
	for step := max(firstStep, a.currentStep+1); step < min(firstStep, a.currentStep+1)+forecast.StepCount; step++ {
		a.ensureStep(step).forecast += weight * prediction.AtStep(int(step-firstStep)).ReadsPerHour * forecast.Step.Hours()
	}
}

// advanceActivity moves the current step to now. It discards the history if the clock was set back by more than a step.
func (s *Service) advanceActivity(now time.Time) {
	a, step := &s.activity, toStep(now)
	if step >= a.currentStep-1 {
		a.currentStep = max(a.currentStep, step)
		return
	}
	a.currentStep, a.ring = step, [ringStepCount]stepReads{}
	for _, r := range s.records {
		a.addPrediction(r.Prediction(), 1)
	}
}

func (s *Service) countRequests(counts *requestCounts) {
	a := &s.activity
	a.totals.Reads += uint64(counts.reads)
	a.totals.ForwardedReads += uint64(counts.forwardedReads)
	a.totals.Writes += uint64(counts.writes)
	a.ensureStep(a.currentStep).actual += uint64(counts.reads)
}

// advanceRecord calls the record's Update, and applies the result to the activity.
func (s *Service) advanceRecord(r *record, now time.Time) Changes {
	s.advanceActivity(now)
	previous := *r.Prediction()
	changes := r.Update(&s.region, now)
	if changes.HasPrediction {
		s.activity.addPrediction(&previous, -1)
		s.activity.addPrediction(r.Prediction(), 1)
	}
	if changes.HasLive {
		s.activity.rankRecord(r, now)
	}
	return changes
}

// averageReads returns the moving average of reads per hour. Unlike the rate of a session, it decays during silence.
func (t *Tracker) averageReads(now time.Time) float64 {
	return t.reads.count * math.Exp(-now.Sub(t.lastRequest).Abs().Hours()/rateWindow.Hours()) / rateWindow.Hours()
}

func (a *activity) rankRecord(r *record, now time.Time) {
	if !slices.Contains(a.busiest, r) {
		if count := len(a.busiest); count == adminapi.MaxListedShardCount && r.averageReads(now) <= a.busiest[count-1].averageReads(now) {
			return
		}
		a.busiest = append(a.busiest, r)
	}
	slices.SortStableFunc(a.busiest, func(x, y *record) int { return cmp.Compare(y.averageReads(now), x.averageReads(now)) })
	a.busiest = a.busiest[:min(len(a.busiest), adminapi.MaxListedShardCount)]
}

func (a *activity) removeRecord(r *record) {
	a.addPrediction(r.Prediction(), -1)
	a.busiest = slices.DeleteFunc(a.busiest, func(other *record) bool { return other == r })
}

// RequestTotals returns the requests that counted as demand.
func (s *Service) RequestTotals() RequestTotals { return s.activity.totals }

// BuildSeries returns the reads that this node received, and those that its models forecast.
func (s *Service) BuildSeries() adminapi.DemandSeries {
	s.advanceActivity(s.config.Clock.Now())
	a := &s.activity
	firstStep := a.currentStep - seriesDayStepCount
	series := adminapi.DemandSeries{Start: time.Unix(firstStep*int64(forecast.Step/time.Second), 0).UTC()}
	for step := firstStep; step <= a.currentStep+seriesDayStepCount; step++ {
		entry := a.ensureStep(step)
		series.ForecastReads = append(series.ForecastReads, float32(max(entry.forecast, 0)))
		if step <= a.currentStep {
			series.ActualReads = append(series.ActualReads, entry.actual)
		}
	}
	return series
}

// ListBusiestShards returns the shards of this node's slots that its region currently reads most.
func (s *Service) ListBusiestShards() (shards []adminapi.ShardDemand) {
	now := s.config.Clock.Now()
	for _, r := range s.activity.busiest {
		if rate := r.averageReads(now); rate >= minListedReadsPerHour {
			shards = append(shards, adminapi.ShardDemand{Shard: r.name, ReadsPerHour: rate})
		}
	}
	return shards
}

// AverageReads returns the rate by which ListBusiestShards ranks a shard.
func (s *Service) AverageReads(shardName string) float64 {
	if r := s.records[shardName]; r != nil {
		return r.averageReads(s.config.Clock.Now())
	}
	return 0
}
