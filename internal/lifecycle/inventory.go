package lifecycle

import (
	"fmt"
	"maps"
	"slices"

	"sunkv/internal/cluster"
	"sunkv/internal/peer"
)

// serveInventory replies with the names of this node's replicas and copies. 100,000 of them fit in one message.
func (s *Service) serveInventory(_ peer.Message, reply func([]byte)) {
	inventory := &Inventory{}
	for _, id := range s.config.Host.ListShards() {
		status, _ := s.config.Host.Status(id)
		inventory.Names = append(inventory.Names, status.Config.Name)
	}
	for _, copied := range s.config.Staging.ListCopies() {
		inventory.Names = append(inventory.Names, []byte(copied.Name))
	}
	reply(peer.Marshal(inventory))
}

// isSilent is safe for concurrent use.
func (s *Service) isSilent(node cluster.NodeID) bool {
	health := s.config.Topology.Health(node)
	return health == cluster.Suspect || health == cluster.Lost
}

// ListHeldNames returns the sorted names of the shards of which some node that answers holds data. It needs no catalog.
func (o *Operator) ListHeldNames() ([]string, error) {
	s, names := o.service, make(map[string]bool)
	for _, node := range s.config.Topology.Nodes() {
		if s.isSilent(node.ID) {
			continue
		}
		inventory, err := await(o, func(done func(*Inventory, error)) {
			s.inventories.Call(node.ID, peer.ClassBulk, nil, pullTimeout, decodeReply(done))
		})
		if err != nil && !s.isSilent(node.ID) {
			return nil, fmt.Errorf("list the shards of node %s: %w", node.Name, err)
		}
		for _, name := range inventory.GetNames() {
			names[string(name)] = true
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(names)), cluster.IsSystemShard), nil
}
