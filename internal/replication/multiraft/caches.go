package multiraft

import (
	"sunkv/internal/replication/leasecache"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// This file connects the replicas to leasecache.Manager.

func (h *Host) startCaches() {
	h.Caches = leasecache.NewManager(leasecache.Config{
		Loop: h.config.Loop, Network: h.config.Network, Engine: h.config.Engine, Topology: h.config.Topology, Links: h.Links, Reads: h.readRunner,
		Self: h.config.Self, IsFirstBoot: h.config.IsFirstBoot, ScanBatchCount: h.scanBatchCount(), LoadTombstoneHorizon: h.config.LoadTombstoneHorizon,
		FindReplica:        func(id shard.ID) leasecache.Replica { return describeToCaches(h.groups[id]) },
		FindVisibleReplica: func(id shard.ID) leasecache.Replica { return describeToCaches(h.findGroup(id)) },
		IsRetired: func(id shard.ID) bool {
			_, mayStart := h.findTombstone(id)
			return !mayStart
		},
		ScheduleFlush: h.scheduleFlush, QueueCallbacks: h.queueCallbacks,
	}, &h.env)
}

// describeToCaches accepts nil.
func describeToCaches(g *group) leasecache.Replica {
	if g == nil {
		return leasecache.Replica{}
	}
	return leasecache.Replica{Replica: g.Replica, ShardID: g.id, Name: g.name, Machine: g.machine, RecentReads: &g.recentReads}
}

func (h *Host) startChangeScan(g *group, scan *replica.ChangeScan) {
	reportDamage := func(view *replica.View, acceptedIndex uint64) { h.reportDamage(g, view, acceptedIndex) }
	h.Caches.StartChangeScan(describeToCaches(g), scan, reportDamage, func() { h.markDirty(g) })
}

// OfferPush implements replica.Host.
func (h *Host) OfferPush(node topology.NodeID) uint32 { return h.Caches.OfferPush(node) }

// EraseCache is leasecache.Manager.EraseCache.
func (h *Host) EraseCache(id shard.ID) { h.Caches.EraseCache(id) }

// HasCachedRecords is leasecache.Manager.HasCachedRecords.
func (h *Host) HasCachedRecords(id shard.ID) bool { return h.Caches.HasCachedRecords(id) }

// HasCacheGrants reports whether a cache may still use a grant that this node has issued for the shard, in this boot or an earlier one.
func (h *Host) HasCacheGrants(id shard.ID) bool {
	g := h.groups[id]
	return h.config.Loop.Now() < h.env.VotingStart || g != nil && g.HasCacheGrants()
}
