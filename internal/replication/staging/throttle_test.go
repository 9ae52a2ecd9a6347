package staging

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualtime"
)

func TestDistantCopyIsThrottledUntilUsersArrive(t *testing.T) {
	c := newTestCluster(t, clusterOptions{world: virtualtime.Config{LinkMbitS: 1000}})
	s, target := c.createShard(1, 6000, 10_000, c.nodes[:2]...), c.nodes[3]
	request := s.buildRequest(PriorityForecast)
	request.Deadline = target.loop.Now().Add(time.Hour)
	target.stage(request)
	c.world.RunFor(3 * time.Second)
	rate, backlog := float64(target.service.Stats().StagedBytes)/3, target.service.Backlog()
	if math.Abs(rate/minThrottledRate-1) > 0.1 || math.Abs(backlog.BytesPerSecond/rate-1) > 0.1 || backlog.LateShardCount > 0 {
		t.Errorf("the rate is %.0f and the backlog %+v, expected %v in both", rate, backlog, minThrottledRate)
	}
	if load := target.service.MeasureLoad(); load.Backlog > time.Second {
		t.Errorf("the throttle counts as a load of the link: %+v", load)
	}
	target.stage(s.buildRequest(PriorityDemand))
	if elapsed := target.waitUntilReady(s); elapsed > time.Second {
		t.Errorf("the rest took %v after users arrived, expected at most 1s", elapsed)
	}
}

func TestThrottledWaveUsesAsManyLinksAsItsDeadlineNeeds(t *testing.T) {
	c := newTestCluster(t, clusterOptions{world: virtualtime.Config{LinkMbitS: 80}})
	c.settings.ScenarioClock.DaySeconds = 480
	target, readyCount := c.nodes[3], 0
	target.service.OnReady(func(shard.ID) { readyCount++ })
	for id := range shard.ID(12) {
		request := c.createShard(id+1, 500, 10_000, c.nodes[:3]...).buildRequest(PriorityForecast)
		request.Deadline = target.loop.Now().Add(20 * time.Second)
		target.stage(request)
	}
	// The target is 5s. One link would take over 7s, and all three at their budgets about 3s.
	if elapsed := c.waitUntil(time.Minute, "finished wave", func() bool { return readyCount == 12 }); (elapsed - 5*time.Second).Abs() > time.Second {
		t.Errorf("the wave took %v, expected about 5s", elapsed)
	}
}

// The copies advance at exactly the rate of the throttle, so that they need no records.
func TestThrottleMeetsDeadlinesAtASteadyRate(t *testing.T) {
	c := newTestCluster(t, clusterOptions{})
	queue := &c.nodes[0].service.scheduler
	for _, sizeBytes := range []float64{300e6, 3e9, 30e9} {
		for _, notice := range []time.Duration{2 * time.Minute, time.Hour, 12 * time.Hour} {
			t.Run(fmt.Sprint(sizeBytes, " bytes in ", notice), func(t *testing.T) {
				for seed := range uint64(30) {
					checkThrottledWave(t, queue, rand.New(rand.NewPCG(seed, 0)), sizeBytes, notice)
				}
			})
		}
	}
}

func checkThrottledWave(t *testing.T, queue *scheduler, random *rand.Rand, sizeBytes float64, notice time.Duration) {
	start := queue.service.config.Loop.Now()
	var transfers []*transfer
	var totalBytes float64
	for index := range 1 + random.IntN(40) {
		request := Request{Deadline: start.Add(notice + time.Duration(index)*notice/100), SizeBytes: uint64(sizeBytes * (0.1 + random.ExpFloat64()))}
		added := &transfer{id: shard.ID(index), request: &stageRequest{Request: request}, copy: area{cursor: &Cursor{}}}
		added.position.targetTime = queue.computeTargetTime(added, start)
		transfers, totalBytes = append(transfers, added), totalBytes+float64(request.SizeBytes)
	}
	interval, maxRate := notice/500, max(1.2*totalBytes/max(notice/4, minThrottledDuration).Seconds(), minThrottledRate)
	for now := start; len(transfers) > 0; now = now.Add(interval) {
		queue.planTime = now
		rate := queue.planThrottle(transfers, now)
		if elapsed := now.Sub(start); rate > maxRate || elapsed > max(notice/2, minThrottledDuration) {
			t.Fatalf("after %v, %d copies remain at a rate of %.0f, expected at most %.0f", elapsed, len(transfers), rate, maxRate)
		}
		for creditBytes := uint64(rate * interval.Seconds()); creditBytes > 0 && len(transfers) > 0; {
			first := transfers[0]
			byteCount := min(creditBytes, first.request.SizeBytes-first.copy.cursor.SizeBytes)
			creditBytes -= byteCount
			if first.copy.cursor.SizeBytes += byteCount; first.copy.cursor.SizeBytes == first.request.SizeBytes {
				transfers = transfers[1:]
			}
		}
		for _, remaining := range transfers {
			remaining.request.Deadline = remaining.request.Deadline.Add(interval)
		}
	}
}

func TestBacklogHasTheRateOfTheLinkInUse(t *testing.T) {
	c := newTestCluster(t, clusterOptions{world: virtualtime.Config{LinkMbitS: 8}, nodesPerRegion: 3})
	// The first member is not behind the first link.
	s, target := c.createShard(1, 1000, 10_000, c.nodes[6], c.nodes[0]), c.nodes[9]
	request := s.buildRequest(PriorityForecast)
	request.Deadline = target.loop.Now().Add(15 * time.Second)
	target.stage(request)
	c.world.RunFor(5 * time.Second)
	rate, backlog := float64(target.service.Stats().StagedBytes)/5, target.service.Backlog()
	if math.Abs(backlog.BytesPerSecond/rate-1) > 0.1 || backlog.LateShardCount > 0 {
		t.Errorf("the backlog is %+v, expected a rate of %.0f and no late copy", backlog, rate)
	}
}
