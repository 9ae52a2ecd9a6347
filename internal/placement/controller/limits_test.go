package controller_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/placement/controller"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
)

func TestShutdownIsExemptFromLowChangeLimit(t *testing.T) {
	const shardCount = 200
	f := startFixture(t, virtualcluster.Options{Settings: `{"policy": "static", "max_concurrent_changes": 1}`})
	node := f.Node("tokyo")
	for index := range shardCount {
		node.Executor.Submit(f.NewRequest(node, "SET", fmt.Sprintf("{%d}key", index), "value"), func(kv.Response) {})
	}
	f.WaitUntil("all shards exist", time.Minute, func() bool { return node.Stats(false).LeaderCount > shardCount })
	f.mustAwait(func(done func(error)) { node.Drain(func() { done(nil) }) })
	if leaderCount := node.Stats(false).LeaderCount; leaderCount > 0 {
		t.Errorf("the node leads %d shards after its drain, expected 0", leaderCount)
	}
}

func TestCatalogIsRepairedInMoreRegionsThanItHasMembers(t *testing.T) {
	f := startFixture(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}, RoundTrip: 20 * time.Millisecond})
	for index := range 10 {
		f.AddRegion(fmt.Sprint("region", index))
		node := f.AddNode(fmt.Sprintf("region%d-1", index), fmt.Sprint("region", index), "tokyo-1")
		f.Boot(node)
		f.WaitUntil("the new node is ready", time.Minute, node.IsReady)
		f.RunFor(2 * time.Second)
	}
	replaced := f.Node("mumbai")
	f.CutPower(replaced)
	replaced.Engine = memstore.New()
	f.Boot(replaced)
	replaced.RestartGate.PollCause()
	f.WaitUntil("every shard has all its voters", time.Minute, func() bool { return replaced.RestartGate.PollCause() == "" })
}

func TestMaxCopiesRemovesExistingLearners(t *testing.T) {
	const shardCount, shardBytes, maxCopies = 12, 1_200_000, 4.2
	f := startFixture(t, virtualcluster.Options{Settings: `{"repair_after_seconds": 5}`})
	value := strings.Repeat("x", shardBytes/2)
	for index := range shardCount {
		key := fmt.Sprintf("{%d}key", index)
		f.MustRun(f.Nodes[index%len(f.Nodes)], "MSET", key, "small", key+"1", value, key+"2", value)
		for _, node := range f.Nodes {
			f.repeat(time.Second, func() bool {
				node.Executor.Submit(f.NewRequest(node, "GET", key), func(kv.Response) {})
				return true
			})
		}
	}
	measureCopies := func() (copyCount float64) {
		for _, node := range f.Nodes {
			stats := node.Stats(false)
			copyCount += float64(stats.ReplicaBytes+stats.RetainedBytes) / (shardCount * shardBytes)
		}
		return copyCount
	}
	f.RunFor(30 * time.Second)
	if measureCopies() < 5.5 {
		t.Fatalf("the cluster holds %.2f copies without a limit, expected a replica in nearly every region", measureCopies())
	}
	f.updateSettings(fmt.Sprintf(`{"max_copies": %v}`, maxCopies))
	f.RunFor(30 * time.Second)
	for range 30 {
		f.RunFor(5 * time.Second)
		if measureCopies() > maxCopies || measureCopies() < 3.2 {
			t.Fatalf("at %v, the cluster holds %.2f copies, expected 3.2 to %v", f.Now(), measureCopies(), maxCopies)
		}
	}
}

func TestCutLinkMovesFewIdleShardsAtOnce(t *testing.T) {
	const shardCount, maxHandoffCount = 1500, 300
	f := startFixture(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}, Settings: `{"policy": "static", "max_concurrent_changes": 20000}`})
	tokyo, mumbai, pinnedCount := f.Node("tokyo"), f.Node("mumbai"), 0
	for index := range shardCount {
		tokyo.Executor.Submit(f.NewRequest(tokyo, "SET", fmt.Sprintf("{%d}key", index), "value"), func(kv.Response) {
			tokyo.Placement.SetPin(fmt.Sprint(index), &controller.Pin{LeaderRegion: "tokyo", ReaderRegions: []string{"mumbai"}}, func(err error) {
				if pinnedCount++; err != nil {
					t.Error(err)
				}
			})
		})
		f.RunFor(2 * time.Millisecond)
	}
	f.WaitUntil("all shards are pinned", time.Minute, func() bool { return pinnedCount == shardCount })
	f.RunFor(15 * time.Second)
	f.SetBlocked(tokyo.ID(), mumbai.ID(), true)
	peakCount := 0
	f.WaitUntil("singapore leads all pinned shards", 30*time.Second, func() bool {
		f.RunFor(20 * time.Millisecond)
		peakCount = max(peakCount, tokyo.Stats(false).HandoffCount)
		return f.Node("singapore").Stats(false).LeaderCount >= shardCount
	})
	if peakCount > maxHandoffCount {
		t.Errorf("tokyo ran %d handoffs at once, expected at most %d", peakCount, maxHandoffCount)
	}
}
