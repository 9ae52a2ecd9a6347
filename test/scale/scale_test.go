// Package scale measures what idle shards and idle nodes cost, on real processes on one machine.
package scale

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/admin/api"
	"sunkv/internal/clustertest"
	"sunkv/internal/devcluster"
)

var (
	shardCount     = flag.Int("shard-count", 50_000, "number of shards")
	regionCount    = flag.Int("region-count", 3, "number of regions, at most 6")
	nodesPerRegion = flag.Int("nodes-per-region", 1, "number of nodes in each region")
	basePort       = flag.Int("port", 0, "first of 10 ports per node; 0 chooses free ones")
	settleTime     = flag.Duration("settle", 45*time.Second, "time between the last request and the measurement")
	cacheMiB       = flag.String("cache-mib", "512", "storage cache of each node")
)

const (
	idleWindow = 20 * time.Second
	// creationBatchCount shards are created in one pipeline, by each of creatorCount clients per region.
	creationBatchCount = 250
	creatorCount       = 8
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// readMeanMetrics returns the mean of each Prometheus series over the nodes. With collectGarbage, each node collects first.
func readMeanMetrics(b *testing.B, cluster *devcluster.Cluster, collectGarbage bool) map[string]float64 {
	means := map[string]float64{}
	nodes := cluster.Nodes()
	for _, node := range nodes {
		paths := []string{"/metrics"}
		if collectGarbage {
			paths = []string{"/debug/pprof/heap?gc=1", "/metrics"}
		}
		var body []byte
		for _, path := range paths {
			stream, err := cluster.NewAdminClient(node).Stream(b.Context(), http.MethodGet, path, "", nil)
			if err == nil {
				body, err = io.ReadAll(stream)
				stream.Close()
			}
			if err != nil {
				b.Fatal(err)
			}
		}
		for lines := bufio.NewScanner(strings.NewReader(string(body))); lines.Scan(); {
			series, text, _ := strings.Cut(lines.Text(), " ")
			if value, err := strconv.ParseFloat(text, 64); err == nil {
				name, _, _ := strings.Cut(series, "{")
				means[name] += value / float64(len(nodes))
			}
		}
	}
	return means
}

func formatKey(index int) string { return fmt.Sprintf("{s%d}key", index) }

func createShards(b *testing.B, cluster *devcluster.Cluster) {
	nodes := cluster.Nodes()
	var group errgroup.Group
	workerCount := creatorCount * *regionCount
	for worker := range workerCount {
		client := clustertest.NewRedisClient(b, nodes[worker*len(nodes)/workerCount])
		group.Go(func() (err error) {
			for first := worker * creationBatchCount; first < *shardCount && err == nil; first += workerCount * creationBatchCount {
				for range 20 {
					_, err = client.Pipelined(b.Context(), func(pipeline redis.Pipeliner) error {
						for index := first; index < min(first+creationBatchCount, *shardCount); index++ {
							pipeline.Set(b.Context(), formatKey(index), index, 0)
						}
						return nil
					})
					if err == nil {
						break
					}
				}
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
}

func countLeaders(b *testing.B, cluster *devcluster.Cluster) (leaderCount int) {
	for _, node := range cluster.Nodes() {
		var stats api.Stats
		if err := cluster.NewAdminClient(node).Get(b.Context(), "/v1/stats", &stats); err != nil {
			b.Fatal(err)
		}
		leaderCount += stats.LeaderCount
	}
	return leaderCount
}

// measureRestart kills all nodes, and reports when sampled shards serve again and when all shards have a leader.
func measureRestart(b *testing.B, cluster *devcluster.Cluster) {
	cluster.KillAll()
	start := time.Now()
	if err := cluster.RestartAll(b.Context()); err != nil {
		b.Fatal(err)
	}
	client := clustertest.NewRedisClient(b, cluster.Nodes()[0])
	var group errgroup.Group
	for index := 0; index < *shardCount; index += max(*shardCount/50, 1) {
		group.Go(func() error {
			value, err := client.Get(b.Context(), formatKey(index)).Int()
			for ; err != nil && time.Since(start) < 5*time.Minute; time.Sleep(50 * time.Millisecond) {
				value, err = client.Get(b.Context(), formatKey(index)).Int()
			}
			if err != nil || value != index {
				return fmt.Errorf("shard %d returned %d after the restart: %w", index, value, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(time.Since(start).Seconds(), "s-until-serving")
	for countLeaders(b, cluster) < *shardCount {
		if time.Since(start) > 10*time.Minute {
			b.Fatal("some shards have no leader 10 minutes after the restart")
		}
		time.Sleep(500 * time.Millisecond)
	}
	b.ReportMetric(time.Since(start).Seconds(), "s-until-all-led")
}

// BenchmarkIdleCluster reports means per node. Run it with -benchtime 1x.
func BenchmarkIdleCluster(b *testing.B) {
	cluster := clustertest.StartCluster(b, devcluster.Options{
		Regions: devcluster.DefaultRegions[:*regionCount], NodesPerRegion: *nodesPerRegion, BasePort: *basePort,
		NodeFlags: []string{"--cache-mib", *cacheMiB},
	})
	empty, start := readMeanMetrics(b, cluster, true), time.Now()
	createShards(b, cluster)
	b.ReportMetric(float64(*shardCount)/time.Since(start).Seconds(), "creations/s")
	time.Sleep(*settleTime)
	before, start := readMeanMetrics(b, cluster, true), time.Now()
	wanBytes := cluster.WANBytes()
	time.Sleep(idleWindow)
	wanRate := float64(cluster.WANBytes()-wanBytes) / time.Since(start).Seconds()
	elapsed := time.Since(start).Seconds()
	after := readMeanMetrics(b, cluster, false)
	nodeCount := float64(len(cluster.Nodes()))
	replicaCount := 3 * float64(*shardCount) / nodeCount
	b.ReportMetric(replicaCount, "replicas")
	b.ReportMetric((before["go_memstats_heap_alloc_bytes"]-empty["go_memstats_heap_alloc_bytes"])/replicaCount, "heap-B/replica")
	b.ReportMetric(100*(after["process_cpu_seconds_total"]-before["process_cpu_seconds_total"])/elapsed, "idle-%core")
	b.ReportMetric(after["sunkv_peers"], "peers")
	b.ReportMetric(wanRate/nodeCount, "idle-wan-B/s")
	measureRestart(b, cluster)
}
