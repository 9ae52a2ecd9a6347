package status

import (
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// clusterTotals sums the parts of reports from which only the whole cluster's warnings follow.
type clusterTotals struct {
	// CatalogVoterCounts holds the voters that answered for each shard of the catalog.
	CatalogVoterCounts []int `json:"catalog_voter_counts"`
	// CatalogQuorumSizes holds the largest quorum that one of those voters has reported.
	CatalogQuorumSizes []int                  `json:"catalog_quorum_sizes"`
	JoiningNodes       []adminapi.JoiningNode `json:"joining_nodes"`
	// HasIncompatibility reports that a node without a report may be running.
	HasIncompatibility bool `json:"has_incompatibility"`
}

func sumClusterTotals(nodes []adminapi.NodeStatus) (totals clusterTotals) {
	for _, node := range nodes {
		if report := node.Report; report != nil {
			voters := report.Stats.Catalog
			voterCounts, quorumSizes := make([]int, voters.ShardCount), make([]int, voters.ShardCount)
			for _, index := range voters.Indexes {
				voterCounts[index] = 1
			}
			for position, quorumSize := range voters.QuorumSizes {
				quorumSizes[voters.Indexes[position]] = quorumSize
			}
			totals.add(clusterTotals{voterCounts, quorumSizes, report.JoiningNodes, report.Incompatibility != ""})
		}
	}
	return totals
}

func (t *clusterTotals) add(other clusterTotals) {
	t.HasIncompatibility = t.HasIncompatibility || other.HasIncompatibility
	t.CatalogVoterCounts = addElements(t.CatalogVoterCounts, other.CatalogVoterCounts, func(a, b int) int { return a + b })
	t.CatalogQuorumSizes = addElements(t.CatalogQuorumSizes, other.CatalogQuorumSizes, func(a, b int) int { return max(a, b) })
	for _, node := range other.JoiningNodes {
		isSame := func(known adminapi.JoiningNode) bool { return known.PeerAddress == node.PeerAddress }
		if len(t.JoiningNodes) < adminapi.MaxJoiningNodeCount && !slices.ContainsFunc(t.JoiningNodes, isSame) {
			t.JoiningNodes = append(t.JoiningNodes, node)
		}
	}
}

func findLocationWarnings(clusterView topology.Topology) (warnings []adminapi.Warning) {
	locations, _ := clusterView.Locations()
	for _, regions := range locations {
		warnings = append(warnings, adminapi.Warning{Code: "regions_colocated", Message: fmt.Sprintf(
			"the regions %s count as one location, because they are at most %v apart or differ only in spelling, so a shard has only one voter there "+
				"if it has two other locations: move their nodes into one region", strings.Join(regions, ", "), topology.MaxLocalRoundTrip)})
	}
	return warnings
}

// findWarnings counts the catalog's voters and not its leaders, so that an election or a handoff raises no warning.
func (t *clusterTotals) findWarnings(clusterView topology.Topology) []adminapi.Warning {
	warnings := findLocationWarnings(clusterView)
	failedCount := 0
	for index, voterCount := range t.CatalogVoterCounts {
		if voterCount < max(t.CatalogQuorumSizes[index], shard.VoterCount/2+1) {
			failedCount++
		}
	}
	if failedCount > 0 && !t.HasIncompatibility {
		warnings = append(warnings, adminapi.Warning{Code: "catalog_no_quorum", Message: fmt.Sprintf(
			"%d of the catalog's %d shards have no quorum among the nodes that answer, which stops creations and repairs: bring back their nodes, "+
				"or if their data directories are lost, run sunkv recover (or only sunkv catalog recover)", failedCount, len(t.CatalogVoterCounts))})
	}
	for _, node := range t.JoiningNodes {
		subject := fmt.Sprintf("node %s at %q ", node.Name, node.PeerAddress)
		warnings = append(warnings, adminapi.Warning{Code: "node_not_admitted", Message: subject + "runs, but is not a member: " + node.Cause})
		if orphans := describeOrphans(node.OrphanCount); orphans != "" {
			warnings = append(warnings, adminapi.Warning{Code: "replicas_orphaned", Message: subject + orphans})
		}
	}
	return warnings
}
