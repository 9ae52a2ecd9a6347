// Package reads_test measures the reads of one node on cores of its own, and checks every reply. It needs Linux and 8 cores:
//
//	go test ./benchmarks/reads -bench . -benchtime 1x -timeout 0 [-binary SUNKV] [-tls]
package reads_test

import (
	"errors"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/loadgen"
)

var (
	serverCores    = flag.String("server-cores", "2,3,4", "comma-separated cores of the measured node; BenchmarkCommandCPU uses the first")
	followerCores  = flag.String("follower-cores", "0,1", "cores of the other three nodes")
	generatorCores = flag.String("generator-cores", "5,6,7", "cores of the load generator")
	basePort       = flag.Int("port", 0, "first of 100 loopback ports; 0 chooses free ones")
	usesTLS        = flag.Bool("tls", false, "secure the cluster and its clients with TLS")
	requestRate    = flag.Float64("rate", 16_500, "requests a second of the latency measurement; 0 is half of the peak")
	latencyWindow  = flag.Duration("duration", 45*time.Second, "length of the latency measurement; 0 omits it")
	copiedShardMB  = flag.Int("copied-shard-mb", 3, "size of each copied shard; below 2, a copy is compacted and not ingested")
	peakWindow     = flag.Duration("peak-duration", 8*time.Second, "length of each closed loop")
)

// settleDelay outlasts the first plans of new shards.
const settleDelay = 10 * time.Second

var productionMix = append(slices.Repeat([]commandKind{{}, {isStream: true}}, 10), commandKind{isWrite: true}, commandKind{isStream: true, isWrite: true})

func TestMain(m *testing.M) { processcluster.Main(m) }

// mixCase describes the node of BenchmarkMix.
type mixCase struct {
	shardCount, stringCount, streamCount, cacheMiB int
	copiedBytesPerSecond                           float64
	// evictsTables keeps the node's tables out of the kernel's page cache.
	evictsTables bool
}

// BenchmarkMix sends GET, XREVRANGE COUNT 10, SET and XADD as 10:10:1:1 over 3,000 connections to the shards' leader. It
// measures the peak rate, and then the latency at -rate while the node receives copies of other shards.
func BenchmarkMix(b *testing.B) {
	large := mixCase{shardCount: 2000, stringCount: 900, streamCount: 16, cacheMiB: 64, copiedBytesPerSecond: 20e6}
	b.Run("cached", mixCase{shardCount: 7000, stringCount: 20, streamCount: 2, cacheMiB: 1024, copiedBytesPerSecond: 9e6}.runBenchmark)
	b.Run("page_cache", large.runBenchmark)
	large.evictsTables = true
	b.Run("disk", large.runBenchmark)
}

func (m mixCase) runBenchmark(b *testing.B) {
	copiedStringCount := *copiedShardMB * 1e6 / loadgen.ValueBytes
	copyInterval := time.Duration(float64(*copiedShardMB) * 1e6 / m.copiedBytesPerSecond * float64(time.Second))
	served, copied := newDataset("s", m.shardCount, m.stringCount, m.streamCount), newDataset("c", int(*latencyWindow/copyInterval), copiedStringCount, 0)
	node := startMeasuredNode(b, *serverCores, m.cacheMiB, copied)
	node.preloadDataset(b, served)
	if m.evictsTables {
		var evictor sync.WaitGroup
		evictor.Go(func() {
			runtime.LockOSThread() // On the generator's cores, evictions would delay requests by milliseconds.
			if err := exec.Command("taskset", "-p", "-c", *followerCores, strconv.Itoa(syscall.Gettid())).Run(); err != nil {
				b.Error(err)
			}
			processcluster.EvictFilesRepeatedly(b.Context(), filepath.Join(node.dataDirectory, "*.sst"), 250*time.Millisecond)
		})
		b.Cleanup(evictor.Wait)
	}

	mix := load{data: served, mix: productionMix, connectionCount: 3000, pipelineDepth: 1, warmUp: settleDelay, duration: *peakWindow}
	peak := node.runLoad(b, mix)
	peakRate := float64(peak.completedCount) / peakWindow.Seconds()
	b.ReportMetric(peakRate, "peak-ops/s")
	b.ReportMetric(peak.computeCPUMicros(), "peak-CPU-µs/op")
	b.ReportMetric(float64(len(peak.refusals)), "peak-errors")
	reportPercentiles(b, "peak-write", peak.writeMicros, 99)
	if *latencyWindow == 0 {
		return
	}

	if mix.rate, mix.warmUp, mix.duration = *requestRate, 2*time.Second, *latencyWindow; mix.rate == 0 {
		mix.rate = peakRate / 2
	}
	mix.observeWindow = func() error { return node.requestCopies(b, copied, copyInterval) }
	steady := node.runLoad(b, mix)
	b.ReportMetric(steady.computeCPUMicros(), "CPU-µs/op")
	b.ReportMetric(float64(len(steady.refusals)), "errors")
	reportPercentiles(b, "read", steady.readMicros, 50, 99, 99.9)
	reportPercentiles(b, "write", steady.writeMicros, 99)
	reportPercentiles(b, "send-delay", steady.sendDelayMicros, 99, 99.9)
}

// requestCopies makes the node a reader of one shard of copied per interval, and reports its work until latencyWindow has passed.
func (n measuredNode) requestCopies(b *testing.B, copied *dataset, interval time.Duration) error {
	start := time.Now()
	before, err := processcluster.ReadMetrics(b.Context(), n.admin, false)
	for shard := range loadgen.PaceRequests(b.Context(), start, loadgen.NewFixedSchedule(interval, copied.shardCount)) {
		pin := adminapi.Pin{Name: copied.formatShard(shard), Leader: sourceRegion, Readers: []string{measuredRegion}}
		err = errors.Join(err, n.sourceAdmin.Post(b.Context(), "/v1/shard/pin", pin, nil))
	}
	time.Sleep(time.Until(start.Add(*latencyWindow)))
	after, afterErr := processcluster.ReadMetrics(b.Context(), n.admin, false)
	for unit, name := range map[string]string{
		"copied-MB/s": "sunkv_staged_bytes_total", "compacted-MB/s": "sunkv_storage_compacted_bytes_total", "allocated-MB/s": "go_memstats_alloc_bytes_total",
	} {
		b.ReportMetric((after[name]-before[name])/(after["time"]-before["time"])/1e6, unit)
	}
	b.ReportMetric(after["go_gc_duration_seconds_count"]-before["go_gc_duration_seconds_count"], "collections")
	b.ReportMetric(after["process_resident_memory_bytes"]/(1<<20), "resident-MiB")
	return errors.Join(err, afterErr)
}

func reportPercentiles(b *testing.B, name string, micros *hdrhistogram.Histogram, percentiles ...float64) {
	for _, percentile := range percentiles {
		b.ReportMetric(float64(micros.ValueAtQuantile(percentile))/1000, fmt.Sprintf("%s-p%v-ms", name, percentile))
	}
}
