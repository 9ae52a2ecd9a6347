package multiraft

import "sunkv/internal/shard"

// isVisible reports whether the methods of shard.Host know the group.
func (g *group) isVisible() bool {
	return g.IsInitialized() && !g.IsFenced() && g.Phase() != shard.Phase_PHASE_DROPPED
}

// Inspect is Status, but includes replicas that are uninitialized, dropped or fenced.
func (h *Host) Inspect(id shard.ID) (shard.Inspection, bool) {
	h.readClock()
	g := h.groups[id]
	if g == nil {
		return shard.Inspection{}, false
	}
	h.countVisit(g)
	inspection := shard.Inspection{Status: g.Status(), TimestampMs: g.State().TimestampMs, IsFenced: g.IsFenced(), OrphanOf: h.orphans[id]}
	inspection.LastIndex, inspection.LastTerm = g.LastEntry()
	return inspection, true
}

// Fence takes the replica of id, if there is one, out of service and keeps its data. To its peers it looks like a
// crashed one. The caller has stored shard.SuffixRetired, which has the same effect after a restart.
func (h *Host) Fence(id shard.ID) {
	h.Caches.MarkRetired(id)
	if g := h.groups[id]; g != nil && !g.IsFenced() {
		h.countVisit(g)
		g.Fence()
		h.updateFencedIDs(g)
		h.registerName(g)
		h.markChanged(g)
		h.markDirtyUnlessBusy(g)
	}
}

// Purge fences the replica of id and deletes it. Its records go to the Copier, as those of any removed replica do.
func (h *Host) Purge(id shard.ID) {
	h.readClock()
	h.Fence(id)
	if g := h.groups[id]; g != nil {
		g.Remove()
		h.markDirty(g)
	}
}
