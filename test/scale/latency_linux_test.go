package scale

import (
	"cmp"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"sunkv/internal/adminapi"
	"sunkv/internal/redis/server"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/loadgen"
)

var (
	serverCoreCount = flag.Int("server-cores", 2, "cores of the node whose read latency is measured")
	loadWindow      = flag.Duration("load", 30*time.Second, "length of the latency measurement")
	linkMbitS       = flag.Float64("link-mbit-s", 100, "capacity of each link during the latency measurement")
	loadShare       = flag.Float64("load-share", 0.7, "request rate of the latency measurement, as a share of the peak")
	loadRate        = flag.Float64("load-rate", 0, "requests per second in place of -load-share, to compare versions")
	writeShare      = flag.Float64("write-share", 0.05, "share of the requests that are writes")
	loadSeed        = flag.Uint64("seed", uint64(time.Now().Unix()), "seed of the key choices")
)

const (
	peakWindow = 5 * time.Second
	// minOtherCoreCount is what the other nodes and the generator need together, to stay out of the measurement.
	minOtherCoreCount = 6
	// minStagingShare is the share of the seconds in which the node must receive copies.
	minStagingShare                      = 0.9
	evictionInterval                     = 250 * time.Millisecond
	servedRegion                         = "tokyo"
	remoteRegion                         = "frankfurt"
	servedShardCount, keysPerServedShard = 1000, 500
	// The remote shards fill enough of the server's largest memtables to start a compaction.
	remoteShardCount, keysPerRemoteShard = 750, 1200
)

// divideCores returns disjoint lists for taskset.
func divideCores(b *testing.B) (server, otherNodes, generator string) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil || allowed.Count() < *serverCoreCount+minOtherCoreCount {
		b.Fatalf("%d cores are available (error: %v), expected at least %d", allowed.Count(), err, *serverCoreCount+minOtherCoreCount)
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	middle := (*serverCoreCount + len(cores)) / 2
	return strings.Join(cores[:*serverCoreCount], ","), strings.Join(cores[*serverCoreCount:middle], ","), strings.Join(cores[middle:], ",")
}

// pinProcess confines this process to cores until the benchmark ends.
func pinProcess(b *testing.B, cores, originalCores string) {
	setCores := func(cores string) {
		if output, err := exec.Command("taskset", "-a", "-p", "-c", cores, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
			b.Fatalf("taskset: %v: %s", err, output)
		}
	}
	setCores(cores)
	b.Cleanup(func() { setCores(originalCores) })
}

// latencyRun is a cluster in which one node serves the load, and another leads shards that are copied to it.
type latencyRun struct {
	*testing.B
	cluster        *devcluster.Cluster
	server         devcluster.Node
	dataDirectory  string
	served, remote *loadgen.Workload
}

func startLatencyRun(b *testing.B, cacheMiB int) *latencyRun {
	serverCores, nodeCores, generatorCores := divideCores(b)
	r, directory := &latencyRun{B: b}, b.TempDir()
	r.cluster = processcluster.StartCluster(b, devcluster.Options{
		Directory: directory, BasePort: *basePort, NodeFlags: []string{"--cache-mib", strconv.Itoa(cacheMiB)},
		BuildCommandPrefix: func(node devcluster.Node) []string {
			if node.Region == servedRegion {
				return []string{"taskset", "-c", serverCores}
			}
			return []string{"taskset", "-c", nodeCores}
		},
	})
	pinProcess(b, generatorCores, serverCores+","+nodeCores+","+generatorCores)
	var preloads errgroup.Group
	for _, node := range r.cluster.Nodes() {
		switch node.Region {
		case servedRegion:
			r.server, r.dataDirectory, r.served = node, filepath.Join(directory, node.Name), r.startPreload(&preloads, node, servedShardCount, keysPerServedShard)
		case remoteRegion:
			r.remote = r.startPreload(&preloads, node, remoteShardCount, keysPerRemoteShard)
		}
	}
	r.check(preloads.Wait())
	r.cluster.SetLinkMbitS(*linkMbitS)
	r.check(r.cluster.NewAdminClient(r.server).Patch(b.Context(), "/v1/settings", map[string]float64{"link_mbit_s": *linkMbitS}, nil))
	return r
}

func (r *latencyRun) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *latencyRun) startPreload(preloads *errgroup.Group, node devcluster.Node, shardCount, keysPerShard int) *loadgen.Workload {
	w, err := loadgen.New(loadgen.Config{
		Address: node.ClientAddress, ShardCount: shardCount, KeysPerShard: keysPerShard, ConnectionCount: 3000,
		WriteShare: *writeShare, PreloadKeysInFlight: 10_000, Seed: *loadSeed,
	})
	r.check(err)
	r.Cleanup(w.Close)
	preloads.Go(func() error { return w.Preload(r.Context()) })
	return w
}

// stageShards gives every shard a reader in another region, which has no copy of it. It spreads them evenly until end.
func (r *latencyRun) stageShards(w *loadgen.Workload, leader, reader string, end time.Time) error {
	var group errgroup.Group
	admin, names := r.cluster.NewAdminClient(r.server), w.ListShards()
	for index, name := range names {
		group.Go(func() error {
			return admin.Post(r.Context(), "/v1/shard/pin", adminapi.Pin{Name: name, Leader: leader, Readers: []string{reader}}, nil)
		})
		time.Sleep(time.Until(end) / time.Duration(len(names)-index))
	}
	return group.Wait()
}

// sampleServer returns the server's metrics at each second of window.
func (r *latencyRun) sampleServer(start time.Time, window time.Duration) (samples []metrics, err error) {
	for elapsed := time.Duration(0); elapsed <= window && err == nil; elapsed += time.Second {
		time.Sleep(time.Until(start.Add(elapsed)))
		var sample metrics
		sample, err = processcluster.ReadMetrics(r.Context(), r.cluster.NewAdminClient(r.server), false)
		samples = append(samples, sample)
	}
	return samples, err
}

func computeSampledRate(samples []metrics, name string) float64 {
	first, last := samples[0], samples[len(samples)-1]
	return (last[name] - first[name]) / (last["time"] - first["time"])
}

func computeCPUPercent(samples []metrics) float64 {
	return 100 * computeSampledRate(samples, "process_cpu_seconds_total") / float64(*serverCoreCount)
}

// reportBackgroundWork fails the benchmark unless the server staged and compacted during the measurement.
func (r *latencyRun) reportBackgroundWork(samples []metrics) {
	const stagedBytes, compactedBytes = "sunkv_staged_bytes_total", "sunkv_storage_compacted_bytes_total"
	stagingSecondCount := 0
	for index, sample := range samples[1:] {
		if sample[stagedBytes] > samples[index][stagedBytes] {
			stagingSecondCount++
		}
	}
	r.ReportMetric(computeSampledRate(samples, stagedBytes)/1e6, "staged-in-MB/s")
	r.ReportMetric(computeSampledRate(samples, "sunkv_peer_sent_bytes_total/bulk")/1e6, "staged-out-MB/s")
	r.ReportMetric(computeSampledRate(samples, compactedBytes)/1e6, "compacted-MB/s")
	r.ReportMetric(computeCPUPercent(samples), "%server-CPU")
	r.ReportMetric(computeSampledRate(samples, "sunkv_expired_promises_total")*loadWindow.Seconds(), "expired-promises")
	r.ReportMetric(computeSampledRate(samples, "go_gc_duration_seconds_count")*loadWindow.Seconds(), "collections")
	r.ReportMetric(computeSampledRate(samples, "go_memstats_alloc_bytes_total")/1e6, "allocated-MB/s")
	if float64(stagingSecondCount) < minStagingShare*loadWindow.Seconds() || computeSampledRate(samples, compactedBytes) == 0 {
		r.Errorf("the server received copies in %d s of %v, and compacted %.0f B/s",
			stagingSecondCount, *loadWindow, computeSampledRate(samples, compactedBytes))
	}
}

func (r *latencyRun) reportLatency(result *loadgen.Result) {
	for unit, percentile := range map[string]float64{"p50-ms": 50, "p99-ms": 99, "p99.9-ms": 99.9} {
		r.ReportMetric(result.ComputeReadMillis(percentile), unit)
	}
	for unit, count := range map[string]int64{
		"%slow-late": result.LateReadCount, "%slow-conflicting": result.ConflictingReadCount, "%slow-other": result.OtherSlowReadCount,
	} {
		r.ReportMetric(100*float64(count)/float64(result.ReadCount), unit)
	}
	r.ReportMetric(result.ComputeWriteMillis(99), "write-p99-ms")
	r.ReportMetric(float64(result.ErrorCount), "errors")
	if millis := result.ComputeReadMillis(99); millis > float64(server.DefaultDeadline.Milliseconds()) {
		r.Errorf("read p99 is %.0f ms, expected at most the command deadline of %v", millis, server.DefaultDeadline)
	}
}

// measurePeak returns the requests per second of a closed loop. The server's CPU shows whether it was the limit.
func (r *latencyRun) measurePeak(suffix string) float64 {
	start := time.Now().Add(loadgen.WarmUp)
	var peak *loadgen.Result
	var load errgroup.Group
	load.Go(func() (err error) {
		peak, err = r.served.Measure(r.Context(), start, peakWindow, 0)
		return err
	})
	samples, err := r.sampleServer(start, peakWindow)
	r.check(errors.Join(err, load.Wait()))
	peakRate := float64(peak.ReadCount+peak.WriteCount) / peakWindow.Seconds()
	r.ReportMetric(peakRate, "peak-ops/s"+suffix)
	r.ReportMetric(computeCPUPercent(samples), "%server-CPU-at-peak"+suffix)
	return peakRate
}

// measureControl reports the latency without staging.
func (r *latencyRun) measureControl(rate float64, phase string) {
	control, err := r.served.Measure(r.Context(), time.Now().Add(loadgen.WarmUp), peakWindow, rate)
	r.check(err)
	millis, unit := control.ComputeReadMillis(99), "p99-ms-"+phase+"-staging"
	r.ReportMetric(millis, unit)
	r.Logf("%.3f %s", millis, unit) // A failed benchmark prints no metrics.
	r.ReportMetric(control.ComputeWriteMillis(99), "write-p99-ms-"+phase+"-staging")
}

func measureReadLatency(b *testing.B, cacheMiB int, evictsTables bool) {
	r := startLatencyRun(b, cacheMiB)
	if evictsTables {
		var evictor sync.WaitGroup
		evictor.Go(func() {
			processcluster.EvictFilesRepeatedly(b.Context(), filepath.Join(r.dataDirectory, "*.sst"), evictionInterval)
		})
		b.Cleanup(evictor.Wait)
	}
	rate := cmp.Or(*loadRate, *loadShare*r.measurePeak(""))
	r.measureControl(rate, "before")

	start := time.Now().Add(loadgen.WarmUp)
	var samples []metrics
	var background errgroup.Group
	background.Go(func() error { return r.stageShards(r.served, servedRegion, remoteRegion, start.Add(*loadWindow)) })
	background.Go(func() error { return r.stageShards(r.remote, remoteRegion, servedRegion, start.Add(*loadWindow)) })
	background.Go(func() (err error) {
		samples, err = r.sampleServer(start, *loadWindow)
		return err
	})
	result, err := r.served.Measure(b.Context(), start, *loadWindow, rate)
	r.check(errors.Join(err, background.Wait()))
	r.reportLatency(result)
	r.reportBackgroundWork(samples)
	// Writes wait for the new readers, so only this control has the round trips of the measurement.
	r.measureControl(rate, "after")
	// The first peak has a smaller store and one replica fewer. Beside this one, the load's share is higher.
	r.measurePeak("-after-staging")
}

// BenchmarkReadLatency measures one node's peak throughput, and then its read latency at 70% of that while its shards are
// staged to another region, and it receives up to 270 MB of copies and compacts. The node has 150 MB of values, and cores of its own. Run it with -benchtime 1x.
func BenchmarkReadLatency(b *testing.B) {
	b.Run("cached", func(b *testing.B) { measureReadLatency(b, 1024, false) })
	b.Run("page_cache", func(b *testing.B) { measureReadLatency(b, 64, false) })
	b.Run("disk", func(b *testing.B) { measureReadLatency(b, 64, true) })
}
