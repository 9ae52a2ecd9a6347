// Package scale measures what idle shards and idle nodes cost, on real processes on one machine.
package scale

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/netemu"
	"sunkv/internal/tools/respclient"
	"sunkv/internal/topology"
)

var (
	shardCount     = flag.Int("shard-count", 50_000, "number of shards")
	regionCount    = flag.Int("region-count", 3, "number of regions; each adds a peer to every node")
	nodesPerRegion = flag.Int("nodes-per-region", 1, "number of nodes in each region")
	basePort       = flag.Int("port", 0, "first of 10 ports per node; 0 chooses free ones")
	settleTime     = flag.Duration("settle", 25*time.Second, "time without work on shards that precedes the measurement; demand is stored after 20 s")
	idleWindow     = flag.Duration("idle", 125*time.Second, "length of the measurement; the runtime collects garbage every 2 minutes")
	isDirect       = flag.Bool("direct", false, "connect the nodes without the network emulator")
	skipsRestart   = flag.Bool("skip-restart", false, "do not measure a restart")
	cacheMiB       = flag.String("cache-mib", "512", "storage cache of each node")
)

const (
	// creationBatchCount shards are created in one pipeline, by each of creatorCount clients per region.
	creationBatchCount = 250
	creatorCount       = 8
	creationTimeout    = 3 * time.Minute
	creationRetryDelay = 200 * time.Millisecond
)

func TestMain(m *testing.M) { processcluster.Main(m) }

type metrics = processcluster.Metrics

// readMetrics returns the metrics of each node. With collectGarbage, each node collects first.
func readMetrics(b *testing.B, cluster *devcluster.Cluster, collectGarbage bool) []metrics {
	nodes := cluster.Nodes()
	samples := make([]metrics, len(nodes))
	var group errgroup.Group
	group.SetLimit(creatorCount)
	for index, node := range nodes {
		group.Go(func() (err error) {
			samples[index], err = processcluster.ReadMetrics(b.Context(), cluster.NewAdminClient(node), collectGarbage)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
	return samples
}

// reportSpread reports the mean and the maximum of readValue over the indexes of the nodes.
func reportSpread(b *testing.B, unit string, nodeCount int, readValue func(index int) float64) {
	var sum, maximum float64
	for index := range nodeCount {
		sum, maximum = sum+readValue(index), max(maximum, readValue(index))
	}
	b.ReportMetric(sum/float64(nodeCount), unit)
	b.ReportMetric(maximum, "max-"+unit)
}

func formatKey(index int) string { return fmt.Sprintf("{s%d}key", index) }

// assignShards returns the indexes of the shards that each node creates: regions take turns, and use the slot's owner.
func assignShards() [][]int {
	regionCount, nodesPerRegion := *regionCount, *nodesPerRegion
	indexes := make([][]int, regionCount*nodesPerRegion)
	for index := range *shardCount {
		owner := index%regionCount*nodesPerRegion + topology.FindEqualRange(topology.ComputeSlot(fmt.Sprint("s", index)), nodesPerRegion)
		indexes[owner] = append(indexes[owner], index)
	}
	return indexes
}

// createBatch repeats only the writes that failed, so that an overloaded cluster makes progress.
func createBatch(pool *respclient.Pool, indexes []int) (err error) {
	for start := time.Now(); len(indexes) > 0 && time.Since(start) < creationTimeout; {
		var call respclient.Call
		for _, index := range indexes {
			call.AddWords("SET", formatKey(index), strconv.Itoa(index))
		}
		if err = pool.Do(&call); err != nil {
			time.Sleep(creationRetryDelay)
		}
		for position, reply := range slices.Backward(call.Tokens) {
			if string(reply.Text) == "OK" {
				indexes = slices.Delete(indexes, position, position+1)
			}
		}
	}
	return err
}

func createShards(b *testing.B, cluster *devcluster.Cluster) {
	var pools []*respclient.Pool
	for _, node := range cluster.Nodes() {
		pool := respclient.NewPool(node.ClientAddress)
		b.Cleanup(pool.CloseIdle)
		pools = append(pools, pool)
	}
	var group errgroup.Group
	group.SetLimit(min(creatorCount**regionCount, 2*runtime.NumCPU()))
	for remaining, remainingCount := assignShards(), *shardCount; remainingCount > 0; {
		for owner, indexes := range remaining {
			batch := indexes[:min(len(indexes), creationBatchCount)]
			remaining[owner], remainingCount = indexes[len(batch):], remainingCount-len(batch)
			group.Go(func() error { return createBatch(pools[owner], batch) })
		}
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
}

func countLeaders(b *testing.B, cluster *devcluster.Cluster) (leaderCount int) {
	for _, node := range cluster.Nodes() {
		var stats adminapi.Stats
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
	client := processcluster.NewRedisClient(b, cluster.Nodes()[0])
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

// buildRegions returns the first regions of `sunkv dev`, or more than those with round trips of 20 to 250 ms.
// Processes on one machine send their heartbeats together, and only the delays make them arrive apart.
func buildRegions() (regions []string, rttMillis [][]float64) {
	for from := range *regionCount {
		name, row := fmt.Sprint("region", from), make([]float64, *regionCount)
		for to := range row {
			row[to] = float64(min(max(from-to, to-from), 1) * (20 + (37*(from+to)+11*from*to)%231))
		}
		if *regionCount <= len(netemu.DefaultRegions) {
			name, row = netemu.DefaultRegions[from], netemu.DefaultRTTMillis[from][:*regionCount]
		}
		regions, rttMillis = append(regions, name), append(rttMillis, row)
	}
	return regions, rttMillis
}

// BenchmarkIdleCluster reports means and maximums per node. Run it with -benchtime 1x.
func BenchmarkIdleCluster(b *testing.B) {
	regions, rttMillis := buildRegions()
	processcluster.BuildBinary(b)
	launchTime := time.Now()
	cluster := processcluster.StartCluster(b, devcluster.Options{
		Regions: regions, RTTMillis: rttMillis, NodesPerRegion: *nodesPerRegion, BasePort: *basePort,
		DisableEmulator: *isDirect, NodeFlags: []string{"--cache-mib", *cacheMiB},
	})
	b.ReportMetric(time.Since(launchTime).Seconds(), "s-until-ready")
	nodeCount := len(cluster.Nodes())
	empty, start := readMetrics(b, cluster, true), time.Now()
	createShards(b, cluster)
	b.ReportMetric(float64(*shardCount)/time.Since(start).Seconds(), "creations/s")
	created := readMetrics(b, cluster, false)
	reportSpread(b, "peers-after-creation", nodeCount, func(index int) float64 { return created[index]["sunkv_peers"] })
	reportSpread(b, "catalog-ops-in-creation", nodeCount, func(index int) float64 {
		return created[index]["sunkv_catalog_operations_total"] - empty[index]["sunkv_catalog_operations_total"]
	})
	reportSpread(b, "open-files", nodeCount, func(index int) float64 { return created[index]["process_open_fds"] })
	waitUntilIdle(b, cluster)
	before := readMetrics(b, cluster, false)
	time.Sleep(*idleWindow)
	after := readMetrics(b, cluster, false)
	// A collection before the measurement would move the node's next one out of it.
	collected := readMetrics(b, cluster, true)
	reportRate := func(unit, name string, factor float64) {
		reportSpread(b, unit, nodeCount, func(index int) float64 {
			return factor * (after[index][name] - before[index][name]) / (after[index]["time"] - before[index]["time"])
		})
	}
	reportRate("idle-%core", "process_cpu_seconds_total", 100)
	reportRate("heartbeat-B/s", "sunkv_peer_sent_bytes_total/liveness", 1)
	reportRate("catalog-ops/s", "sunkv_catalog_operations_total", 1)
	reportRate("allocator-messages/s", "sunkv_link_budget_messages_total", 1)
	// The catalog, gossip and the allocator of the link budget use this class.
	reportRate("replication-B/s", "sunkv_peer_sent_bytes_total/replication", 1)
	reportSpread(b, "peers", nodeCount, func(index int) float64 { return after[index]["sunkv_peers"] })
	reportSpread(b, "replicas", nodeCount, func(index int) float64 { return after[index]["sunkv_replicas"] })
	reportSpread(b, "heap-B/replica", nodeCount, func(index int) float64 {
		const name = "go_memstats_heap_alloc_bytes"
		return (collected[index][name] - empty[index][name]) / max(after[index]["sunkv_replicas"], 1)
	})
	// Collections of an idle node are rarer than any window. These two give their share: one per live heap, or 128 MiB, allocated.
	reportRate("allocated-B/s", "go_memstats_alloc_bytes_total", 1)
	reportSpread(b, "cpu-s/collection", nodeCount, func(index int) float64 {
		return collected[index]["process_cpu_seconds_total"] - after[index]["process_cpu_seconds_total"]
	})
	reportSpread(b, "expired-promises", nodeCount, func(index int) float64 { return collected[index]["sunkv_expired_promises_total"] })
	reportSpread(b, "resident-MB", nodeCount, func(index int) float64 { return after[index]["process_resident_memory_bytes"] / 1e6 })
	if !*skipsRestart {
		measureRestart(b, cluster)
	}
}
