package clients_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestTailsWaitAtACache(t *testing.T) {
	t.Parallel()
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: []string{"virginia", "tokyo", "singapore", "mumbai"}})
	writer, visitor := newSunkvClient(t, cluster, "singapore"), cluster.Nodes()[0]
	for index := range 24 { // The planner would copy a small shard.
		if err := writer.SetRange(t.Context(), fmt.Sprint("{acme}padding", index), 1_000_000, "v").Err(); err != nil {
			t.Fatal(err)
		}
	}
	readMetric := func(name string) float64 {
		metrics, _ := processcluster.ReadMetrics(t.Context(), cluster.NewAdminClient(visitor), false)
		return metrics[name]
	}
	testwait.Until(t, "one node has no replica", func() bool {
		nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes()), func(node devcluster.Node) bool {
			visitor = node
			return readMetric("sunkv_replicas") > 0
		})
		visitor = nodes[0]
		return len(nodes) == 1
	})
	reader := processcluster.NewRedisClient(t, visitor)
	stop := runInBackground(t, func(ctx context.Context, _ int) error {
		time.Sleep(100 * time.Millisecond)
		_ = reader.Exists(ctx, "{acme}profile") // Only its demand matters.
		return nil
	})
	defer stop()
	testwait.Until(t, "the cache has a hit", func() bool { return readMetric("sunkv_cache_hits_total") > 0 })

	var tails sync.WaitGroup
	var receivedCounts [2]atomic.Int64
	t.Cleanup(tails.Wait)
	for index, entries := range [...]func(func(client.StreamEntry, error) bool){
		tailNode(t.Context(), reader), newSunkvClient(t, cluster, visitor.Region).TailStream(t.Context(), tailKey, "0"),
	} {
		tails.Go(func() {
			if err := checkEntries(entries, &receivedCounts[index]); err != nil {
				t.Errorf("tail %d: %v", index, err)
			}
		})
	}
	const firstLocalNumber, lastNumber, forwardedCounter = 4, 12, "sunkv_forwarded_requests_total/read"
	var forwardedCount float64
	for number := int64(1); number <= lastNumber; number++ {
		if number == firstLocalNumber {
			forwardedCount = readMetric(forwardedCounter)
		}
		if err := writer.XAdd(t.Context(), &redis.XAddArgs{Stream: tailKey, Values: []any{"number", number, "last", number == lastNumber}}).Err(); err != nil {
			t.Fatal(err)
		}
		testwait.Until(t, "both tails have the entry", func() bool { return min(receivedCounts[0].Load(), receivedCounts[1].Load()) >= number || t.Failed() })
	}
	// A busy host can interrupt the subscription.
	if count := readMetric(forwardedCounter) - forwardedCount; count > 0 && readMetric("sunkv_cache_subscriptions_total") == 1 && readMetric("sunkv_caches") == 1 {
		t.Errorf("%v reads were forwarded, expected none during one subscription", count)
	}
	t.Logf("%v of %v subscriptions are open", readMetric("sunkv_caches"), readMetric("sunkv_cache_subscriptions_total"))
}
