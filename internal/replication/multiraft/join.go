package multiraft

import (
	"time"

	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// prefetchTimeout is how long a prefetched state waits for its replica. It then becomes a retained copy.
const prefetchTimeout = 5 * time.Second

// prefetchState starts the catch-up of a learner that is only proposed. Its replica takes the progress over.
func (h *Host) prefetchState(leader topology.NodeID, message *replica.Message) {
	id := shard.ID(message.ShardId)
	if h.groups[id] != nil || message.Config == nil || message.Config.ShardID() != id {
		return
	}
	tombstone, ok := h.findTombstone(id)
	if !ok || tombstone.ReplicaId >= message.To || h.isReceiptHeld(message, message.Config.ListVoterNodes(h.config.Self.ID)...) {
		return
	}
	h.useCopier().CatchUp(shard.CatchUpRequest{Config: message.Config.WithTermEpoch(message.TermEpoch), Leader: leader, MinIndex: message.Index}, func(*shard.State) {})
	h.config.Loop.NewTimer(func() {
		if g := h.groups[id]; g == nil || !g.IsCatchingUp() {
			h.useCopier().CancelCatchUp(id)
		}
	}).Reset(prefetchTimeout)
}
