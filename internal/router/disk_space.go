package router

import (
	"encoding/binary"
	"fmt"

	"sunkv/internal/topology"
)

// explainFullDisk returns the cause for the result of shard.OutcomeDiskFull.
func (r *Router) explainFullDisk(result []byte) error {
	id, _ := binary.Uvarint(result)
	node, _ := r.config.Topology.Node(topology.NodeID(id))
	return fmt.Errorf("the disk of node %s is nearly full, so the shard accepts only reads and deletions", node.Name)
}
