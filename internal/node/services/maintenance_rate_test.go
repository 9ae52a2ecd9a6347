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

func TestMaintenanceKeepsUpWithExpiringCollections(t *testing.T) {
	const setCount, memberCount = 2000, 100
	cluster := virtualcluster.Start(t, virtualcluster.Options{})
	leader := cluster.Node("tokyo")
	id := cluster.CreateShard(leader, "s")
	before, _ := leader.Host.Status(id)
	for index := range setCount {
		addition := []string{"SADD", fmt.Sprint("{s}", index)}
		for member := range memberCount {
			addition = append(addition, fmt.Sprintf("%0100d", member))
		}
		for _, command := range [][]string{addition, {"PEXPIRE", addition[1], "1"}} {
			leader.Executor.Submit(cluster.NewRequest(leader, command...), func(response kv.Response) {
				if response.Err != nil {
					t.Fatal(response.Err)
				}
			})
		}
		cluster.RunFor(2 * time.Millisecond)
	}
	cluster.RunFor(3 * time.Second)
	if after, _ := leader.Host.Status(id); after.UserBytes > before.UserBytes+1000 {
		t.Fatalf("the shard has %d bytes 3s after its last expiry, expected about %d", after.UserBytes, before.UserBytes)
	}
}
