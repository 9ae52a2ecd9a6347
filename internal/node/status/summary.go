package status

import (
	"fmt"
	"slices"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/topology"
)

// summarize takes the cutRegions of findCutRegions.
func summarize(clusterView topology.Topology, clusterTime time.Time, nodes []adminapi.NodeStatus, cutRegions []regionReport, cuts cutSummary) adminapi.Status {
	status := adminapi.Status{
		Node: clusterView.Self().Name, ClusterTime: clusterTime.UTC(), Settings: clusterView.Settings(), Nodes: nodes,
		Links: sumLinks(clusterView, nodes), Warnings: []adminapi.Warning{},
	}
	totals := sumClusterTotals(nodes)
	var reachedRegions []string
	for _, region := range cutRegions {
		reachedRegions = append(reachedRegions, region.Name)
		// A region that has answered directly after all is already in totals.
		if !slices.ContainsFunc(nodes, func(node adminapi.NodeStatus) bool { return node.Region == region.Name && node.Report != nil }) {
			status.Warnings = append(status.Warnings, region.Warnings[0])
			totals.add(region.Totals)
		}
	}
	for _, node := range nodes {
		status.Warnings = append(status.Warnings, findNodeWarnings(node)...)
		if node.Report != nil {
			reachedRegions = append(reachedRegions, node.Region)
			addBacklog(&status.Staging, node.Report.Staging)
		}
	}
	status.Warnings = append(status.Warnings, totals.findWarnings(clusterView)...)
	status.Warnings = append(status.Warnings, findBacklogWarnings(status.Staging, status.Settings.ScenarioClock.Speed())...)
	status.Warnings = addPartitionWarnings(clusterView, status.Warnings, cuts, reachedRegions, &totals)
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

func addBacklog(sum *adminapi.Backlog, backlog adminapi.Backlog) {
	if backlog.LateShardCount > 0 && (sum.LateShardCount == 0 || backlog.FirstLateSeconds < sum.FirstLateSeconds) {
		sum.FirstLateSeconds = backlog.FirstLateSeconds
	}
	sum.ShardCount += backlog.ShardCount
	sum.RemainingBytes += backlog.RemainingBytes
	sum.BlockedShardCount += backlog.BlockedShardCount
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
