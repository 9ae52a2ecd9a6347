package protocol

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// linkLoad is a cluster whose shards have their leaders in tokyo, and clients in frankfurt.
type linkLoad struct {
	*virtualcluster.Cluster
	t             *testing.T
	home, visitor *node
	random        *rand.ChaCha8
	// These count the finished writes of startWrites.
	writeCount, failedCount int
}

func startLinkLoad(t *testing.T) *linkLoad {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seedOffset})
	admitAllCaches(c.Nodes)
	return &linkLoad{Cluster: c, t: t, home: c.Node("tokyo"), visitor: c.Node("frankfurt"), random: rand.NewChaCha8([32]byte{})}
}

// generateValue returns an incompressible value.
func (l *linkLoad) generateValue(byteCount int) string {
	value := make([]byte, byteCount)
	_, _ = l.random.Read(value) // It never fails.
	return string(value)
}

// createVisitedShards returns the names of shardCount new shards, each of which has keyCount values of 1,000 bytes.
func (l *linkLoad) createVisitedShards(shardCount, keyCount int) (names []string) {
	for index := range shardCount {
		name, words := fmt.Sprint("visited", index), []string{"MSET"}
		for key := range keyCount {
			if words = append(words, fmt.Sprintf("{%s}%d", name, key), l.generateValue(1000)); (key+1)%1000 == 0 || key == keyCount-1 {
				l.MustRun(l.home, words...)
				words = words[:1]
			}
		}
		names = append(names, name)
	}
	return names
}

// createReplicatedShards returns the names of four new shards with a reader in frankfurt.
func (l *linkLoad) createReplicatedShards() (names []string) {
	for index := range 4 {
		names = append(names, fmt.Sprint("live", index))
		id := l.CreateShard(l.home, names[index])
		l.Change(id, func(leader *node, _ *shard.Config) error { return leader.Host.AddLearner(id, l.visitor.Self) })
		l.SetReaders(id, l.visitor)
	}
	return names
}

// capLinks limits the links between tokyo and frankfurt, and states that capacity in the settings.
func (l *linkLoad) capLinks(mbitS float64) {
	l.SetLinkRate("tokyo", "frankfurt", mbitS)
	l.SetLinkRate("frankfurt", "tokyo", mbitS)
	l.home.Membership.UpdateSettings(fmt.Appendf(nil, `{"link_mbit_s": %v}`, mbitS), func(_ topology.Settings, err error) {
		if err != nil {
			l.t.Fatal(err)
		}
	})
	l.RunFor(3 * time.Second)
}

func (l *linkLoad) submitWrite(name string, valueBytes int) {
	l.home.Executor.Submit(l.NewRequest(l.home, "SET", "{"+name+"}draft", l.generateValue(valueBytes)), func(response kv.Response) {
		if l.writeCount++; response.Err != nil {
			l.failedCount++
		}
	})
}

// startWrites writes mbitS to the shards in turn, until the test ends.
func (l *linkLoad) startWrites(names []string, mbitS float64) {
	const interval = 10 * time.Millisecond
	var repeat func(index int)
	repeat = func(index int) {
		l.submitWrite(names[index%len(names)], int(mbitS*1e6/8*interval.Seconds()))
		l.After(interval, func() { repeat(index + 1) })
	}
	repeat(0)
	l.RunFor(3 * time.Second)
}

func (l *linkLoad) readKey(name string, key int) {
	l.visitor.Executor.Submit(l.NewRequest(l.visitor, "GET", fmt.Sprintf("{%s}%d", name, key)), func(kv.Response) {})
}

// measureLoad calls step every interval for duration, and fails the test if a write fails or frankfurt gets less bulk
// traffic than minBulkMbitS or more than maxBulkMbitS. It returns the longest backlog of that link.
func (l *linkLoad) measureLoad(duration, interval time.Duration, minBulkMbitS, maxBulkMbitS float64, step func(index int)) (maxBacklog time.Duration) {
	l.t.Helper()
	l.writeCount, l.failedCount = 0, 0
	_, startBytes := l.visitor.Traffic("tokyo", peer.ClassBulk)
	for index := range int(duration / interval) {
		step(index)
		l.RunFor(interval)
		maxBacklog = max(maxBacklog, l.LinkBacklog("tokyo", "frankfurt"))
	}
	_, endBytes := l.visitor.Traffic("tokyo", peer.ClassBulk)
	bulkMbitS := float64(endBytes-startBytes) * 8e-6 / duration.Seconds()
	l.t.Logf("%d of %d writes failed, bulk traffic took %.1f Mbit/s, and the link's backlog reached %v", l.failedCount, l.writeCount, bulkMbitS, maxBacklog)
	if l.failedCount > 0 || l.writeCount == 0 || bulkMbitS < minBulkMbitS || bulkMbitS > maxBulkMbitS {
		l.t.Errorf("expected no failed write, and %v to %v Mbit/s", minBulkMbitS, maxBulkMbitS)
	}
	return maxBacklog
}

// The voters are at most 100 ms from tokyo, and each commit waits 250 ms for the caches.
func TestWriteWindowCoversTheRoundTripToACache(t *testing.T) {
	l := startLinkLoad(t)
	names := l.createVisitedShards(4, 1)
	l.capLinks(20)
	l.startWrites(names, 11.5)
	readKeys := func(index int) { l.readKey(names[index%len(names)], 0) }
	l.measureLoad(3*time.Second, 50*time.Millisecond, 0, 1, readKeys)
	for index := range 100 {
		l.submitWrite(names[index%len(names)], 11_000)
	}
	l.RunFor(3 * time.Second)
	l.measureLoad(10*time.Second, 50*time.Millisecond, 0, 1, readKeys)
	if stats := l.visitor.Host.Caches.CacheStats(); stats.OpenCount != len(names) {
		t.Errorf("the counters are %+v, expected %d caches", stats, len(names))
	}
}

func TestPrefillLeavesABusyLinkToLiveWrites(t *testing.T) {
	const keyCount = 5000 // These shards are too large for a push.
	l := startLinkLoad(t)
	visited, live := l.createVisitedShards(8, keyCount), l.createReplicatedShards()
	l.capLinks(20)
	l.startWrites(live, 17.5)
	readKeys := func(index int) { l.readKey(visited[index%len(visited)], l.Rand().IntN(keyCount)) }
	if backlog := l.measureLoad(10*time.Second, 20*time.Millisecond, 0.5, 2.5, readKeys); backlog > 150*time.Millisecond {
		t.Errorf("the link's backlog reached %v, expected at most 150ms", backlog)
	}
}

func TestPushesUseTheBudgetOfTheirDirection(t *testing.T) {
	const keyCount, readsPerShard = 400, 8
	l := startLinkLoad(t)
	visited, live := l.createVisitedShards(60, keyCount), l.createReplicatedShards()
	l.capLinks(20)
	l.startWrites(live, 12)
	l.measureLoad(10*time.Second, 10*time.Second/time.Duration(readsPerShard*len(visited)), 3, 7.5, func(index int) {
		l.readKey(visited[index/readsPerShard], l.Rand().IntN(keyCount))
	})
}

// readLargeDocuments returns how many of 1,500 reads fail on links of 20 Mbit/s. Each reply has 4 bytes, and its fill 50,000.
func (l *linkLoad) readLargeDocuments(configuredMbitS float64) (failedCount int, maxBacklog time.Duration) {
	const keyCount = 600
	for key := range keyCount {
		l.MustRun(l.home, "SET", fmt.Sprint("{documents}", key), l.generateValue(50_000))
	}
	l.capLinks(configuredMbitS)
	l.SetLinkRate("tokyo", "frankfurt", 20)
	for range 1500 {
		l.visitor.Executor.Submit(l.NewRequest(l.visitor, "EXISTS", fmt.Sprint("{documents}", l.Rand().IntN(keyCount))), func(response kv.Response) {
			if response.Err != nil {
				failedCount++
			}
		})
		l.RunFor(3 * time.Millisecond)
		maxBacklog = max(maxBacklog, l.LinkBacklog("tokyo", "frankfurt"))
	}
	l.RunFor(virtualcluster.RequestTimeout)
	return failedCount, maxBacklog
}

func TestFillsLeaveTheLinkToForwardedReads(t *testing.T) {
	for _, configuredMbitS := range []float64{20, 0} {
		t.Run(fmt.Sprint("link_mbit_s ", configuredMbitS), func(t *testing.T) {
			l := startLinkLoad(t)
			failedCount, maxBacklog := l.readLargeDocuments(configuredMbitS)
			if maxBacklog > time.Second {
				t.Errorf("the link's backlog reached %v, expected at most 1s", maxBacklog)
			}
			if stats := l.visitor.Host.Caches.CacheStats(); failedCount > 0 || stats.HitCount == 0 {
				t.Errorf("%d reads failed, and the counters are %+v, expected no failure and some hits", failedCount, stats)
			}
		})
	}
}

// The link carries half of the writes' effects, and frankfurt has no replica.
func TestCacheBehindASlowLinkFailsNoWrite(t *testing.T) {
	l := startLinkLoad(t)
	names := l.createVisitedShards(4, 1)
	l.capLinks(50)
	l.startWrites(names, 10)
	l.SetLinkRate("tokyo", "frankfurt", 5)
	for index := range 300 {
		if index == 100 {
			l.writeCount, l.failedCount = 0, 0
		}
		l.visitor.Executor.Submit(l.NewRequest(l.visitor, "STRLEN", "{"+names[index%len(names)]+"}draft"), func(kv.Response) {})
		l.RunFor(100 * time.Millisecond)
	}
	if count := l.visitor.Host.Caches.CacheStats().SubscriptionCount; l.failedCount > 0 || count == 0 {
		t.Errorf("%d of %d writes failed from 10 s after the fault, with %d subscriptions, expected no failure and some subscriptions", l.failedCount, l.writeCount, count)
	}
}

// The link carries half of the writes. It would be enough for the region's own requests.
func TestLearnerBehindASlowLinkLeavesItToOtherRequests(t *testing.T) {
	l := startLinkLoad(t)
	live := l.createReplicatedShards()
	l.capLinks(50)
	l.startWrites(live, 10)
	l.SetLinkRate("tokyo", "frankfurt", 5)
	l.RunFor(12 * time.Second)
	failedCount := 0
	backlog := l.measureLoad(10*time.Second, 100*time.Millisecond, 0, 5, func(index int) {
		l.readKey(live[index%len(live)], 0) // It asks for a cache.
		l.visitor.Executor.Submit(l.NewRequest(l.visitor, "INCR", "{"+live[index%len(live)]+"}count"), func(response kv.Response) {
			if response.Err != nil {
				failedCount++
			}
		})
	})
	if failedCount > 0 || backlog > 500*time.Millisecond {
		t.Errorf("%d of frankfurt's writes failed, and the link's backlog reached %v, expected none and at most 500ms", failedCount, backlog)
	}
	l.SetLinkRate("tokyo", "frankfurt", 200)
	l.waitForLeases(live)
}

func TestReadersOfBusyShardsGetTheirLeasesBackAfterACut(t *testing.T) {
	l := startLinkLoad(t)
	l.home.Host.Caches.SetCachePolicy(nil)
	live := l.createReplicatedShards()
	l.startWrites(live, 10)
	l.SetBlocked(l.home.ID(), l.visitor.ID(), true)
	l.RunFor(5 * time.Second)
	l.UnblockAll()
	l.waitForLeases(live)
}

func (l *linkLoad) waitForLeases(names []string) {
	l.t.Helper()
	l.WaitUntil("all learners have their leases again", 30*time.Second, func() bool {
		return !slices.ContainsFunc(names, func(name string) bool {
			id, _ := l.visitor.Host.FindShard(name)
			status, _ := l.visitor.Host.Status(id)
			return !status.HasLease
		})
	})
}
