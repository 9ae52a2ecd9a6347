package prefill

import (
	"math"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/shard"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualtime"
)

// startChatCache starts a cache of a chat shard whose newest pages have about 0.7 MB, as after readCount reads.
func (c *testCluster) startChatCache(id uint64, sizeBytes, readCount int) *testCache {
	source, _ := loadShard(c.t, memstore.New(), id, loadChat, sizeBytes)
	cache := c.startCache(source)
	for range readCount {
		cache.transfer.ObserveRead()
	}
	return cache
}

// hasNewestPages reports whether c has the newest page of every channel.
func (c *testCache) hasNewestPages() bool {
	reader := c.NewUnobservedReader()
	defer reader.Release()
	for channel := 0; channel < 20 && !reader.IsMiss(); channel++ {
		command.Machine{}.Read(reader, testTimestampMs, encodeCommand("xrevrange", formatKey("channel", channel), "+", "-", "count", 30), nil)
	}
	return !reader.IsMiss()
}

func (c *testCluster) waitUntil(description string, timeout time.Duration, condition func() bool) {
	c.t.Helper()
	if !c.RunUntil(timeout, condition) {
		c.t.Fatalf("no %s within %v, after %+v", description, timeout, c.service.Statistics())
	}
}

func TestPrefillLowersTheMissesOfEveryWorkload(t *testing.T) {
	for name, load := range workloads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, runAction := loadShard(t, memstore.New(), 1, load, 5e6)
			source.runHomeActions(runAction, 1000)
			var missShares [2]float64
			for index, isStopped := range []bool{true, false} {
				cache := newTestCluster(t, 100, command.Machine{}).startCache(source)
				if isStopped {
					cache.transfer.Pause()
				}
				cache.measureMissShare(runAction, 10, 5*time.Second)
				missShares[index] = cache.measureMissShare(runAction, 10, 20*time.Second)
			}
			if missShares[1] > missShares[0]/3 {
				t.Errorf("a share of %.3f of the reads missed, expected at most a third of the %.3f without a prefill", missShares[1], missShares[0])
			}
		})
	}
}

func TestShortVisitCostsOnlyItsWorkingSetAndThenNothing(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 100, command.Machine{})
	c.waitUntil("newest pages", time.Second, c.startChatCache(1, 30e6, 30).hasNewestPages)
	c.RunFor(5 * time.Second)
	statistics := c.service.Statistics()
	if statistics.ReceivedBytes > 2e6 || c.scannedBytes > 3e6 {
		t.Errorf("the prefill has %+v and scanned %d bytes, expected at most 2 MB and 3 MB", statistics, c.scannedBytes)
	}
	c.RunFor(time.Minute)
	if c.service.Statistics() != statistics {
		t.Errorf("an idle cache went from %+v to %+v", statistics, c.service.Statistics())
	}
}

func TestPrefillPrecedesCopiesAndKeepsTheQueueShort(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 10, command.Machine{})
	link, copiedBytes, maxBacklog := c.budget.Link("b"), 0, time.Duration(0)
	var reserveForCopy func()
	reserveForCopy = func() {
		grantedBytes, _ := link.Reserve(1<<20, bandwidth.UrgencyRepair)
		link.Complete(grantedBytes)
		copiedBytes, maxBacklog = copiedBytes+grantedBytes, max(maxBacklog, c.LinkBacklog("b", "a"))
		c.After(time.Millisecond, reserveForCopy)
	}
	reserveForCopy()
	c.RunFor(time.Second)
	busy, quiet := c.startChatCache(1, 10e6, 10_000), c.startChatCache(2, 2e6, 50)
	start := c.Now()
	copiedBytes = 0
	// The older pages of the busy shard would take over 5 s.
	c.waitUntil("newest pages of both shards", 4*time.Second, func() bool { return busy.hasNewestPages() && quiet.hasNewestPages() })
	budgetBytes, prefilledBytes := link.Rate()*(c.Now()-start).Seconds(), float64(c.service.Statistics().ReceivedBytes)
	if copiedShare := float64(copiedBytes) / budgetBytes; copiedShare < 0.05 || copiedShare > 0.35 || float64(copiedBytes)+prefilledBytes > budgetBytes {
		t.Errorf("of a budget of %.0f bytes, the prefill took %.0f and a copy %d: expected 5%% to 35%% for the copy", budgetBytes, prefilledBytes, copiedBytes)
	}
	if maxBacklog > 25*time.Millisecond {
		t.Errorf("the link's queue reached %v, expected at most 25 ms", maxBacklog)
	}
}

func TestPrefillSurvivesFaults(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testCluster){
		"silent source": func(c *testCluster) { c.Isolate(2) },
		"lossy link": func(c *testCluster) {
			c.SetMessageFaults(virtualtime.MessageFaults{LossRate: 0.03, DuplicateRate: 0.1, ReorderRate: 0.1, ReorderDelay: 100 * time.Millisecond})
		},
	} {
		c := newTestCluster(t, 100, command.Machine{})
		injectFault(c)
		c.waitUntil("newest pages with a "+name, 15*time.Second, c.startChatCache(1, 2e6, 100).hasNewestPages)
	}
}

func TestPausedTransferSendsNothingUntilItResumes(t *testing.T) {
	c := newTestCluster(t, 100, command.Machine{})
	cache := c.startChatCache(1, 1e6, 100)
	c.RunFor(testRoundTrip / 2)
	cache.transfer.Pause()
	requestCount := c.service.Statistics().RequestCount
	cache.runRead("xlen", formatKey("channel", 0))
	c.RunFor(time.Minute)
	if c.service.Statistics().RequestCount != requestCount {
		t.Errorf("a paused transfer has %+v, expected %d requests", c.service.Statistics(), requestCount)
	}
	cache.transfer.Resume()
	c.waitUntil("newest pages", time.Second, cache.hasNewestPages)
}

func TestPrefillEndsBeforeItEvicts(t *testing.T) {
	c := newTestCluster(t, 100, command.Machine{})
	c.pool.SetLimit(16 << 20)
	cache := c.startChatCache(1, 30e6, maxReadCount)
	c.RunFor(time.Minute)
	if !cache.hasNewestPages() || c.pool.Statistics().EvictedBytes > 0 || cache.SizeBytes() < 8<<20 {
		t.Errorf("the pool has %+v, expected over 8 MiB with the newest pages and no eviction", c.pool.Statistics())
	}
}

func TestRecentReadsKeepsABoundedSampleOfTheNewest(t *testing.T) {
	var reads RecentReads
	reads.SetShardBytes(2 * burstSampleCount * smallShardBytesPerSample)
	for number := range kv.KeyPrefix(100_000) {
		reads.RecordRead(mono.Time(number)*mono.Time(10*time.Microsecond), number, number)
	}
	var samples []kv.KeyPrefix
	for limit := uint64(math.MaxUint64); limit != 0; {
		limit = reads.scanBelow(limit, func(prefix kv.KeyPrefix) bool {
			samples = append(samples, prefix)
			return len(samples)%10 != 0
		})
	}
	// The last bursts start at 960 ms and 896 ms.
	if len(samples) != 2*burstSampleCount || samples[0] != 96_063 || samples[len(samples)-1] != 89_600 {
		t.Errorf("the samples are %d, expected 96063 down to 96000, and 89663 down to 89600", samples)
	}
}

func FuzzSourceToleratesAnyPart(f *testing.F) {
	var shards []*testShard
	for _, load := range []workload{loadChat, loadCollections} {
		source, _ := loadShard(f, memstore.New(), uint64(len(shards)+1), load, 1e6)
		shards = append(shards, source)
	}
	c := &testCluster{shards: map[uint64]*testShard{1: shards[0], 2: shards[1]}}
	for _, part := range append(listRootKeyLists(), command.Machine{}.ListRootParts()...) {
		f.Add(part.Spec, float32(math.NaN()), uint32(math.MaxUint32))
		f.Add(part.Spec[:len(part.Spec)-1], float32(-1), uint32(0))
	}
	f.Fuzz(func(t *testing.T, spec []byte, sizeBytes float32, limitBytes uint32) {
		for _, source := range shards {
			opened, _ := c.openSource(shard.ID(source.id), 1)
			reply := opened.buildReply(command.Machine{}, &Request{ShardId: source.id, Parts: []*Part{{Spec: spec, SizeBytes: sizeBytes}}, LimitBytes: limitBytes})
			if reply.DoneCount != 1 || reply.SizeVT() > 2*maxReplyBytes {
				t.Fatalf("the reply has %d bytes for %d parts, expected 1 part within the limit", reply.SizeVT(), reply.DoneCount)
			}
		}
	})
}

// BenchmarkManyCaches starts 2,000 caches at once on a link of 10 Gbit/s, as the substitute of a failed machine does.
func BenchmarkManyCaches(b *testing.B) {
	source, _ := loadShard(b, memstore.New(), 1, loadChat, 10e6)
	for b.Loop() {
		c := newTestCluster(b, 10_000, command.Machine{})
		c.pool.SetLimit(8 << 30)
		start, caches := c.Now(), make([]*testCache, 2000)
		for index := range caches {
			caches[index] = c.startCache(source)
		}
		for _, cache := range caches {
			for !cache.hasNewestPages() {
				c.RunFor(100 * time.Millisecond)
			}
		}
		b.ReportMetric((c.Now() - start).Seconds(), "virtual-s")
		b.ReportMetric(float64(c.service.Statistics().ReceivedBytes)/1e6, "MB")
	}
}
