// Command throughput loads one node of a running cluster with reads and writes of shards in that node's slots, and
// checks every answer. Run one beside each node to measure a cluster; see docs/scale.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"time"
)

var (
	address         = flag.String("address", "", "client `address` of the node, as CLUSTER SLOTS names it")
	shardCount      = flag.Int("shard-count", 1000, "number of shards in the node's slots")
	keysPerShard    = flag.Int("keys-per-shard", 100, "number of keys in each shard")
	connectionCount = flag.Int("connection-count", 400, "number of requests in flight, at most")
	writeShare      = flag.Float64("write-share", 0.05, "share of the requests that are writes")
	rate            = flag.Float64("rate", 0, "requests per second, timed from their schedule; 0 sends as fast as replies come")
	duration        = flag.Duration("duration", 30*time.Second, "length of the measurement; 0 only preloads")
	startTime       = flag.Int64("start-time", 0, "Unix `time` at which the measurement starts, for several processes (default after the preload)")
	prefix          = flag.String("prefix", "t", "start of the shards' names")
	seed            = flag.Uint64("seed", 1, "random seed")
)

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "throughput:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	if *address == "" || min(*shardCount, *keysPerShard, *connectionCount) < 1 {
		return fmt.Errorf("-address is %q, -shard-count %d, -keys-per-shard %d and -connection-count %d: expected an address and positive counts",
			*address, *shardCount, *keysPerShard, *connectionCount)
	}
	w, err := newWorkload()
	if err != nil {
		return err
	}
	defer w.region.Close()
	if err := w.preload(ctx); err != nil || *duration == 0 {
		return err
	}
	start := time.Now().Add(warmUp)
	if *startTime != 0 {
		if late := start.Sub(time.Unix(*startTime, 0)); late > 0 {
			return fmt.Errorf("the preload ended %v too late for -start-time %d", late, *startTime)
		}
		start = time.Unix(*startTime, 0)
	}
	result, err := w.measure(ctx, start)
	if err != nil {
		return err
	}
	toMillis := func(quantile float64) float64 { return float64(result.readMicros.ValueAtQuantile(quantile)) / 1000 }
	fmt.Printf("operations_per_second=%.0f write_count=%d error_count=%d read_p50_ms=%.2f read_p99_ms=%.2f read_p999_ms=%.2f\n",
		float64(result.readMicros.TotalCount()+result.writeCount)/duration.Seconds(), result.writeCount, result.errorCount,
		toMillis(50), toMillis(99), toMillis(99.9))
	return nil
}
