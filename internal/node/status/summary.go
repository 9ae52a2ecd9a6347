package status

import (
	"fmt"
	"math"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/topology"
)

const maxClockOffsetSeconds = 5

func summarize(clusterView topology.Topology, clusterTime time.Time, nodes []adminapi.NodeStatus) adminapi.Status {
	status := adminapi.Status{
		Node: clusterView.Self().Name, ClusterTime: clusterTime.UTC(), Settings: clusterView.Settings(), Nodes: nodes,
		Links: sumLinks(clusterView, nodes), Warnings: []adminapi.Warning{},
	}
	for _, node := range nodes {
		status.Warnings = append(status.Warnings, findNodeWarnings(node)...)
		if node.Report != nil {
			addBacklog(&status.Staging, node.Report.Staging)
		}
	}
	status.Warnings = append(status.Warnings, findCatalogWarnings(nodes)...)
	status.Warnings = append(status.Warnings, findBacklogWarnings(status.Staging, status.Settings.ScenarioClock.Speed())...)
	status.IsHealthy = len(status.Warnings) == 0
	return status
}

// findBacklogWarnings states times on the scenario's clock, which runs at speed times real time.
func findBacklogWarnings(backlog adminapi.Backlog, speed float64) []adminapi.Warning {
	if backlog.LateShardCount == 0 {
		return nil
	}
	deadline := "is now"
	if minutes := int(backlog.FirstLateSeconds * speed / 60); minutes > 0 {
		deadline = fmt.Sprintf("is in %d h %d min", minutes/60, minutes%60)
	}
	return []adminapi.Warning{{Code: "staging_late", Message: fmt.Sprintf(
		"%d of %d shard copies are expected to finish after their users arrive; the first missed deadline %s", backlog.LateShardCount, backlog.ShardCount, deadline)}}
}

// findNodeWarnings reports a cause, and omits the warnings that follow from it.
func findNodeWarnings(node adminapi.NodeStatus) (warnings []adminapi.Warning) {
	warn := func(code, format string, arguments ...any) {
		warnings = append(warnings, adminapi.Warning{Code: code, Message: "node " + node.Name + " " + fmt.Sprintf(format, arguments...)})
	}
	switch report := node.Report; {
	case node.Health == HealthNames[topology.Lost]:
		warn("node_lost", "is lost, so its replicas are rebuilt on other nodes")
	case report == nil:
		warn("node_unreachable", "does not answer")
	case report.Stats.DiskCheckWait != "":
		warn("disk_check_waiting", "%s", report.Stats.DiskCheckWait)
	case report.NotReadyReason != "":
		warn("node_not_ready", "is not ready: %s", report.NotReadyReason)
	default:
		if report.Stats.OverdueLeaderCount > 0 {
			warn("shards_leaderless", "knows no leader for %d of its shards", report.Stats.OverdueLeaderCount)
		}
		if report.Stats.OrphanCount > 0 {
			warn("replicas_orphaned", "holds %d replicas of its former node id, whose data no quorum is known to have: keep its data directory", report.Stats.OrphanCount)
		}
		if report.Stats.DegradedCount > 0 {
			warn("shards_degraded", "leads %d shards that have lost a voter: take no other node out of service until they are rebuilt", report.Stats.DegradedCount)
		}
		if stats := report.Stats; stats.MissingShardCount > 0 {
			warn("shards_missing", "has catalog records of at least %d shards that have lost all voters, such as %q: see sunkv shard copies",
				stats.MissingShardCount, stats.MissingShardName)
		}
		if stats := report.Stats.Checksums; stats.DivergentCount > 0 {
			warn("replicas_differ", "has found %d shards whose replicas hold different records, such as %q: see sunkv shard check",
				stats.DivergentCount, stats.DivergentName)
		}
		if math.Abs(report.ClockOffsetSeconds) > maxClockOffsetSeconds {
			warn("clock_offset", "has a wall clock that is %+.0f s from cluster time", report.ClockOffsetSeconds)
		}
	}
	return warnings
}

func addBacklog(sum *adminapi.Backlog, backlog adminapi.Backlog) {
	if backlog.LateShardCount > 0 && (sum.LateShardCount == 0 || backlog.FirstLateSeconds < sum.FirstLateSeconds) {
		sum.FirstLateSeconds = backlog.FirstLateSeconds
	}
	sum.ShardCount += backlog.ShardCount
	sum.RemainingBytes += backlog.RemainingBytes
	sum.LateShardCount += backlog.LateShardCount
	sum.BytesPerSecond += backlog.BytesPerSecond
	sum.EstimatedSeconds = max(sum.EstimatedSeconds, backlog.EstimatedSeconds)
}

func sumLinks(clusterView topology.Topology, nodes []adminapi.NodeStatus) []adminapi.Link {
	links := []adminapi.Link{}
	for _, from := range clusterView.Regions() {
		for _, to := range clusterView.Regions() {
			if from != to {
				links = append(links, adminapi.Link{From: from, To: to, RoundTripMs: readRoundTripMs(clusterView, from, to), MbitS: sumRates(nodes, from, to)})
			}
		}
	}
	return links
}

func readRoundTripMs(clusterView topology.Topology, from, to string) float64 {
	return float64(clusterView.RoundTrip(from, to).Microseconds()) / 1000
}

func sumRates(nodes []adminapi.NodeStatus, from, to string) adminapi.ClassRates {
	rates := adminapi.ClassRates{}
	for _, node := range nodes {
		if node.Region == from && node.Report != nil {
			for _, class := range ClassNames {
				rates[class] += node.Report.SentMbitS[to][class]
			}
		}
	}
	return rates
}
