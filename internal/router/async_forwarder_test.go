package router

import (
	"testing"
	"time"

	"sunkv/internal/platform/flow"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualtime"
)

const asyncResultBytes = 100

// newAsyncFixture returns a fixture in which node 5 sends its next read of the shard s to node 1 without its loop.
func newAsyncFixture(t *testing.T, linkMbitS float64) (*fixture, *fakeGroup) {
	f, group := newWarmFixture(t, linkMbitS)
	f.settings.LinkMbitS, group.resultBytes = linkMbitS, asyncResultBytes
	f.world.RunFor(5 * time.Second)
	f.requireSuccess(f.submitRead(5, "s"))
	return f, group
}

func (f *fixture) submitAsyncRead() *call {
	f.t.Helper()
	read := f.submitRead(5, "s")
	if count := f.routers[5].forwarder.countAttempts(); count != 1 {
		f.t.Fatalf("%d asynchronous attempts are unanswered, expected 1", count)
	}
	return read
}

// submitReads submits one read of the shard s per millisecond.
func (f *fixture) submitReads(count int) (calls []*call) {
	for range count {
		calls = append(calls, f.submitRead(5, "s"))
		f.world.RunFor(time.Millisecond)
	}
	return calls
}

func (f *fixture) requireNothingPending() {
	f.t.Helper()
	if r := f.routers[5]; r.Stats().PendingCount != 0 || r.windows["a"].Used != 0 || len(r.attempts) != 0 {
		f.t.Fatalf("%d requests, %d bytes of the window and %d attempts are left, expected none", r.Stats().PendingCount, r.windows["a"].Used, len(r.attempts))
	}
}

func TestForwardedReadsBypassBothLoopsAndAreCountedOnce(t *testing.T) {
	const readCount = 2000
	f, _ := newAsyncFixture(t, 0)
	initial := f.routers[5].Stats()
	f.demand = nil
	f.requireSuccess(f.submitReads(readCount)...)
	f.requireNothingPending()
	stats, replyCount := f.routers[5].Stats(), f.routers[1].Stats().AsyncReplyCount
	if min(stats.AsyncForwardCount, replyCount) < readCount*0.99 {
		t.Errorf("%d of %d reads bypassed the sender's loop and %d the holder's, expected 99%%", stats.AsyncForwardCount, readCount, replyCount)
	}
	if forwardedCount := stats.ForwardedReadCount - initial.ForwardedReadCount; forwardedCount != readCount || len(f.demand) != readCount {
		t.Errorf("%d reads count as forwarded and %d as demand, expected %d", forwardedCount, len(f.demand), readCount)
	}
}

// countingCaches is a shard.CacheHost whose subscriptions are refused.
type countingCaches struct {
	shard.CacheHost
	readCount int
}

func (*countingCaches) HasCacheLease(string) bool { return false }

func (c *countingCaches) SubscribeCache(_ shard.CacheTarget, readCount uint32) bool {
	c.readCount += int(readCount)
	return false
}

func TestCacheLearnsOfABurstOfAsyncReads(t *testing.T) {
	f, _ := newAsyncFixture(t, 0)
	caches := new(countingCaches)
	f.routers[5].config.Caches = caches
	for count := 1; count <= 1000; count++ {
		if f.submitReads(1); caches.readCount > count || 3*caches.readCount < count-minAsyncRouteReadCount {
			t.Fatalf("the cache knows of %d of %d reads, expected at least a third", caches.readCount, count)
		}
	}
}

func TestRefusedAsyncAttemptIsRepeated(t *testing.T) {
	f, group := newAsyncFixture(t, 0)
	f.electLeader(group, 2)
	read := f.submitAsyncRead()
	if f.requireSuccess(read); len(read.Result) != asyncResultBytes || read.latency > 8*regionSpacing {
		t.Fatalf("the read returned %d bytes after %v, expected a result of the new leader after two round trips", len(read.Result), read.latency)
	}
	f.requireNothingPending()
}

func TestLostAsyncAttemptIsRepeatedAfterItsTimeout(t *testing.T) {
	f, _ := newAsyncFixture(t, 0)
	f.world.SetFilter(func(packet *virtualtime.Packet) bool { return packet.Kind != kindAttempt })
	read := f.submitAsyncRead()
	f.world.SetFilter(nil)
	if f.requireSuccess(read); read.latency < attemptTimeout+8*regionSpacing {
		t.Fatalf("the read took %v, expected a timeout and a second round trip", read.latency)
	}
	f.requireNothingPending()
}

func TestAsyncAttemptAtSilentNodeIsAbandonedBeforeItsTimeout(t *testing.T) {
	f, group := newAsyncFixture(t, 0)
	f.nodes[1].Crash()
	f.electLeader(group, 2)
	f.world.RunFor(2 * regionSpacing)
	read := f.submitAsyncRead()
	f.world.RunUntil(clientDeadline, func() bool { return f.routers[5].config.Liveness.SilentFor(1) > 0 })
	if f.world.RunFor(20 * time.Millisecond); f.routers[5].forwarder.countAttempts() != 0 {
		t.Fatal("the loop has not adopted the attempt at the silent node")
	}
	f.requireSuccess(read)
}

func TestReplyOfAnotherNodeEndsNoAsyncAttempt(t *testing.T) {
	f, _ := newAsyncFixture(t, 0)
	read := f.submitAsyncRead()
	f.nodes[4].Send(5, peer.ClassRead, kindReply, peer.Marshal(&Reply{Id: f.routers[5].forwarder.firstID, Result: []byte("stale")}))
	if f.requireSuccess(read); len(read.Result) != asyncResultBytes {
		t.Fatalf("stale result %q", read.Result)
	}
}

func TestReplyToEarlierBootEndsNoAsyncAttempt(t *testing.T) {
	f, _ := newAsyncFixture(t, 0)
	earlierID := f.routers[5].forwarder.firstID
	f.routers[5] = New(f.routers[5].config)
	f.routers[5].SetCatalog(&fakeServices{fixture: f, node: f.nodes[5]})
	f.requireSuccess(f.submitRead(5, "s"))
	f.world.RunFor(time.Second)
	f.requireSuccess(f.submitRead(5, "s"))
	read := f.submitAsyncRead()
	f.nodes[1].Send(5, peer.ClassRead, kindReply, peer.Marshal(&Reply{Id: earlierID, Result: []byte("stale")}))
	if f.requireSuccess(read); len(read.Result) != asyncResultBytes {
		t.Fatalf("stale result %q", read.Result)
	}
}

func TestAsyncAttemptsKeepToTheWindow(t *testing.T) {
	f, group := newAsyncFixture(t, 7)
	group.resultBytes = 2000
	window := f.routers[5].windows["a"]
	for range 400 {
		if f.submitReads(1); window.Used > window.MaxLimit+2*group.resultBytes {
			t.Fatalf("%d bytes are in flight, and the window has at most %d", window.Used, window.MaxLimit)
		}
	}
}

func TestAsyncAttemptPassesNoWaitingRead(t *testing.T) {
	window := &readWindow{Window: flow.NewWindow(readLaw, minWindowBytes), busy: readQueue{attempts: []*attempt{{}}}}
	if !window.tryEnter(minWindowBytes) || window.mayTakeWaiting() {
		t.Fatal("the first read has not filled the window")
	}
	if needsDrain := window.addUsedBytes(-minWindowBytes); !needsDrain || window.tryEnter(1) {
		t.Fatal("a new read has passed the waiting one, or nothing sends that")
	}
}

func TestLargeReplyCorrectsTheEstimateOfAsyncAttempts(t *testing.T) {
	f, group := newAsyncFixture(t, 0)
	group.resultBytes = 100 << 10
	f.requireSuccess(f.submitAsyncRead())
	if replyBytes := f.routers[5].shards["s"].replyBytes; replyBytes < group.resultBytes/10 {
		t.Fatalf("the estimate is %d bytes after a result of %d", replyBytes, group.resultBytes)
	}
	f.requireNothingPending()
}
