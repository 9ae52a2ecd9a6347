package protocol

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func admitAllCaches(nodes []*node) {
	for _, n := range nodes {
		n.Host.Caches.SetCachePolicy(func(shard.CacheRequest) bool { return true })
	}
}

// enableCaches admits all caches. It withholds their prefills, which would replace the records under test.
func (f *fixture) enableCaches() {
	admitAllCaches(f.Nodes)
	f.addFilter(&filter{isDropping: true, matchesPacket: func(packet *virtualtime.Packet) bool { return packet.Kind&^0xff == peer.KindBasePrefill }})
}

// startWithCache returns a fixture in which d answers reads of the stream from a cache.
func startWithCache(t *testing.T, options virtualcluster.Options) *fixture {
	t.Helper()
	f := startFixture(t, options)
	f.enableCaches()
	f.fillCache(f.d)
	return f
}

// fillCache reads at n until it answers the read of words locally, by default that of the stream. It returns that reply.
func (f *fixture) fillCache(n *node, words ...string) string {
	f.t.Helper()
	if len(words) == 0 {
		words = []string{"XREVRANGE", formatStreamKey(0), "+", "-", "COUNT", "1"}
	}
	for deadline := f.Now() + 2*recoveryTimeout; f.Now() < deadline; f.RunFor(10 * time.Millisecond) {
		if reply, isLocal := f.TryRead(n, words...); isLocal {
			f.RunFor(time.Second)
			return reply
		}
		_, _ = f.Run(n, words...) // A refusal is repeated.
	}
	f.t.Fatalf("outage: %s does not answer %q locally", n.Self.Name, words)
	return ""
}

// expectCachedReply requires that n answers the read of words at once.
func (f *fixture) expectCachedReply(n *node, expected string, words ...string) {
	f.t.Helper()
	reply, isLocal := f.TryRead(n, words...)
	f.require(isLocal, "needless work: %q is no hit at %s", words, n.Self.Name)
	f.require(reply == expected, "wrong hit: %q returned %q, expected %q", words, reply, expected)
}

// closeCache makes the leader a end the subscription of n, which keeps its records.
func (f *fixture) closeCache(n *node) {
	f.t.Helper()
	f.a.Host.Caches.CloseCache(f.id, n.ID())
	f.RunFor(time.Second)
	f.require(!f.hasLocalRead(n) && len(f.a.Host.Caches.ListCaches(f.id)) == 0, "the subscription of %s has not ended", n.Self.Name)
}

func TestCacheHasItsLeaseSoonAfterTheFirstForwardedRead(t *testing.T) {
	f := startFixture(t, longLinks)
	f.await(f.read(f.d))
	admitAllCaches(f.Nodes)
	f.read(f.d)
	// The follower's grant takes three one-way delays.
	f.RunFor(longLinks.RoundTrip*3/2 + 30*time.Millisecond)
	f.require(f.hasLocalRead(f.d), "the cache does not answer the forwarded read")
	f.RunFor(time.Second)
	caches := f.a.Host.Caches.ListCaches(f.id)
	f.require(len(caches) == 1 && caches[0].Node == f.d.ID() && caches[0].HasGrant, "the leader lists the caches %+v, expected that of d", caches)
}

func TestRefusedNodeGetsNoCache(t *testing.T) {
	f := startFixture(t, shortLinks)
	admitAllCaches(f.Nodes)
	var last shard.CacheRequest
	f.a.Host.Caches.SetCachePolicy(func(request shard.CacheRequest) bool {
		last = request
		return false
	})
	for range 50 {
		f.await(f.read(f.d))
	}
	f.require(!f.d.Host.HasCachedRecords(f.id), "the refused node has cached records")
	f.require(last.Region == f.d.Self.Region && last.ForwardedReadCount > 25, "the last request is %+v, expected one of d with most of its 50 reads", last)
}

func TestIdleCacheSendsNothingAndThenErasesItself(t *testing.T) {
	f := startFixture(t, shortLinks)
	admitAllCaches(f.Nodes)
	id := f.CreateShard(f.a, "idle")
	f.fillCache(f.d, "GET", "{idle}key")
	f.RunFor(5 * time.Second)
	messages := f.addFilter(&filter{selectsOtherShards: true})
	f.RunFor(45 * time.Second)
	f.require(len(messages.captured) == 0, "needless work: an idle subscription has sent %d messages", len(messages.captured))
	f.RunFor(time.Minute)
	f.require(len(f.a.Host.Caches.ListCaches(id)) == 0 && !f.d.Host.HasCachedRecords(id), "the idle cache still exists")
}

func TestCacheAnswersATailWithoutForwarding(t *testing.T) {
	f := startWithCache(t, longLinks)
	forwardedCount := f.d.Router.Stats().ForwardedReadCount
	for range 10 {
		f.propose(f.a)
		f.RunFor(200 * time.Millisecond)
		read := f.await(f.read(f.d))
		f.require(read.Return-read.Call < longLinks.RoundTrip, "a read behind a write took %v, expected less than a forwarded one", read.Return-read.Call)
	}
	f.require(f.d.Router.Stats().ForwardedReadCount == forwardedCount, "needless work: a read behind a write was forwarded")
	f.require(f.d.Host.Caches.CacheStats().WaitCount == 10, "the counters are %+v, expected 10 waits", f.d.Host.Caches.CacheStats())
}

func TestBlockingReadWaitsAtTheCacheAndSeesADeletedEntry(t *testing.T) {
	f := startWithCache(t, shortLinks)
	f.MustRun(f.a, "XADD", "{s0}channel", "1-1", "text", "first")
	f.d.Host.Caches.SetCacheLimit(0)
	f.d.Host.Caches.SetCacheLimit(1 << 20)
	request := f.NewRequest(f.d, "XREAD", "BLOCK", "0", "STREAMS", "{s0}channel", "1-1")
	request.BlockFor = time.Second
	var reply string
	f.d.Executor.Submit(request, func(response kv.Response) { reply = string(response.Result) })
	f.RunFor(300 * time.Millisecond)
	f.dropPackets(nil, f.d, kindAttemptReply)
	f.a.Executor.Submit(f.NewRequest(f.a, "XADD", "{s0}channel", "2-1", "text", "second"), func(kv.Response) {})
	f.a.Executor.Submit(f.NewRequest(f.a, "XDEL", "{s0}channel", "2-1"), func(kv.Response) {})
	f.RunFor(300 * time.Millisecond)
	f.require(strings.Contains(reply, "second"), "the blocking read returned %q, expected the deleted entry", reply)
}

func TestCacheKeepsItsLeaseWhileBothFollowersAreReplaced(t *testing.T) {
	f := startWithCache(t, shortLinks)
	var check func()
	isSwapping := true
	check = func() {
		if isSwapping {
			f.require(f.hasLocalRead(f.d), "outage: the cache has lost its lease")
			f.After(probeInterval, check)
		}
	}
	check()
	f.ReplaceVoter(f.id, f.b, f.e)
	f.ReplaceVoter(f.id, f.c, f.b)
	f.RunFor(time.Second)
	isSwapping = false
	f.drop(nil, f.d)
	f.commit(f.a)
}

// A message to a higher replica id than that of a learner would remove it.
func TestCacheBesideLearnerEndsWhenThatHasALease(t *testing.T) {
	f := startFixture(t, shortLinks)
	admitAllCaches(f.Nodes)
	f.addLearner(f.d)
	f.fillCache(f.d)
	f.commit(f.a)
	f.require(f.readStatus(f.d).Config != nil && !f.readStatus(f.d).HasLease, "the learner beside the cache is gone, or has a lease")
	f.SetReaders(f.id, f.d)
	f.RunFor(time.Second)
	f.require(len(f.a.Host.Caches.ListCaches(f.id)) == 0 && !f.d.Host.HasCachedRecords(f.id), "the cache outlasts the learner's first lease")
}

func TestLargeWriteEndsTheSubscriptionWithoutDelay(t *testing.T) {
	f := startWithCache(t, shortLinks)
	words := []string{"HSET", "{s0}hash"}
	for index := range 300 {
		words = append(words, formatShardName(index), strings.Repeat("v", 8<<10))
	}
	f.MustRun(f.a, words...)
	f.runWriter(f.a, time.Second, 200*time.Millisecond)
	f.require(len(f.a.Host.Caches.ListCaches(f.id)) == 0, "the leader has sent more effects than its limit")
	f.require(f.fillCache(f.d, "HLEN", "{s0}hash") == ":300\r\n", "wrong hit: the next subscription lacks the large write")
}

func TestNeighborsReadFromTheCacheOfTheSlotOwner(t *testing.T) {
	f := startRegionalFixture(t)
	admitAllCaches(f.Nodes)
	for range 12 {
		f.requireReadsWithin(time.Second, f.neighbors[:1])
	}
	f.requireReadsWithin(time.Second, f.neighbors)
	f.requireReadsWithin(5*time.Millisecond, f.neighbors)
	if caches := f.FindLeader(f.id).Host.Caches.ListCaches(f.id); len(caches) != 1 || caches[0].Node != f.owner.ID() {
		t.Errorf("the leader lists the caches %+v, expected only that of the slot's owner", caches)
	}
	f.owner.Pause()
	f.requireReadsWithin(2*time.Second, f.neighbors[:1])
}
