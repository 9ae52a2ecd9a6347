package clusterstatus

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"sunkv/internal/admin/api"
	"sunkv/internal/cluster"
)

type twoRegionTopology struct{ cluster.Topology }

func (twoRegionTopology) Self() cluster.Node                  { return cluster.Node{Name: "a-1"} }
func (twoRegionTopology) Settings() cluster.Settings          { return cluster.Settings{} }
func (twoRegionTopology) Regions() []string                   { return []string{"a", "b"} }
func (twoRegionTopology) RoundTrip(_, _ string) time.Duration { return 70 * time.Millisecond }

func TestSummarize(t *testing.T) {
	newNode := func(name, health string, report *api.NodeReport) api.NodeStatus {
		return api.NodeStatus{Node: cluster.Node{Name: name, Region: name[:1]}, Health: health, Report: report}
	}
	bulkToB := map[string]api.ClassRates{"b": {"bulk": 2}}
	leaderless := api.Stats{LeaderlessCount: 1, OverdueLeaderCount: 1}
	status := summarize(twoRegionTopology{}, time.Time{}, []api.NodeStatus{
		newNode("a-1", "live", &api.NodeReport{SentMbitS: bulkToB, Staging: api.Backlog{ShardCount: 3, LateShardCount: 1, EstimatedSeconds: 9}}),
		newNode("a-2", "live", &api.NodeReport{SentMbitS: bulkToB, Staging: api.Backlog{ShardCount: 4, EstimatedSeconds: 5}}),
		newNode("b-1", "lost", nil),
		newNode("b-2", "suspect", nil),
		newNode("b-3", "live", &api.NodeReport{NotReadyReason: "joining", Stats: leaderless}),
		newNode("b-5", "live", &api.NodeReport{Stats: api.Stats{LeaderlessCount: 1}}),
		newNode("b-4", "live", &api.NodeReport{ClockOffsetSeconds: -60, Stats: leaderless}),
		newNode("b-6", "live", &api.NodeReport{Stats: api.Stats{OverdueLeaderCount: 1, DiskCheckWait: "waits"}}),
		newNode("b-7", "live", &api.NodeReport{Stats: api.Stats{MissingShardCount: 1}}),
	})
	var codes []string
	for _, warning := range status.Warnings {
		codes = append(codes, warning.Code)
	}
	actual := []any{status.IsHealthy, codes, status.Staging, status.Links[0].MbitS["bulk"], status.Links[1].MbitS["bulk"], status.Links[0].RoundTripMs}
	expected := []any{
		false, []string{"node_lost", "node_unreachable", "node_not_ready", "shards_leaderless", "clock_offset", "disk_check_waiting", "shards_missing", "staging_late"},
		api.Backlog{ShardCount: 7, LateShardCount: 1, EstimatedSeconds: 9}, 4.0, 0.0, 70.0,
	}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Error(difference)
	}
}
