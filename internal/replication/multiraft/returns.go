package multiraft

import (
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// SetReturningHolders implements shard.Host.
func (h *Host) SetReturningHolders(id shard.ID, nodes []topology.NodeID) {
	if g := h.findGroup(id); g != nil {
		g.SetReturningHolders(nodes)
		h.markDirty(g)
	}
}
