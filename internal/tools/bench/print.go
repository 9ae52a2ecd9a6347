package bench

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// maxPrintedRows limits each list of errors or findings. The JSON report has more.
const maxPrintedRows = 12

// FormatPercent formats share with three decimals.
func FormatPercent(share float64) string { return fmt.Sprintf("%.3f%%", 100*share) }

// FormatMegabytes formats bytes with one decimal.
func FormatMegabytes(bytes uint64) string { return fmt.Sprintf("%.1f MB", float64(bytes)/1e6) }

func (p Percentiles) String() string {
	return fmt.Sprintf("%.1f / %.1f / %.0f / %.0f", p.P50, p.P99, p.P999, p.Max)
}

// formatRows returns the name and the value of each printed metric.
func (m *Metrics) formatRows() [][2]string {
	wanBytes := "not measured"
	if m.WANBytes != nil {
		wanBytes = FormatMegabytes(*m.WANBytes)
	}
	return [][2]string{
		{"slow_arrival_read_share", FormatPercent(m.SlowArrivalReadShare)},
		{"slow_read_share", FormatPercent(m.SlowReadShare)},
		{"ready_share", FormatPercent(m.ReadyShare)},
		{"read_ms (p50 / p99 / p999 / max)", m.ReadMs.String()},
		{"arrival_read_ms", m.ArrivalReadMs.String()},
		{"write_ms", m.WriteMs.String()},
		{"scheduling_lag_ms", m.SchedulingLagMs.String()},
		{"write_ratio", fmt.Sprintf("%.3f", m.WriteRatio)},
		{"multi_region_write_ratio", fmt.Sprintf("%.3f", m.MultiRegionWriteRatio)},
		{"wan_bytes", wanBytes},
		{"staged_bytes", FormatMegabytes(m.StagedBytes)},
		{"stored_copies", fmt.Sprintf("%.3f", m.StoredCopies)},
		{"handoff_count", fmt.Sprint(m.HandoffCount)},
		{"voter_change_count", fmt.Sprint(m.VoterChangeCount)},
		{"learner_change_count", fmt.Sprint(m.LearnerChangeCount)},
		{"max_shard_handoffs", fmt.Sprint(m.MaxShardHandoffs)},
		{"max_shard_voter_changes", fmt.Sprint(m.MaxShardVoterChanges)},
		{"max_shard_learner_changes", fmt.Sprint(m.MaxShardLearnerChanges)},
		{"request_count", fmt.Sprint(m.RequestCount)},
		{"arrival_read_count", fmt.Sprint(m.ArrivalReadCount)},
		{"error_count", fmt.Sprint(m.ErrorCount)},
		{"faulted_request_count", fmt.Sprint(m.FaultedRequestCount)},
		{"max_unavailable_ms", fmt.Sprint(m.MaxUnavailableMs)},
		{"max_leaderless_ms", fmt.Sprint(m.MaxLeaderlessMs)},
		{"expired_promise_count", fmt.Sprint(m.ExpiredNodeLeaseCount)},
		{"violation_count", fmt.Sprint(m.ViolationCount)},
	}
}

// Print writes the metrics, the causes of slow reads, the errors and the result of the check as tables.
func (r *Report) Print(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "\nScenario %s, seed %d, %s of data, policy %s\n\n", r.Scenario, r.Seed, FormatMegabytes(uint64(r.DataBytes)), r.Policy)
	header, rows := "metric\ttotal", r.formatRows()
	addColumn := func(title string, metrics *Metrics) {
		header += "\t" + title
		for index, row := range metrics.formatRows() {
			rows[index][1] += "\t" + row[1]
		}
	}
	for day := 0; day < len(r.Days) && len(r.Days) > 1; day++ {
		addColumn(fmt.Sprintf("day %d", day+1), &r.Days[day])
	}
	if r.BeforeOutages != nil {
		addColumn("before outages", r.BeforeOutages)
	}
	fmt.Fprintln(table, header)
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\n", row[0], row[1])
	}
	if with, without := r.StagingImpact.With, r.StagingImpact.Without; with.WriteCount > 0 && without.WriteCount > 0 {
		fmt.Fprintf(table, "\nsingle-region writes\twrite_ms\twrites\nwith staging\t%v\t%d\nwithout staging\t%v\t%d\n",
			with.WriteMs, with.WriteCount, without.WriteMs, without.WriteCount)
	}
	if len(r.SlowReadCauses) > 0 {
		fmt.Fprintln(table, "\ncause of slow read\treads\tarrival reads")
	}
	for _, cause := range r.SlowReadCauses {
		fmt.Fprintf(table, "%s\t%d\t%d\n", cause.Cause, cause.SlowReadCount, cause.SlowArrivalReadCount)
	}
	if len(r.UnavailableSpans) > 0 {
		fmt.Fprintln(table, "\nunavailable canary\twriter\treplay time\tms")
	}
	for _, span := range r.UnavailableSpans[:min(len(r.UnavailableSpans), maxPrintedRows)] {
		fmt.Fprintf(table, "%s\t%s\t%.1f s\t%d\n", span.Shard, span.WriterRegion, span.StartSeconds, span.DurationMs)
	}
	r.printFailovers(table)
	r.printReturns(table)
	r.printErrors(table)
	r.printMissingLoad(table)
	r.printLagWarning(table)
	r.printCheck(table)
	return table.Flush()
}

func (r *Report) printFailovers(table io.Writer) {
	if len(r.Failovers) > 0 {
		fmt.Fprintln(table, "\noutage of\treplay time\telections\tmax_leaderless_ms\tlast_election_ms\tled at the end\toverdue voters\tother requests\tfailed\tlast_failure_ms\tmax_latency_ms")
	}
	for _, failover := range r.Failovers {
		last := failover.Seconds[len(failover.Seconds)-1]
		fmt.Fprintf(table, "%s\t%.1f s\t%d\t%d\t%d\t%d of %d\t%d\t%d\t%d\t%d\t%d\n", failover.Target, failover.StartSeconds, failover.ElectionCount,
			failover.MaxLeaderlessMs, failover.LastElectionMs, last.LeaderCount, r.Check.ShardCount, last.OverdueVoterCount,
			failover.RequestCount, failover.ErrorCount, failover.LastFailureMs, failover.MaxLatencyMs)
	}
}

func (r *Report) printMissingLoad(output io.Writer) {
	if len(r.MissingShares) > 0 {
		fmt.Fprintf(output, "\n%d shares have no record: %s. No metric has their requests, and the check left out %d shards that they may have written.\n",
			len(r.MissingShares), strings.Join(r.MissingShares, ", "), r.Check.ExcludedShardCount)
	}
	var lateCount, skippedCount int64
	for _, share := range r.Shares {
		lateCount, skippedCount = lateCount+min(share.SkippedRequestCount, 1), skippedCount+share.SkippedRequestCount
	}
	if lateCount > 0 {
		fmt.Fprintf(output, "\n%d load processes started late, and did not send %d requests.\n", lateCount, skippedCount)
	}
}

func (r *Report) printErrors(table io.Writer) {
	if len(r.Errors) > 0 {
		fmt.Fprintln(table, "\nerrors\tfaulted\ttext")
	}
	for _, group := range r.Errors[:min(len(r.Errors), maxPrintedRows)] {
		fmt.Fprintf(table, "%d\t%d\t%q\n", group.ErrorCount, group.FaultedCount, group.Text)
	}
}

func (r *Report) printLagWarning(output io.Writer) {
	if lag := r.SchedulingLagMs.P999; lag >= toMillis(SlowThreshold) {
		fmt.Fprintf(output, "\nThe machine was short of CPU: 0.1%% of requests were sent %.1f ms late or more, which adds to the slow reads.\n", lag)
	}
}

func (r *Report) printCheck(output io.Writer) {
	check := &r.Check
	fmt.Fprintf(output, "\nChecked %d operations on %d keys, in %d of %d shards: %d violations, %d keys without a verdict.\n",
		check.OperationCount, check.KeyCount, check.CheckedShardCount, check.ShardCount, r.ViolationCount, check.UncheckedKeyCount)
	if check.MaxClockUncertaintyMs > 0 {
		fmt.Fprintf(output, "The load processes' clocks were within %.3f ms of the coordinator's.\n", check.MaxClockUncertaintyMs)
	}
	for _, finding := range check.Findings[:min(len(check.Findings), maxPrintedRows)] {
		fmt.Fprintf(output, "  %v\n", finding)
	}
}

// PrintSummary writes the main results as sentences, for a reader who does not know the metrics' names.
func (r *Report) PrintSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	fastShare := func(slowShare float64) string { return fmt.Sprintf("%.2f%%", 100*(1-slowShare)) }
	lines := []string{
		"",
		fmt.Sprintf("Result of %d requests under the %s policy", r.RequestCount, r.Policy),
		"",
		fmt.Sprintf("Reads under 10 ms in a shard's first hour in a region\t%s of %d", fastShare(r.SlowArrivalReadShare), r.ArrivalReadCount),
		fmt.Sprintf("All reads under 10 ms\t%s of %d (median %.1f ms)", fastShare(r.SlowReadShare), r.ReadCount, r.ReadMs.P50),
		fmt.Sprintf("Write latency over one round trip to the nearest region\t%.2f times (median %.0f ms)", r.WriteRatio, r.WriteMs.P50),
		fmt.Sprintf("Leader handoffs, voter swaps\t%d, %d", r.HandoffCount, r.VoterChangeCount),
		fmt.Sprintf("Copied between regions\t%s (the data is %s)", FormatMegabytes(r.StagedBytes), FormatMegabytes(uint64(r.DataBytes))),
		fmt.Sprintf("Stored copies, at the peak\t%.2f", r.StoredCopies),
		fmt.Sprintf("Failed requests\t%d", r.ErrorCount),
	}
	fmt.Fprintln(table, strings.Join(lines, "\n"))
	r.printErrors(table)
	r.printLagWarning(table)
	r.printCheck(table)
	return table.Flush()
}
