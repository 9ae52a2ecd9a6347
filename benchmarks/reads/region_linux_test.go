package reads_test

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

var (
	stepRates        = flag.String("rates", "20000,80000,120000,160000,240000", "comma-separated requests a second of the steps of BenchmarkRisingRates")
	returnRate       = flag.Float64("return-rate", 80_000, "requests a second of BenchmarkRegionReturn")
	regionShardCount = flag.Int("region-shards", 2000, "shards of those two benchmarks")
	outageDuration   = flag.Duration("outage", 35*time.Second, "time for which BenchmarkRegionReturn kills the region")
)

const (
	homeRegion, nearestRegion = "virginia", "oregon"
	// A step holds if at most maxSlowPercent of its reads are slow, and at most maxFailedShare of its requests fail.
	maxSlowPercent, maxFailedShare = 1, 1e-4
	// The users reach nearestRegion moveDelay after the failure, and return fixedReturnDelay after the restart unless they wait for readiness.
	moveDelay, fixedReturnDelay = 2 * time.Second, 5 * time.Second
	// recoveryDuration is the load's time after the restart.
	recoveryDuration = 25 * time.Second
)

// chatMix has a tenth of writes.
var chatMix = append(slices.Repeat([]commandKind{{}, {isStream: true}}, 9), commandKind{isWrite: true}, commandKind{isStream: true, isWrite: true})

// regionCluster is the six regions of `sunkv dev`, with their delays and links of 1 Gbit/s. homeRegion leads all shards of chat.
type regionCluster struct {
	*devcluster.Cluster
	chat load
}

func startRegionCluster(b *testing.B) regionCluster {
	pinProcess(b, os.Getpid(), *generatorCores)
	c := regionCluster{Cluster: processcluster.StartCluster(b, devcluster.Options{
		BasePort: *basePort, LinkMbitS: 1000, NodeFlags: []string{"--cache-mib", "2048"},
		BuildCommandPrefix: func(node devcluster.Node) []string {
			if node.Region == homeRegion {
				return []string{"taskset", "-c", *serverCores}
			}
			return []string{"taskset", "-c", *followerCores}
		},
	})}
	c.chat = load{data: newDataset("s", *regionShardCount, 200, 8), mix: chatMix, connectionCount: 3000, pipelineDepth: 1}
	c.findEndpoint(homeRegion).preloadDataset(b, c.chat.data)
	return c
}

func (c regionCluster) findNode(region string) devcluster.Node {
	nodes := c.Nodes()
	return nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Region == region })]
}

func (c regionCluster) findEndpoint(region string) endpoint {
	node := c.findNode(region)
	return endpoint{address: node.ClientAddress, pid: node.PID}
}

// BenchmarkRisingRates sends one region's open-loop requests at each of -rates for -peak-duration, and reports the highest that holds.
func BenchmarkRisingRates(b *testing.B) {
	c, heldRate := startRegionCluster(b), 0.0
	c.chat.warmUp, c.chat.duration = settleDelay, *peakWindow
	for text := range strings.SplitSeq(*stepRates, ",") {
		var err error
		c.chat.rate, err = strconv.ParseFloat(text, 64)
		failOnError(b, err)
		step := c.findEndpoint(homeRegion).runLoad(b, c.chat)
		total := step.sumSeconds()
		fmt.Printf("%7.0f requests/s: %5.2f%% slow reads, %d failed, median write %d ms, send delay p99 %d ms, %.1f cores\n", c.chat.rate, total.computeSlowPercent(),
			total.failedCount, step.writeMicros.ValueAtQuantile(50)/1000, step.sendDelayMicros.ValueAtQuantile(99)/1000, step.cpuTime.Seconds()/peakWindow.Seconds())
		if total.computeSlowPercent() <= maxSlowPercent && float64(total.failedCount) <= maxFailedShare*float64(total.readCount+total.writeCount) {
			heldRate = max(heldRate, c.chat.rate)
		}
		c.chat.warmUp = time.Second
	}
	b.ReportMetric(heldRate, "held-ops/s")
}

// BenchmarkRegionReturn kills the busy region for -outage. Its users move to the nearest region, and later all return at once.
func BenchmarkRegionReturn(b *testing.B) {
	b.Run("after_5s", func(b *testing.B) {
		measureReturn(b, func(_ regionCluster, elapsed time.Duration) bool { return elapsed >= fixedReturnDelay })
	})
	b.Run("on_readiness", func(b *testing.B) {
		measureReturn(b, func(c regionCluster, _ time.Duration) bool {
			return c.NewAdminClient(c.findNode(homeRegion)).Get(b.Context(), "/readyz/serving", nil) == nil
		})
	})
}

// measureReturn brings the users back once isReturnDue holds. elapsed counts from the restart.
func measureReturn(b *testing.B, isReturnDue func(c regionCluster, elapsed time.Duration) bool) {
	c := startRegionCluster(b)
	c.chat.rate, c.chat.duration = *returnRate, settleDelay
	c.findEndpoint(homeRegion).runLoad(b, c.chat)
	restartRegion, err := c.InjectFault(devcluster.Fault{Action: "kill", Target: homeRegion})
	failOnError(b, err)
	movedAt, restartedAt := time.Now().Add(moveDelay), time.Now().Add(*outageDuration)
	var returnedAt atomic.Pointer[time.Time]
	hasReturned := func(due time.Time) bool { return returnedAt.Load() != nil && due.After(*returnedAt.Load()) }

	moved, returned := c.chat, c.chat
	moved.duration, moved.isPaused = *outageDuration+recoveryDuration, func(due time.Time) bool { return due.Before(movedAt) || hasReturned(due) }
	returned.isPaused = func(due time.Time) bool { return !hasReturned(due) }
	returned.observeWindow = func() error {
		return retryUntilTimeout(func() error {
			if !isReturnDue(c, time.Since(restartedAt)) {
				return fmt.Errorf("the users have not returned %v after the restart", time.Since(restartedAt))
			}
			returnedAt.Store(new(time.Now()))
			return nil
		})
	}
	var home *result
	moved.observeWindow = func() error {
		time.Sleep(time.Until(restartedAt))
		restartRegion()
		if err := waitUntilListening(c.findNode(homeRegion).ClientAddress); err != nil {
			return err
		}
		returned.duration = time.Until(restartedAt.Add(recoveryDuration))
		home = c.findEndpoint(homeRegion).runLoad(b, returned)
		return nil
	}
	away := c.findEndpoint(nearestRegion).runLoad(b, moved)
	if home != nil {
		b.ReportMetric(returnedAt.Load().Sub(restartedAt).Seconds(), "return-s")
		reportTimeline(b, "moved", away)
		reportTimeline(b, "returned", home)
	}
}

// reportTimeline prints the slow reads of each second with requests, and reports the worst of those that have most of their reads.
func reportTimeline(b *testing.B, name string, r *result) {
	var percents []float64
	worstPercent := 0.0
	for _, counts := range r.seconds {
		if counts.readCount > 0 {
			percents = append(percents, counts.computeSlowPercent())
		}
		if float64(counts.readCount) >= *returnRate/2 {
			worstPercent = max(worstPercent, counts.computeSlowPercent())
		}
	}
	total := r.sumSeconds()
	fmt.Printf("%s: slow reads in each second, %%: %.1f\n", name, percents)
	b.ReportMetric(worstPercent, name+"-worst-slow-%")
	b.ReportMetric(total.computeSlowPercent(), name+"-slow-%")
	b.ReportMetric(float64(total.failedCount), name+"-errors")
}
