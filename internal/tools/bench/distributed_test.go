package bench

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/tools/history"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/topology"
)

func packTestWorkload(t *testing.T, w *Workload) *Workload {
	t.Helper()
	directory := t.TempDir()
	if err := Pack(w, directory); err != nil {
		t.Fatal(err)
	}
	packed, err := LoadWorkload(directory)
	if err != nil {
		t.Fatal(err)
	}
	return packed
}

// listNodeShares returns two shares per region. The second has only the slot of shard b.
func listNodeShares(w *Workload) (shares []Share) {
	for _, region := range w.Regions {
		for index := range 2 {
			slots := slices.Repeat(slotSet{index == 0}, topology.SlotCount)
			slots[topology.ComputeSlot("b")] = index == 1
			shares = append(shares, Share{Region: region, PartIndex: index, PartCount: 2, Slots: slots})
		}
	}
	return shares
}

// describeRequests leaves out the indexes, which depend on the shards that a workload has.
func describeRequests(w *Workload, p *plan) (texts []string) {
	for _, planned := range p.requests {
		row, key := p.rows[planned.rowIndex], p.findKey(&planned)
		planned.rowIndex, row.shard = 0, 0
		texts = append(texts, fmt.Sprint(w.shards.FormatKey(key), string(w.shards.AppendValue(nil, key, 1)), planned, row, p.isMultiRegion[key.Shard], w.rankShards(p.isMultiRegion)[key.Shard]))
	}
	return texts
}

func TestPackedSharesHaveTheScenariosRequests(t *testing.T) {
	t.Parallel()
	w := loadTestWorkload(t, 240, mixedDemand+"2027-02-02T02:00:00Z,5,b,west,0,0\n2027-02-02T03:00:07Z,0.25,b,middle,3,1\n", "")
	packed := packTestWorkload(t, w)
	var actual []string
	for _, share := range listNodeShares(w) {
		selected, err := packed.selectSlots(share.Slots)
		if err != nil || len(selected.Shards) != 1 {
			t.Fatalf("share %s: expected one shard, got %v and error %v", share.formatName(), selected, err)
		}
		actual = append(actual, describeRequests(selected, mustBuildPlan(t, selected, share))...)
	}
	expected := describeRequests(w, mustBuildPlan(t, w, Share{}))
	slices.Sort(actual)
	slices.Sort(expected)
	if !slices.Equal(actual, expected) {
		t.Errorf("the %d requests of the packed shares differ from the scenario's %d", len(actual), len(expected))
	}
	if err := os.Truncate(packed.pack.path, packed.pack.totalBytes-1); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadWorkload(packed.Directory); err == nil {
		t.Error("expected a refusal of the truncated file")
	}
}

// runRoles replays each share in a goroutine of its own, and returns the directory of the records.
func runRoles(t *testing.T, w *Workload, target *Target, shares []Share, options Options) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	directory := t.TempDir()
	roles, ctx := errgroup.WithContext(t.Context())
	roles.Go(func() error { return Coordinate(ctx, w, target, listener, 8*time.Second, directory, options) })
	for _, share := range shares {
		path := filepath.Join(t.TempDir(), "record")
		roles.Go(func() error { return GenerateLoad(ctx, w, target, share, listener.Addr().String(), path, options) })
	}
	if err := roles.Wait(); err != nil {
		t.Fatal(err)
	}
	return directory
}

func mustMergeRecords(t *testing.T, w *Workload, target *Target, directory string) *Report {
	t.Helper()
	report, err := MergeRecords(t.Context(), w, target, directory, newTestOptions())
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestRolesProduceOneReport(t *testing.T) {
	t.Parallel()
	w, options := loadTestWorkload(t, 1, mixedDemand, ""), newTestOptions()
	target := &startMockCluster(t, w, nil).Target
	if err := Prepare(t.Context(), w, target, Share{}, options); err != nil {
		t.Fatal(err)
	}
	options.CheckedShardCount = 1
	directory := runRoles(t, w, target, []Share{{Region: "east", PartCount: 2}, {Region: "east", PartIndex: 1, PartCount: 2}, {Region: "middle"}, {Region: "west"}}, options)
	report := mustMergeRecords(t, w, target, directory)
	check := report.Check
	if report.Err() != nil || report.RequestCount != 1100 || report.ArrivalReadCount != 700 || check.MaxClockUncertaintyMs <= 0 ||
		check.CheckedShardCount != check.ShardCount-1 || check.KeyCount < 1516 {
		t.Errorf("unexpected report: %+v, %+v", report.Metrics, check)
	}
	if _, err := MergeRecords(t.Context(), loadTestWorkload(t, 2, mixedDemand, ""), target, directory, options); err == nil {
		t.Error("expected a refusal of records from another scenario")
	}
}

func TestMissingRecordExcludesOnlyTheShardsThatItWrote(t *testing.T) {
	t.Parallel()
	w, options := packTestWorkload(t, loadTestWorkload(t, 1, mixedDemand+"2027-02-02T02:00:00Z,60,b,west,50,0\n", "")), newTestOptions()
	mock := startMockCluster(t, w, nil)
	mock.Nodes = slices.Repeat(mock.Nodes, 2)
	for _, options.PrepareStep = range []string{CreateStep, FillStep} {
		for _, share := range listNodeShares(w) {
			if err := Prepare(t.Context(), w, &mock.Target, share, options); err != nil {
				t.Fatal(err)
			}
		}
	}
	directory := runRoles(t, w, &mock.Target, listNodeShares(w), options)
	if report := mustMergeRecords(t, w, &mock.Target, directory); report.Err() != nil || report.RequestCount != 1150 || mock.importedRowCount.Load() != 1 {
		t.Fatalf("unexpected report after importing %d rows: %+v, %+v", mock.importedRowCount.Load(), report.Metrics, report.Check)
	}
	// west-2 only read shard b, and east-2 wrote to it. west-1 wrote to shard a and to 7 canaries.
	for index, testCase := range []struct {
		name          string
		excludedCount int
	}{{"west-2", 0}, {"east-2", 1}, {"west-1", 9}} {
		if err := os.Remove(filepath.Join(directory, testCase.name+recordExtension)); err != nil {
			t.Fatal(err)
		}
		report := mustMergeRecords(t, w, &mock.Target, directory)
		check := report.Check
		if report.Err() == nil || len(report.MissingShares) != index+1 || len(check.Findings) != 0 ||
			check.ExcludedShardCount != testCase.excludedCount || check.CheckedShardCount != check.ShardCount-testCase.excludedCount {
			t.Errorf("without %v: expected an error, no finding and %d excluded shards, got %v and %+v", report.MissingShares, testCase.excludedCount, report.Err(), check)
		}
	}
}

func TestRecordSetCountsMisassignedSlots(t *testing.T) {
	records := recordSet{workload: loadTestWorkload(t, 1, "", "")}
	for _, share := range listNodeShares(records.workload) {
		records.loads = append(records.loads, &loadRecord{Share: share})
	}
	slots := records.loads[0].Share.Slots
	slots[topology.ComputeSlot("a")], slots[topology.ComputeSlot("b")] = false, true
	if report := (Report{MisassignedSlotCount: records.countMisassignedSlots(nil)}); report.MisassignedSlotCount != 2 || report.Err() == nil {
		t.Errorf("counted %d slots with error %v, expected an error for one omitted and one repeated slot", report.MisassignedSlotCount, report.Err())
	}
}

func TestLateLoadSkipsRequestsAndFailsTheRun(t *testing.T) {
	t.Parallel()
	w, path := loadTestWorkload(t, 1, mixedDemand, ""), filepath.Join(t.TempDir(), "record")
	server := &collector{origin: time.Now().Add(-time.Minute), directory: t.TempDir()}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.serve(listener)()
	records := recordSet{workload: w}
	err = GenerateLoad(t.Context(), w, &startMockCluster(t, w, nil).Target, Share{}, listener.Addr().String(), path, newTestOptions())
	if err := errors.Join(err, readRecord(path, w, records.decodeRecord)); err != nil {
		t.Fatal(err)
	}
	observed := newMonitor(w, &Target{}, "static").record
	observed.CanaryVoters = slices.Repeat([][]voterObservation{{{}}}, len(w.listCanaries()))
	if report := buildReport(w, &observed, records.loads); report.Shares[0].SkippedRequestCount != 1100 || report.RequestCount != 0 || report.Err() == nil {
		t.Errorf("expected an error for 1100 skipped requests, got %+v and %v", report.Shares, report.Err())
	}
}

func TestResumedPreloadWritesEachValueOnce(t *testing.T) {
	t.Parallel()
	w, options := loadTestWorkload(t, 1, mixedDemand, ""), newTestOptions()
	target := &startMockCluster(t, w, nil).Target
	c, err := connectClient(w, target)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	// These writes cover two of the four batches of shard a, which have 800 values each.
	c.Keyspace = slices.Clone(c.Keyspace[:1])
	interrupted := &c.Keyspace[0]
	interrupted.StringCount = min(interrupted.StringCount, 1600)
	interrupted.EntryCount = 1600 - interrupted.StringCount
	if err := c.Preload(t.Context(), loadgen.PreloadOptions{IsIncluded: func(*loadgen.Shard) bool { return true }, Progress: options.Progress}); err != nil {
		t.Fatal(err)
	}
	options.ResumesPreload = true
	if report, err := Run(t.Context(), w, target, options); err != nil || report.Err() != nil {
		t.Errorf("expected a run without findings, got error %v and report %+v", err, report)
	}
}

func TestClockTrackerCorrectsDriftWithinItsUncertainty(t *testing.T) {
	const ms = time.Millisecond
	for name, testCase := range map[string]struct {
		findShift      func(offset time.Duration) time.Duration
		maxUncertainty time.Duration
	}{
		"steady drift": {func(offset time.Duration) time.Duration { return offset / 12_000 }, 2 * ms},
		"reversed drift": {func(offset time.Duration) time.Duration {
			return (512*time.Second - (offset - 512*time.Second).Abs()) / 12_000
		}, 2 * ms},
		"step": {func(offset time.Duration) time.Duration { return offset / (602 * time.Second) * 80 * ms }, 700 * ms}, // A slow measurement reveals it.
	} {
		origin, log := time.Now(), &history.Log{}
		tracker := newClockTracker(clockEstimate{origin: origin, measuredAt: origin, uncertainty: ms})
		for second := range time.Duration(1000) {
			offset := second * time.Second
			log.Add(history.Operation{Call: offset, Return: offset, Value: uint64(offset)})
			// Each measurement is wrong by its whole uncertainty, and every other one is slow.
			if uncertainty := ms + second%2*300*ms; second%5 == 0 {
				tracker.addMeasurement(clockEstimate{origin: origin.Add(testCase.findShift(offset) + uncertainty), measuredAt: origin.Add(offset), uncertainty: uncertainty})
			}
		}
		corrected := tracker.correctLog(log, origin.Add(1000*time.Second))
		if corrected.Uncertainty > testCase.maxUncertainty || corrected.Len() != log.Len() {
			t.Errorf("%s: %d operations have an uncertainty of %v, expected at most %v", name, corrected.Len(), corrected.Uncertainty, testCase.maxUncertainty)
		}
		for operation := range corrected.All() {
			expected := time.Duration(operation.Value) - testCase.findShift(time.Duration(operation.Value))
			if (operation.Call-expected).Abs() > corrected.Uncertainty || operation.Return != operation.Call {
				t.Fatalf("%s: %v is further than %v from %v", name, &operation, corrected.Uncertainty, expected)
			}
		}
	}
}
