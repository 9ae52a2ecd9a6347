package staging

import (
	"testing"
	"time"

	"sunkv/internal/shard"
)

func TestLongQueueIsNotSearchedForUnusableLinks(t *testing.T) {
	const queuedCount, duration = 2 * maxCandidateCount, 5 * time.Second
	c, sources, target := startSlowCluster(t, Config{})
	readyCount := 0
	target.service.OnReady(func(shard.ID) { readyCount++ })
	for index := range queuedCount {
		target.stage(c.createShard(shard.ID(index+1), 1, 10_000, sources[0]).buildRequest(PriorityForecast))
	}
	c.world.RunFor(duration)
	offerCount := target.service.scheduler.offerCount
	t.Logf("%d offers for %d copies", offerCount, readyCount)
	if maxOfferCount := maxLinkStreamCount * readyCount; offerCount > maxOfferCount || readyCount < 300 {
		t.Errorf("%d offers finished %d copies, expected at most %d offers and at least 300 copies", offerCount, readyCount, maxOfferCount)
	}
}
