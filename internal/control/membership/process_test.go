package membership_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestMain(m *testing.M) { processcluster.Main(m) }

const (
	shardCount = 6
	// writeSpacing leaves processor time to the nodes.
	writeSpacing = 10 * time.Millisecond
)

// workload runs real processes, and increments one counter per shard through the last node, which no fault hits.
type workload struct {
	*devcluster.Cluster
	t            *testing.T
	client       *redis.Client
	admin        *adminapi.Client
	acknowledged [shardCount]atomic.Int64
}

func formatKey(shard int) string { return fmt.Sprintf("{s%d}counter", shard) }

func startWorkload(t *testing.T, regions []string) *workload {
	t.Parallel()
	w := &workload{Cluster: processcluster.StartCluster(t, devcluster.Options{Regions: regions, Policy: "static"}), t: t}
	nodes := w.Nodes()
	w.client, w.admin = processcluster.NewRedisClient(t, nodes[len(nodes)-1]), w.NewAdminClient(nodes[len(nodes)-1])
	for shard := range shardCount {
		home := processcluster.NewRedisClient(t, nodes[shard%len(nodes)])
		testwait.Until(t, "a shard is created", func() bool { return home.SetNX(t.Context(), formatKey(shard), 0, 0).Err() == nil })
	}
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for shard := range shardCount {
		writers.Go(func() { w.incrementUntilEnd(shard) })
	}
	w.waitForWrites()
	return w
}

// incrementUntilEnd detects a lost write as a counter that repeats a value.
func (w *workload) incrementUntilEnd(shard int) {
	for ; w.t.Context().Err() == nil; time.Sleep(writeSpacing) {
		if value, err := w.client.Incr(w.t.Context(), formatKey(shard)).Result(); err == nil {
			if previous := w.acknowledged[shard].Swap(value); value <= previous {
				w.t.Errorf("INCR %s returned %d after %d", formatKey(shard), value, previous)
			}
		}
	}
}

func (w *workload) waitForWrites() {
	for shard := range shardCount {
		target := w.acknowledged[shard].Load() + 20
		testwait.Until(w.t, "writes to "+formatKey(shard)+" succeed", func() bool { return w.acknowledged[shard].Load() >= target })
	}
}

func (w *workload) injectFault(action, target string) (undo func()) {
	undo, err := w.InjectFault(devcluster.Fault{Action: action, Target: target})
	if err != nil {
		w.t.Fatal(err)
	}
	return undo
}

// findID returns the id under which the cluster lists a node, or 0.
func (w *workload) findID(name string) uint64 {
	var list adminapi.NodeList
	if w.admin.Get(w.t.Context(), "/v1/nodes", &list) == nil {
		for _, node := range list.Nodes {
			if node.Name == name {
				return uint64(node.ID)
			}
		}
	}
	return 0
}

func (w *workload) waitForThreeVoters(excludedRegion string) {
	for shard := range shardCount {
		testwait.Until(w.t, formatKey(shard)+" has three healthy voters", func() bool {
			var status adminapi.Shard
			return w.admin.Get(w.t.Context(), fmt.Sprint("/v1/shard?name=s", shard), &status) == nil && len(status.VoterRegions) == 3 &&
				len(status.LostVoterNodes) == 0 && len(status.LearnerRegions) == 0 && !slices.Contains(status.VoterRegions, excludedRegion)
		})
	}
}

func TestReplacedDiskIsRebuilt(t *testing.T) {
	t.Parallel()
	for _, action := range []string{"wipe", "rollback"} {
		t.Run(action, func(t *testing.T) {
			w := startWorkload(t, processcluster.ThreeRegions)
			oldID := w.findID("tokyo-1")
			restart := w.injectFault(action, "tokyo-1")
			w.waitForWrites()
			restart()
			testwait.Until(t, "tokyo-1 has a new id", func() bool { return !slices.Contains([]uint64{0, oldID}, w.findID("tokyo-1")) })
			w.waitForThreeVoters("")
			// Every quorum now includes the rebuilt node.
			w.injectFault("kill", "frankfurt")
			w.waitForWrites()
		})
	}
}

func TestDestroyedRegionIsRebuilt(t *testing.T) {
	w := startWorkload(t, append(slices.Clone(processcluster.ThreeRegions), "oregon"))
	if err := w.admin.Patch(t.Context(), "/v1/settings", map[string]int{"repair_after_seconds": 2, "region_repair_after_seconds": 3}, nil); err != nil {
		t.Fatal(err)
	}
	w.injectFault("kill", "tokyo")
	w.waitForThreeVoters("tokyo")
	w.injectFault("kill", "frankfurt")
	w.waitForWrites()
}
