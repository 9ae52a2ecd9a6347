package fanout_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/loadgen"
)

var (
	shardCount   = flag.Int("shards", 10_000, "number of shards whose streams are tailed")
	missingCount = flag.Int("missing", 0, "number of tails whose shard does not exist until its first entry")
	idleTime     = flag.Duration("idle", 30*time.Second, "time for which tails are idle before their cost is measured, and while it is")
)

func formatStream(index int) string {
	if index < *missingCount {
		return fmt.Sprintf("{missing%d}events", index)
	}
	return fmt.Sprintf("{w%d}events:%d", index%*shardCount, index)
}

func newClient(b *testing.B, node devcluster.Node) *client.Client {
	c, err := client.New(client.Options{Regions: [][]string{{node.ClientAddress}}})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { c.Close() })
	return c
}

// readCPUSeconds returns the processor time of all nodes, or 0 without /proc.
func readCPUSeconds(cluster *devcluster.Cluster) (seconds float64) {
	for _, node := range cluster.Nodes() {
		if process, err := procfs.NewProc(node.PID); err == nil {
			stat, _ := process.Stat()
			seconds += stat.CPUTime()
		}
	}
	return seconds
}

func reportIdleCost(b *testing.B, cluster *devcluster.Cluster, name string, duration time.Duration) {
	startBytes, startSeconds := cluster.WANBytes(), readCPUSeconds(cluster)
	time.Sleep(duration)
	b.ReportMetric(float64(cluster.WANBytes()-startBytes)/1000/duration.Seconds(), name+"-link-kB/s")
	b.ReportMetric((readCPUSeconds(cluster)-startSeconds)/duration.Seconds(), name+"-cores")
}

// BenchmarkTails runs all tails in one client with default options. Half of the shards are led in another region, which
// is killed when the second measurement starts. GET reads the other half.
func BenchmarkTails(b *testing.B) {
	ctx, cluster := b.Context(), processcluster.StartCluster(b, devcluster.Options{Policy: "static"})
	nodes := cluster.Nodes()
	reportIdleCost(b, cluster, "empty", *duration)
	reader, writers := newClient(b, nodes[0]), []*client.Client{newClient(b, nodes[0]), newClient(b, nodes[1])}
	runConcurrently(b, *shardCount, func(index int) error {
		return writers[index%2].Set(ctx, fmt.Sprintf("{w%d}key", index), "value", 0).Err()
	})
	origin := time.Now()
	var deliveries atomic.Pointer[latencies]
	deliveries.Store(newLatencies())
	var failureCount atomic.Int64
	for index := range *subscriberCount {
		go func() {
			for entry, err := range reader.TailStream(ctx, formatStream(index), "0") {
				if err != nil {
					failureCount.Add(1)
					return
				}
				sendTime, _ := time.ParseDuration(entry.Values["time"].(string))
				deliveries.Load().record(time.Since(origin) - sendTime)
			}
		}()
	}
	time.Sleep(*idleTime)
	reportIdleCost(b, cluster, "idle", *idleTime)

	measureRequests := func(prefix string, writers ...*client.Client) {
		reads := newLatencies()
		var requests sync.WaitGroup
		const interval = 2 * time.Millisecond
		requestCount := int(*duration / interval)
		for range loadgen.PaceRequests(ctx, time.Now(), loadgen.NewFixedSchedule(interval, requestCount)) {
			requests.Go(func() {
				index := rand.N(*subscriberCount)
				if writers[index%len(writers)].XAdd(ctx, &redis.XAddArgs{Stream: formatStream(index), Values: []any{"time", time.Since(origin).String()}}).Err() != nil {
					failureCount.Add(1)
				}
			})
			requests.Go(func() {
				sendTime := time.Now()
				if reader.Get(ctx, fmt.Sprintf("{w%d}key", rand.N(*shardCount/2)*2)).Val() != "value" {
					failureCount.Add(1)
				}
				reads.record(time.Since(sendTime))
			})
		}
		requests.Wait()
		for end := time.Now().Add(40 * time.Second); time.Now().Before(end) && deliveries.Load().merge().TotalCount() < int64(requestCount); {
			time.Sleep(100 * time.Millisecond)
		}
		b.ReportMetric(float64(int64(requestCount)-deliveries.Load().merge().TotalCount()), prefix+"missing-entries")
		reads.report(b, prefix+"get")
		deliveries.Swap(newLatencies()).report(b, prefix+"entry")
		b.ReportMetric(float64(failureCount.Swap(0)), prefix+"failures")
	}
	measureRequests("", writers...)
	if err := cluster.StartFault(devcluster.Fault{Action: "kill", Target: nodes[1].Region}); err != nil {
		b.Fatal(err)
	}
	measureRequests("outage-", writers[0])
}
