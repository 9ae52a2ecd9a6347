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
	var members, fieldPairs []string
	for index := range 100 {
		members = append(members, fmt.Sprintf("%0100d", index))
		fieldPairs = append(fieldPairs, members[index], "1")
	}
	t.Run("SADD", func(t *testing.T) {
		checkCollectionMaintenance(t, members, 0, func(key string) [][]string {
			return [][]string{append([]string{"SADD", key}, members...), {"PEXPIRE", key, "1"}}
		})
	})
	t.Run("SUNIONSTORE", func(t *testing.T) {
		checkCollectionMaintenance(t, members, 0, func(key string) [][]string {
			return [][]string{{"SUNIONSTORE", key, "{s}source"}, {"PEXPIRE", key, "1"}}
		})
	})
	t.Run("HSETEX", func(t *testing.T) {
		checkCollectionMaintenance(t, members, 50, func(key string) [][]string {
			return [][]string{{"HSET", key, "owner", "1"}, append([]string{"HSETEX", key, "PX", "1", "FIELDS", "100"}, fieldPairs...)}
		})
	})
}

// checkCollectionMaintenance expects the records of the commands to expire, except for permanentBytes per key.
func checkCollectionMaintenance(t *testing.T, members []string, permanentBytes uint64, buildCommands func(key string) [][]string) {
	const setCount = 2000
	cluster := virtualcluster.Start(t, virtualcluster.Options{})
	leader := cluster.Node("tokyo")
	id := cluster.CreateShard(leader, "s")
	cluster.MustRun(leader, append([]string{"SADD", "{s}source"}, members...)...)
	before, _ := leader.Host.Status(id)
	expectedBytes := before.UserBytes + setCount*permanentBytes
	for index := range setCount {
		for _, command := range buildCommands(fmt.Sprint("{s}", index)) {
			leader.Executor.Submit(cluster.NewRequest(leader, command...), func(response kv.Response) {
				if response.Err != nil {
					t.Fatal(response.Err)
				}
			})
		}
		cluster.RunFor(2 * time.Millisecond)
	}
	cluster.RunFor(3 * time.Second)
	if after, _ := leader.Host.Status(id); after.UserBytes > expectedBytes+1000 {
		t.Fatalf("the shard has %d bytes 3s after its last expiry, expected about %d", after.UserBytes, expectedBytes)
	}
}
