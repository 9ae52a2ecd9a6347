package bench

import (
	"errors"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/tools/history"
)

func TestElectionSummaryLeavesOutEarlierElections(t *testing.T) {
	preload := adminapi.Stats{MaxLeaderlessMs: 7050, ElectionCounts: map[int64]int{200: 5, 7100: 1}}
	for expected, current := range map[electionSummary]adminapi.Stats{
		{0, 0}:    preload,
		{4, 1900}: {MaxLeaderlessMs: 7050, ElectionCounts: map[int64]int{200: 6, 1900: 3, 7100: 1}},
		{1, 8010}: {MaxLeaderlessMs: 8010, ElectionCounts: map[int64]int{200: 5, 7100: 1, 8100: 1}},
	} {
		if actual := summarizeElections(&preload, &current); actual != expected {
			t.Errorf("the summary is %+v, expected %+v", actual, expected)
		}
	}
}

func TestReportSeparatesTheOutage(t *testing.T) {
	// An hour lasts 10 s. The failover covers the last 110 requests from east, which start 10 s after the kill.
	w := loadTestWorkload(t, 240, mixedDemand, "2027-02-02T00:00:00Z,kill,west,0,0\n")
	report := computeReport(t, w, func(kind history.Kind, _ string) (time.Duration, error) {
		if kind.IsWrite() {
			return 3 * time.Second, errors.New("no leader")
		}
		return 0, nil
	})
	if before := report.BeforeOutages; before.RequestCount != 990 || before.ErrorCount != 90 {
		t.Errorf("expected 990 requests and 90 errors before the outage, got %+v", before)
	}
	failover := report.Failovers[0]
	if failover.RequestCount != 110 || failover.ErrorCount != 10 || failover.MaxLatencyMs != 3000 || failover.LastFailureMs < 13_000 ||
		failover.LastFailureMs > 23_000 || len(failover.Seconds) != 30 || failover.Seconds[9].RequestCount != 0 || failover.Seconds[10].RequestCount == 0 {
		t.Errorf("unexpected failover: %+v", failover)
	}
}

func TestLastElectionDoesNotDependOnTheSampleTime(t *testing.T) {
	outages := outageList{{start: 10 * time.Second}, {start: 25 * time.Second}, {start: 60 * time.Second}}
	var elections []lastElection
	for _, reply := range []struct {
		receiptMs int64
		stats     adminapi.Stats
	}{
		{9000, adminapi.Stats{BootID: 1}},
		// The reply to the first of these two samples takes 400 ms.
		{15_400, adminapi.Stats{BootID: 1, FailoverCount: 7, LastFailoverAgeMs: 2700}},
		{16_000, adminapi.Stats{BootID: 1, FailoverCount: 7, LastFailoverAgeMs: 3700}},
		{70_000, adminapi.Stats{BootID: 2, FailoverCount: 7, LastFailoverAgeMs: 43_500}},
	} {
		elections = recordLastElection(elections, &reply.stats, time.Duration(reply.receiptMs)*time.Millisecond)
	}
	for index, expectedMs := range []int64{2300, 1500, 0} {
		if actual := outages.measureLastElection(outages[index], endOfTime, [][]lastElection{nil, elections}); actual.Milliseconds() != expectedMs {
			t.Errorf("the last election of outage %d is after %v, expected %d ms", index, actual, expectedMs)
		}
	}
}

func TestReportCountsFailedReadsAfterAReturn(t *testing.T) {
	// An hour lasts 10 s. The last 100 reads are spread over the 10 s after the second outage.
	w := loadTestWorkload(t, 240, mixedDemand, "2027-02-01T12:00:00Z,kill,middle,10,0\n2027-02-02T00:00:00Z,kill,west,10,0\n")
	report := computeReport(t, w, func(history.Kind, string) (time.Duration, error) { return 0, errors.New("link is full") })
	if len(report.Returns) != 1 {
		t.Fatalf("the returns are %+v, expected only that of west", report.Returns)
	}
	returned, lateCount := report.Returns[0], int64(0)
	for _, second := range returned.Seconds[5:] {
		lateCount += second.FailedReadCount
	}
	if expected := (ErrorGroup{"link is full", lateCount, 100 - lateCount}); returned.Target != "west" || lateCount < 30 || lateCount > 70 ||
		returned.LateFailedReadCount != lateCount || returned.Errors[0] != expected || returned.LastFailedReadMs/1000 != 9 {
		t.Errorf("the return is %+v, expected about 50 late reads, the last in the tenth second, and the errors %+v", returned, expected)
	}
}
