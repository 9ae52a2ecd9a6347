package protocol

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
)

func TestFirstWriteWithLongPausesOfCatalogLeader(t *testing.T) {
	t.Parallel()
	f := &fixture{t: t, Cluster: virtualcluster.Start(t, virtualcluster.Options{
		Seed: 2, Regions: []string{"virginia", "singapore", "frankfurt"}, RoundTrip: 320 * time.Millisecond,
	})}
	f.CreateShard(f.Nodes[0], "existing")
	f.RunFor(1050 * time.Millisecond)
	catalogID, _ := f.Nodes[0].Host.FindShard("}catalog-0")
	leader, client := f.FindLeader(catalogID), f.Nodes[0]
	if client == leader {
		client = f.Nodes[2]
	}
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
	knownbug.ExpectFailure(t, "journal/bugs/routing/pausing_catalog_leader_delays_first_write.md", func() error {
		if elapsed := f.Now() - startedAt; elapsed > recoveryTimeout {
			return fmt.Errorf("the first write took %v", elapsed)
		}
		return nil
	})
}
