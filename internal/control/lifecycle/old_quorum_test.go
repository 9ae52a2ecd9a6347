package lifecycle_test

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// One voter misses a drop, and another gets a disk from before it. Together they are a quorum of the dropped shard.
func TestOldDisksReviveNoShardAfterItsNoticeWasCollected(t *testing.T) {
	t.Parallel()
	f := startWithThreeRegions(t, "")
	absent, restored, current := f.Node("oregon-3"), f.Node("singapore-3"), f.Node("tokyo-3")
	name := findName(func(slot uint16) bool { return current.Topology.SlotOwner("tokyo", slot) == current.ID() })
	id, key, isWritten := f.CreateShard(current, name), "{"+name+"}key", false
	current.Executor.Submit(f.NewRequest(current, "SET", key, "dropped"), func(response kv.Response) { isWritten = response.Err == nil })
	f.RunFor(3 * time.Second)
	returning := []*virtualcluster.Node{absent, restored}
	for _, node := range returning {
		if _, hasReplica := node.Host.Inspect(id); !hasReplica || !isWritten {
			t.Fatalf("%s lacks the write in slot %d", node.Self.Name, topology.ComputeSlot(name))
		}
	}
	snapshot := restored.Engine.Clone()
	f.CutPower(absent)
	f.RunFor(5 * time.Second)
	f.dropShard("tokyo", name)
	f.announceDrops()
	if collected := current.Lifecycle.Notices().StoredPosition().CollectedSequence; collected < 3000 {
		t.Fatalf("the remaining voter has deleted %d notices, expected at least 3000", collected)
	}
	f.CutPower(restored)
	restored.Engine = snapshot
	f.Boot(restored)
	f.Boot(absent)
	successCount := 0
	for range 300 {
		f.RunFor(100 * time.Millisecond)
		for _, node := range returning {
			if node.IsRunning() {
				node.Executor.Submit(f.NewRequest(node, "GET", key), func(response kv.Response) {
					if strings.Contains(string(response.Result), "dropped") {
						t.Errorf("%s returned %q from the dropped shard", node.Self.Name, response.Result)
					} else if response.Err == nil {
						successCount++
					}
				})
			}
		}
	}
	f.waitForHolders(id)
	if successCount == 0 {
		t.Error("no read succeeded after the return")
	}
}
