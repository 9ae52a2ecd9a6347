// Package backtest scores forecasters on a demand file, offline. It imports the first part of the file as history,
// replays the rest as live requests, and compares the reads that each forecaster covers with equal lease-hours.
package backtest

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/placement/forecast"
)

// MaxLead is the longest lead time at which every prediction still covers an arrival's first hour.
const MaxLead = 22 * time.Hour

var (
	// budgetFactors are the compared lease-hours, as multiples of the baseline's.
	budgetFactors = []float64{1, 1.15, 1.3, 2}
	thresholds    = []float64{0.5, 0.3, 0.2, 0.1, 0.05, 0.02}
)

// Options configure Run. The zero value is valid.
type Options struct {
	// TestStart separates history from live demand. By default the last quarter of the file is live.
	TestStart time.Time
	// Lead is how long before each scored step its forecast is made.
	Lead time.Duration
	// ShardPrefix limits scoring to the shards whose name starts with it. All shards are observed.
	ShardPrefix string
	Hints       []demandcsv.Hint
	// Seed determines the times of live requests within their rows.
	Seed int64
}

// isScored excludes shards with one region, whose lease never moves.
func (o Options) isScored(p *pair) bool {
	return p.isMultiRegion && strings.HasPrefix(p.shard, o.ShardPrefix)
}

// Report is the result of a backtest.
type Report struct {
	RowCount         int            `json:"row_count"`
	RowCountByRegion map[string]int `json:"row_count_by_region"`
	TestStart        time.Time      `json:"test_start"`
	TestEnd          time.Time      `json:"test_end"`
	PairCount        int            `json:"scored_pair_count"`
	ArrivalCount     int            `json:"arrival_count"`
	// PresentHours is what a perfect forecast would lease, and BaselineHours what the same hour last week leases.
	PresentHours  float64 `json:"present_hours"`
	BaselineHours float64 `json:"baseline_hours"`
	// BudgetFactors are the multiples of BaselineHours in each Score's AtBudgets.
	BudgetFactors []float64 `json:"budget_factors"`
	Scores        []Score   `json:"forecasters"`
}

// Score is the result of one forecaster.
type Score struct {
	Name string `json:"name"`
	// BrierScore is the mean squared error of the probability of presence.
	BrierScore   float64    `json:"brier_score"`
	AtBudgets    []Coverage `json:"at_budgets"`
	AtThresholds []Coverage `json:"at_thresholds"`
	// PredictionsPerDay counts the predictions that one pair would send to its leader.
	PredictionsPerDay   float64 `json:"predictions_per_day,omitempty"`
	MeanPredictionBytes float64 `json:"mean_prediction_bytes,omitempty"`
}

// Coverage is the result of holding a lease wherever the probability of presence is at least Threshold.
type Coverage struct {
	Threshold              float64 `json:"threshold"`
	LeaseHours             float64 `json:"lease_hours"`
	MissedArrivalReadShare float64 `json:"missed_arrival_read_share"`
	MissedFirstReadShare   float64 `json:"missed_first_read_share"`
	MissedReadShare        float64 `json:"missed_read_share"`
}

// Run scores every forecaster on rows, which may be in any order. Equal inputs give equal reports.
func Run(ctx context.Context, rows iter.Seq2[demandcsv.Row, error], options Options) (*Report, error) {
	if options.Lead < 0 || options.Lead > MaxLead {
		return nil, fmt.Errorf("lead is %v: expected 0 to %v", options.Lead, MaxLead)
	}
	data, err := loadDataset(ctx, rows)
	if err != nil {
		return nil, err
	}
	for _, hint := range options.Hints {
		p := data.findOrAddPair(hint.Shard, hint.Region)
		p.hints, p.isMultiRegion = append(p.hints, hint), len(data.pairsByShard[hint.Shard]) > 1
	}
	if options.TestStart.IsZero() {
		options.TestStart = laterOf(data.end.Add(-data.end.Sub(data.start)/4), data.start.Add(7*day+time.Hour)).Truncate(time.Hour)
	}
	options.TestStart = options.TestStart.UTC().Truncate(forecast.Step)
	report := &Report{RowCount: data.rowCount, RowCountByRegion: data.rowCountByRegion, TestStart: options.TestStart, TestEnd: data.end, BudgetFactors: budgetFactors}
	if report.PairCount, err = checkTestPeriod(data, options); err != nil {
		return nil, err
	}
	histograms, err := replayAll(ctx, data, options)
	if err != nil {
		return nil, err
	}
	report.ArrivalCount, report.PresentHours, report.BaselineHours = histograms[0].arrivalCount, histograms[0].presentHours, histograms[0].sumAbove(1).hours
	for index, kind := range candidates {
		report.Scores = append(report.Scores, createScore(kind.name, &histograms[index], report.BaselineHours))
	}
	return report, nil
}

// checkTestPeriod returns the number of scored pairs, or an error if there is nothing to score.
func checkTestPeriod(data *dataset, options Options) (pairCount int, err error) {
	if options.TestStart.Sub(data.start) < 6*day || !options.TestStart.Add(options.Lead).Before(data.end) {
		return 0, fmt.Errorf("the demand spans %s to %s, and the test starts at %s: expected a week of demand before it and some after it",
			data.start.Format(time.RFC3339), data.end.Format(time.RFC3339), options.TestStart.Format(time.RFC3339))
	}
	for _, p := range data.pairs {
		if options.isScored(p) {
			pairCount++
		}
	}
	if pairCount == 0 {
		return 0, fmt.Errorf("nothing to score: no shard with the prefix %q has demand from two regions", options.ShardPrefix)
	}
	return pairCount, nil
}

// replayAll returns one scoreHistogram per candidate.
func replayAll(ctx context.Context, data *dataset, options Options) ([]scoreHistogram, error) {
	pairsByRegion := map[string][]*pair{}
	for _, p := range data.pairs {
		pairsByRegion[p.region] = append(pairsByRegion[p.region], p)
	}
	regions := slices.Sorted(maps.Keys(pairsByRegion))
	results := make([]*scoreHistogram, len(candidates)*len(regions))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range results {
		group.Go(func() (err error) {
			results[index], err = replayRegion(ctx, pairsByRegion[regions[index%len(regions)]], candidates[index/len(regions)], options, data.end)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	histograms := make([]scoreHistogram, len(candidates))
	for index, result := range results {
		histograms[index/len(regions)].merge(result)
	}
	return histograms, nil
}

func createScore(name string, result *scoreHistogram, baselineHours float64) Score {
	pairHours := result.sumAbove(0).hours
	score := Score{
		Name: name, BrierScore: divide(result.squaredErrorHours, pairHours),
		PredictionsPerDay:   divide(float64(result.predictionCount), pairHours/24),
		MeanPredictionBytes: divide(float64(result.predictionBytes), float64(result.predictionCount)),
	}
	for _, factor := range budgetFactors {
		score.AtBudgets = append(score.AtBudgets, result.spendHours(factor*baselineHours))
	}
	for _, threshold := range thresholds {
		score.AtThresholds = append(score.AtThresholds, result.computeCoverage(result.sumAbove(threshold), threshold))
	}
	return score
}
