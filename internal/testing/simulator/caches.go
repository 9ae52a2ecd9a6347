package simulator

import (
	"time"

	"sunkv/internal/replication/leasecache"
	"sunkv/internal/shard"
	"sunkv/internal/tools/history"
)

// cacheOperationInterval is the mean time between two calls of runCacheOperation.
const cacheOperationInterval = 400 * time.Millisecond

// usesCaches leaves caches out of a quarter of the seeds, where they would hide forwarded reads and slow the commits.
func (s *simulation) usesCaches() bool { return s.options.Seed%4 != 3 }

// configureCaches admits most caches, unless the real planner decides.
func (p *process) configureCaches() {
	s := p.simulation
	if s.usesCaches() && s.plan.Policy == "" {
		p.services.Host.Caches.SetCachePolicy(func(request shard.CacheRequest) bool { return request.IsResumption || s.drawChance(0.7) })
	}
	p.services.Host.Caches.ObserveCaches(func(cache *leasecache.Cache, isOpen bool) {
		s.tracef("%s cache of %s: open %t, resumed %t", p, cache.Config().Name, isOpen, cache.IsResumed())
	})
}

func (s *simulation) startCacheOperations() {
	if s.usesCaches() {
		s.repeat(cacheOperationInterval, s.runCacheOperation)
	}
}

// runCacheOperation fills, evicts, invites or closes a random cache.
func (s *simulation) runCacheOperation() {
	node, key := pickRandom(s, s.hosts).process, s.drawKey()
	if !node.isServing() || s.isLoadSuspended {
		return
	}
	replicas, other := node.services.Host, pickRandom(s, s.hosts).process.Self.ID
	switch id, _ := replicas.FindShard(formatShardName(key.Shard)); s.random.IntN(6) {
	case 0:
		replicas.Caches.SetCacheLimit(pickFrom(s.random, 0, 1<<10, 16<<10, 1<<20, 1<<20, 1<<20))
	case 1:
		replicas.Caches.InviteCache(id, other)
	case 2:
		replicas.Caches.CloseCache(id, other)
	default:
		if replicas.Caches.HasCacheLease(formatShardName(key.Shard)) {
			for index := range uint32(keysPerShard) {
				s.issueRead(node, history.Key{Shard: key.Shard, Index: index}, false, func(bool) {})
			}
		}
	}
}

func (p *process) countCacheCoverage() {
	stats, coverage := p.services.Host.Caches.CacheStats(), p.simulation.coverage
	coverage["cache_hit"] += int(stats.HitCount)
	coverage["cache_miss"] += int(stats.MissCount)
	coverage["cache_wait"] += int(stats.WaitCount)
	coverage["cache_subscription"] += int(stats.SubscriptionCount)
	coverage["cache_resumption"] += int(stats.ResumptionCount)
	coverage["cache_fill"] += int(stats.Contents.InstalledFillCount)
	coverage["cache_evicted_byte"] += int(stats.Contents.EvictedBytes)
}
