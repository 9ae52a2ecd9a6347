package backup

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/s3server"
	"sunkv/internal/tools/devcluster"
)

var (
	benchmarkShardCount = flag.Int("shard-count", 24, "number of shards in BenchmarkJobs")
	benchmarkKeyCount   = flag.Int("keys-per-shard", 40_000, "number of keys in each of them")
	benchmarkValueBytes = flag.Int("value-bytes", 1000, "size of each incompressible value")
	benchmarkUsesS3     = flag.Bool("s3", true, "use SeaweedFS and encryption, and not a directory")
	benchmarkMaxRate    = flag.String("max-rate", "200", "that flag of the full backup")
)

func formatShardName(index int) string { return fmt.Sprint("team", index) }

// viewFromNode returns f with a client of the node with nodeIndex, modulo their number.
func (f *fixture) viewFromNode(nodeIndex int) *fixture {
	return &fixture{Cluster: f.Cluster, t: f.t, client: processcluster.NewRedisClient(f.t, f.Nodes()[nodeIndex%len(f.Nodes())])}
}

// startReads reads random keys at each shard's leader, one at a time and about every 2 ms per node.
func (f *fixture) startReads() (stop func() (p99 time.Duration)) {
	ctx, cancel := context.WithCancel(f.t.Context())
	nodeCount := len(f.Nodes())
	latencies := make([][]time.Duration, nodeCount)
	var group sync.WaitGroup
	for nodeIndex := range nodeCount {
		client := f.viewFromNode(nodeIndex).client
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				name, start := formatShardName(nodeIndex+nodeCount*rand.IntN(*benchmarkShardCount/nodeCount)), time.Now()
				if err := client.Get(f.t.Context(), fmt.Sprintf("{%s}key:%d", name, rand.IntN(*benchmarkKeyCount))).Err(); err != nil {
					f.t.Error(err)
				}
				latencies[nodeIndex] = append(latencies[nodeIndex], time.Since(start))
			}
		})
	}
	return func() time.Duration {
		cancel()
		group.Wait()
		sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
		return sorted[len(sorted)*99/100]
	}
}

func (f *fixture) sumCPUSeconds() (sum float64) {
	for _, node := range f.Nodes() {
		metrics, err := processcluster.ReadMetrics(f.t.Context(), f.NewAdminClient(node), false)
		if err != nil {
			f.t.Fatal(err)
		}
		sum += metrics["process_cpu_seconds_total"]
	}
	return sum
}

// measureJob logs the job's rate, from its start to its end in the ledger, and the processor time of all nodes.
func (f *fixture) measureJob(label string, arguments ...string) {
	cpuSeconds := f.sumCPUSeconds()
	job := f.runJob(arguments...)
	cpuSeconds = f.sumCPUSeconds() - cpuSeconds
	seconds, sizeBytes := job.End.Sub(job.Start).Seconds(), float64(job.SizeBytes)
	fmt.Printf("%-12s %.0f MB in %.2f s: %.0f MB/s per node, %.2f CPU s per GB; read %.2f%%, transferred %.2f%%\n", label, sizeBytes/1e6, seconds,
		sizeBytes/1e6/seconds/float64(len(f.Nodes())), cpuSeconds/sizeBytes*1e9, 100*float64(job.ReadBytes)/sizeBytes, 100*float64(job.TransferredBytes)/sizeBytes)
}

// BenchmarkJobs prints the cost of each kind of job on three nodes, and checks the restored values. Run it with -benchtime 1x.
func BenchmarkJobs(b *testing.B) {
	location, keyPath := "file://"+b.TempDir(), ""
	if *benchmarkUsesS3 {
		location, keyPath = "s3://backups/chat?endpoint="+s3server.Start(b).String(), filepath.Join(b.TempDir(), "backup.key")
		if _, err := processcluster.RunCommand(b, "backup", "keygen", keyPath); err != nil {
			b.Fatal(err)
		}
	}
	options := devcluster.Options{DisableEmulator: true}
	source := startFixture(b, options, "SUNKV_BACKUP_KEY_FILE="+keyPath)
	datasets := make([]dataset, len(source.Nodes()))
	writeShards := func(step int) {
		var group sync.WaitGroup
		for nodeIndex := range datasets {
			view := source.viewFromNode(nodeIndex)
			group.Go(func() {
				for index := nodeIndex; index < *benchmarkShardCount; index += len(datasets) {
					view.writeKeys(datasets[nodeIndex], formatShardName(index), *benchmarkKeyCount, step, *benchmarkValueBytes)
				}
			})
		}
		group.Wait()
	}
	for index := range datasets {
		datasets[index] = dataset{}
	}
	writeShards(1)
	time.Sleep(10 * time.Second) // Compactions end.
	stopReads := source.startReads()
	time.Sleep(3 * time.Second)
	idleP99 := stopReads()
	stopReads = source.startReads()
	source.measureJob("full", "backup", location, "--max-rate", *benchmarkMaxRate)
	fmt.Printf("read p99: %v before, %v during the full backup\n", idleP99, stopReads())
	writeShards(100)
	source.measureJob("1% changed", "backup", location)
	source.measureJob("unchanged", "backup", location)
	source.measureJob("check", "restore", location, "--check")
	source.Stop()
	target := startFixture(b, options, "SUNKV_BACKUP_KEY_FILE="+keyPath)
	target.expectOutput("", "settings", "--link-mbit-s", "10000")
	target.measureJob("restore", "restore", location)
	for nodeIndex, data := range datasets {
		target.viewFromNode(nodeIndex).expectData(data)
	}
}
