package scale_test

import (
	"context"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/loadgen"
	"sunkv/internal/tools/respclient"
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
func computeUncachedValue(number int, version uint64) string {
	return string(loadgen.AppendRandomBytes(nil, uint64(number), version, uncachedValueBytes))
}

// BenchmarkUncachedWrites overwrites records that are in no cache, beside a shard with one cached counter. Three nodes,
// 60 ms apart, share the disk. Each write checks the value that it replaces.
func BenchmarkUncachedWrites(b *testing.B) {
	directory, recordCount := b.TempDir(), *uncachedBytes/uncachedValueBytes
	recordCount -= recordCount % *uncachedShardCount
	cluster := processcluster.StartCluster(b, devcluster.Options{
		Directory: directory, Regions: processcluster.ThreeRegions, RTTMillis: [][]float64{{0, 60, 60}, {60, 0, 60}, {60, 60, 0}},
		Policy: "static", NodeFlags: []string{"--cache-mib", "128"},
	})
	c, pool := testCluster{TB: b}, respclient.NewPool(cluster.Nodes()[0].ClientAddress)
	defer pool.CloseIdle()
	c.check(loadUncachedRecords(b.Context(), pool, recordCount))
	pattern := filepath.Join(directory, "*", "*.sst")
	waitForCompactions(pattern)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	go processcluster.EvictFilesRepeatedly(ctx, pattern, 20*time.Millisecond)
	idleLatency, err := measureCounterLatency(ctx, pool, func() bool { return false })
	c.check(err)

	var writers errgroup.Group
	var startedCount, successCount atomic.Int64
	start := time.Now()
	isWriting := func() bool {
		return time.Since(start) < uncachedDuration && int(startedCount.Load())+uncachedWriterCount*uncachedPipelineLength < recordCount
	}
	writers.Go(func() error {
		return loadgen.RunClosedLoop(uncachedWriterCount, isWriting, func(int) error {
			return overwriteRecords(pool, int(startedCount.Add(uncachedPipelineLength)), recordCount, &successCount)
		})
	})
	loadedLatency, err := measureCounterLatency(ctx, pool, isWriting)
	c.check(writers.Wait())
	c.check(err)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(successCount.Load())/time.Since(start).Seconds(), "writes/s")
	b.ReportMetric(float64(startedCount.Load()-successCount.Load()), "failed-writes")
	b.ReportMetric(idleLatency.Seconds()*1000, "other-shard-idle-p50-ms")
	b.ReportMetric(loadedLatency.Seconds()*1000, "other-shard-p50-ms")
}

func loadUncachedRecords(ctx context.Context, pool *respclient.Pool, recordCount int) error {
	return loadgen.StringPreload{
		ShardCount: *uncachedShardCount, KeysPerShard: recordCount / *uncachedShardCount, BatchLength: 200, Concurrency: uncachedWriterCount,
		AppendPair: func(key, value []byte, shard, index int) ([]byte, []byte) {
			number := index**uncachedShardCount + shard
			return append(key, formatUncachedKey(number)...), append(value, computeUncachedValue(number, 0)...)
		},
		Send: func(_ int, call *respclient.Call) error { return pool.Do(call) },
	}.Run(ctx)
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

// overwriteRecords sends the writes that precede the sequence number end. Its error is a wrong answer.
func overwriteRecords(pool *respclient.Pool, end, recordCount int, successCount *atomic.Int64) error {
	var call respclient.Call
	var numbers [uncachedPipelineLength]int
	for index := range numbers {
		numbers[index] = (end - uncachedPipelineLength + index) * uncachedStride % recordCount
		call.AddWords("GETSET", formatUncachedKey(numbers[index]), computeUncachedValue(numbers[index], 1))
	}
	_ = pool.Do(&call) // A write failed if its reply is an error or is missing.
	for index, reply := range call.Tokens {
		if reply.Type == '-' {
			continue
		}
		successCount.Add(1)
		if string(reply.Text) != computeUncachedValue(numbers[index], 0) {
			return fmt.Errorf("record %d had the value %.20q", numbers[index], reply.Text)
		}
	}
	return nil
}

// measureCounterLatency returns the median latency of at least 11 increments, which continue while isActive holds.
func measureCounterLatency(ctx context.Context, pool *respclient.Pool, isActive func() bool) (time.Duration, error) {
	var latencies []time.Duration
	var call respclient.Call
	call.AddWords("INCR", "{other}counter")
	for previous := int64(0); len(latencies) < 11 || isActive(); {
		start := time.Now()
		value, err := int64(0), pool.Do(&call)
		if err == nil {
			value = call.Tokens[0].Number
		}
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
