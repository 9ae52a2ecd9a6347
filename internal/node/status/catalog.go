package status

import (
	"fmt"

	"sunkv/internal/adminapi"
	"sunkv/internal/shard"
)

// findCatalogWarnings counts voters and not leaders, so that an election or a handoff raises no warning.
func findCatalogWarnings(nodes []adminapi.NodeStatus) []adminapi.Warning {
	shardCount, quorumCount, voterCounts := 0, 0, make(map[int]int)
	for _, node := range nodes {
		if node.Report == nil {
			continue
		}
		voters := node.Report.Stats.Catalog
		shardCount = max(shardCount, voters.ShardCount)
		for _, index := range voters.Indexes {
			if voterCounts[index]++; voterCounts[index] == shard.VoterCount/2+1 {
				quorumCount++
			}
		}
	}
	if quorumCount >= shardCount {
		return nil
	}
	return []adminapi.Warning{{Code: "catalog_no_quorum", Message: fmt.Sprintf("%d of the catalog's %d shards have no quorum, which "+
		"stops creations and repairs: bring back their nodes, or if those are permanently lost, run sunkv catalog recover", shardCount-quorumCount, shardCount)}}
}
