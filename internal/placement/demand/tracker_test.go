package demand

import (
	"testing"
	"time"

	"sunkv/internal/placement/forecast"
)

// countPredictions replays six hours of requests from startHour on a Monday, after three weeks of work from 09:00.
func countPredictions(startHour time.Duration) (count int) {
	monday := time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC)
	var tracker Tracker
	var region forecast.Region
	for day := -21; day < 0; day++ {
		tracker.Model.ImportHistory(&region, forecast.Sample{Start: monday.AddDate(0, 0, day).Add(9 * time.Hour), Duration: 8 * time.Hour, Reads: 480})
	}
	start := monday.Add(startHour * time.Hour)
	tracker.Update(&region, start.Add(-time.Hour))
	for now := start; now.Sub(start) < 6*time.Hour; now = now.Add(time.Minute) {
		if tracker.Observe(now, 1, 0) || !now.Before(tracker.NextUpdate()) {
			tracker.Update(&region, now)
		}
		if tracker.predictedAt.Equal(now) {
			count++
		}
	}
	return count
}

func TestOnlyExpectedRequestsPostponePredictions(t *testing.T) {
	if count := countPredictions(9); count < 3 || count > 4 {
		t.Errorf("%d predictions in the usual hours: expected one per %v", count, livePredictionInterval)
	}
	if count := countPredictions(0); count < 12 {
		t.Errorf("%d predictions in unusual hours: expected at least two an hour", count)
	}
}
