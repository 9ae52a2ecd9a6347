package multiraft

import (
	"testing"
	"time"
)

func TestHoldGrowsOnlyWithTheCostOfManyShards(t *testing.T) {
	const batchBytes = 1000
	for name, test := range map[string]struct {
		cost                                    time.Duration
		shardCount, heldBytes, replicatingBytes int
		expected                                time.Duration
	}{
		"cheap batch in flight":      {100 * time.Microsecond, 100, 10, batchBytes, maxProposalHold},
		"expensive batch in flight":  {2 * time.Millisecond, 100, batchBytes, batchBytes, 24 * time.Millisecond},
		"stalled loop":               {time.Second, 100, 10, batchBytes, maxSaturatedHold},
		"half of the clients back":   {2 * time.Millisecond, 100, batchBytes / 2, 0, 24 * time.Millisecond},
		"all clients back":           {2 * time.Millisecond, 100, batchBytes, 0, 0},
		"few shards":                 {2 * time.Millisecond, 2, 10, batchBytes, maxProposalHold},
		"few shards, none in flight": {2 * time.Millisecond, 2, 10, 0, 0},
	} {
		var batcher proposalBatcher
		batcher.beginHold(0, test.cost, test.shardCount, batchBytes)
		batcher.heldBytes = test.heldBytes
		if actual := batcher.computeHoldEnd(test.replicatingBytes).Sub(0); actual != test.expected {
			t.Errorf("%s: the hold lasts %v, expected %v", name, actual, test.expected)
		}
	}
}
