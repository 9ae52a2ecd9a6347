package multiraft

import (
	"slices"

	"sunkv/internal/kv"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/replication/prefill"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// maxEarlyPushCount bounds Cache.earlyPushes.
const maxEarlyPushCount = 4

// StartPrefill makes this node's caches fetch their working sets, and its replicas serve those of other nodes.
func (h *Host) StartPrefill(workingSet kv.WorkingSet, findLink func(region string) *bandwidth.Link) {
	h.caches.prefill = prefill.New(prefill.Config{
		Loop: h.config.Loop, Network: h.config.Network, Topology: h.config.Topology, WorkingSet: workingSet, FindLink: findLink, OpenSource: h.openPrefillSource,
		InstallPush: h.installPush,
	})
	h.ObserveCaches(func(c *Cache, isOpen bool) {
		switch {
		case !isOpen:
			c.prefill.Pause()
		case c.prefill != nil && c.prefill.Cache() == c.Records():
			c.prefill.Resume()
		default:
			c.prefill = h.caches.prefill.Start(prefill.Target{Cache: c.Records(), InstallFill: c.InstallFill, ListSources: c.listSources})
		}
		pushes := c.earlyPushes
		c.earlyPushes = nil
		for _, push := range pushes {
			h.installPush(push)
		}
	})
	h.ObserveFills(func(c *Cache, fill recordcache.Fill) {
		if c.prefill != nil {
			c.prefill.ObserveMiss(fill)
		}
	})
}

// OfferPush implements replica.Host.
func (h *Host) OfferPush(node topology.NodeID) uint32 {
	if source, isKnown := h.config.Topology.Node(node); isKnown && h.caches.prefill != nil {
		return h.caches.prefill.OfferPush(source)
	}
	return 0
}

// startPush sends the busiest records of a small shard to the empty cache that g is admitting on node, which has offered rate.
func (h *Host) startPush(g *group, node topology.Node, rate uint32) {
	if h.caches.prefill == nil || g.State().UserBytes > prefill.MaxPushedShardBytes {
		return
	}
	id := g.id
	h.caches.prefill.StartPush(id, node, rate, func() bool {
		return slices.ContainsFunc(h.ListCaches(id), func(cache shard.CacheInfo) bool { return cache.Node == node.ID })
	})
}

func (h *Host) installPush(push *prefill.Push) {
	switch c := h.caches.byID[shard.ID(push.ShardId)]; {
	case c == nil || c.SubscriptionID() == 0:
	case c.reportedID != c.SubscriptionID():
		if len(c.earlyPushes) < maxEarlyPushCount {
			c.earlyPushes = append(c.earlyPushes, push)
		}
	case c.InstallFill(push.Origin, push.Fill):
		c.prefill.ObservePush()
	}
}

func (h *Host) openPrefillSource(id shard.ID, requester topology.NodeID) (prefill.Source, bool) {
	source, ok := h.BeginFill(id, requester)
	if !ok || topology.IsSystemShard(source.group.name) {
		return prefill.Source{}, false
	}
	return prefill.Source{Read: source.Read, RecentReads: &source.group.recentReads}, true
}

// listSources returns the leader and the readers. Only they know which keys are being read.
func (c *Cache) listSources() (nodes []topology.NodeID) {
	for _, member := range c.Config().Members {
		if node := topology.NodeID(member.NodeId); node == c.Leader() || c.Config().IsReader(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
