package multiraft

import (
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// QueryMembership makes the replica of id ask another one for the shard's members. The caller has learned from node that
// its replica of the same shard has replicaID. The reply removes this replica only if it proves that it is no member.
func (h *Host) QueryMembership(id shard.ID, node topology.NodeID, replicaID uint64) {
	h.readClock()
	if g := h.groups[id]; g != nil && g.isVisible() && !g.IsHeld() {
		h.Links.SendMessage(node, &replica.Message{Kind: replica.Kind_KIND_INQUIRY, ShardId: uint64(id), From: g.ID(), To: replicaID})
	}
}
