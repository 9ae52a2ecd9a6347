package scale_test

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
)

var (
	uncachedBytes      = flag.Int("uncached-bytes", 300e6, "data of BenchmarkUncachedWrites")
	uncachedShardCount = flag.Int("uncached-shards", 1, "shards that hold the data of BenchmarkUncachedWrites")
)

const (
	uncachedValueBytes = 300
	// The writers keep uncachedWriterCount times uncachedPipelineLength writes in flight.
	uncachedWriterCount, uncachedPipelineLength = 96, 32
	uncachedDuration                            = 8 * time.Second
	// uncachedStride is a prime, so that its multiples visit each record at most once.
	uncachedStride = 2_654_435_761
)

func formatUncachedKey(number int) string {
	return fmt.Sprintf("{uncached%d}%d", number%*uncachedShardCount, number)
}

// computeUncachedValue returns an incompressible value.
func computeUncachedValue(number int, version byte) string {
	seed, value := [32]byte{31: version}, make([]byte, uncachedValueBytes)
	binary.BigEndian.PutUint64(seed[:], uint64(number))
	_, _ = rand.NewChaCha8(seed).Read(value) // It never fails.
	return string(value)
}

// BenchmarkUncachedWrites overwrites records that are in no cache, beside a shard with one cached counter. Three nodes,
// 60 ms apart, share the disk. Each write checks the value that it replaces.
func BenchmarkUncachedWrites(b *testing.B) {
	directory, recordCount := b.TempDir(), *uncachedBytes/uncachedValueBytes
	cluster := processcluster.StartCluster(b, devcluster.Options{
		Directory: directory, Regions: processcluster.ThreeRegions, RTTMillis: [][]float64{{0, 60, 60}, {60, 0, 60}, {60, 60, 0}},
		Policy: "static", NodeFlags: []string{"--cache-mib", "128"},
	})
	c, client := testCluster{TB: b}, redis.NewClient(&redis.Options{Addr: cluster.Nodes()[0].ClientAddress, MaxRetries: -1, PoolSize: uncachedWriterCount + 1})
	defer client.Close()
	c.check(loadUncachedRecords(b.Context(), client, recordCount))
	pattern := filepath.Join(directory, "*", "*.sst")
	waitForCompactions(pattern)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	go evictFilesRepeatedly(ctx, pattern)
	idleLatency, err := measureCounterLatency(ctx, client, func() bool { return false })
	c.check(err)

	var writers errgroup.Group
	var startedCount, successCount atomic.Int64
	start := time.Now()
	isWriting := func() bool {
		return time.Since(start) < uncachedDuration && int(startedCount.Load())+uncachedWriterCount*uncachedPipelineLength < recordCount
	}
	for range uncachedWriterCount {
		writers.Go(func() (err error) {
			for err == nil && isWriting() {
				err = overwriteRecords(ctx, client, int(startedCount.Add(uncachedPipelineLength)), recordCount, &successCount)
			}
			return err
		})
	}
	loadedLatency, err := measureCounterLatency(ctx, client, isWriting)
	c.check(writers.Wait())
	c.check(err)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(successCount.Load())/time.Since(start).Seconds(), "writes/s")
	b.ReportMetric(float64(startedCount.Load()-successCount.Load()), "failed-writes")
	b.ReportMetric(idleLatency.Seconds()*1000, "other-shard-idle-p50-ms")
	b.ReportMetric(loadedLatency.Seconds()*1000, "other-shard-p50-ms")
}

func loadUncachedRecords(ctx context.Context, client *redis.Client, recordCount int) error {
	const batchLength, attemptCount = 200, 20
	var loaders errgroup.Group
	loaders.SetLimit(uncachedWriterCount)
	for batchStart := 0; batchStart < recordCount; batchStart += batchLength * *uncachedShardCount {
		for first := batchStart; first < min(batchStart+*uncachedShardCount, recordCount); first++ {
			loaders.Go(func() (err error) {
				var pairs []any
				for number := first; number < recordCount && len(pairs) < 2*batchLength; number += *uncachedShardCount {
					pairs = append(pairs, formatUncachedKey(number), computeUncachedValue(number, 0))
				}
				for range attemptCount {
					if err = client.MSet(ctx, pairs...).Err(); err == nil {
						break
					}
					time.Sleep(time.Second)
				}
				return err
			})
		}
	}
	return loaders.Wait()
}

// waitForCompactions returns once the files that match pattern have stayed the same for two seconds.
func waitForCompactions(pattern string) {
	for previous := []string{""}; ; time.Sleep(2 * time.Second) {
		paths, _ := filepath.Glob(pattern)
		if slices.Equal(paths, previous) {
			return
		}
		previous = paths
	}
}

// evictFilesRepeatedly keeps files out of the page cache, as on a node with far more data than memory.
func evictFilesRepeatedly(ctx context.Context, pattern string) {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			if file, err := os.Open(path); err == nil { // A compaction may have deleted it.
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
				file.Close()
			}
		}
	}
}

// overwriteRecords sends the writes that precede the sequence number end. Its error is a wrong answer.
func overwriteRecords(ctx context.Context, client *redis.Client, end, recordCount int, successCount *atomic.Int64) error {
	pipeline, replies := client.Pipeline(), map[int]*redis.StringCmd{}
	for sequence := end - uncachedPipelineLength; sequence < end; sequence++ {
		number := sequence * uncachedStride % recordCount
		replies[number] = pipeline.GetSet(ctx, formatUncachedKey(number), computeUncachedValue(number, 1))
	}
	_, _ = pipeline.Exec(ctx) // Each reply has its own error.
	for number, reply := range replies {
		if reply.Err() == nil {
			successCount.Add(1)
		}
		if reply.Err() == redis.Nil || reply.Err() == nil && reply.Val() != computeUncachedValue(number, 0) { //nolint:errorlint // It is not wrapped.
			return fmt.Errorf("record %d had the value %.20q", number, reply.Val())
		}
	}
	return nil
}

// measureCounterLatency returns the median latency of at least 11 increments, which continue while isActive holds.
func measureCounterLatency(ctx context.Context, client *redis.Client, isActive func() bool) (time.Duration, error) {
	var latencies []time.Duration
	for previous := int64(0); len(latencies) < 11 || isActive(); {
		start := time.Now()
		value, err := client.Incr(ctx, "{other}counter").Result()
		if err == nil && previous != 0 && value != previous+1 {
			return 0, fmt.Errorf("the counter went from %d to %d", previous, value)
		}
		if previous = value; err != nil {
			start = start.Add(-time.Minute) // A failure counts as slow.
		}
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], nil
}
