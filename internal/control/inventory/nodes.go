package inventory

import "sunkv/internal/topology"

// MaxQueriedShardCount bounds the system shards that all nodes are asked about at a time.
const MaxQueriedShardCount = 32

func ListNodeNames(nodes []topology.Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	return names
}

func CountRegions(nodes []topology.Node) int {
	regions := make(map[string]bool)
	for _, node := range nodes {
		regions[node.Region] = true
	}
	return len(regions)
}
