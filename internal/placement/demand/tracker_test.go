package demand

import (
	"testing"
	"time"

	"sunkv/internal/placement/forecast"
	"sunkv/internal/placement/planner"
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

// trackerDriver calls a Tracker as the Service does.
type trackerDriver struct {
	Tracker
	region   forecast.Region
	now      time.Time
	reported planner.Live
}

// run observes reads and writes at each interval, for duration.
func (d *trackerDriver) run(duration, interval time.Duration, reads, writes int) {
	for end := d.now.Add(duration); d.now.Before(end); d.now = d.now.Add(interval) {
		if (reads+writes > 0 && d.Observe(d.now, reads, writes) || !d.now.Before(d.NextUpdate())) && d.Update(&d.region, d.now).HasLive {
			d.reported = d.Live(d.now)
		}
	}
}

func TestBulkImportIsNoDemandOnceItEnds(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, 20 * time.Second, 10 * time.Minute} {
		for _, readsPerSecond := range []int{0, 1} {
			driver := trackerDriver{now: time.Date(2027, 2, 1, 9, 0, 0, 0, time.UTC)}
			driver.run(duration, time.Second/8, 0, 2000)
			driver.run(8*time.Second, time.Second, readsPerSecond, 0)
			if rate := driver.reported.WritesPerHour; rate > 0 {
				t.Errorf("%v writes an hour 8 s after an import of %v, beside %d reads a second", rate, duration, readsPerSecond)
			}
			prediction, _ := driver.Model.Predict(&driver.region, driver.now)
			if rate := prediction.At(driver.now).WritesPerHour; rate > 3600 {
				t.Errorf("an import of %v gives a forecast of %v writes an hour", duration, rate)
			}
		}
	}
}

func TestSustainedWritesAreLearned(t *testing.T) {
	driver := trackerDriver{now: time.Date(2027, 2, 1, 9, 0, 0, 0, time.UTC)}
	driver.run(12*time.Hour, time.Second, 0, 10)
	prediction, _ := driver.Model.Predict(&driver.region, driver.now)
	if live, learned := driver.reported.WritesPerHour, prediction.At(driver.now).WritesPerHour; live < 34_000 || live > 38_000 || learned < 20_000 {
		t.Errorf("36,000 writes an hour give a live rate of %v and a forecast of %v", live, learned)
	}
}

func TestPausesBetweenBurstsKeepTheReadRate(t *testing.T) {
	driver := trackerDriver{now: time.Date(2027, 2, 1, 9, 0, 0, 0, time.UTC)}
	for range 24 {
		driver.run(time.Second, time.Second, 100, 0)
		driver.run(299*time.Second, time.Second, 0, 0)
		if driver.reported.ReadsPerHour < 1000 {
			t.Fatalf("1,200 reads an hour in bursts give a rate of %v", driver.reported.ReadsPerHour)
		}
	}
}
