package staging

import (
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualtime"
)

// The near copies have 50 MB and a target of 5s.
func TestDistantCopiesDoNotRaiseTheRateOfAThrottledWave(t *testing.T) {
	const copyCount, maxRate = 10, 13e6
	for name, nearSourceIndex := range map[string]int{"same link": 0, "other link": 4} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, clusterOptions{world: virtualtime.Config{LinkMbitS: 1000}, nodesPerRegion: 4})
			c.settings.ScenarioClock.DaySeconds = 480
			target := c.nodes[12]
			var last *testShard
			for index := range 2 * copyCount {
				source, notice := c.nodes[nearSourceIndex], 20*time.Second
				if index < copyCount {
					source, notice = c.nodes[1+index%3], 200*time.Second
				}
				last = c.createShard(shard.ID(index+1), 500, 10_000, source)
				request := last.buildRequest(PriorityForecast)
				request.Deadline = target.loop.Now().Add(notice)
				target.stage(request)
			}
			for second := 1; !target.isReady(last); second++ {
				previousBytes := target.service.Stats().StagedBytes
				c.world.RunFor(time.Second)
				if rate := target.service.Stats().StagedBytes - previousBytes; rate > maxRate || second > 7 {
					t.Fatalf("the rate is %d in second %d, expected at most %v and an end within 7s", rate, second, maxRate)
				}
			}
		})
	}
}
