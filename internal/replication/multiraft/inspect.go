package multiraft

import "sunkv/internal/shard"

// ComputeLoggedSettings is replica.Replica.ComputeLoggedSettings. It returns nil if there is no replica of id.
func (h *Host) ComputeLoggedSettings(id shard.ID) *shard.Settings {
	if g := h.groups[id]; g != nil {
		return g.ComputeLoggedSettings()
	}
	return nil
}

// ListFencedIDs returns the sorted ids of the fenced replicas that have records, and are neither removed nor orphans.
func (h *Host) ListFencedIDs() []shard.ID { return h.fencedIDs.List() }

// updateFencedIDs takes a fenced group.
func (h *Host) updateFencedIDs(g *group) {
	if h.groups[g.id] == g {
		h.fencedIDs.Set(g.id, g.IsInitialized() && !g.IsRemoved() && h.orphans[g.id] == 0)
	}
}
