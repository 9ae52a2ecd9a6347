package readiness

import (
	"fmt"
	"slices"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// describeUnfinishedRecovery returns "" unless a local replica shows a recovery whose source may be in a former data
// directory of the node with askerID.
func (g *Gate) describeUnfinishedRecovery(askerID topology.NodeID) string {
	asker, _ := g.config.Topology.Node(askerID)
	if !slices.ContainsFunc(g.config.Cluster.ListLostNodes(), func(lost topology.Node) bool { return lost.Name == asker.Name }) {
		return ""
	}
	configs := g.config.Host.ListFencedConfigs()
	for _, id := range g.config.Host.ListShards() {
		if status, _ := g.config.Host.Status(id); status.Config.Phase() == shard.Phase_PHASE_LOADING && status.Config.Settings.PredecessorId != 0 {
			configs = append(configs, status.Config)
		}
	}
	for _, config := range configs {
		if config.Phase() != shard.Phase_PHASE_DROPPED && !topology.IsSystemShard(string(config.Name)) {
			return fmt.Sprintf("the former data directory of node %s may hold the newest copy of shard %q, whose recovery is unfinished or has left a predecessor: "+
				"see sunkv shard copies", asker.Name, config.Name)
		}
	}
	return ""
}
