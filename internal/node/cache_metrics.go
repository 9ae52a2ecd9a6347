package node

func (c nodeCollector) sampleCaches(s *samples) {
	stats := c.services.Host.Caches.CacheStats()
	s.add(gauge, "caches", "Leased caches on this node whose subscription is open.", float64(stats.OpenCount))
	s.add(counter, "cache_subscriptions_total", "Subscriptions of this node's caches that have opened.", float64(stats.SubscriptionCount))
	s.add(counter, "cache_resumptions_total", "Subscriptions that kept the records of an earlier one.", float64(stats.ResumptionCount))
	s.add(counter, "cache_hits_total", "Reads that a leased cache answered.", float64(stats.HitCount))
	s.add(counter, "cache_misses_total", "Reads that a cache with a lease could not answer.", float64(stats.MissCount))
	s.add(counter, "cache_waits_total", "Cache hits that were not answered at once, usually because of a write in flight.", float64(stats.WaitCount))
	s.add(gauge, "cache_bytes", "Memory of the leased caches.", float64(stats.Contents.SizeBytes))
	s.add(gauge, "cache_limit_bytes", "Memory budget of the leased caches.", float64(stats.Contents.LimitBytes))
	s.add(counter, "cache_evicted_bytes_total", "Memory that eviction has freed in the leased caches.", float64(stats.Contents.EvictedBytes))
	s.add(counter, "cache_prefill_bytes_total", "Bytes that prefills have brought to this node.", float64(stats.Prefill.ReceivedBytes))
}
