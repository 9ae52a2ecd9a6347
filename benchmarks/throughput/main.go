// Command throughput loads one node of a running cluster with reads and writes of shards in that node's slots, and
// checks every answer. Run one beside each node to measure a cluster; see docs/performance.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"time"

	"sunkv/internal/tools/loadgen"
)

var (
	rate      = flag.Float64("rate", 0, "requests per second, timed from their schedule; 0 sends as fast as replies come")
	duration  = flag.Duration("duration", 30*time.Second, "length of the measurement; 0 only preloads")
	startTime = flag.Int64("start-time", 0, "Unix `time` at which the measurement starts, for several processes (default after the preload)")
)

func main() {
	var config loadgen.Config
	flag.StringVar(&config.Address, "address", "", "client `address` of the node, as CLUSTER SLOTS names it")
	flag.IntVar(&config.ShardCount, "shard-count", 1000, "number of shards in the node's slots")
	flag.IntVar(&config.KeysPerShard, "keys-per-shard", 100, "number of keys in each shard")
	flag.IntVar(&config.ConnectionCount, "connection-count", 400, "number of requests in flight, at most")
	flag.Float64Var(&config.WriteShare, "write-share", 0.05, "share of the requests that are writes")
	flag.StringVar(&config.Prefix, "prefix", "t", "start of the shards' names")
	flag.Uint64Var(&config.Seed, "seed", 1, "random seed")
	flag.Parse()
	if err := run(context.Background(), config); err != nil {
		fmt.Fprintln(os.Stderr, "throughput:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, config loadgen.Config) error {
	if config.Address == "" || min(config.ShardCount, config.KeysPerShard, config.ConnectionCount) < 1 {
		return fmt.Errorf("-address is %q, -shard-count %d, -keys-per-shard %d and -connection-count %d: expected an address and positive counts",
			config.Address, config.ShardCount, config.KeysPerShard, config.ConnectionCount)
	}
	w, err := loadgen.New(config)
	if err != nil {
		return err
	}
	defer w.Close()
	if err := w.Preload(ctx); err != nil || *duration == 0 {
		return err
	}
	start := time.Now().Add(loadgen.WarmUp)
	if *startTime != 0 {
		if late := start.Sub(time.Unix(*startTime, 0)); late > 0 {
			return fmt.Errorf("the preload ended %v too late for -start-time %d", late, *startTime)
		}
		start = time.Unix(*startTime, 0)
	}
	result, err := w.Measure(ctx, start, *duration, *rate)
	if err != nil {
		return err
	}
	fmt.Printf("operations_per_second=%.0f write_count=%d error_count=%d read_p50_ms=%.2f read_p99_ms=%.2f read_p999_ms=%.2f\n",
		float64(result.ReadCount+result.WriteCount)/duration.Seconds(), result.WriteCount, result.ErrorCount,
		result.ComputeReadMillis(50), result.ComputeReadMillis(99), result.ComputeReadMillis(99.9))
	return nil
}
