package multiraft_test

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// measureWrites submits firstCount writes at once, and then one every 2 ms for 8 ms. It returns the longest latency of
// the later ones, and the number of batches that the node sent in the first 30 ms.
func measureWrites(t *testing.T, firstCount int) (maxLatency time.Duration, batchCount int) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo := c.Node("tokyo")
	c.CreateShard(tokyo, "s")
	c.RunFor(3 * time.Second)
	start, doneCount := c.Now(), 0
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == peer.KindBaseMultiraft && c.Now()-start < 30*time.Millisecond {
			batchCount++
		}
		return true
	})
	for index := range firstCount + 4 {
		if index >= firstCount {
			c.RunFor(2 * time.Millisecond)
		}
		submittedAt := c.Now()
		tokyo.Executor.Submit(c.NewRequest(tokyo, "INCR", "{s}a"), func(response kv.Response) {
			if response.Err != nil {
				t.Errorf("write %d failed: %v", index, response.Err)
			}
			if doneCount++; index >= firstCount {
				maxLatency = max(maxLatency, c.Now()-submittedAt)
			}
		})
	}
	c.WaitUntil("all writes are answered", time.Second, func() bool { return doneCount == firstCount+4 })
	return maxLatency, batchCount
}

func TestOnlyABusyNodeHoldsProposals(t *testing.T) {
	quietLatency, quietBatchCount := measureWrites(t, 1)
	if latency, batchCount := measureWrites(t, 50); latency > quietLatency+time.Millisecond || batchCount != quietBatchCount {
		t.Errorf("after 50 writes, the latency was %v with %d batches, expected %v with %d", latency, batchCount, quietLatency, quietBatchCount)
	}
	if latency, batchCount := measureWrites(t, 100); latency > quietLatency+10*time.Millisecond || batchCount >= quietBatchCount {
		t.Errorf("after 100 writes, the latency was %v with %d batches, expected at most 10ms more than %v with fewer than %d",
			latency, batchCount, quietLatency, quietBatchCount)
	}
}
