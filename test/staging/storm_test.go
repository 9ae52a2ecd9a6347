package staging_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/devcluster"
)

var disablePacing = flag.Bool("no-pacing", false, "run the storm without the link budget, which must fail")

const (
	stormLinkMbitS  = 9
	stormDuration   = 15 * time.Second
	settleDuration  = 3 * time.Second
	writesPerSecond = 100
)

type stormResult struct {
	// rate is the bytes per second on the link from nearRegion to targetRegion.
	rate     float64
	p50, p99 time.Duration
}

// runWrites sends open-loop writes from region until ctx ends, and returns their latencies. A failure counts as 1 minute.
func (c testCluster) runWrites(ctx context.Context, region string, names []string, valueBytes int) (latencies []time.Duration) {
	client := redis.NewClient(&redis.Options{Addr: c.findNode(region).ClientAddress, MaxRetries: -1, PoolSize: 512, MinIdleConns: 32})
	defer client.Close()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for scheduled := time.Now(); ctx.Err() == nil; scheduled = scheduled.Add(time.Duration(rand.ExpFloat64() * float64(time.Second/writesPerSecond))) {
		time.Sleep(time.Until(scheduled))
		group.Go(func() {
			err := client.Set(c.b.Context(), "{"+names[rand.IntN(len(names))]+"}key", generateValue(valueBytes), 0).Err()
			latency := time.Since(scheduled)
			if err != nil {
				latency = time.Minute
			}
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, latency)
		})
	}
	group.Wait()
	return latencies
}

// measureWrites caps the link, and from settleDuration on measures writes whose quorum is across it.
func (c testCluster) measureWrites(linkMbitS float64, names []string) stormResult {
	c.check(c.StartFault(devcluster.Fault{Action: "cap", Target: nearRegion + "/" + targetRegion, Value: linkMbitS, Duration: settleDuration + stormDuration + time.Second}))
	faultEnd := time.After(settleDuration + stormDuration + 1100*time.Millisecond)
	time.Sleep(settleDuration)
	ctx, cancel := context.WithTimeout(c.b.Context(), stormDuration)
	defer cancel()
	start, startBytes := time.Now(), c.LinkBytes(nearRegion, targetRegion)
	latencies := c.runWrites(ctx, targetRegion, names, 300)
	slices.Sort(latencies)
	result := stormResult{rate: float64(c.LinkBytes(nearRegion, targetRegion)-startBytes) / time.Since(start).Seconds()}
	result.p50, result.p99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	<-faultEnd
	return result
}

func (c testCluster) sumExpiredPromises() (count uint64) {
	for _, node := range c.Nodes() {
		stats, err := c.readStats(node)
		c.check(err)
		count += stats.ExpiredPromiseCount
	}
	return count
}

// BenchmarkStorm compares writes with and without a backlog of copies, before and after the link silently halves.
// It needs an idle machine: other load moves p99 by more than the 15% that it allows.
func BenchmarkStorm(b *testing.B) {
	var nodeFlags []string
	if *disablePacing {
		nodeFlags = []string{"--no-pacing"}
	}
	c := startCluster(b, 3, nodeFlags...)
	liveNames, bulkNames := generateNames("live", 12), generateNames("bulk", 24)
	c.preload(targetRegion, liveNames, 1, 300)
	c.preload(homeRegion, bulkNames, 2000, 8000)
	c.limitLinks(stormLinkMbitS)
	ctx, cancel := context.WithCancel(b.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { c.runWrites(ctx, nearRegion, liveNames, 1000) })

	capacities := []float64{stormLinkMbitS, stormLinkMbitS / 2.0}
	baselines := []stormResult{c.measureWrites(capacities[0], liveNames), c.measureWrites(capacities[1], liveNames)}
	expiredBefore := c.sumExpiredPromises()
	for _, name := range bulkNames {
		c.pinToTarget(name)
	}
	for index, linkMbitS := range capacities {
		baseline, actual := baselines[index], c.measureWrites(linkMbitS, liveNames)
		spareShare := (actual.rate - baseline.rate) / (linkMbitS*1e6/8 - baseline.rate)
		b.Logf("%v Mbit/s: live traffic is %.2f Mbit/s, bulk uses %.0f%% of the rest, write p99 is %v with bulk and %v without",
			linkMbitS, baseline.rate*8/1e6, 100*spareShare, actual.p99.Round(time.Millisecond), baseline.p99.Round(time.Millisecond))
		b.Logf("write p50 is %v with bulk and %v without", actual.p50.Round(100*time.Microsecond), baseline.p50.Round(100*time.Microsecond))
		if spareShare < 0.75 || actual.p99 > baseline.p99*115/100 {
			b.Error("expected bulk to use 75% of the spare capacity, and p99 to rise by at most 15%")
		}
	}
	if expiredCount := c.sumExpiredPromises() - expiredBefore; expiredCount > 0 {
		b.Errorf("%d promises expired", expiredCount)
	}
}
