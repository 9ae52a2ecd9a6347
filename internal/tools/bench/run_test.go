package bench

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/tools/history"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/topology"
)

// submitFunc stands in for Executor.Submit from replay_start on. Until then, primary and stale get the same writes.
type submitFunc func(primary, stale kv.Executor, request *kv.Request, done func(kv.Response))

// mockCluster is the real Redis server over one in-memory store for all regions, with a mock admin API.
type mockCluster struct {
	Target
	primary, stale   kv.Executor
	submit           submitFunc
	isReplaying      atomic.Bool
	importedRowCount atomic.Int64
}

func (m *mockCluster) TryRead(*kv.Request, []byte) ([]byte, bool) { return nil, false }

func (m *mockCluster) Submit(request *kv.Request, done func(kv.Response)) {
	if !m.isReplaying.Load() {
		m.stale.Submit(request, func(kv.Response) {})
	} else if m.submit != nil {
		m.submit(m.primary, m.stale, request, done)
		return
	}
	m.primary.Submit(request, done)
}

func (m *mockCluster) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var reply any
	switch request.URL.Path {
	case "/v1/settings":
		body, _ := io.ReadAll(request.Body)
		reply = topology.Settings{Policy: preloadPolicy, ScenarioClock: topology.ScenarioClock{RealOrigin: time.Now().Add(time.Hour)}}
		// The link capacity is the last setting before the replay.
		m.isReplaying.CompareAndSwap(false, strings.Contains(string(body), "link_mbit_s"))
	case "/v1/demand":
		for _, err := range demandcsv.ReadRows(request.Body) {
			if err == nil {
				m.importedRowCount.Add(1)
			}
		}
	case "/v1/stats":
		reply = adminapi.Stats{BootID: 1, ReplicaBytes: 300, RetainedBytes: 50, LeaderBytes: 100}
	case "/v1/shard":
		reply = adminapi.Shard{VoterNodes: []string{"east-1", "middle-1", "west-1"}, VoterRegions: []string{"east", "middle", "west"}}
	}
	_ = json.NewEncoder(writer).Encode(reply)
}

func startMockCluster(t *testing.T, w *Workload, submit submitFunc) *mockCluster {
	m := &mockCluster{primary: kvtest.NewExecutor(command.Machine{}), stale: kvtest.NewExecutor(command.Machine{}), submit: submit}
	admin := httptest.NewServer(m)
	t.Cleanup(admin.Close)
	for _, region := range w.Regions {
		server := servertest.StartServer(t, server.Config{Executor: m, Deadline: time.Minute})
		m.Nodes = append(m.Nodes, Node{Name: region + "-1", Region: region, ClientAddress: server.Address, AdminAddress: admin.Listener.Addr().String()})
	}
	return m
}

func newTestOptions() Options {
	return Options{Policy: "predictive", Progress: loadgen.NewProgress(io.Discard)}
}

func ignoreResponse(kv.Response) {}

func TestRunPassesCorrectStore(t *testing.T) {
	t.Parallel()
	w, options := loadTestWorkload(t, 1, mixedDemand, ""), newTestOptions()
	options.DiagnosticsDirectory = t.TempDir()
	mock := startMockCluster(t, w, nil)
	report, err := Run(t.Context(), w, &mock.Target, options)
	if err != nil {
		t.Fatal(err)
	}
	if report.Err() != nil || report.RequestCount != 1100 || report.ErrorCount != 0 || report.StoredCopies != 3.5 || report.MaxUnavailableMs == 0 {
		t.Errorf("unexpected report: %+v, %+v, %v", report.Metrics, report.Check, report.Errors)
	}
	// The final reads cover all 1500 strings and 16 streams of the multi-region shard.
	if report.Check.KeyCount < 1516 || mock.importedRowCount.Load() != 1 {
		t.Errorf("checked %d keys and imported %d rows, expected at least 1516 and exactly 1", report.Check.KeyCount, mock.importedRowCount.Load())
	}
	if content, err := os.ReadFile(filepath.Join(options.DiagnosticsDirectory, "shard-writes.csv")); !strings.Contains(string(content), "\na,east,west,true,40,") {
		t.Errorf("shard-writes.csv lacks the 40 writes from west: %q, %v", content, err)
	}
	if err := Prepare(t.Context(), w, &mock.Target, Share{}, options); err == nil || !strings.Contains(err.Error(), "exists") {
		t.Errorf("expected a refusal to preload the same cluster again, got %v", err)
	}
}

func TestRunFailsFaultyStore(t *testing.T) {
	t.Parallel()
	var readCount atomic.Int64
	testCases := map[history.Class]submitFunc{
		history.NotLinearizable: func(primary, stale kv.Executor, request *kv.Request, done func(kv.Response)) {
			if !request.Write && readCount.Add(1)%2 == 0 {
				primary = stale
			}
			primary.Submit(request, done)
		},
		history.LostWrite: func(primary, stale kv.Executor, request *kv.Request, done func(kv.Response)) {
			if request.Write {
				primary = stale
			}
			primary.Submit(request, done)
		},
		history.DuplicatedWrite: func(primary, _ kv.Executor, request *kv.Request, done func(kv.Response)) {
			primary.Submit(request, ignoreResponse)
			primary.Submit(request, done)
		},
		history.RefusedWriteApplied: func(primary, _ kv.Executor, request *kv.Request, done func(kv.Response)) {
			primary.Submit(request, func(response kv.Response) {
				if request.Write {
					response = kv.Response{Err: kv.ErrUnavailable}
				}
				done(response)
			})
		},
	}
	var runs errgroup.Group
	for expected, submit := range testCases {
		w := loadTestWorkload(t, 1, mixedDemand, "")
		mock := startMockCluster(t, w, submit)
		runs.Go(func() error {
			report, err := Run(t.Context(), w, &mock.Target, newTestOptions())
			hasClass := func(finding history.Finding) bool { return finding.Class == expected }
			if err == nil && (report.Err() == nil || !slices.ContainsFunc(report.Check.Findings, hasClass)) {
				t.Errorf("expected a failure with a finding of class %q, got %v", expected, report.Check.Findings)
			}
			return err
		})
	}
	if err := runs.Wait(); err != nil {
		t.Fatal(err)
	}
}

func TestPreloadRepeatsWritesWithUnknownOutcome(t *testing.T) {
	t.Parallel()
	w := loadTestWorkload(t, 1, mixedDemand, "")
	var seenPayloads sync.Map
	mock := startMockCluster(t, w, func(primary, _ kv.Executor, request *kv.Request, done func(kv.Response)) {
		_, isRepeated := seenPayloads.LoadOrStore(string(request.Payload), true)
		if request.Write && !isRepeated {
			primary.Submit(request, func(kv.Response) { done(kv.Response{Err: kv.ErrOutcomeUnknown}) })
		} else {
			primary.Submit(request, done)
		}
	})
	mock.isReplaying.Store(true)
	if report, err := Run(t.Context(), w, &mock.Target, newTestOptions()); err != nil || report.Err() != nil || report.Check.KeyCount < 1516 {
		t.Errorf("expected a run without findings, got error %v and report %+v", err, report)
	}
}

func TestRunRefusesFaultsThatNobodyInjects(t *testing.T) {
	w := loadTestWorkload(t, 1, "", "2027-02-01T01:00:00Z,kill,west,12,0\n")
	if _, err := Run(t.Context(), w, &Target{}, newTestOptions()); err == nil || !strings.Contains(err.Error(), "--manual-faults") {
		t.Errorf("expected an error that names --manual-faults, got %v", err)
	}
}
