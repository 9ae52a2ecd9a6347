package lifecycle

import (
	"fmt"
	"maps"
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// serveShardList replies with the names of this node's replicas and copies. 100,000 of them fit in one message.
func (s *Service) serveShardList(_ peer.Message, reply func([]byte)) {
	list := &ShardList{}
	for _, id := range s.config.Host.ListShards() {
		status, _ := s.config.Host.Status(id)
		list.Names = append(list.Names, status.Config.Name)
	}
	for _, copied := range s.config.Staging.ListCopies() {
		list.Names = append(list.Names, []byte(copied.Name))
	}
	reply(peer.Marshal(list))
}

// isSilent is safe for concurrent use.
func (s *Service) isSilent(node topology.NodeID) bool {
	health := s.config.Topology.Health(node)
	return health == topology.Suspect || health == topology.Lost
}

// ListHeldNames returns the sorted names of the shards of which some node that answers holds data. It needs no catalog.
func (o *Operator) ListHeldNames() ([]string, error) {
	s, names := o.service, make(map[string]bool)
	for _, node := range s.config.Topology.Nodes() {
		if s.isSilent(node.ID) {
			continue
		}
		list, err := await(o, func(done func(*ShardList, error)) {
			s.shardLists.Call(node.ID, peer.ClassBulk, nil, pullTimeout, decodeReply(done))
		})
		if err != nil && !s.isSilent(node.ID) {
			return nil, fmt.Errorf("list the shards of node %s: %w", node.Name, err)
		}
		for _, name := range list.GetNames() {
			names[string(name)] = true
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(names)), topology.IsSystemShard), nil
}
