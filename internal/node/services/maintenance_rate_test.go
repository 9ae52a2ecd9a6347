package services_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

func TestMaintenanceKeepsUpWithExpiringWrites(t *testing.T) {
	const writeCount, writesPerMillisecond = 20_000, 20
	cluster := virtualcluster.Start(t, virtualcluster.Options{})
	leader := cluster.Node("tokyo")
	id := cluster.CreateShard(leader, "s")
	before, _ := leader.Host.Status(id)
	for index := range writeCount {
		leader.Executor.Submit(cluster.NewRequest(leader, "SET", fmt.Sprint("{s}", index), "value", "PX", "1"), func(response kv.Response) {
			if response.Err != nil {
				t.Fatal(response.Err)
			}
		})
		if index%writesPerMillisecond == 0 {
			cluster.RunFor(time.Millisecond)
		}
	}
	cluster.RunFor(time.Second)
	if after, _ := leader.Host.Status(id); after.UserBytes > before.UserBytes+1000 {
		t.Fatalf("the shard has %d bytes 1s after its last expiry, expected about %d", after.UserBytes, before.UserBytes)
	}
}
