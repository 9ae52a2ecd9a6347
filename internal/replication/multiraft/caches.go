package multiraft

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/platform/mono"
	"sunkv/internal/replication/prefill"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// This file runs the node's leased caches.

// maxCacheCount includes the caches without a subscription.
const maxCacheCount = 1 << 16

// Cache is a leased cache with the host's bookkeeping.
type Cache struct {
	*replica.Cache
	id             shard.ID
	name           string
	machine        kv.StateMachine
	conflictTester kv.ConflictTester
	timer          eventloop.Timer
	// wakeAt is when timer fires, or 0.
	wakeAt mono.Time
	// position is the index in cacheSet.order.
	position int
	// reportedID is the open subscription that the observers know, or 0.
	reportedID uint64
	isDirty    bool
	readJobs   readJobs
	// prefill is nil before the first subscription, and without StartPrefill.
	prefill *prefill.Transfer
	// earlyPushes have overtaken the message that opens the subscription.
	earlyPushes []*prefill.Push
}

// cacheSet holds the caches of a node.
type cacheSet struct {
	byID map[shard.ID]*Cache
	// retired includes every shard with a retired mark. The others get a cache without a read of the disk, which would block the
	// event loop, and with it all deadlines, while that is stalled.
	retired shardIDFilter
	// order lets the host visit the caches in a reproducible order.
	order []*Cache
	// names maps the shard names of the open subscriptions to their *Cache. Other goroutines read it.
	names sync.Map
	dirty []*Cache
	pool  *recordcache.Pool
	// prefill is nil without StartPrefill.
	prefill *prefill.Service
	// policy may be nil.
	policy        func(shard.CacheRequest) bool
	observers     []func(cache *Cache, isOpen bool)
	fillObservers []func(*Cache, recordcache.Fill)
	peerPass      cachePeerPass
	stats         CacheStats
	hitCount      atomic.Uint64
	isStopped     bool
	fillJobCount  int
}

// cachePeerPass is a peerPass over the caches, for several nodes at once.
type cachePeerPass struct {
	task *eventloop.Task
	// The first remainingCount caches have not been told of nodes. nextNodes wait for the next pass.
	nodes, nextNodes []topology.NodeID
	remainingCount   int
}

// CacheStats describes the caches of a node. Except for OpenCount, the counts only increase.
type CacheStats struct {
	// HitCount counts the reads that a cache has answered, and MissCount those that one with a lease could not answer.
	HitCount, MissCount uint64
	// WaitCount counts the hits, other than blocking reads, that were not answered at once, usually because of a write in flight.
	WaitCount uint64
	// SubscriptionCount counts the subscriptions that have opened, and ResumptionCount those of them that kept their records.
	SubscriptionCount, ResumptionCount uint64
	OpenCount                          int
	Contents                           recordcache.Statistics
	Prefill                            prefill.Statistics
}

func (h *Host) startCaches() {
	s := &h.caches
	s.byID, s.pool = make(map[shard.ID]*Cache), recordcache.NewPool(h.config.Loop, memorybudget.LeasedCaches.Bytes())
	s.peerPass.task = eventloop.NewTask(h.config.Loop, h.continueCachePeerPass)
}

// CacheStats returns the counters of this node's caches.
func (h *Host) CacheStats() CacheStats {
	stats := h.caches.stats
	stats.HitCount, stats.Contents = h.caches.hitCount.Load(), h.caches.pool.Statistics()
	if h.caches.prefill != nil {
		stats.Prefill = h.caches.prefill.Statistics()
	}
	return stats
}

// SetCacheLimit replaces the memory limit of this node's caches.
func (h *Host) SetCacheLimit(limitBytes int) { h.caches.pool.SetLimit(limitBytes) }

// ObserveCaches adds an observer of the start and the end of this node's subscriptions.
func (h *Host) ObserveCaches(observer func(cache *Cache, isOpen bool)) {
	h.caches.observers = append(h.caches.observers, observer)
}

// SubscribeCache implements shard.CacheHost.
func (h *Host) SubscribeCache(target shard.CacheTarget, readCount uint32) (needsFills bool) {
	h.readClock()
	if h.hasReturningReplica(target) {
		return false
	}
	c := h.ensureCache(target)
	if c == nil {
		return false
	}
	oldID := c.SubscriptionID()
	c.Subscribe(target.Leader, target.Term, readCount)
	if c.SubscriptionID() != oldID && c.NeedsFills() {
		// A first node lease takes two round trips, which overlap the subscription's.
		for _, node := range target.Members {
			h.config.Liveness.WatchFromPartition(topology.NodeID(node), true)
			h.config.Liveness.WatchFromPartition(topology.NodeID(node), false)
		}
	}
	h.markCacheDirty(c)
	return c.NeedsFills()
}

// hasReturningReplica reports whether this node has a replica of the shard, and has just restarted or has a queue to the leader.
// Thousands of those usually get a lease within seconds, and fills would only delay their catch-up.
func (h *Host) hasReturningReplica(target shard.CacheTarget) bool {
	const returnDuration = 15 * time.Second
	g, hasRestarted := h.groups[target.ID], !h.config.IsFirstBoot && h.env.Now.Sub(h.env.StartedAt) < returnDuration
	return g != nil && (hasRestarted || g.IsInitialized() && h.HasRecentQueue(target.Leader))
}

// ensureCache returns nil if this node must not or cannot subscribe to target.
func (h *Host) ensureCache(target shard.CacheTarget) *Cache {
	s := &h.caches
	if s.policy == nil || target.Leader == 0 || target.Leader == h.config.Self.ID || h.mustReleaseCaches() || topology.IsSystemShard(target.Name) {
		return nil
	}
	if c := s.byID[target.ID]; c != nil || len(s.order) >= maxCacheCount {
		return c
	}
	if s.retired.mayContain(target.ID) {
		if _, mayStart := h.findTombstone(target.ID); !mayStart {
			return nil
		}
	}
	c := &Cache{id: target.ID, name: target.Name, machine: h.config.SelectMachine(target.Name), position: len(s.order)}
	c.Cache = replica.NewCache(&h.env, c.id, h.config.Self.Region, c.machine, s.pool)
	c.conflictTester, _ = c.machine.(kv.ConflictTester)
	c.timer = h.config.Loop.NewTimer(func() {
		c.wakeAt = 0
		h.markCacheDirty(c)
	})
	s.byID[c.id], s.order = c, append(s.order, c)
	return c
}

// EraseCache ends this node's subscription to the shard, and discards its cached records.
func (h *Host) EraseCache(id shard.ID) {
	if c := h.caches.byID[id]; c != nil {
		c.Erase()
		h.markCacheDirty(c)
		h.removeCache(c)
	}
}

// mustReleaseCaches reports whether this node will stop soon. Writes would then wait for the leases of its caches to expire.
func (h *Host) mustReleaseCaches() bool {
	return h.caches.isStopped || h.orphanPass.hasStarted || h.config.IsLeaving != nil && h.config.IsLeaving()
}

// StopCaches erases all caches of this node, in batches, and lets it open no other.
func (h *Host) StopCaches() {
	s := &h.caches
	s.isStopped = true
	eventloop.NewTask(h.config.Loop, func() (hasMoreWork bool) {
		for range min(len(s.order), h.scanBatchCount()) {
			h.EraseCache(s.order[0].id)
		}
		return len(s.order) > 0
	}).Schedule()
}

// HasCachedRecords reports whether this node's cache of the shard may hold records.
func (h *Host) HasCachedRecords(id shard.ID) bool {
	c := h.caches.byID[id]
	return c != nil && c.Records() != nil
}

// removeCache makes c unreachable by its id. It is still processed until its reads have ended.
func (h *Host) removeCache(c *Cache) {
	if s := &h.caches; s.byID[c.id] == c {
		last := s.order[len(s.order)-1]
		s.order[c.position], last.position = last, c.position
		s.order = slices.Delete(s.order, len(s.order)-1, len(s.order))
		delete(s.byID, c.id)
	}
}

func (h *Host) markCacheDirty(c *Cache) {
	if !c.isDirty {
		c.isDirty = true
		h.caches.dirty = append(h.caches.dirty, c)
		h.scheduleFlush()
	}
}

func (h *Host) processDirtyCaches() {
	dirty := h.caches.dirty
	h.caches.dirty = nil
	for _, c := range dirty {
		if c.isDirty = false; c.IsOpen() && h.mustReleaseCaches() {
			c.Erase()
		}
		if output := c.Process(); output != nil {
			h.performCacheOutput(c, output)
			h.env.Recycle(output)
		}
		h.reportSubscription(c)
		if c.SubscriptionID() == 0 {
			c.earlyPushes = nil
		}
		if c.CanDestroy() {
			h.removeCache(c)
		}
	}
}

func (h *Host) performCacheOutput(c *Cache, output *replica.Output) {
	for _, envelope := range output.Messages {
		h.queueMessage(envelope.To, envelope.Message)
	}
	if len(output.Reads) > 0 {
		h.startReads(c, &c.readJobs, output.Reads)
	}
	h.scheduler.callbacks = append(h.scheduler.callbacks, output.Callbacks...)
	if output.WakeAt != 0 && (c.wakeAt == 0 || output.WakeAt < c.wakeAt) {
		c.wakeAt = output.WakeAt
		c.timer.Reset(output.WakeAt.Sub(h.env.Now))
	}
}

// reportSubscription updates the names and the counters, and tells the observers, if a subscription of c has ended or opened.
func (h *Host) reportSubscription(c *Cache) {
	s := &h.caches
	if c.reportedID != 0 && c.reportedID != c.SubscriptionID() {
		c.reportedID = 0
		s.names.CompareAndDelete(c.name, c)
		s.stats.OpenCount--
		for _, observer := range s.observers {
			observer(c, false)
		}
	}
	if c.reportedID == 0 && c.IsOpen() {
		c.reportedID = c.SubscriptionID()
		s.names.Store(c.name, c)
		s.stats.OpenCount++
		if s.stats.SubscriptionCount++; c.IsResumed() {
			s.stats.ResumptionCount++
		}
		for _, observer := range s.observers {
			observer(c, true)
		}
	}
}

func (h *Host) notifyCaches(node topology.NodeID) {
	if pass := &h.caches.peerPass; len(h.caches.order) > 0 && !slices.Contains(pass.nextNodes, node) {
		pass.nextNodes = append(pass.nextNodes, node)
		pass.task.Schedule()
	}
}

func (h *Host) continueCachePeerPass() (hasMoreWork bool) {
	order, pass := h.caches.order, &h.caches.peerPass
	if pass.remainingCount == 0 {
		pass.nodes, pass.nextNodes, pass.remainingCount = pass.nextNodes, nil, len(order)
	}
	end := min(pass.remainingCount, len(order))
	pass.remainingCount = max(end-h.scanBatchCount(), 0)
	for _, c := range order[pass.remainingCount:end] {
		if c.NotifyPeerChange(pass.nodes) {
			h.markCacheDirty(c)
		}
	}
	return pass.remainingCount+len(pass.nextNodes) > 0
}
