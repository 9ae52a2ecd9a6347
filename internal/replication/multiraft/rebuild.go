package multiraft

import (
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// SetDamaged is replica.Replica.SetDamaged.
func (h *Host) SetDamaged(id shard.ID, isDamaged bool) {
	if g := h.findGroup(id); g != nil && g.SetDamaged(isDamaged) {
		h.markDirty(g)
	}
}

// StartRebuild is replica.Replica.StartRebuild.
func (h *Host) StartRebuild(id shard.ID, sources []topology.NodeID) (minIndex uint64, err error) {
	err = h.change(id, func(g *group) (err error) {
		minIndex, err = g.StartRebuild(sources)
		return err
	})
	return minIndex, err
}

// IsRebuilding is replica.Replica.IsRebuilding.
func (h *Host) IsRebuilding(id shard.ID) bool {
	g := h.findGroup(id)
	return g != nil && g.IsRebuilding()
}

// CancelRebuild is replica.Replica.CancelRebuild.
func (h *Host) CancelRebuild(id shard.ID) {
	if g := h.findGroup(id); g != nil {
		g.CancelRebuild()
		h.markDirty(g)
	}
}
