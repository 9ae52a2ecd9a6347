package simulator

import (
	"fmt"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// requestReturningHolders makes random members returning holders, as the real planner does for those that have had an outage.
func (s *simulation) requestReturningHolders(node *process, status shard.Status) (string, error) {
	var holders []topology.NodeID
	for range s.random.IntN(3) {
		holders = append(holders, s.drawMember(status.Config, func(member *shard.Member) bool { return member.Node() != status.Leader }))
	}
	id := status.Config.ShardID()
	node.services.Host.SetReturningHolders(id, holders)
	node.NewTimer(func() {
		current, _ := node.services.Host.Status(id)
		for _, holder := range holders {
			if node.services.Host.Progress(id, holder).HasGrant && !current.IsChanging && !current.Config.IsReader(holder) {
				s.coverage["returning_holder_grant"]++
			}
		}
	}).Reset(time.Second)
	var names []string
	for _, holder := range holders {
		names = append(names, s.formatNode(holder))
	}
	return fmt.Sprint("returning holders ", names), nil
}
