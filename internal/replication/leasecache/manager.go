// Package leasecache runs the leased caches of a node, and serves the caches of other nodes from its replicas.
package leasecache

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/peerlink"
	"sunkv/internal/replication/prefill"
	"sunkv/internal/replication/readjob"
	"sunkv/internal/replication/recordcache"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/topology"
)

// maxCacheCount includes the caches without a subscription.
const maxCacheCount = 1 << 16

// Cache is a leased cache with the Manager's bookkeeping.
type Cache struct {
	*replica.Cache
	manager        *Manager
	id             shard.ID
	name           string
	machine        kv.StateMachine
	conflictTester kv.ConflictTester
	timer          eventloop.Timer
	// wakeAt is when timer fires, or 0.
	wakeAt mono.Time
	// position is the index in Manager.order.
	position int
	// reportedID is the open subscription that the observers know, or 0.
	reportedID uint64
	isDirty    bool
	readJobs   readjob.Queue
	// prefill is nil before the first subscription, and without StartPrefill.
	prefill *prefill.Transfer
	// earlyPushes have overtaken the message that opens the subscription.
	earlyPushes []*prefill.Push
}

// Replica describes a local replica. The embedded pointer is nil if there is none.
type Replica struct {
	*replica.Replica
	ShardID shard.ID
	// Name and Machine are set once the replica is initialized.
	Name        string
	Machine     kv.StateMachine
	RecentReads *prefill.RecentReads
}

// Config holds a Manager's dependencies.
type Config struct {
	Loop     eventloop.Loop
	Network  peer.Network
	Engine   storage.Engine
	Topology topology.Topology
	Links    *peerlink.Set
	Reads    *readjob.Runner
	Self     topology.Node
	// These three are those of multiraft.Config.
	IsFirstBoot          bool
	ScanBatchCount       int
	LoadTombstoneHorizon func(snapshot storage.Reader, state *shard.State) (uint64, error)
	// FindReplica finds a replica in any state, and FindVisibleReplica only one that the methods of shard.Host know.
	FindReplica, FindVisibleReplica func(shard.ID) Replica
	// IsRetired reads the shard's retired mark from the disk. It is also true if that fails.
	IsRetired func(shard.ID) bool
	// ScheduleFlush requests a call of ProcessDirty after the current events.
	ScheduleFlush func()
	// QueueCallbacks runs callbacks at the end of that flush.
	QueueCallbacks func(callbacks []replica.Callback)
}

// Manager holds the caches of a node. It belongs to the event loop, except for TryRead.
type Manager struct {
	config Config
	env    *replica.Environment

	byID map[shard.ID]*Cache
	// retired includes every shard with a retired mark. The others get a cache without a read of the disk, which would block the
	// event loop, and with it all deadlines, while that is stalled.
	retired shardIDFilter
	// order lets the Manager visit the caches in a reproducible order.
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
	peerPass      peerPass
	stats         CacheStats
	hitCount      atomic.Uint64
	isStopped     bool
	fillJobCount  int
}

// peerPass tells the caches of the liveness events of several nodes at once.
type peerPass struct {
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

var _ shard.CacheHost = (*Manager)(nil)

// NewManager returns a Manager whose caches run in env.
func NewManager(config Config, env *replica.Environment) *Manager {
	m := &Manager{config: config, env: env, byID: make(map[shard.ID]*Cache), pool: recordcache.NewPool(config.Loop, memorybudget.LeasedCaches.Bytes())}
	m.peerPass.task = eventloop.NewTask(config.Loop, m.continuePeerPass)
	return m
}

// IsEmpty reports whether this node has no cache.
func (m *Manager) IsEmpty() bool { return len(m.order) == 0 }

// MarkRetired reports that the shard has a retired mark, and erases its cache.
func (m *Manager) MarkRetired(id shard.ID) {
	m.retired.add(id)
	m.EraseCache(id)
}

// CacheStats returns the counters of this node's caches.
func (m *Manager) CacheStats() CacheStats {
	stats := m.stats
	stats.HitCount, stats.Contents = m.hitCount.Load(), m.pool.Statistics()
	if m.prefill != nil {
		stats.Prefill = m.prefill.Statistics()
	}
	return stats
}

// SetCacheLimit replaces the memory limit of this node's caches.
func (m *Manager) SetCacheLimit(limitBytes int) { m.pool.SetLimit(limitBytes) }

// ObserveCaches adds an observer of the start and the end of this node's subscriptions.
func (m *Manager) ObserveCaches(observer func(cache *Cache, isOpen bool)) {
	m.observers = append(m.observers, observer)
}

// SubscribeCache implements shard.CacheHost.
func (m *Manager) SubscribeCache(target shard.CacheTarget, readCount uint32) (needsFills bool) {
	m.env.ReadClock()
	if m.hasReturningReplica(target) {
		return false
	}
	c := m.ensureCache(target)
	if c == nil {
		return false
	}
	oldID := c.SubscriptionID()
	c.Subscribe(target.Leader, target.Term, readCount)
	if c.SubscriptionID() != oldID && c.NeedsFills() {
		// A first node lease takes two round trips, which overlap the subscription'm.
		for _, node := range target.Members {
			m.env.Liveness.WatchFromPartition(topology.NodeID(node), true)
			m.env.Liveness.WatchFromPartition(topology.NodeID(node), false)
		}
	}
	m.markDirty(c)
	return c.NeedsFills()
}

// hasReturningReplica reports whether this node has a replica of the shard, and has just restarted or has a queue to the leader.
// Thousands of those usually get a lease within seconds, and fills would only delay their catch-up.
func (m *Manager) hasReturningReplica(target shard.CacheTarget) bool {
	const returnDuration = 15 * time.Second
	local, hasRestarted := m.config.FindReplica(target.ID), !m.config.IsFirstBoot && m.env.Now.Sub(m.env.StartedAt) < returnDuration
	return local.Replica != nil && (hasRestarted || local.IsInitialized() && m.config.Links.HasRecentQueue(target.Leader))
}

// ensureCache returns nil if this node must not or cannot subscribe to target.
func (m *Manager) ensureCache(target shard.CacheTarget) *Cache {
	if m.policy == nil || target.Leader == 0 || target.Leader == m.config.Self.ID || m.mustReleaseCaches() || topology.IsSystemShard(target.Name) {
		return nil
	}
	if c := m.byID[target.ID]; c != nil || len(m.order) >= maxCacheCount {
		return c
	}
	if m.retired.mayContain(target.ID) && m.config.IsRetired(target.ID) {
		return nil
	}
	c := &Cache{manager: m, id: target.ID, name: target.Name, machine: m.env.SelectMachine(target.Name), position: len(m.order)}
	c.Cache = replica.NewCache(m.env, c.id, m.config.Self.Region, c.machine, m.pool)
	c.conflictTester, _ = c.machine.(kv.ConflictTester)
	c.timer = m.config.Loop.NewTimer(func() {
		c.wakeAt = 0
		m.markDirty(c)
	})
	m.byID[c.id], m.order = c, append(m.order, c)
	return c
}

// EraseCache ends this node's subscription to the shard, and discards its cached records.
func (m *Manager) EraseCache(id shard.ID) {
	if c := m.byID[id]; c != nil {
		c.Erase()
		m.markDirty(c)
		m.removeCache(c)
	}
}

// mustReleaseCaches reports whether this node will stop soon. Writes would then wait for the leases of its caches to expire.
func (m *Manager) mustReleaseCaches() bool {
	return m.isStopped || m.env.IsLeaving != nil && m.env.IsLeaving()
}

// RefuseCaches lets this node open no cache, and erases each open one at its next event.
func (m *Manager) RefuseCaches() { m.isStopped = true }

// StopCaches erases all caches of this node, in batches, and lets it open no other.
func (m *Manager) StopCaches() {
	m.RefuseCaches()
	eventloop.NewTask(m.config.Loop, func() (hasMoreWork bool) {
		for range min(len(m.order), m.config.ScanBatchCount) {
			m.EraseCache(m.order[0].id)
		}
		return len(m.order) > 0
	}).Schedule()
}

// HasCachedRecords reports whether this node's cache of the shard may hold records.
func (m *Manager) HasCachedRecords(id shard.ID) bool {
	c := m.byID[id]
	return c != nil && c.Records() != nil
}

// removeCache makes c unreachable by its id. It is still processed until its reads have ended.
func (m *Manager) removeCache(c *Cache) {
	if m.byID[c.id] == c {
		last := m.order[len(m.order)-1]
		m.order[c.position], last.position = last, c.position
		m.order = slices.Delete(m.order, len(m.order)-1, len(m.order))
		delete(m.byID, c.id)
	}
}

func (m *Manager) markDirty(c *Cache) {
	if !c.isDirty {
		c.isDirty = true
		m.dirty = append(m.dirty, c)
		m.config.ScheduleFlush()
	}
}

// ProcessDirty processes the caches that have had an event.
func (m *Manager) ProcessDirty() {
	dirty := m.dirty
	m.dirty = nil
	for _, c := range dirty {
		if c.isDirty = false; c.IsOpen() && m.mustReleaseCaches() {
			c.Erase()
		}
		if output := c.Process(); output != nil {
			m.perform(c, output)
			m.env.Recycle(output)
		}
		m.reportSubscription(c)
		if c.SubscriptionID() == 0 {
			c.earlyPushes = nil
		}
		if c.CanDestroy() {
			m.removeCache(c)
		}
	}
}

func (m *Manager) perform(c *Cache, output *replica.Output) {
	for _, envelope := range output.Messages {
		m.config.Links.QueueMessage(envelope.To, envelope.Message)
	}
	if len(output.Reads) > 0 {
		m.config.Reads.StartReads(c, &c.readJobs, output.Reads)
	}
	m.config.QueueCallbacks(output.Callbacks)
	if output.WakeAt != 0 && (c.wakeAt == 0 || output.WakeAt < c.wakeAt) {
		c.wakeAt = output.WakeAt
		c.timer.Reset(output.WakeAt.Sub(m.env.Now))
	}
}

// reportSubscription updates the names and the counters, and tells the observers, if a subscription of c has ended or opened.
func (m *Manager) reportSubscription(c *Cache) {
	if c.reportedID != 0 && c.reportedID != c.SubscriptionID() {
		c.reportedID = 0
		m.names.CompareAndDelete(c.name, c)
		m.stats.OpenCount--
		for _, observer := range m.observers {
			observer(c, false)
		}
	}
	if c.reportedID == 0 && c.IsOpen() {
		c.reportedID = c.SubscriptionID()
		m.names.Store(c.name, c)
		m.stats.OpenCount++
		if m.stats.SubscriptionCount++; c.IsResumed() {
			m.stats.ResumptionCount++
		}
		for _, observer := range m.observers {
			observer(c, true)
		}
	}
}

// OnPeerChange tells the caches of a liveness event, in batches.
func (m *Manager) OnPeerChange(node topology.NodeID) {
	if pass := &m.peerPass; len(m.order) > 0 && !slices.Contains(pass.nextNodes, node) {
		pass.nextNodes = append(pass.nextNodes, node)
		pass.task.Schedule()
	}
}

func (m *Manager) continuePeerPass() (hasMoreWork bool) {
	order, pass := m.order, &m.peerPass
	if pass.remainingCount == 0 {
		pass.nodes, pass.nextNodes, pass.remainingCount = pass.nextNodes, nil, len(order)
	}
	end := min(pass.remainingCount, len(order))
	pass.remainingCount = max(end-m.config.ScanBatchCount, 0)
	for _, c := range order[pass.remainingCount:end] {
		if c.NotifyPeerChange(pass.nodes) {
			m.markDirty(c)
		}
	}
	return pass.remainingCount+len(pass.nextNodes) > 0
}
