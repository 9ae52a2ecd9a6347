package scale_test

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"sync"
	"testing"
	"time"

	"sunkv/internal/tools/bench"
	"sunkv/internal/tools/devcluster"
)

var (
	disablePacing = flag.Bool("no-pacing", false, "start the storm's nodes without the link budget, which must fail")
	clusterFile   = flag.String("cluster", "", "cluster.json of an empty cluster with the regions home, middle, near and target, for the storm")
	capProgram    = flag.String("cap-program", "", "with -cluster, a `program` that caps the link between near and target at its argument in Mbit/s, and then exits")
)

const (
	stormLinkMbitS = 9
	// The backlog occupies all three links into targetRegion for over 200 s, which is 10 hours of a 480-second day.
	bulkShardCount, bulkRecordCount, bulkValueBytes = 1200, 64, 8000
	// A measurement begins settleDuration after the cap. Its first earlyDuration is also reported separately.
	settleDuration = 3 * time.Second
	earlyDuration  = 5 * time.Second
	stormDuration  = 15 * time.Second
)

// stormResult describes the link from nearRegion to targetRegion, and the writes whose quorum is across it.
type stormResult struct {
	earlyRates, rates traffic
	writes            []write
}

// connectStormCluster returns the cluster, and a function that caps the link under test without telling the nodes.
// limitLinks caps the other links, where the operator has not done so.
func connectStormCluster(b *testing.B) (c testCluster, limitLinks func(), capLink func(mbitS float64)) {
	if *clusterFile != "" {
		if *capProgram == "" || *disablePacing {
			b.Fatal("-cluster needs -cap-program, and excludes -no-pacing: start the nodes with --no-pacing instead")
		}
		target, err := bench.LoadTarget(*clusterFile)
		c = testCluster{TB: b, listNodes: func() []devcluster.Node { return target.Nodes }}
		c.check(err)
		return c, func() {}, func(mbitS float64) {
			if output, err := exec.CommandContext(b.Context(), *capProgram, fmt.Sprint(mbitS)).CombinedOutput(); err != nil {
				b.Fatalf("%s %v: %v\n%s", *capProgram, mbitS, err, output)
			}
		}
	}
	c, cluster := startCluster(b, 3, "static", fmt.Sprint("--no-pacing=", *disablePacing))
	undoCap := func() {}
	return c, func() { cluster.SetLinkMbitS(stormLinkMbitS) }, func(mbitS float64) {
		undo, err := cluster.InjectFault(devcluster.Fault{Action: "cap", Target: nearRegion + "/" + targetRegion, Value: mbitS})
		c.check(err)
		undoCap()
		undoCap = undo
	}
}

func (c testCluster) measureWrites(names []string) (result stormResult) {
	time.Sleep(settleDuration)
	ctx, cancel := context.WithCancel(c.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	receivers := c.listRegionNodes(targetRegion)
	start, first := time.Now(), c.readTraffic("received", nearRegion, receivers...)
	load.Go(func() { result.writes = c.runWrites(ctx, targetRegion, names, 300) })
	measureRates := func(duration time.Duration) traffic {
		time.Sleep(time.Until(start.Add(duration)))
		seconds, last := time.Since(start).Seconds(), c.readTraffic("received", nearRegion, receivers...)
		return traffic{live: (last.live - first.live) / seconds, bulk: (last.bulk - first.bulk) / seconds}
	}
	result.earlyRates = measureRates(earlyDuration)
	result.rates = measureRates(stormDuration)
	return result
}

func (c testCluster) sumExpiredNodeLeases() (count uint64) {
	for _, node := range c.listNodes() {
		count += c.readStats(node).ExpiredNodeLeaseCount
	}
	return count
}

func (c testCluster) compareWithBaseline(linkMbitS float64, baseline, actual stormResult) {
	spareRate := linkMbitS*1e6/8 - baseline.rates.live
	share, earlyShare := actual.rates.bulk/spareRate, actual.earlyRates.bulk/spareRate
	p99, baselineP99 := computePercentile(actual.writes, stormDuration, 99), computePercentile(baseline.writes, stormDuration, 99)
	c.Logf("%v Mbit/s: live traffic is %.2f Mbit/s, and bulk uses %.0f%% of the rest (%.0f%% in the first %v)",
		linkMbitS, baseline.rates.live*8/1e6, 100*share, 100*earlyShare, earlyDuration)
	c.Logf("write p99 is %v with bulk (%v in the first %v) and %v without; p50 is %v and %v", p99, computePercentile(actual.writes, earlyDuration, 99),
		earlyDuration, baselineP99, computePercentile(actual.writes, stormDuration, 50), computePercentile(baseline.writes, stormDuration, 50))
	if min(share, earlyShare) < 0.75 || p99 > baselineP99*115/100 {
		c.Error("expected bulk to use 75% of the spare capacity, and p99 to rise by at most 15%")
	}
	if share > 1.1 {
		c.Errorf("the link carried more than %v Mbit/s, so its cap is not in force", linkMbitS)
	}
}

// BenchmarkStorm compares writes with and without a backlog of copies, before and after the link silently halves.
// It needs idle machines: other load moves p99 by more than the 15% that it allows.
func BenchmarkStorm(b *testing.B) {
	c, limitLinks, capLink := connectStormCluster(b)
	liveNames, bulkNames := generateNames("live", 12), generateNames("bulk", bulkShardCount)
	c.patchSettings(map[string]any{"policy": "static"})
	c.preload(targetRegion, liveNames, 1, 300)
	c.preload(homeRegion, bulkNames, bulkRecordCount, bulkValueBytes)
	limitLinks()
	c.patchSettings(map[string]any{"link_mbit_s": stormLinkMbitS})
	ctx, cancel := context.WithCancel(b.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { c.runWrites(ctx, nearRegion, liveNames, 1000) })

	capacities := []float64{stormLinkMbitS, stormLinkMbitS / 2.0}
	var baselines []stormResult
	for _, linkMbitS := range capacities {
		capLink(linkMbitS)
		baselines = append(baselines, c.measureWrites(liveNames))
	}
	expiredBefore := c.sumExpiredNodeLeases()
	for index, linkMbitS := range capacities {
		capLink(linkMbitS)
		if index == 0 {
			c.pinToTarget(bulkNames...)
		}
		c.compareWithBaseline(linkMbitS, baselines[index], c.measureWrites(liveNames))
	}
	if expiredCount := c.sumExpiredNodeLeases() - expiredBefore; expiredCount > 0 {
		b.Errorf("%d promises expired", expiredCount)
	}
	for _, node := range c.listRegionNodes(nearRegion) {
		if sentBytes := c.readTraffic("sent", targetRegion, node).bulk; sentBytes < bulkRecordCount*bulkValueBytes/2 {
			b.Errorf("%s sent %.0f bytes of bulk, expected every node of its region to send half a shard or more", node.Name, sentBytes)
		}
	}
}
