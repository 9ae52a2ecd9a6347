package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"sunkv/internal/tools/history"
)

// maxListedFindings limits the findings and the unavailable spans that a report lists. Its counts include all.
const maxListedFindings = 100

// Percentiles summarize latencies, in milliseconds.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// ReadCounts are the numerators and denominators of the slow read shares.
type ReadCounts struct {
	ReadCount            int64 `json:"read_count"`
	SlowReadCount        int64 `json:"slow_read_count"`
	ArrivalReadCount     int64 `json:"arrival_read_count"`
	SlowArrivalReadCount int64 `json:"slow_arrival_read_count"`
}

// Metrics are the results of a run or of one of its days. docs/reference/benchmarking.md defines each field.
type Metrics struct {
	SlowArrivalReadShare  float64     `json:"slow_arrival_read_share"`
	SlowReadShare         float64     `json:"slow_read_share"`
	ReadyShare            float64     `json:"ready_share"`
	ReadMs                Percentiles `json:"read_ms"`
	ArrivalReadMs         Percentiles `json:"arrival_read_ms"`
	WriteMs               Percentiles `json:"write_ms"`
	WriteRatio            float64     `json:"write_ratio"`
	MultiRegionWriteRatio float64     `json:"multi_region_write_ratio"`
	// WANBytes is nil if no emulator counted them.
	WANBytes               *uint64 `json:"wan_bytes"`
	StagedBytes            uint64  `json:"staged_bytes"`
	StoredCopies           float64 `json:"stored_copies"`
	HandoffCount           int     `json:"handoff_count"`
	VoterChangeCount       int     `json:"voter_change_count"`
	LearnerChangeCount     int     `json:"learner_change_count"`
	MaxShardHandoffs       int     `json:"max_shard_handoffs"`
	MaxShardVoterChanges   int     `json:"max_shard_voter_changes"`
	MaxShardLearnerChanges int     `json:"max_shard_learner_changes"`
	RequestCount           int64   `json:"request_count"`
	ErrorCount             int64   `json:"error_count"`
	FaultedRequestCount    int64   `json:"faulted_request_count"`
	MaxUnavailableMs       int64   `json:"max_unavailable_ms"`
	MaxLeaderlessMs        int64   `json:"max_leaderless_ms"`
	ViolationCount         int     `json:"violation_count"`

	ReadCounts
	ArrivalCount          int64       `json:"arrival_count"`
	ExpiredNodeLeaseCount uint64      `json:"expired_promise_count"`
	SchedulingLagMs       Percentiles `json:"scheduling_lag_ms"`
}

// SeriesPoint counts the reads of 15 minutes of the scenario's clock.
type SeriesPoint struct {
	Start time.Time `json:"start"`
	ReadCounts
}

// SlowReadCause counts the measured slow reads with one cause.
type SlowReadCause struct {
	Cause                string `json:"cause"`
	SlowReadCount        int64  `json:"slow_read_count"`
	SlowArrivalReadCount int64  `json:"slow_arrival_read_count"`
}

// ErrorGroup counts the requests that failed with one text, in which N stands for any number.
type ErrorGroup struct {
	Text         string `json:"text"`
	ErrorCount   int64  `json:"error_count"`
	FaultedCount int64  `json:"faulted_request_count"`
}

// UnavailableSpan is a time in which a canary's writer missed at least two successes in a row.
type UnavailableSpan struct {
	Shard        string `json:"shard"`
	WriterRegion string `json:"writer_region"`
	// StartSeconds is real time since replay_start.
	StartSeconds float64 `json:"start_seconds"`
	DurationMs   int64   `json:"duration_ms"`
}

// CheckSummary tells what the history check covered and found.
type CheckSummary struct {
	ShardCount        int `json:"shard_count"`
	CheckedShardCount int `json:"checked_shard_count"`
	// ExcludedShardCount counts the recorded shards that were not checked, because a missing share may have written to them.
	ExcludedShardCount int `json:"excluded_shard_count"`
	OperationCount     int `json:"operation_count"`
	KeyCount           int `json:"key_count"`
	// UncheckedKeyCount counts keys on which the check reached no verdict. Any value but 0 fails the run.
	UncheckedKeyCount int `json:"unchecked_key_count"`
	// FinalReadError is why the final reads are incomplete, if they are. It fails the run.
	FinalReadError        string            `json:"final_read_error,omitempty"`
	MaxClockUncertaintyMs float64           `json:"max_clock_uncertainty_ms"`
	Findings              []history.Finding `json:"findings"`
}

// Report is the result of a run.
type Report struct {
	Scenario  string `json:"scenario"`
	Seed      int64  `json:"seed"`
	Policy    string `json:"policy"`
	DataBytes int64  `json:"data_bytes"`
	Metrics
	Days           []Metrics       `json:"days"`
	Check          CheckSummary    `json:"check"`
	SlowReadCauses []SlowReadCause `json:"slow_read_causes"`
	Errors         []ErrorGroup    `json:"errors"`
	StagingImpact  StagingImpact   `json:"staging_impact"`
	// UnavailableSpans is sorted by duration, longest first.
	UnavailableSpans []UnavailableSpan `json:"unavailable_spans"`
	Series           []SeriesPoint     `json:"series"`
	// BeforeOutages covers the measured requests that had their reply or their timeout before the first outage.
	BeforeOutages *Metrics   `json:"before_outages,omitempty"`
	Failovers     []Failover `json:"failovers,omitempty"`
	Returns       []Return   `json:"returns,omitempty"`
	// Shares describes each load process. No metric includes MissingShares, which left no record.
	Shares        []ShareSummary `json:"shares"`
	MissingShares []string       `json:"missing_shares,omitempty"`
	// MisassignedSlotCount counts the slots that several load processes of a region replayed, or none although no share is missing.
	MisassignedSlotCount int `json:"misassigned_slot_count,omitempty"`
}

// ShareSummary counts the measured requests of one load process.
type ShareSummary struct {
	Name string `json:"name"`
	ReadCounts
	ErrorCount int64 `json:"error_count"`
	// SkippedRequestCount counts those that were due before a late process started.
	SkippedRequestCount int64 `json:"skipped_request_count"`
}

// Err returns nil only if the load and the check were complete, and the check found no violation.
func (r *Report) Err() error {
	var problems []error
	if r.ViolationCount > 0 {
		problems = append(problems, fmt.Errorf("violation_count is %d", r.ViolationCount))
	}
	if r.Check.UncheckedKeyCount > 0 {
		problems = append(problems, fmt.Errorf("%d keys could not be checked", r.Check.UncheckedKeyCount))
	}
	if len(r.MissingShares) > 0 {
		problems = append(problems, fmt.Errorf("the records of %d shares are missing", len(r.MissingShares)))
	}
	if r.MisassignedSlotCount > 0 {
		problems = append(problems, fmt.Errorf("%d slots were not replayed by exactly one load process of a region", r.MisassignedSlotCount))
	}
	if slices.ContainsFunc(r.Shares, func(share ShareSummary) bool { return share.SkippedRequestCount > 0 }) {
		problems = append(problems, errors.New("a late load process skipped measured requests"))
	}
	if r.Check.FinalReadError != "" {
		problems = append(problems, errors.New(r.Check.FinalReadError))
	}
	return errors.Join(problems...)
}

// divide returns 0 for a denominator of 0.
func divide[T int64 | uint64](numerator, denominator T) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}

// SummarizeLatencies returns the Percentiles of latenciesMs.
func SummarizeLatencies(latenciesMs []float64) Percentiles {
	histogram := newHistogram()
	for _, latencyMs := range latenciesMs {
		_ = histogram.RecordValue(min(int64(1000*latencyMs), maxHistogramValue.Microseconds())) // The value is in range.
	}
	return computePercentiles(histogram.Export())
}

func computePercentiles(snapshot *hdrhistogram.Snapshot) Percentiles {
	histogram := hdrhistogram.Import(snapshot)
	find := func(percentile float64) float64 { return divide(histogram.ValueAtPercentile(percentile), 1000) }
	return Percentiles{find(50), find(99), find(99.9), divide(histogram.Max(), 1000)}
}

func (c *counters) selectReadCounts() ReadCounts {
	return ReadCounts{c[readCounter], c[slowReadCounter], c[arrivalReadCounter], c[slowArrivalReadCounter]}
}

func computeMetrics(day *dayAggregate, periods []clusterPeriod) Metrics {
	c := &day.Counters
	metrics := Metrics{
		SlowArrivalReadShare:  divide(c[slowArrivalReadCounter], c[arrivalReadCounter]),
		SlowReadShare:         divide(c[slowReadCounter], c[readCounter]),
		ReadyShare:            divide(c[readyArrivalCounter], c[arrivalCounter]),
		ReadMs:                computePercentiles(day.Histograms[readHistogram]),
		ArrivalReadMs:         computePercentiles(day.Histograms[arrivalReadHistogram]),
		WriteMs:               computePercentiles(day.Histograms[writeHistogram]),
		SchedulingLagMs:       computePercentiles(day.Histograms[lagHistogram]),
		WriteRatio:            divide(c[writeMicrosCounter], c[writeFloorMicrosCounter]),
		MultiRegionWriteRatio: divide(c[multiRegionWriteMicrosCounter], c[multiRegionWriteFloorMicrosCounter]),
		RequestCount:          c[requestCounter], ErrorCount: c[errorCounter], FaultedRequestCount: c[faultedCounter],
		ReadCounts: c.selectReadCounts(), ArrivalCount: c[arrivalCounter],
	}
	for _, period := range periods {
		period.addTo(&metrics)
	}
	return metrics
}

func (p *clusterPeriod) addTo(metrics *Metrics) {
	if p.HasWANBytes {
		metrics.WANBytes = cmp.Or(metrics.WANBytes, new(uint64))
		*metrics.WANBytes += p.WANBytes
	}
	metrics.StagedBytes += p.StagedBytes
	metrics.ExpiredNodeLeaseCount += p.ExpiredNodeLeaseCount
	metrics.StoredCopies = max(metrics.StoredCopies, p.StoredCopies)
	metrics.MaxLeaderlessMs = max(metrics.MaxLeaderlessMs, p.MaxLeaderlessMs)
	for _, moves := range p.Moves {
		metrics.HandoffCount += moves.HandoffCount
		metrics.VoterChangeCount += moves.VoterChangeCount
		metrics.LearnerChangeCount += moves.LearnerChangeCount
		metrics.MaxShardHandoffs = max(metrics.MaxShardHandoffs, moves.HandoffCount)
		metrics.MaxShardVoterChanges = max(metrics.MaxShardVoterChanges, moves.VoterChangeCount)
		metrics.MaxShardLearnerChanges = max(metrics.MaxShardLearnerChanges, moves.LearnerChangeCount)
	}
}

// buildReport computes everything but the results of the history check.
func buildReport(w *Workload, observed *clusterRecord, loads []*loadRecord) *Report {
	merged, report := newAggregate(w), &Report{Scenario: w.Name, Seed: w.Seed, Policy: observed.Policy, DataBytes: w.dataBytes}
	for _, load := range loads {
		merged.merge(load.Aggregate)
		var counts counters
		for _, day := range load.Aggregate.Days {
			counts.merge(&day.Counters)
		}
		report.Shares = append(report.Shares, ShareSummary{load.Share.formatName(), counts.selectReadCounts(), counts[errorCounter], load.SkippedRequestCount})
	}
	var total dayAggregate
	for day := range merged.Days {
		total.merge(&merged.Days[day])
		periods := observed.Periods[day+1 : day+2]
		if day == 0 {
			periods = observed.Periods[:2] // The warm-up counts in the first day.
		}
		report.Days = append(report.Days, computeMetrics(&merged.Days[day], periods))
	}
	report.Metrics = computeMetrics(&total, observed.Periods)
	if len(w.listOutages(nil)) > 0 {
		report.BeforeOutages = new(computeMetrics(&merged.BeforeOutages, observed.BeforeOutages))
		report.Failovers = listFailovers(w, observed, merged.Seconds)
		report.Returns = listReturns(w.listOutages(observed.FaultDelays), merged)
	}
	report.StagingImpact = computeStagingImpact(merged.SingleRegionWrites, observed.StagingSeconds)
	report.addBreakdowns(w, merged)
	report.addUnavailability(w, observed, loads)
	return report
}

func (r *Report) addBreakdowns(w *Workload, merged *aggregate) {
	for index, counts := range merged.Series {
		r.Series = append(r.Series, SeriesPoint{w.ReplayStart.Add(time.Duration(index) * seriesStep), counts.selectReadCounts()})
	}
	r.SlowReadCauses, r.Errors = []SlowReadCause{}, listErrorGroups(merged.Errors)
	for cause, counts := range merged.SlowReadCauses {
		r.SlowReadCauses = append(r.SlowReadCauses, SlowReadCause{cause, counts[slowReadCounter], counts[slowArrivalReadCounter]})
	}
	slices.SortFunc(r.SlowReadCauses, func(a, b SlowReadCause) int {
		return cmp.Or(cmp.Compare(b.SlowReadCount, a.SlowReadCount), cmp.Compare(a.Cause, b.Cause))
	})
}

func listErrorGroups(countsByText map[string]*counters) []ErrorGroup {
	groups := []ErrorGroup{}
	for text, counts := range countsByText {
		groups = append(groups, ErrorGroup{text, counts[errorCounter], counts[faultedCounter]})
	}
	slices.SortFunc(groups, func(a, b ErrorGroup) int {
		return cmp.Or(cmp.Compare(b.ErrorCount, a.ErrorCount), cmp.Compare(b.FaultedCount, a.FaultedCount), cmp.Compare(a.Text, b.Text))
	})
	return groups
}

func (r *Report) addUnavailability(w *Workload, observed *clusterRecord, loads []*loadRecord) {
	days, outages, spans := w.newDayClock(), w.listOutages(observed.FaultDelays), []UnavailableSpan{}
	for _, writer := range w.listCanaryWriters() {
		var successes []time.Duration
		for _, load := range loads {
			successes = append(successes, load.CanarySuccesses[writer]...)
		}
		region := w.Regions[writer.Region]
		if !slices.ContainsFunc(loads, func(load *loadRecord) bool { return load.Share.PartIndex == 0 && load.Share.includesRegion(region) }) {
			continue // The writer's share is missing.
		}
		regionNodes := (&Target{Nodes: observed.Nodes}).listRegionNodes(region)
		health := canaryHealth{outages, observed.CanaryVoters[writer.Canary], regionNodes}
		health.findUnavailableSpans(successes, days.origin, w.ReplayDuration(), func(from, to time.Duration) {
			day := &r.Days[days.findPeriod(from)]
			day.MaxUnavailableMs = max(day.MaxUnavailableMs, (to - from).Milliseconds())
			r.MaxUnavailableMs = max(r.MaxUnavailableMs, day.MaxUnavailableMs)
			if r.BeforeOutages != nil {
				r.BeforeOutages.MaxUnavailableMs = max(r.BeforeOutages.MaxUnavailableMs, (min(to, outages.findQuietEnd()) - from).Milliseconds())
			}
			if to-from >= 3*canaryInterval {
				spans = append(spans, UnavailableSpan{w.listCanaries()[writer.Canary].Name, region, from.Seconds(), (to - from).Milliseconds()})
			}
		})
	}
	slices.SortStableFunc(spans, func(a, b UnavailableSpan) int { return cmp.Compare(b.DurationMs, a.DurationMs) })
	r.UnavailableSpans = spans[:min(len(spans), maxListedFindings)]
}

func (r *Report) addCheckResult(w *Workload, result history.Result) {
	r.ViolationCount = len(result.Violations)
	for _, violation := range result.Violations {
		r.Days[w.newDayClock().findPeriod(violation.Time)].ViolationCount++
		if r.BeforeOutages != nil && violation.Time < w.listOutages(nil).findQuietEnd() {
			r.BeforeOutages.ViolationCount++
		}
	}
	r.Check.OperationCount, r.Check.KeyCount, r.Check.UncheckedKeyCount = result.OperationCount, result.KeyCount, len(result.Unchecked)
	findings := slices.Concat(result.Violations, result.Unchecked)
	r.Check.Findings = append([]history.Finding{}, findings[:min(len(findings), maxListedFindings)]...)
}
