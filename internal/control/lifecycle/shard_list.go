package lifecycle

import (
	"fmt"
	"maps"
	"slices"

	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// serveShardList replies with the names of this node's replicas, orphans, copies and archives. 100,000 of them fit in one message.
func (s *Service) serveShardList(_ peer.Message, reply func([]byte)) {
	list := &ShardList{}
	for _, id := range s.config.Host.ListShards() {
		status, _ := s.config.Host.Status(id)
		list.Names = append(list.Names, status.Config.Name)
	}
	for _, config := range s.listOrphanConfigs() {
		list.Names = append(list.Names, config.Name)
	}
	for _, copied := range s.config.Staging.ListCopies() {
		list.Names = append(list.Names, []byte(copied.Name))
	}
	for _, archive := range s.config.Staging.ListArchives() {
		list.Names = append(list.Names, archive.Name)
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
	// A node that is not a member knows no other node's health, so a query finds the nodes that answer.
	sources, err := o.collectSources(&Query{})
	if err != nil {
		return nil, err
	}
	for _, answer := range sources.replicaInfos {
		node := answer.node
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
