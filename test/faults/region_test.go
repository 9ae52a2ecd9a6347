package faults

import (
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/testing/bounds"
	"sunkv/internal/tools/bench"
	"sunkv/internal/tools/devcluster"
)

var clusterFile = flag.String("cluster", "", "cluster.json of the running cluster for TestExternalFaults")

func (f *fixture) setRepairDelay(delay time.Duration) {
	f.Helper()
	settings := map[string]float64{"repair_after_seconds": delay.Seconds(), "region_repair_after_seconds": delay.Seconds()}
	f.require(f.retryUntilSuccess(func() error {
		return adminapi.NewClient(f.nodes[0].AdminAddress).Patch(f.Context(), "/v1/settings", settings, nil)
	}))
}

// TestRegionIsKilledAndThenDestroyed loses one region for a while, and another one for good.
func TestRegionIsKilledAndThenDestroyed(t *testing.T) {
	t.Parallel()
	f := startFixture(t, devcluster.Options{LinkMbitS: *linkMbitS}, chooseShardCount(24))
	f.startActivity()
	random := f.newRandom()
	killed := pickRandom(random, f.regions)
	restart := f.injectFault("kill", killed, 0)
	expectTimedBound(t, "time until writes resume", f.measureOutage(f.sampleShards(200), f.listRegionsExcept(killed)), bounds.MaxOutage)
	restart()
	f.require(f.cluster.WaitUntilReady(t.Context()))

	f.setRepairDelay(*duration / 3)
	f.waitForWrites(*requestRate)
	destroyed := pickRandom(random, f.listRegionsExcept(killed))
	f.injectFault("kill", destroyed, 0)
	for _, node := range f.nodes {
		if node.Region == destroyed {
			f.require(os.RemoveAll(filepath.Join(f.directory, node.Name)))
		}
	}
	expectTimedBound(t, "time until writes resume", f.measureOutage(f.sampleShards(200), f.listRegionsExcept(destroyed)), bounds.MaxOutage)
	f.waitForFullReplication(f.listNodesOutside(destroyed))
	f.checkHistory()
}

// TestAllNodesPause stops every node for longer than a node lease, as a stall of the machines' hosts does.
func TestAllNodesPause(t *testing.T) { runClusterWideFault(t, "pause") }

// TestAllLinksFail ends every node lease between regions, so that all shards need new leases at once.
func TestAllLinksFail(t *testing.T) { runClusterWideFault(t, "partition") }

func runClusterWideFault(t *testing.T, action string) {
	if *shardCount == 0 {
		t.Skip("needs -shard-count")
	}
	f := startFixture(t, devcluster.Options{NodesPerRegion: 2, LinkMbitS: *linkMbitS}, *shardCount)
	f.createShards()
	f.startLoad()
	f.waitForWrites(*requestRate)
	var resumes []func()
	for _, region := range f.regions {
		resumes = append(resumes, f.injectFault(action, region, 0))
	}
	time.Sleep(cmp.Or(*outageDuration, 2*liveness.NodeLeaseDuration))
	for _, resume := range resumes {
		resume()
	}
	expectTimedBound(t, "time until writes resume", f.measureOutage(f.sampleShards(50), f.regions), bounds.MaxOutage)
	f.waitForWrites(3 * *requestRate)
	stats, err := f.sumStats(f.nodes)
	f.require(err)
	expectTimedBound(t, "longest time without a leader", time.Duration(stats.MaxLeaderlessMs)*time.Millisecond, bounds.MaxOutage)
	f.logEvent("%d leaders; %d node leases expired", stats.LeaderCount, stats.ExpiredNodeLeaseCount)
	f.checkHistory()
}

// TestExternalFaults records load and handoffs on a running cluster for -duration, while the operator injects faults.
// All nodes must be back by the end. Each run needs a new -seed.
func TestExternalFaults(t *testing.T) {
	if *clusterFile == "" {
		t.Skip("needs -cluster")
	}
	target, err := bench.LoadTarget(*clusterFile)
	if err != nil {
		t.Fatal(err)
	}
	f := connectFixture(t, target.Nodes, chooseShardCount(600))
	f.startActivity()
	f.logEvent("load and handoffs are running, at Unix time %d", time.Now().Unix())
	for end := time.Now().Add(*duration); time.Now().Before(end); {
		previousCount := f.outcomes.countAcknowledgedWrites()
		time.Sleep(time.Second)
		f.logEvent("%d writes acknowledged", f.outcomes.countAcknowledgedWrites()-previousCount)
	}
	f.stopActivity()
	handoffCount, swapCount := f.moves.sumMoves()
	f.logEvent("%d handoffs and %d voter swaps", handoffCount, swapCount)
	f.waitForFullReplication(f.nodes)
	f.checkHistory()
}
