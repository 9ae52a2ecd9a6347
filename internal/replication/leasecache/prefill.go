package leasecache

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
func (m *Manager) StartPrefill(workingSet kv.WorkingSet, findLink func(region string) *bandwidth.Link) {
	m.prefill = prefill.New(prefill.Config{
		Loop: m.config.Loop, Network: m.config.Network, Topology: m.config.Topology, WorkingSet: workingSet, FindLink: findLink, OpenSource: m.openPrefillSource,
		InstallPush: m.installPush,
	})
	m.ObserveCaches(func(c *Cache, isOpen bool) {
		switch {
		case !isOpen:
			c.prefill.Pause()
		case c.prefill != nil && c.prefill.Cache() == c.Records():
			c.prefill.Resume()
		default:
			c.prefill = m.prefill.Start(prefill.Target{Cache: c.Records(), InstallFill: c.InstallFill, ListSources: c.listSources})
		}
		pushes := c.earlyPushes
		c.earlyPushes = nil
		for _, push := range pushes {
			m.installPush(push)
		}
	})
	m.ObserveFills(func(c *Cache, fill recordcache.Fill) {
		if c.prefill != nil {
			c.prefill.ObserveMiss(fill)
		}
	})
}

// OfferPush is replica.Host.OfferPush.
func (m *Manager) OfferPush(node topology.NodeID) uint32 {
	if source, isKnown := m.config.Topology.Node(node); isKnown && m.prefill != nil {
		return m.prefill.OfferPush(source)
	}
	return 0
}

// startPush sends the busiest records of a small shard to the empty cache that local is admitting on node, which has offered rate.
func (m *Manager) startPush(local Replica, node topology.Node, rate uint32) {
	if m.prefill == nil || local.State().UserBytes > prefill.MaxPushedShardBytes {
		return
	}
	id := local.ShardID
	m.prefill.StartPush(id, node, rate, func() bool {
		return slices.ContainsFunc(m.ListCaches(id), func(cache shard.CacheInfo) bool { return cache.Node == node.ID })
	})
}

func (m *Manager) installPush(push *prefill.Push) {
	switch c := m.byID[shard.ID(push.ShardId)]; {
	case c == nil || c.SubscriptionID() == 0:
	case c.reportedID != c.SubscriptionID():
		if len(c.earlyPushes) < maxEarlyPushCount {
			c.earlyPushes = append(c.earlyPushes, push)
		}
	case c.InstallFill(push.Origin, push.Fill):
		c.prefill.ObservePush()
	}
}

func (m *Manager) openPrefillSource(id shard.ID, requester topology.NodeID) (prefill.Source, bool) {
	source, ok := m.beginFill(id, requester)
	if !ok || topology.IsSystemShard(source.local.Name) {
		return prefill.Source{}, false
	}
	return prefill.Source{Read: source.Read, RecentReads: source.local.RecentReads}, true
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
