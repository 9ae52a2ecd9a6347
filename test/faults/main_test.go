// Package faults runs real node processes under load, injects faults, and checks the promises of docs/guarantees.md.
// Without flags it is short and asserts nothing that depends on the machine's speed.
package faults

import (
	"cmp"
	"flag"
	"runtime"
	"testing"
	"time"

	"sunkv/internal/testing/bounds"
	"sunkv/internal/testing/processcluster"
)

var (
	seed           = flag.Uint64("seed", 1, "seed of the load, the moves and the faults")
	duration       = flag.Duration("duration", 15*time.Second, "how long a test injects faults or overload")
	shardCount     = flag.Int("shard-count", 0, "number of shards (default: a small number for each test)")
	nodesPerRegion = flag.Int("nodes-per-region", 0, "nodes in each of the six regions (default: 1 or 2, by test)")
	requestRate    = flag.Int("request-rate", 200, "recorded requests per second")
	linkMbitS      = flag.Float64("link-mbit-s", 100, "capacity of each link, except in TestOverload")
	outageDuration = flag.Duration("outage", 0, "length of a fault of all nodes or links; 0 selects two node leases")
	assertsBounds  = flag.Bool("bounds", false, "also assert the bounds that depend on speed, which needs a quiet machine")
	logDirectory   = flag.String("log-directory", "", "`directory` that receives the nodes' logs")
)

// These bound the default of -parallel. With fewer processors, a cluster falls behind its open-loop load.
const maxClusterCount, processorsPerCluster = 4, 4

func TestMain(m *testing.M) {
	processcluster.LimitParallelTests(min(maxClusterCount, max(runtime.GOMAXPROCS(0)/processorsPerCluster, 1)))
	processcluster.Main(m)
}

func chooseShardCount(defaultCount int) int { return cmp.Or(*shardCount, defaultCount) }

// expectTimedBound logs a measurement that depends on the machine's speed, and asserts its limit only with -bounds.
func expectTimedBound[T cmp.Ordered](t *testing.T, description string, measured, limit T) {
	t.Helper()
	if *assertsBounds {
		bounds.ExpectAtMost(t, description, measured, limit)
	} else {
		t.Logf("%s: %v", description, measured)
	}
}
