package staging

import (
	"strconv"
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/testing/virtualtime"
)

// limitedEngine reports copyRateLimit.
type limitedEngine struct {
	storage.Engine
	copyRateLimit float64
}

func (e *limitedEngine) ComputeCopyRateLimit() float64 { return e.copyRateLimit }

// startLimitedCopies queues 90 MB from the first node, in shards of unknown size. It returns once the credit from
// before the limit is used up.
func startLimitedCopies(t *testing.T, copyRateLimit float64) (*testCluster, *testNode, *limitedEngine) {
	c := newTestCluster(t, clusterOptions{world: virtualtime.Config{LinkMbitS: 100}})
	target := c.nodes[3]
	engine := &limitedEngine{target.engine, copyRateLimit}
	target.service.config.Engine = engine
	for id := range shard.ID(300) {
		request := c.createShard(id+1, 100, 3000, c.nodes[0]).buildRequest(PriorityDemand)
		request.SizeBytes = 0
		target.stage(request)
	}
	c.world.RunFor(7 * time.Second)
	return c, target, engine
}

func TestCopiesAdvanceSteadilyAtTheEnginesRateLimit(t *testing.T) {
	const copyRateLimit = 1e6
	c, target, engine := startLimitedCopies(t, copyRateLimit)
	measureRate := func() float64 {
		startBytes := target.service.Stats().StagedBytes
		c.world.RunFor(2 * time.Second)
		return float64(target.service.Stats().StagedBytes-startBytes) / 2
	}
	for range 5 {
		if rate := measureRate(); rate < 0.7*copyRateLimit || rate > 1.2*copyRateLimit {
			t.Errorf("copies arrive at %.0f B/s, expected %.0f", rate, copyRateLimit)
		}
	}
	engine.copyRateLimit = 0
	if rate := measureRate(); rate < 4*copyRateLimit {
		t.Errorf("copies arrive at %.0f B/s after the limit has ended, expected at least %.0f", rate, 4*copyRateLimit)
	}
}

func TestRateLimitStarvesNoCopyOnAnotherLink(t *testing.T) {
	c, target, _ := startLimitedCopies(t, 1e6)
	for index, source := range c.nodes[1:3] {
		s := c.createShard(shard.ID(1000+index), 100, 3000, source)
		target.stage(s.buildRequest(PriorityDemand))
		if elapsed := target.waitUntilReady(s); elapsed > 2*time.Second {
			t.Errorf("a copy of 300 kB took %v, expected at most 2s", elapsed)
		}
	}
}

func TestRateLimitDelaysNoFinalPass(t *testing.T) {
	c, target, engine := startLimitedCopies(t, 1e6)
	s := c.createShard(1000, 100, 300, c.nodes[1])
	target.stage(s.buildRequest(PriorityDemand))
	target.waitUntilReady(s)
	engine.copyRateLimit = 1
	c.world.RunFor(time.Second)
	s.appendEntry("key", c.generateValue(100_000))
	s.applyAll(c.nodes[1])
	if elapsed := target.catchUp(s); elapsed > time.Second {
		t.Errorf("the final pass took %v, expected at most 1s", elapsed)
	}
}

func TestRateLimitReturnsTheSlackOfSmallCopies(t *testing.T) {
	const shardCount, copyRateLimit = 2000, 1e6
	c := newTestCluster(t, clusterOptions{world: virtualtime.Config{LinkMbitS: 100}})
	target, readyCount := c.nodes[3], 0
	target.service.config.Engine, target.service.scheduler.diskLimit.rate = &limitedEngine{target.engine, copyRateLimit}, copyRateLimit
	target.service.OnReady(func(shard.ID) { readyCount++ })
	for id := range shard.ID(shardCount) {
		target.stage(c.createShard(id+1, 3, 300, c.nodes[0]).buildRequest(PriorityDemand))
	}
	c.waitUntil(8*time.Second, "copies of 2 MB in all", func() bool { return readyCount == shardCount })
}

func TestRateLimitDelaysNoRepairOrVoterCatchUp(t *testing.T) {
	for _, name := range []string{"repair", "initialized voter", "uninitialized voter"} {
		t.Run(name, func(t *testing.T) {
			c, target, _ := startLimitedCopies(t, 1e6)
			source := c.nodes[1]
			s := c.createShard(1000, 1, 300, source)
			if name != "repair" {
				s = c.createShard(1001, 1, 300, source, target)
			}
			if name == "uninitialized voter" {
				target.retain(s)
			}
			for index := range 100 {
				s.appendEntry(strconv.Itoa(index), c.generateValue(100_000))
			}
			s.applyAll(source)
			waitForTransfer := target.catchUp
			if name == "repair" {
				target.stage(s.buildRequest(PriorityRepair))
				waitForTransfer = target.waitUntilReady
			}
			if elapsed := waitForTransfer(s); elapsed > 5*time.Second {
				t.Errorf("the transfer of 10 MB took %v, expected at most 5s", elapsed)
			}
		})
	}
}
