package status

import (
	"bytes"
	"errors"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"sunkv/internal/adminapi"
	"sunkv/internal/topology"
)

type twoRegionTopology struct{ topology.Topology }

func (twoRegionTopology) Self() topology.Node { return topology.Node{Name: "a-1"} }
func (twoRegionTopology) Nodes() []topology.Node {
	return []topology.Node{{Region: "a"}, {Region: "b"}}
}
func (twoRegionTopology) Settings() topology.Settings          { return topology.Settings{} }
func (twoRegionTopology) Regions() []string                    { return []string{"a", "b"} }
func (twoRegionTopology) Locations() (_, _ topology.Locations) { return nil, nil }
func (twoRegionTopology) RoundTrip(_, _ string) time.Duration  { return 70 * time.Millisecond }

func TestSummarize(t *testing.T) {
	newNode := func(name, health string, report *adminapi.NodeReport) adminapi.NodeStatus {
		return adminapi.NodeStatus{Node: topology.Node{Name: name, Region: name[:1]}, Health: health, Report: report}
	}
	bulkToB := map[string]adminapi.ClassRates{"b": {"bulk": 2}}
	leaderless := adminapi.Stats{LeaderlessCount: 1, OverdueLeaderCount: 1}
	status := summarize(twoRegionTopology{}, time.Time{}, []adminapi.NodeStatus{
		newNode("a-1", "live", &adminapi.NodeReport{SentMbitS: bulkToB, Staging: adminapi.Backlog{ShardCount: 3, LateShardCount: 1, EstimatedSeconds: 9}}),
		newNode("a-2", "live", &adminapi.NodeReport{SentMbitS: bulkToB, Staging: adminapi.Backlog{ShardCount: 4, EstimatedSeconds: 5}}),
		newNode("b-1", "lost", nil),
		newNode("b-2", "suspect", nil),
		newNode("b-3", "live", &adminapi.NodeReport{NotReadyReason: "joining", Stats: leaderless}),
		newNode("b-5", "live", &adminapi.NodeReport{Stats: adminapi.Stats{LeaderlessCount: 1}}),
		newNode("b-4", "live", &adminapi.NodeReport{ClockOffsetSeconds: -60, Stats: leaderless}),
		newNode("b-6", "live", &adminapi.NodeReport{Stats: adminapi.Stats{OverdueLeaderCount: 1, DiskCheckWait: "waits"}}),
		newNode("b-7", "live", &adminapi.NodeReport{Stats: adminapi.Stats{MissingShardCount: 1, OrphanCount: 1}}),
	}, nil, cutSummary{})
	var codes []string
	for _, warning := range status.Warnings {
		codes = append(codes, warning.Code)
	}
	actual := []any{status.IsHealthy, codes, status.Staging, status.Links[0].MbitS["bulk"], status.Links[1].MbitS["bulk"], status.Links[0].RoundTripMs}
	expected := []any{
		false, []string{"node_lost", "node_unreachable", "node_not_ready", "shards_leaderless", "clock_offset", "disk_check_waiting", "replicas_orphaned", "shards_missing", "staging_late"},
		adminapi.Backlog{ShardCount: 7, LateShardCount: 1, EstimatedSeconds: 9}, 4.0, 0.0, 70.0,
	}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Error(difference)
	}
}

func TestEveryCheckIsDocumentedAndHasAnAlert(t *testing.T) {
	rules, rulesErr := os.ReadFile("../../../deploy/alerts.yml")
	manual, manualErr := os.ReadFile("../../../docs/operations/monitoring.md")
	if err := errors.Join(rulesErr, manualErr); err != nil {
		t.Fatal(err)
	}
	dedicatedMetrics := map[string]string{
		"node_not_ready": "sunkv_ready", "shards_leaderless": "sunkv_leaderless_replicas", "replicas_orphaned": "sunkv_orphaned_replicas",
		"shards_degraded": "sunkv_degraded_shards", "replicas_differ": "sunkv_divergent_shards", "clock_offset": "sunkv_clock_offset_seconds",
	}
	for code, isRaised := range EvaluateChecks(&adminapi.NodeReport{}) {
		selector, hasMetric := dedicatedMetrics[code]
		if !hasMetric {
			selector = code
		}
		hasAlert, isDocumented := regexp.MustCompile(`expr: .*`+selector).Match(rules), bytes.Contains(manual, []byte("`"+code+"`"))
		if isRaised || !hasAlert || !isDocumented {
			t.Errorf("%s: raised by an empty report %v, has an alert %v, is documented %v", code, isRaised, hasAlert, isDocumented)
		}
	}
}
