package reads_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

var (
	comparedBinaries = flag.String("compared-binaries", "", "comma-separated sunkv executables that BenchmarkWrites measures alternately; the default is -binary")
	writeRoundCount  = flag.Int("write-rounds", 3, "measurements of -peak-duration per executable and load in BenchmarkWrites")
	writtenKeyCount  = flag.Int("written-keys", 100, "strings per shard in BenchmarkWrites; from 1,000, a shard has a change index")
)

// writeCluster has three nodes in three regions. The first leads all shards of data.
type writeCluster struct {
	endpoint
	name      string
	admin     *adminapi.Client
	followers []devcluster.Node
	data      *dataset
}

func startWriteCluster(b *testing.B, binary string, port int) writeCluster {
	cluster := processcluster.StartCluster(b, devcluster.Options{
		Binary: binary, BasePort: port, Regions: []string{measuredRegion, "second", "third"}, DisableEmulator: true,
		BuildCommandPrefix: func(node devcluster.Node) []string {
			if node.Region == measuredRegion {
				return []string{"taskset", "-c", *serverCores}
			}
			return []string{"taskset", "-c", *followerCores}
		},
	})
	nodes := cluster.Nodes()
	c := writeCluster{
		endpoint: endpoint{address: nodes[0].ClientAddress, pid: nodes[0].PID}, name: filepath.Base(binary),
		admin: cluster.NewAdminClient(nodes[0]), followers: nodes[1:], data: newDataset("s", 2100, *writtenKeyCount, 8),
	}
	c.preloadDataset(b, c.data)
	return c
}

// measureWrites returns the figures of one run of writes, by their unit. It fails if any write does.
func (c writeCluster) measureWrites(b *testing.B, writes load) map[string]float64 {
	var before, after map[string]float64
	followerTimes := make([]time.Duration, len(c.followers))
	writes.data, writes.observeWindow = c.data, func() error {
		var observers errgroup.Group
		for index, follower := range c.followers {
			observers.Go(func() (err error) {
				followerTimes[index], err = measureCPUTime(follower.PID, time.Now(), time.Now().Add(writes.duration))
				return err
			})
		}
		var beforeErr, afterErr error
		before, beforeErr = processcluster.ReadMetrics(b.Context(), c.admin, false)
		err := observers.Wait()
		after, afterErr = processcluster.ReadMetrics(b.Context(), c.admin, false)
		return errors.Join(beforeErr, err, afterErr)
	}
	r := c.runLoad(b, writes)
	if len(r.refusals) > 0 {
		b.Errorf("%s failed %d writes", c.name, len(r.refusals))
	}
	count := float64(r.completedCount)
	return map[string]float64{
		"writes/s": count / writes.duration.Seconds(), "leader-µs/op": r.computeCPUMicros(),
		"followers-µs/op": float64((followerTimes[0] + followerTimes[1]).Microseconds()) / count,
		"leader-B/op":     (after["go_memstats_alloc_bytes_total"] - before["go_memstats_alloc_bytes_total"]) / count,
		"resident-MiB":    after["process_resident_memory_bytes"] / (1 << 20), "p50-ms": float64(r.writeMicros.ValueAtQuantile(50)) / 1000,
	}
}

// BenchmarkWrites measures the writes that one node leads over 2,100 shards: in closed loops, and at a machine's production rate.
// The clusters of -compared-binaries run at once, and get the load in turn. It prints all runs, and reports the medians.
func BenchmarkWrites(b *testing.B) {
	const portsPerCluster = 30
	if *comparedBinaries == "" {
		*comparedBinaries = processcluster.BuildBinary(b)
	}
	var clusters []writeCluster
	for index, binary := range strings.Split(*comparedBinaries, ",") {
		clusters = append(clusters, startWriteCluster(b, binary, *basePort+min(*basePort, 1)*index*portsPerCluster))
	}
	pinProcess(b, os.Getpid(), *generatorCores)
	time.Sleep(settleDelay)
	set, xadd := []commandKind{{isWrite: true}}, []commandKind{{isWrite: true, isStream: true}}
	for _, writes := range []struct {
		name string
		load
	}{
		{"SETx32", load{mix: set, connectionCount: 256, pipelineDepth: 32}},
		{"SETx1", load{mix: set, connectionCount: 2000, pipelineDepth: 1}},
		{"XADDx1", load{mix: xadd, connectionCount: 2000, pipelineDepth: 1}},
		{"SET_at_2000", load{mix: set, connectionCount: 500, pipelineDepth: 1, rate: 2000}},
	} {
		b.Run(writes.name, func(b *testing.B) {
			writes.warmUp, writes.duration = time.Second/2, *peakWindow
			runs := make(map[string][]float64)
			for run := range *writeRoundCount * len(clusters) {
				cluster := clusters[run%len(clusters)]
				for unit, value := range cluster.measureWrites(b, writes.load) {
					runs[unit+":"+cluster.name] = append(runs[unit+":"+cluster.name], value)
				}
			}
			for _, unit := range slices.Sorted(maps.Keys(runs)) {
				fmt.Printf("%s %s %.1f\n", writes.name, unit, runs[unit])
				b.ReportMetric(slices.Sorted(slices.Values(runs[unit]))[*writeRoundCount/2], unit)
			}
		})
	}
}
