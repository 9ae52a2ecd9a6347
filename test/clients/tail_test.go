package clients_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

const tailKey = "{acme}events"

// tailNode yields the entries of XREAD BLOCK 0 on one node, and repeats only reads that were refused.
func tailNode(ctx context.Context, node *redis.Client) iter.Seq2[client.StreamEntry, error] {
	return func(yield func(client.StreamEntry, error) bool) {
		for lastID := "0"; ; {
			streams, err := node.XRead(ctx, &redis.XReadArgs{Streams: []string{tailKey, lastID}}).Result()
			if redis.HasErrorPrefix(err, "UNAVAILABLE") {
				continue
			}
			if err != nil {
				yield(client.StreamEntry{}, err)
				return
			}
			for _, entry := range streams[0].Messages {
				if lastID = entry.ID; !yield(client.StreamEntry{XMessage: entry}, nil) {
					return
				}
			}
		}
	}
}

// checkEntries expects entries numbered from 1, up to one that is marked as the last.
func checkEntries(entries iter.Seq2[client.StreamEntry, error], receivedCount *atomic.Int64) error {
	for entry, err := range entries {
		if number := receivedCount.Add(1); err != nil || entry.Values["number"] != strconv.FormatInt(number, 10) {
			return fmt.Errorf("entry %d is %v, with error %w", number, entry, err)
		}
		if entry.Values["last"] == "1" {
			return nil
		}
	}
	return errors.New("the entries ended early")
}

// With the real delays, readers wait at the leader, at a lease holder, at a voter without a lease, and in regions
// without a replica.
func TestBlockedReadsAcrossAHandoffAndARegionFailure(t *testing.T) {
	t.Parallel()
	cluster := processcluster.StartCluster(t, devcluster.Options{})
	var readers sync.WaitGroup
	receivedCounts := make([]atomic.Int64, len(cluster.Nodes()))
	t.Cleanup(readers.Wait)
	for index, node := range cluster.Nodes() {
		entries := tailNode(t.Context(), processcluster.NewRedisClient(t, node))
		if node.Region == "frankfurt" {
			entries = newSunkvClient(t, cluster, node.Region).TailStream(t.Context(), tailKey, "0")
		}
		readers.Go(func() {
			if err := checkEntries(entries, &receivedCounts[index]); err != nil {
				t.Errorf("reader in %s: %v", node.Region, err)
			}
		})
	}
	writer := newSunkvClient(t, cluster, "tokyo")
	var addedCount atomic.Int64
	addEntry := func(ctx context.Context, isLast bool) error {
		defer addedCount.Add(1)
		return writer.XAdd(ctx, &redis.XAddArgs{Stream: tailKey, Values: []any{"number", addedCount.Load() + 1, "last", isLast}}).Err()
	}
	waitForReaders := func(entryCount int64) {
		for index, node := range cluster.Nodes() {
			testwait.Until(t, fmt.Sprintf("%s has %d entries", node.Region, entryCount), func() bool {
				return receivedCounts[index].Load() >= entryCount || t.Failed()
			})
		}
	}
	stop := runInBackground(t, func(ctx context.Context, _ int) error { return addEntry(ctx, false) })
	waitForReaders(2)
	pinShard(t, cluster, "acme", "frankfurt", "tokyo")
	waitForReaders(addedCount.Load() + 2)
	killRegion(t, cluster, "frankfurt")
	waitForReaders(addedCount.Load() + 2)
	stop()
	if err := addEntry(t.Context(), true); err != nil {
		t.Fatal(err)
	}
	waitForReaders(addedCount.Load())
}

// This test is not parallel. Its goroutines would delay the other clusters' emulated links, which run in this process.
func TestTenThousandTailsAcrossARegionFailure(t *testing.T) {
	const shardCount, streamsPerShard, tailsPerStream, entryCount = 50, 20, 10, 4
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions})
	reader, writer := newSunkvClient(t, cluster, "frankfurt"), newSunkvClient(t, cluster, "frankfurt")
	formatKey := func(shard, stream int) string { return fmt.Sprintf("{w%d}events:%d", shard, stream) }
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	receivedCounts := make([]atomic.Int64, shardCount*streamsPerShard*tailsPerStream)
	for index := range receivedCounts {
		readers.Go(func() {
			key := formatKey(index%shardCount, index/shardCount%streamsPerShard)
			if err := checkEntries(reader.TailStream(t.Context(), key, "0"), &receivedCounts[index]); err != nil && !t.Failed() {
				t.Errorf("tail of %s: %v", key, err)
			}
		})
	}
	for number := int64(1); number <= entryCount; number++ {
		if _, err := writer.Pipelined(t.Context(), func(pipeline redis.Pipeliner) error {
			for index := range shardCount * streamsPerShard {
				pipeline.XAdd(t.Context(), &redis.XAddArgs{Stream: formatKey(index%shardCount, index/shardCount), Values: []any{"number", number, "last", number == entryCount}})
			}
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		if number == 2 {
			killRegion(t, cluster, "frankfurt")
		}
		for index := range receivedCounts {
			testwait.Until(t, fmt.Sprintf("tail %d has %d entries", index, number), func() bool { return receivedCounts[index].Load() >= number || t.Failed() })
		}
	}
}
