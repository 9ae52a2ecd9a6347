package multiraft

import (
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// SetCachePolicy sets the function that decides at a leader whether a node may hold a cache. Without one, this node
// neither holds nor admits any.
func (h *Host) SetCachePolicy(admit func(shard.CacheRequest) bool) { h.caches.policy = admit }

// ListCaches returns the caches of a shard that this node leads.
func (h *Host) ListCaches(id shard.ID) []shard.CacheInfo {
	if g := h.findGroup(id); g != nil {
		return g.ListCaches()
	}
	return nil
}

// CloseCache ends the subscription of node to a shard that this node leads.
func (h *Host) CloseCache(id shard.ID, node topology.NodeID) {
	if g := h.findGroup(id); g != nil {
		g.CloseCache(node)
		h.markDirty(g)
	}
}

// InviteCache makes node subscribe to a shard that this node leads. To the cache, that counts as a read.
func (h *Host) InviteCache(id shard.ID, node topology.NodeID) {
	if status, _ := h.Status(id); status.IsLeader && node != h.config.Self.ID {
		h.Links.SendMessage(node, &replica.Message{Kind: replica.Kind_KIND_INVITE, ShardId: uint64(id), Term: status.Term, Config: &shard.Config{Name: status.Config.Name}})
	}
}

// HasCacheGrants reports whether a cache may still use a grant that this node has issued for the shard, in this boot or an earlier one.
func (h *Host) HasCacheGrants(id shard.ID) bool {
	g := h.groups[id]
	return h.config.Loop.Now() < h.env.VotingStart || g != nil && g.HasCacheGrants()
}

// dispatchCacheMessage reports whether message is to or from a cache, and if so handles it. A cache's id must never be
// taken for that of a later member on this node.
func (h *Host) dispatchCacheMessage(from topology.NodeID, message *replica.Message) bool {
	switch id := shard.ID(message.ShardId); {
	case replica.IsCacheID(message.To):
		h.dispatchToCache(from, message)
	case replica.IsCacheID(message.From):
		h.dispatchFromCache(from, message)
	case message.Kind == replica.Kind_KIND_INVITE && message.Config == nil:
		if c := h.caches.byID[id]; c != nil {
			c.FollowLeader(from, message.Term)
			h.markCacheDirty(c)
		}
	case message.Kind == replica.Kind_KIND_INVITE:
		if status, _ := h.Status(id); !status.HasLease {
			h.SubscribeCache(shard.CacheTarget{ID: id, Name: string(message.Config.GetName()), Leader: from, Term: message.Term}, 0)
		}
	default:
		return false
	}
	return true
}

// dispatchToCache answers for a subscription that has ended.
func (h *Host) dispatchToCache(from topology.NodeID, message *replica.Message) {
	switch c := h.caches.byID[shard.ID(message.ShardId)]; {
	case c != nil && c.SubscriptionID() == message.To:
		c.Step(from, message)
		h.markCacheDirty(c)
	case message.Kind == replica.Kind_KIND_OPEN || message.Kind == replica.Kind_KIND_UPDATE:
		h.Links.SendReply(from, message, &replica.Message{Kind: replica.Kind_KIND_CLOSE})
	default:
		h.Links.AnswerAsRemoved(from, message, &replica.Tombstone{})
	}
}

// dispatchFromCache includes fenced and removed replicas, which must learn that their grants have ended.
func (h *Host) dispatchFromCache(from topology.NodeID, message *replica.Message) {
	g := h.groups[shard.ID(message.ShardId)]
	isPresent := g != nil && !g.IsHeld() && !g.IsDestroying()
	if message.Kind != replica.Kind_KIND_SUBSCRIBE {
		if isPresent {
			g.StepFromCache(from, message)
			h.markDirty(g)
		} else {
			h.Links.RefuseGrants(from, message) // The cache repeats a Release until it is acknowledged.
		}
	} else if node, isKnown := h.config.Topology.Node(from); isPresent && isKnown {
		g.AcceptSubscription(from, node.Region, message, func(request shard.CacheRequest) bool {
			isAdmitted := h.caches.policy != nil && h.caches.policy(request)
			if isAdmitted && message.Subscription.GetBase() == nil {
				h.startPush(g, node, message.Subscription.GetPushRate())
			}
			return isAdmitted
		})
		h.markDirty(g)
	} else {
		h.Links.SendReply(from, message, &replica.Message{Kind: replica.Kind_KIND_CLOSE})
	}
}
