package lifecycle

import (
	"fmt"
	"slices"

	"sunkv/internal/shard"
)

func (s *Service) listResponsivePeers() (nodes []uint64) {
	for _, node := range s.config.Liveness.Peers() {
		if s.config.Liveness.IsResponsive(node) {
			nodes = append(nodes, uint64(node))
		}
	}
	return nodes
}

// describeRunningNode names a node that has not answered although another one hears its heartbeats, or returns "".
func (v inventory) describeRunningNode() string {
	for _, silent := range v.silentNodes {
		for _, answer := range v.replicaInfos {
			if slices.Contains(answer.ResponsivePeers, uint64(silent.ID)) {
				return fmt.Sprintf("node %s is running according to node %s, and may still serve, but does not answer this node: pass --admin of a node that reaches it, or stop it",
					silent.Name, answer.node.Name)
			}
		}
	}
	return ""
}

// collectBeforeFence is collectSources for an operation that fences the shard of first if that has no quorum. In that
// case it fails while a silent node is known to run.
func (o *Operator) collectBeforeFence(first *shard.Config) (result inventory, err error) {
	// A node that has just stopped counts as responsive during the first query.
	err = o.poll(2*queryTimeout, func() (reason string, err error) {
		if result, err = o.collectSources(&Query{ShardId: first.Id, ListsResponsivePeers: true}); err != nil || result.hasQuorum(first) {
			return "", err
		}
		return result.describeRunningNode(), nil
	})
	return result, err
}
