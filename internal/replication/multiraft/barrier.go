package multiraft

import "sunkv/internal/shard"

// applyBarrier is a pending CallAtIndex.
type applyBarrier struct {
	index    uint64
	callback func()
}

// CallAtIndex runs callback once the replica of id has applied index, and before it starts to apply more. The replica
// can be past index then, if it had begun to apply later entries before this call or has installed a state. Without a
// replica, or if another call is pending, callback never runs. cancel withdraws the call.
func (h *Host) CallAtIndex(id shard.ID, index uint64, callback func()) (cancel func()) {
	g, barrier := h.findGroup(id), &applyBarrier{index: index, callback: callback}
	if g == nil || g.barrier != nil {
		return func() {}
	}
	g.barrier = barrier
	g.LimitApply(index)
	h.markDirty(g)
	return func() {
		if g.barrier == barrier {
			g.removeBarrier()
		}
	}
}

// passBarrier runs the callback of a barrier whose index is applied, before Process can start to apply more.
func (g *group) passBarrier() {
	if barrier := g.barrier; barrier != nil && g.State().Index >= barrier.index {
		g.removeBarrier()
		barrier.callback()
	}
}

func (g *group) removeBarrier() {
	g.barrier = nil
	g.LimitApply(0)
}
