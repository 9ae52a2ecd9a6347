package backtest

import (
	"iter"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/tools/scenario"
)

var monday = time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)

// createDailyRows returns two weeks of four hours a day in each of two regions. Frankfurt is late by delay in week 2.
func createDailyRows(delay time.Duration) iter.Seq2[demandcsv.Row, error] {
	return func(yield func(demandcsv.Row, error) bool) {
		for dayIndex := range 14 {
			tokyo := demandcsv.Row{Start: monday.AddDate(0, 0, dayIndex), Duration: 4 * time.Hour, Shard: "acme", Region: "tokyo", Reads: 4000}
			frankfurt := tokyo
			frankfurt.Region, frankfurt.Start = "frankfurt", tokyo.Start.Add(8*time.Hour+delay*time.Duration(dayIndex/7))
			if !yield(tokyo, nil) || !yield(frankfurt, nil) {
				return
			}
		}
	}
}

func TestBaselineScoreMatchesHandCalculation(t *testing.T) {
	for delay, expectedMissedShare := range map[time.Duration]float64{0: 0, -30 * time.Minute: 0.25, -time.Hour: 0.5} {
		report, err := Run(t.Context(), createDailyRows(delay), Options{TestStart: monday.AddDate(0, 0, 7)})
		if err != nil {
			t.Fatal(err)
		}
		missedShare := report.Scores[0].AtBudgets[0].MissedArrivalReadShare
		if report.ArrivalCount != 14 || math.Abs(report.PresentHours-56) > 1e-6 || math.Abs(missedShare-expectedMissedShare) > 1e-6 {
			t.Errorf("delay %v: %d arrivals, %v present hours, %v missed; expected 14, 56, %v",
				delay, report.ArrivalCount, report.PresentHours, missedShare, expectedMissedShare)
		}
	}
}

func TestForecastersCannotSeeTheFuture(t *testing.T) {
	rows := func(yield func(demandcsv.Row, error) bool) {
		createDailyRows(0)(yield)
		yield(demandcsv.Row{Start: monday.AddDate(0, 0, 13), Duration: time.Hour, Shard: "acme", Region: "oregon", Reads: 1e9}, nil)
	}
	report, err := Run(t.Context(), rows, Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, score := range report.Scores {
		if missedShare := score.AtBudgets[len(budgetFactors)-1].MissedArrivalReadShare; missedShare < 0.99 {
			t.Errorf("%s missed only %v of the reads of an unannounced event", score.Name, missedShare)
		}
	}
}

func TestModelBeatsReferencesOnHardCases(t *testing.T) {
	directory := t.TempDir()
	if err := scenario.Generate(directory, scenario.GenerateOptions{Preset: "hard", Seed: 1, ShardCount: 100}); err != nil {
		t.Fatal(err)
	}
	loaded, err := scenario.Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	options := Options{TestStart: loaded.ReplayEnd.AddDate(0, 0, -8), Hints: loaded.Hints}
	report, err := Run(t.Context(), loaded.ReadDemand(), options)
	if err != nil {
		t.Fatal(err)
	}
	model := report.Scores[len(report.Scores)-1]
	for _, reference := range report.Scores[:len(report.Scores)-1] {
		own, other := model.AtBudgets[0], reference.AtBudgets[0]
		if math.Abs(own.LeaseHours-other.LeaseHours) > 1e-3 || own.MissedArrivalReadShare > other.MissedArrivalReadShare/2 {
			t.Errorf("%s: %+v, expected equal lease-hours and at most half the misses of %s: %+v", model.Name, own, reference.Name, other)
		}
	}
	if model.PredictionsPerDay > 5 {
		t.Errorf("%v predictions per day, expected at most 5", model.PredictionsPerDay)
	}
}

func TestRunIsDeterministic(t *testing.T) {
	first, err := Run(t.Context(), createDailyRows(time.Hour), Options{})
	second, _ := Run(t.Context(), createDailyRows(time.Hour), Options{})
	if difference := cmp.Diff(first, second); err != nil || difference != "" {
		t.Errorf("error %v, difference:\n%s", err, difference)
	}
}

func TestRunRejectsUnusableOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"a week of demand": {TestStart: monday.AddDate(0, 0, 2)},
		"nothing to score": {ShardPrefix: "other"},
		"lead is 48h":      {Lead: 2 * day},
	} {
		if _, err := Run(t.Context(), createDailyRows(0), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v: error is %v, expected it to contain %q", options, err, expected)
		}
	}
}
