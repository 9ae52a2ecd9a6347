package leasecache

import (
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// SetCachePolicy sets the function that decides at a leader whether a node may hold a cache. Without one, this node
// neither holds nor admits any.
func (m *Manager) SetCachePolicy(admit func(shard.CacheRequest) bool) { m.policy = admit }

// findStatus returns the zero value without a visible replica of id.
func (m *Manager) findStatus(id shard.ID) shard.Status {
	if local := m.config.FindVisibleReplica(id); local.Replica != nil {
		return local.Status()
	}
	return shard.Status{}
}

// ListCaches returns the caches of a shard that this node leads.
func (m *Manager) ListCaches(id shard.ID) []shard.CacheInfo {
	if local := m.config.FindVisibleReplica(id); local.Replica != nil {
		return local.ListCaches()
	}
	return nil
}

// CloseCache ends the subscription of node to a shard that this node leads.
func (m *Manager) CloseCache(id shard.ID, node topology.NodeID) {
	if local := m.config.FindVisibleReplica(id); local.Replica != nil {
		local.CloseCache(node)
		m.env.Host.ScheduleProcess(local.ShardID)
	}
}

// InviteCache makes node subscribe to a shard that this node leads. To the cache, that counts as a read.
func (m *Manager) InviteCache(id shard.ID, node topology.NodeID) {
	if status := m.findStatus(id); status.IsLeader && node != m.config.Self.ID {
		m.config.Links.SendMessage(node, &replica.Message{Kind: replica.Kind_KIND_INVITE, ShardId: uint64(id), Term: status.Term, Config: &shard.Config{Name: status.Config.Name}})
	}
}

// DispatchMessage reports whether message is to or from a cache, and if so handles it. A cache's id must never be
// taken for that of a later member on this node.
func (m *Manager) DispatchMessage(from topology.NodeID, message *replica.Message) bool {
	switch id := shard.ID(message.ShardId); {
	case replica.IsCacheID(message.To):
		m.dispatchToCache(from, message)
	case replica.IsCacheID(message.From):
		m.dispatchFromCache(from, message)
	case message.Kind == replica.Kind_KIND_INVITE && message.Config == nil:
		if c := m.byID[id]; c != nil {
			c.FollowLeader(from, message.Term)
			m.markDirty(c)
		}
	case message.Kind == replica.Kind_KIND_INVITE:
		if status := m.findStatus(id); !status.HasLease {
			m.SubscribeCache(shard.CacheTarget{ID: id, Name: string(message.Config.GetName()), Leader: from, Term: message.Term}, 0)
		}
	default:
		return false
	}
	return true
}

// dispatchToCache answers for a subscription that has ended.
func (m *Manager) dispatchToCache(from topology.NodeID, message *replica.Message) {
	switch c := m.byID[shard.ID(message.ShardId)]; {
	case c != nil && c.SubscriptionID() == message.To:
		c.Step(from, message)
		m.markDirty(c)
	case message.Kind == replica.Kind_KIND_OPEN || message.Kind == replica.Kind_KIND_UPDATE:
		m.config.Links.SendReply(from, message, &replica.Message{Kind: replica.Kind_KIND_CLOSE})
	default:
		m.config.Links.AnswerAsRemoved(from, message, &replica.Tombstone{})
	}
}

// dispatchFromCache includes fenced and removed replicas, which must learn that their grants have ended.
func (m *Manager) dispatchFromCache(from topology.NodeID, message *replica.Message) {
	local := m.config.FindReplica(shard.ID(message.ShardId))
	isPresent := local.Replica != nil && !local.IsHeld() && !local.IsDestroying()
	if message.Kind != replica.Kind_KIND_SUBSCRIBE {
		if isPresent {
			local.StepFromCache(from, message)
			m.env.Host.ScheduleProcess(local.ShardID)
		} else {
			m.config.Links.RefuseGrants(from, message) // The cache repeats a Release until it is acknowledged.
		}
	} else if node, isKnown := m.config.Topology.Node(from); isPresent && isKnown {
		local.AcceptSubscription(from, node.Region, message, func(request shard.CacheRequest) bool {
			isAdmitted := m.policy != nil && m.policy(request)
			if isAdmitted && message.Subscription.GetBase() == nil {
				m.startPush(local, node, message.Subscription.GetPushRate())
			}
			return isAdmitted
		})
		m.env.Host.ScheduleProcess(local.ShardID)
	} else {
		m.config.Links.SendReply(from, message, &replica.Message{Kind: replica.Kind_KIND_CLOSE})
	}
}
