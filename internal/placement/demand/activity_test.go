package demand

import (
	"math"
	"slices"
	"testing"
	"time"

	"sunkv/internal/placement/forecast"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// checkForecastSum compares each future step of the series with a sum over all records, and returns the total.
func (f *fixture) checkForecastSum(service *Service) (total float64) {
	f.Helper()
	series := service.BuildSeries()
	for index := len(series.ActualReads); index < len(series.ForecastReads); index++ {
		var expected float64
		for _, r := range service.records {
			step := int(series.Start.Sub(r.Prediction().Start())/forecast.Step) + index
			expected += r.Prediction().AtStep(step).ReadsPerHour * forecast.Step.Hours()
		}
		if actual := float64(series.ForecastReads[index]); math.Abs(actual-expected) > 0.01 {
			f.Fatalf("forecast of step %d is %v, expected %v", index, actual, expected)
		}
		total += expected
	}
	return total
}

func TestSeriesEqualsTheSumOfAllPredictions(t *testing.T) {
	f := newFixture(t)
	service := f.services[ownerB]
	f.importWorkdays()
	for range 72 {
		service.ObserveRequest("acme", 1, false, true)
		f.world.RunFor(time.Hour)
		if f.checkForecastSum(service) == 0 {
			t.Fatal("no reads are forecast")
		}
	}
	f.settings.ScenarioClock = topology.ScenarioClock{RealOrigin: virtualtime.WallOrigin.Add(f.world.Now()), ScenarioOrigin: virtualtime.WallOrigin, DaySeconds: 86400}
	service.Reschedule()
	f.world.RunFor(time.Second)
	f.checkForecastSum(service)
	if slices.Max(service.BuildSeries().ActualReads) != 0 {
		t.Error("the history remains after the clock was set back")
	}
	service.Forget("acme", math.MaxInt64)
	if total := f.checkForecastSum(service); total != 0 || len(service.ListBusiestShards()) != 0 {
		t.Errorf("a forgotten shard is listed, or has %v reads forecast", total)
	}
}

func TestPastForecastsAndRequestsAreKept(t *testing.T) {
	f := newFixture(t)
	service := f.services[ownerB]
	f.importWorkdays()
	f.world.RunFor(9 * time.Hour)
	before := service.BuildSeries()
	service.ObserveRequest("acme", 1, false, true)
	service.ObserveRequest("acme", 1, false, false)
	service.ObserveRequest("acme", 1, true, false)
	f.world.RunFor(time.Second)
	if shards := service.ListBusiestShards(); len(shards) != 1 || shards[0].Shard != "acme" {
		t.Errorf("busiest shards are %v, expected acme", shards)
	}
	f.world.RunFor(6 * time.Hour)
	after, index := service.BuildSeries(), len(before.ActualReads)-1
	shiftedIndex := index - int(after.Start.Sub(before.Start)/forecast.Step)
	if expected := before.ForecastReads[index]; expected == 0 || after.ForecastReads[shiftedIndex] != expected || after.ActualReads[shiftedIndex] != 2 {
		t.Errorf("the step has forecast %v and %d reads, expected %v and 2", after.ForecastReads[shiftedIndex], after.ActualReads[shiftedIndex], expected)
	}
	if totals := service.RequestTotals(); totals != (RequestTotals{Reads: 2, ForwardedReads: 1, Writes: 1}) || len(service.ListBusiestShards()) != 0 {
		t.Errorf("totals are %+v, and the busiest shards after 6 silent hours %v", totals, service.ListBusiestShards())
	}
}
