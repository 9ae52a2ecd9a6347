package protocol

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

func TestFirstWriteWithLongPausesOfCatalogLeader(t *testing.T) {
	t.Parallel()
	// The delay depends on when the first pause begins between two heartbeats.
	var maxDelay time.Duration
	for offset := time.Second; offset < 1250*time.Millisecond; offset += 25 * time.Millisecond {
		maxDelay = max(maxDelay, measureFirstWriteDuringPauses(t, offset))
	}
	t.Logf("the first write took up to %v", maxDelay)
	if maxDelay > recoveryTimeout {
		t.Errorf("the first write took %v, expected at most %v", maxDelay, recoveryTimeout)
	}
}

func measureFirstWriteDuringPauses(t *testing.T, firstPauseOffset time.Duration) time.Duration {
	f := &fixture{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{
		Seed: 2, Regions: []string{"virginia", "singapore", "frankfurt"}, RoundTrip: 320 * time.Millisecond,
	})}
	f.CreateShard(f.Nodes[0], "existing")
	leader, client := f.Nodes[2], f.Nodes[0]
	if catalogID := client.Catalog.FindRecordShardID("created"); f.FindLeader(catalogID) != leader {
		f.TransferLeader(catalogID, leader)
	}
	f.RunFor(firstPauseOffset)
	startedAt, isAcknowledged := f.Now(), false
	f.startPauseCycle(1300*time.Millisecond, 200*time.Millisecond, leader)
	for offset := time.Duration(0); offset < 2*recoveryTimeout; offset += 500 * time.Millisecond {
		f.After(offset, func() {
			client.Executor.Submit(f.NewRequest(client, "SET", "{created}key", "value"), func(response kv.Response) {
				isAcknowledged = isAcknowledged || response.Err == nil
			})
		})
	}
	f.WaitUntil("the first write is acknowledged", 2*recoveryTimeout, func() bool { return isAcknowledged })
	return f.Now() - startedAt
}
