package staging

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualtime"
)

// stageAll requests one shard of about 300 kB per element, and returns their ids in order of readiness.
func stageAll(c *testCluster, sources []*testNode, target *testNode, requests []Request) (readyIDs *[]shard.ID) {
	readyIDs = new([]shard.ID)
	target.service.OnReady(func(id shard.ID) { *readyIDs = append(*readyIDs, id) })
	for index, request := range requests {
		described := c.createShard(shard.ID(index+1), 100, 3000, sources...).buildRequest(request.Priority)
		described.Deadline, described.ExpectedReads = request.Deadline, request.ExpectedReads
		target.stage(described)
	}
	return readyIDs
}

func TestCopiesGoByPriorityAndDeadline(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	now := target.loop.Now()
	readyIDs := stageAll(c, sources[:1], target, []Request{
		{Priority: PriorityForecast, Deadline: now.Add(time.Hour), ExpectedReads: 1000},
		{Priority: PriorityForecast, Deadline: now.Add(time.Minute), ExpectedReads: 1},
		{Priority: PriorityDemand, ExpectedReads: 1},
		{Priority: PriorityDemand, ExpectedReads: 10},
		{Priority: PriorityRepair},
	})
	c.world.RunFor(5 * time.Second)
	if fmt.Sprint(*readyIDs) != "[5 4 3 2 1]" {
		t.Errorf("copies finished in the order %v", *readyIDs)
	}
}

func TestOverloadedWaveKeepsTheDensestCopiesOnTime(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	// The link carries about 30 of the 60 copies by their deadlines. The densest have the latest ones.
	var requests []Request
	for index := range 60 {
		deadline := target.loop.Now().Add(10*time.Second + time.Duration(index)*10*time.Millisecond)
		requests = append(requests, Request{Priority: PriorityForecast, Deadline: deadline, ExpectedReads: float64(index + 1)})
	}
	readyIDs := stageAll(c, sources[:1], target, requests)
	c.world.RunFor(time.Second)
	backlog := target.service.Backlog()
	if progress, _ := target.service.Progress(1); !progress.IsLate {
		t.Errorf("the sparsest copy has progress %+v", progress)
	}
	c.world.RunFor(9600 * time.Millisecond)
	lateCount := len(requests) - len(*readyIDs)
	if max(backlog.LateShardCount-lateCount, lateCount-backlog.LateShardCount) > 2 || slices.Min(*readyIDs) < 28 {
		t.Errorf("backlog was %+v, and copies %v were on time", backlog, *readyIDs)
	}
}

func TestWaveUsesEveryLink(t *testing.T) {
	measureWave := func(sourceCount int) time.Duration {
		c, sources, target := startSlowCluster(t, Config{})
		readyIDs := stageAll(c, sources[:sourceCount], target, slices.Repeat([]Request{{Priority: PriorityForecast}}, 60))
		return c.waitUntil(time.Minute, "finished wave", func() bool { return len(*readyIDs) == 60 })
	}
	single, triple := measureWave(1), measureWave(3)
	t.Logf("18 MB took %v on one link of 1 MB/s, and %v on three", single, triple)
	if triple > 7500*time.Millisecond || 2*triple > single {
		t.Error("three links must take at most 7.5s, and under half the time of one")
	}
}

func TestRegionRepairTakesHalfOfAContendedLink(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	readyIDs := stageAll(c, sources[:1], target, slices.Repeat([]Request{{Priority: PriorityRegionRepair}, {Priority: PriorityForecast}}, 20))
	c.waitUntil(time.Minute, "half of the copies", func() bool { return len(*readyIDs) == 20 })
	if repairCount := len(slices.DeleteFunc(*readyIDs, func(id shard.ID) bool { return id%2 == 0 })); repairCount < 9 || repairCount > 11 {
		t.Errorf("%d of the first 20 copies were region repairs", repairCount)
	}
}

func TestHotShardBecomesReadyAndCatchesUp(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	s := c.createShard(1, 4000, 10_000, sources...)
	var write func()
	write = func() {
		s.appendEntry(fmt.Sprintf("key%06d", c.world.Rand().IntN(4000)), c.generateValue(10_000))
		s.applyAll(sources...)
		c.world.After(50*time.Millisecond, write)
	}
	write()
	target.stage(s.buildRequest(PriorityForecast))
	target.waitUntilReady(s)
	if elapsed := target.catchUp(s); elapsed > 425*time.Millisecond {
		t.Errorf("the final pass took %v under writes of a fifth of the link", elapsed)
	}
}

func TestFastLinkUsesLargeFragments(t *testing.T) {
	c := newTestCluster(t, clusterOptions{world: virtualtime.Config{LinkMbitS: 10_000}})
	s, target := c.createShard(1, 10_000, 10_000, c.nodes[0]), c.nodes[3]
	fragmentCount := 0
	c.world.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == kindFragment {
			fragmentCount++
		}
		return true
	})
	target.stage(s.buildRequest(PriorityForecast))
	if elapsed := target.waitUntilReady(s); elapsed > 700*time.Millisecond || fragmentCount > 600 {
		t.Errorf("100 MB took %v and %d fragments, expected about 32 MB per round trip of 100 ms", elapsed, fragmentCount)
	}
}

func TestRepeatedRequestReordersRepair(t *testing.T) {
	c, sources, target := startSlowCluster(t, Config{})
	readyIDs := stageAll(c, sources[:1], target, slices.Repeat([]Request{{Priority: PriorityRepair}}, 5))
	request := target.service.transfers[4].request.Request
	request.ExpectedReads = 100
	target.stage(request)
	c.world.RunFor(5 * time.Second)
	if len(*readyIDs) != 5 || (*readyIDs)[0] != 4 {
		t.Errorf("copies finished in the order %v, expected the busiest first", *readyIDs)
	}
}

func TestRepairBacklogUsesDistantLinks(t *testing.T) {
	c := newTestCluster(t, clusterOptions{world: virtualtime.Config{LinkMbitS: 8, RoundTrip: func(from, to string) time.Duration {
		if from == "a" || to == "a" {
			return 20 * time.Millisecond
		}
		return 500 * time.Millisecond
	}}})
	readyIDs := stageAll(c, c.nodes[:3], c.nodes[3], slices.Repeat([]Request{{Priority: PriorityRepair}}, 90))
	if elapsed := c.waitUntil(time.Minute, "finished repair", func() bool { return len(*readyIDs) == 90 }); elapsed > 12*time.Second {
		t.Errorf("27 MB took %v on three links of 1 MB/s", elapsed)
	}
}

// A source sends whole fragments, so it can pass the expected length of a stream before the last credit is granted.
func TestStreamContinuesWhenAFragmentPassesItsExpectedLength(t *testing.T) {
	c := newTestCluster(t, clusterOptions{regions: []string{"a", "b"}, nodesPerRegion: 2, world: virtualtime.Config{LinkMbitS: 0.4}})
	target, s := c.nodes[3], c.createShard(1, 10, 1000, c.nodes[0])
	request := s.buildRequest(PriorityForecast)
	// The first credit is 4 KiB, for which the source sends 4,800 bytes. An urgent copy delays the second credit.
	request.SizeBytes = 4500
	target.stage(request)
	c.world.RunFor(5 * time.Millisecond)
	target.stage(c.createShard(2, 20, 1000, c.nodes[1]).buildRequest(PriorityDemand))
	if elapsed := target.waitUntilReady(s); elapsed > 2*time.Second {
		t.Errorf("30 kB took %v at 40 kB/s, expected at most 2s", elapsed)
	}
}

// The first 24 copies are on one source, and the other 24 on another behind the same link.
func TestOnlySimilarCopiesShareALink(t *testing.T) {
	for name, test := range map[string]struct {
		priority                      Priority
		firstDeadline, secondDeadline time.Duration
		secondReads                   float64
		isShared                      bool
	}{
		"similar demand":          {priority: PriorityDemand, secondReads: 0.9, isShared: true},
		"sparser demand":          {priority: PriorityDemand, secondReads: 0.3},
		"distant deadlines":       {PriorityForecast, time.Hour, 2 * time.Hour, 0.1, true},
		"close deadline":          {PriorityForecast, 8500 * time.Millisecond, time.Hour, 1, false},
		"late before on time":     {PriorityForecast, 0, time.Hour, 1, false},
		"late with similar reads": {PriorityForecast, 0, 0, 0.9, true},
		"late with fewer reads":   {PriorityForecast, 0, 0, 0.3, false},
	} {
		c := newTestCluster(t, clusterOptions{nodesPerRegion: 2, regions: []string{"a", "b"}, world: virtualtime.Config{LinkMbitS: 8}})
		target, readyCount, secondCount := c.nodes[2], 0, 0
		target.service.OnReady(func(id shard.ID) { readyCount, secondCount = readyCount+1, secondCount+int(id-1)/24 })
		for index := range 48 {
			request := c.createShard(shard.ID(index+1), 100, 3000, c.nodes[index/24]).buildRequest(test.priority)
			request.Deadline, request.ExpectedReads = target.loop.Now().Add(test.firstDeadline), 1
			if index >= 24 {
				request.Deadline, request.ExpectedReads = target.loop.Now().Add(test.secondDeadline), test.secondReads
			}
			target.stage(request)
		}
		c.waitUntil(time.Minute, "12 ready copies", func() bool { return readyCount >= 12 })
		if test.isShared && secondCount < 5 || !test.isShared && secondCount > 0 {
			t.Errorf("%s: %d of the first 12 copies came from the second source, expected a shared link: %v", name, secondCount, test.isShared)
		}
	}
}
