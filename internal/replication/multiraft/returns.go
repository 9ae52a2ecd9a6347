package multiraft

import (
	"slices"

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

// SetPresumedLeaders is replica.Environment.SetPresumedLeaders.
func (h *Host) SetPresumedLeaders(id shard.ID, nodes []topology.NodeID) {
	h.env.SetPresumedLeaders(id, nodes)
	if g := h.findGroup(id); g != nil && g.Status().Leader == 0 && !slices.ContainsFunc(nodes, h.config.Liveness.IsResponsive) {
		h.markBackground(g)
	}
}

// SummarizeLeadership calls that method of the replica of id.
func (h *Host) SummarizeLeadership(id shard.ID, node topology.NodeID, readsPerHour uint32, isUrgent bool) (term uint64, isGrantee bool) {
	g := h.findGroup(id)
	if g == nil {
		return 0, false
	}
	return g.SummarizeLeadership(node, readsPerHour, isUrgent)
}
