package reads_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

// BenchmarkForwarding measures the CPU time per GET of a region's two nodes, alternately through the node that has the shard
// and through the other. It reports the medians.
func BenchmarkForwarding(b *testing.B) {
	const roundCount = 5
	cluster := processcluster.StartCluster(b, devcluster.Options{
		Directory: b.TempDir(), BasePort: *basePort, Regions: []string{measuredRegion, sourceRegion, "third"}, NodesPerRegion: 2, DisableEmulator: true,
		BuildCommandPrefix: func(node devcluster.Node) []string {
			if node.Region == measuredRegion {
				return []string{"taskset", "-c", *serverCores}
			}
			return []string{"taskset", "-c", *followerCores}
		},
	})
	pinProcess(b, os.Getpid(), *generatorCores)
	nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes()), func(node devcluster.Node) bool { return node.Region != measuredRegion })
	data, servers := newDataset("s", 1, 2000, 0), [2]endpoint{}
	for index := range servers {
		servers[index] = endpoint{address: nodes[index].ClientAddress, pid: nodes[index].PID}
	}
	servers[0].preloadDataset(b, data)
	reads := load{data: data, mix: []commandKind{{}}, connectionCount: 50, pipelineDepth: 1, duration: time.Second}
	var forwardedCounts [len(servers)]float64
	for index, server := range servers {
		server.runLoad(b, reads)
		metrics, err := processcluster.ReadMetrics(b.Context(), cluster.NewAdminClient(nodes[index]), false)
		failOnError(b, err)
		forwardedCounts[index] = metrics["sunkv_forwarded_requests_total/read"]
	}
	if b.Logf("forwarded reads of each node: %v", forwardedCounts); forwardedCounts[0] > forwardedCounts[1] {
		slices.Reverse(servers[:])
	}
	for _, reads.connectionCount = range []int{1, 50} {
		b.Run(fmt.Sprint("connections=", reads.connectionCount), func(b *testing.B) {
			var micros [len(servers)][]float64
			for run := range roundCount * len(servers) {
				index, otherTime := run%len(servers), time.Duration(0)
				reads.duration, reads.observeWindow = *peakWindow/roundCount, func() (err error) {
					otherTime, err = measureCPUTime(servers[1-index].pid, time.Now(), time.Now().Add(reads.duration))
					return err
				}
				measured := servers[index].runLoad(b, reads)
				measured.cpuTime += otherTime
				micros[index] = append(micros[index], measured.computeCPUMicros())
			}
			for index, unit := range [...]string{"direct-CPU-µs/op", "forwarded-CPU-µs/op"} {
				b.ReportMetric(slices.Sorted(slices.Values(micros[index]))[roundCount/2], unit)
			}
		})
	}
}
