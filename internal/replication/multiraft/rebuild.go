package multiraft

import (
	"errors"

	"sunkv/internal/kv"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// SetDamaged is replica.Replica.SetDamaged.
func (h *Host) SetDamaged(id shard.ID, isDamaged bool) {
	if g := h.findGroup(id); g != nil && g.SetDamaged(isDamaged) {
		h.markDirty(g)
	}
}

// SetHashedEpoch is replica.Replica.SetHashedEpoch.
func (h *Host) SetHashedEpoch(id shard.ID, epoch uint64) {
	if g := h.findGroup(id); g != nil && g.SetHashedEpoch(epoch) {
		h.markDirty(g)
	}
}

// OnDamage sets the callback for a replica, with its state, that has read a damaged record and has stopped serving.
// It can run more than once, and must not call the Host's mutating methods.
func (h *Host) OnDamage(callback func(*shard.State)) { h.onDamage = callback }

// reportDamage follows a read of a damaged record under view and acceptedIndex. Those records may have been replaced or accepted since.
func (h *Host) reportDamage(g *group, view *replica.View, acceptedIndex uint64) {
	if current := g.ReadState().View(); current.HasSameRecords(view) && g.State().AcceptedIndex == acceptedIndex {
		h.stopDamagedGroup(g)
	}
}

// OnMachinePanic sets the callback for a replica whose state machine has panicked with err. The replica keeps serving.
// The callback must not call the Host's mutating methods.
func (h *Host) OnMachinePanic(callback func(id shard.ID, err error)) { h.onMachinePanic = callback }

// reportMachinePanic does nothing unless err includes a panic of the state machine of g.
func (h *Host) reportMachinePanic(g *group, err error) {
	if errors.Is(err, kv.ErrInconsistentRecords) && h.onMachinePanic != nil {
		h.onMachinePanic(g.id, err)
	}
}

func (h *Host) reportDamagedState(g *group) {
	if g.State().HasReadDamage {
		h.stopDamagedGroup(g)
	}
}

func (h *Host) stopDamagedGroup(g *group) {
	if !g.IsRemoved() {
		h.SetDamaged(g.id, true)
		if h.onDamage != nil {
			h.onDamage(g.State())
		}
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
