package lifecycle

import (
	"sunkv/internal/control/inventory"
	"sunkv/internal/control/noticelog"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// AppendFence commits the notice with which a recovery or a forced drop begins.
func (s *Service) AppendFence(id shard.ID, done func(error)) {
	s.notices.Append(&noticelog.Notice{ShardId: uint64(id), Retires: true, IsForced: true}, done)
}

// QueryFence yields whether node confirms that fence.
func (s *Service) QueryFence(node topology.NodeID, id shard.ID, done func(isConfirmed bool)) {
	s.inventory.QueryNode(node, &inventory.Query{ShardId: uint64(id)}, func(info *inventory.ReplicaInfo, _ error) { done(info.IsRetired) })
}
