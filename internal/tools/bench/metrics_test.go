package bench

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/tools/history"
)

// loadTestWorkload returns a scenario of two measured days after six hours of warm-up, with the shards a and b at
// home in east. The nearest other region is 20 ms from east and from middle, and 40 ms from west.
func loadTestWorkload(t *testing.T, daySeconds float64, demandRows, faultRows string) *Workload {
	t.Helper()
	directory := t.TempDir()
	for name, content := range map[string]string{
		"scenario.json": fmt.Sprintf(`{"name": "test", "seed": 1, "regions": ["east", "middle", "west"],
			"rtt_ms": [[0, 20, 60], [20, 0, 40], [60, 40, 0]], "link_mbit_s": 10, "nodes_per_region": 1, "day_seconds": %v,
			"replay_start": "2027-01-31T18:00:00Z", "measure_start": "2027-02-01T00:00:00Z", "replay_end": "2027-02-03T00:00:00Z",
			"value_bytes": 300, "key_zipf": 0.99, "stream_read_share": 0.1, "stream_write_share": 0.5}`, daySeconds),
		"shards.csv": "shard,home_region,size_bytes\na,east,900000\nb,east,3000\n",
		"demand.csv": "start,minutes,shard,region,reads,writes\n" + demandRows,
		"faults.csv": "time,action,target,seconds,value\n" + faultRows,
		"hints.csv":  "shard,region,start,end\na,west,2027-02-01T05:00:00Z,2027-02-01T06:00:00Z\n",
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	w, err := LoadWorkload(directory)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func mustBuildPlan(t *testing.T, w *Workload, share Share) *plan {
	t.Helper()
	p, err := buildPlan(w, share)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

const mixedDemand = `2027-01-30T01:00:00Z,60,a,east,70,7
2027-01-31T20:00:00Z,60,a,east,50,5
2027-02-01T01:00:00Z,60,a,east,300,30
2027-02-01T01:00:00Z,60,b,east,200,20
2027-02-01T01:30:00Z,60,a,west,400,40
2027-02-02T01:00:00Z,60,a,east,100,10
`

func TestSharesPartitionThePlan(t *testing.T) {
	w := loadTestWorkload(t, 240, mixedDemand, "")
	whole := mustBuildPlan(t, w, Share{})
	if len(whole.requests) != 1155 || !slices.Equal(whole.isMultiRegion, []bool{true, false}) {
		t.Fatalf("%d requests and isMultiRegion %v, expected the 1155 after the history, and only shard a", len(whole.requests), whole.isMultiRegion)
	}
	remaining := map[request]bool{}
	for _, planned := range whole.requests {
		if row := whole.rows[planned.rowIndex]; planned.scheduled < row.start || planned.scheduled >= row.end {
			t.Errorf("request %+v is outside its row %+v", planned, row)
		}
		remaining[planned] = true
	}
	for _, share := range []Share{{Region: "east", PartIndex: 0, PartCount: 2}, {Region: "east", PartIndex: 1, PartCount: 2}, {Region: "middle", PartIndex: 0, PartCount: 1}, {Region: "west", PartIndex: 0, PartCount: 1}} {
		for _, planned := range mustBuildPlan(t, w, share).requests {
			if !remaining[planned] {
				t.Fatalf("share %+v has the repeated or new request %+v", share, planned)
			}
			delete(remaining, planned)
		}
	}
	if len(remaining) != 0 {
		t.Errorf("%d requests are in no share", len(remaining))
	}
}

func TestZipfTableDrawsPowerLaw(t *testing.T) {
	table, random := newZipfTable(loadTestWorkload(t, 240, "", "")), rand.New(rand.NewPCG(1, 1))
	var counts [100]float64
	for range 500_000 {
		counts[table.DrawIndex(random, len(counts))]++
	}
	if ratio, expected := counts[0]/counts[9], math.Pow(10, 0.99); math.Abs(ratio/expected-1) > 0.05 || counts[99] == 0 {
		t.Errorf("rank 1 is drawn %.2f times as often as rank 10, expected %.2f; rank 100 %v times", ratio, expected, counts[99])
	}
}

// computeReport reports on a replay in which each request has the given result.
func computeReport(t *testing.T, w *Workload, result func(kind history.Kind, region string) (time.Duration, error)) *Report {
	g := newGenerator(newClient(w, nil), Share{}, mustBuildPlan(t, w, Share{}))
	for index := range g.plan.requests {
		sent := &g.plan.requests[index]
		latency, err := result(sent.kind, w.Regions[g.plan.rows[sent.rowIndex].region])
		sent.nodeIndex, sent.latencyMicros = -1, uint32(latency.Microseconds())
		if err != nil {
			sent.errorNumber = g.errors.internError(err)
		}
	}
	observed := newMonitor(w, &Target{}, "static").record
	for index := range observed.CanaryVoters {
		observed.CanaryVoters[index] = []voterObservation{{}}
	}
	return buildReport(w, &observed, []*loadRecord{{Aggregate: g.aggregateSamples()}})
}

func TestReportComputesSharesAndRatios(t *testing.T) {
	report := computeReport(t, loadTestWorkload(t, 240, mixedDemand, ""), func(kind history.Kind, region string) (time.Duration, error) {
		latency := map[string]time.Duration{"east": 0, "west": 60 * time.Millisecond}[region]
		if kind.IsWrite() {
			latency += 20 * time.Millisecond
		}
		return latency, nil
	})
	// The arrivals are b in east, a in west, and a's return to east on day 2.
	for name, pair := range map[string][2]float64{
		"request_count":            {float64(report.RequestCount), 1100},
		"slow_read_share":          {report.SlowReadShare, 400.0 / 1000},
		"slow_arrival_read_share":  {report.SlowArrivalReadShare, 400.0 / 700},
		"ready_share":              {report.ReadyShare, 2.0 / 3},
		"write_ratio":              {report.WriteRatio, (60*20 + 40*80.0) / (60*20 + 40*40)},
		"multi_region_write_ratio": {report.MultiRegionWriteRatio, (40*20 + 40*80.0) / (40*20 + 40*40)},
		"read_ms.p99":              {report.ReadMs.P99, 60},
		"day 1 ready_share":        {report.Days[0].ReadyShare, 0.5},
		"day 2 arrival_read_count": {float64(report.Days[1].ArrivalReadCount), 100},
	} {
		if math.Abs(pair[0]/pair[1]-1) > 0.001 {
			t.Errorf("%s is %v, expected %v", name, pair[0], pair[1])
		}
	}
	var seriesReadCount int64
	for _, point := range report.Series {
		seriesReadCount += point.ReadCount
	}
	if len(report.Series) != 54*4 || seriesReadCount != 1050 {
		t.Errorf("the series has %d points and %d reads, expected 216 and 1050 with the warm-up", len(report.Series), seriesReadCount)
	}
}

func TestFailedRequestsAreSlowUnlessFaulted(t *testing.T) {
	w := loadTestWorkload(t, 240, mixedDemand, "2027-02-01T01:00:00Z,kill,west,12,0\n2027-02-01T01:00:00Z,partition,east/west,60,0\n")
	report := computeReport(t, w, func(history.Kind, string) (time.Duration, error) { return 0, errors.New("no leader for shard 17") })
	if report.FaultedRequestCount != 440 || report.ErrorCount != 660 || report.SlowReadShare != 1 || report.WriteRatio != 1 {
		t.Errorf("expected 440 faulted requests from west, and 660 errors that count as slow, got %+v", report.Metrics)
	}
	if expected := []ErrorGroup{{"no leader for shard N", 660, 440}}; !slices.Equal(report.Errors, expected) {
		t.Errorf("errors are %v, expected %v", report.Errors, expected)
	}
}

func TestRollbackOutagesFollowTheCopy(t *testing.T) {
	w := loadTestWorkload(t, 240, "", "2027-02-01T00:00:00Z,rollback,west-1,20,0\n") // It is due after 60 s.
	outages := w.listOutages([]time.Duration{4 * time.Second})
	for second, expected := range map[time.Duration]bool{59: false, 60: true, 68: true, 69: false, 83: false, 84: true, 88: true, 89: false} {
		if outages.isFaulted(Node{Name: "west-1"}, second*time.Second, second*time.Second) != expected {
			t.Errorf("second %d: expected isFaulted=%v with outages %v", second, expected, outages)
		}
	}
}

func TestUnavailabilityCountsOnlyHealthyTime(t *testing.T) {
	voters := []Node{{Name: "a-1", Region: "a"}, {Name: "b-1", Region: "b"}, {Name: "c-1", Region: "c"}}
	writerNodes := []Node{{Name: "writer-1", Region: "writer"}, {Name: "writer-2", Region: "writer"}}
	for name, testCase := range map[string]struct {
		outages      outageList
		observations []voterObservation
		expected     time.Duration
	}{
		"no fault":                       {expected: 50},
		"one voter down":                 {outages: outageList{{"a", 12, 55}}, expected: 50},
		"two voters down":                {outages: outageList{{"a", 12, 55}, {"b-1", 30, 35}}, expected: 25},
		"writer's region down":           {outages: outageList{{"writer", 12, 45}}, expected: 15},
		"one of the writer's nodes down": {outages: outageList{{"writer-1", 12, 45}}, expected: 50},
		"all of the writer's nodes down": {outages: outageList{{"writer-1", 12, 45}, {"writer-2", 12, 45}}, expected: 15},
		"one down, one being rebuilt":    {outageList{{"a", 12, 55}}, []voterObservation{{5, voters[:2]}, {38, voters}}, 22},
	} {
		health := canaryHealth{testCase.outages, append([]voterObservation{{0, voters}}, testCase.observations...), writerNodes}
		var longest time.Duration
		health.findUnavailableSpans([]time.Duration{60, 5, 10}, 0, 70, func(from, to time.Duration) { longest = max(longest, to-from) })
		if longest != testCase.expected {
			t.Errorf("%s: the longest span is %d, expected %d", name, longest, testCase.expected)
		}
	}
}

func TestMonitorAddsCountersAcrossRestarts(t *testing.T) {
	m := newMonitor(loadTestWorkload(t, 240, "", ""), &Target{Nodes: make([]Node, 1)}, "static")
	newStats := func(bootID, stagedBytes uint64, handoffCount int) adminapi.Stats {
		return adminapi.Stats{BootID: bootID, StagedBytes: stagedBytes, Moves: []adminapi.ShardMoves{{Shard: "a", HandoffCount: handoffCount}}}
	}
	var baseline, period clusterPeriod
	m.addStats(&baseline, 0, newStats(1, 100, 1))
	m.addStats(&period, 0, newStats(1, 130, 3))
	m.addStats(&period, 0, newStats(2, 5, 1))
	if period.StagedBytes != 35 || period.Moves["a"].HandoffCount != 3 {
		t.Errorf("expected 35 staged bytes and 3 handoffs, got %+v", period)
	}
}

func TestRecordSetFindsMissingAndRepeatedShares(t *testing.T) {
	w := loadTestWorkload(t, 240, "", "")
	others := []Share{{Region: "middle"}, {Region: "west"}}
	for expected, shares := range map[string][]Share{
		"[] <nil>":                 {{Region: "east", PartIndex: 1, PartCount: 2}, {Region: "east", PartIndex: 0, PartCount: 2}},
		"[{east 0 2 [] []}] <nil>": {{Region: "east", PartIndex: 1, PartCount: 2}},
		"[{east 0 1 [] []}] <nil>": {},
		"[{east 1 3 [] []}] <nil>": {{Region: "east", PartCount: 3, FurtherParts: []int{2}}},
		"overlaps":                 {{Region: "east", PartIndex: 0, PartCount: 1}, {Region: "east", PartIndex: 1, PartCount: 2}},
	} {
		records := recordSet{workload: w, observed: &clusterRecord{}}
		for _, share := range slices.Concat(shares, others) {
			records.loads = append(records.loads, &loadRecord{Share: share})
		}
		if result := fmt.Sprint(records.findMissingShares()); !strings.Contains(result, expected) {
			t.Errorf("shares %v: expected %q, got %s", shares, expected, result)
		}
	}
}
