package router

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

// floodShards reads 1,000 bytes of each of 400 shards in turn at node 5, and returns the calls after the first 3 s.
func floodShards(f *fixture, readsPerMillisecond int) (calls []*call, maxBacklog time.Duration) {
	const shardCount, warmUpMs, durationMs = 400, 3000, 12_000
	f.settings.LinkMbitS = 7
	for index := range shardCount {
		f.addShard(strconv.Itoa(index)).resultBytes = 1000
		f.requireSuccess(f.submitRead(5, strconv.Itoa(index)))
	}
	for index := range durationMs * readsPerMillisecond {
		calls = append(calls, f.submitRead(5, strconv.Itoa(index%shardCount)))
		f.world.RunFor(time.Millisecond / time.Duration(readsPerMillisecond))
		for _, region := range []string{"b", "c", "d"} {
			maxBacklog = max(maxBacklog, f.world.LinkBacklog("a", region), f.world.LinkBacklog(region, "e"))
		}
	}
	return calls[warmUpMs*readsPerMillisecond:], maxBacklog
}

func TestExcessReadsAreRelayedThroughOtherRegions(t *testing.T) {
	f := newFixture(t, 7)
	// 2,000 reads a second need 16 Mbit/s.
	calls, maxBacklog := floodShards(f, 2)
	f.requireSuccess(calls...)
	if maxBacklog > 300*time.Millisecond {
		t.Fatalf("the longest backlog of a relay's link is %v, expected at most 300 ms", maxBacklog)
	}
}

func TestRelayedReadsEndNoNodeLeaseOnASlowLink(t *testing.T) {
	f := newFixture(t, 7)
	f.world.SetLinkRate("a", "c", 2)
	calls, maxBacklog := floodShards(f, 6)
	f.waitForCalls(calls...)
	servedCount := len(slices.DeleteFunc(calls, func(read *call) bool { return read.Err != nil }))
	t.Logf("%d reads were served, with a backlog of %v", servedCount, maxBacklog)
	if expiredCount := f.routers[1].config.Liveness.ExpiredNodeLeaseCount(); expiredCount > 0 || servedCount < 9*1500 {
		t.Fatalf("%d node leases expired, expected none, and at least 1,500 reads a second", expiredCount)
	}
}

func TestLargeReadsAreNotRelayedOverLinksOfUnknownCapacity(t *testing.T) {
	const shardCount = 40
	f := newFixture(t, 7)
	f.settings.LinkMbitS = 0
	for index := range shardCount {
		f.addShard(strconv.Itoa(index)).resultBytes = 200_000
		f.requireSuccess(f.submitRead(5, strconv.Itoa(index)))
	}
	f.world.SetLinkRate("a", "c", 0.5)
	var maxBacklog time.Duration
	for index := range 150 {
		f.submitRead(5, strconv.Itoa(index%shardCount))
		f.world.RunFor(100 * time.Millisecond)
		maxBacklog = max(maxBacklog, f.world.LinkBacklog("a", "c"))
	}
	if maxBacklog > 300*time.Millisecond {
		t.Fatalf("the longest backlog of the slow link is %v, expected at most 300 ms", maxBacklog)
	}
}

func TestReadsOfVaryingSizeAreNotRelayedOverLinksOfUnknownCapacity(t *testing.T) {
	const shardCount, largeInterval = 100, 47
	f := newFixture(t, 7)
	f.settings.LinkMbitS = 0
	var resultSizes []*int
	for index := range shardCount {
		resultSizes = append(resultSizes, &f.addShard(strconv.Itoa(index)).resultBytes)
		f.requireSuccess(f.submitRead(5, strconv.Itoa(index)))
	}
	f.world.SetLinkRate("a", "c", 0.5)
	var maxBacklog time.Duration
	for index := range 6000 {
		if *resultSizes[index%shardCount] = 1000; index%largeInterval == 0 {
			*resultSizes[index%shardCount] = 60_000
		}
		f.submitRead(5, strconv.Itoa(index%shardCount))
		f.world.RunFor(time.Millisecond)
		maxBacklog = max(maxBacklog, f.world.LinkBacklog("a", "c"))
	}
	if maxBacklog > 300*time.Millisecond {
		t.Fatalf("the longest backlog of the slow link is %v, expected at most 300 ms", maxBacklog)
	}
}
