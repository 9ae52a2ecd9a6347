package services_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

func TestMaintenanceKeepsUpWithPeriodicBursts(t *testing.T) {
	const burstCount, setsPerBurst, memberCount = 8, 600, 100
	cluster := virtualcluster.Start(t, virtualcluster.Options{})
	leader := cluster.Node("tokyo")
	id := cluster.CreateShard(leader, "s")
	var members []string
	for index := range memberCount {
		members = append(members, fmt.Sprintf("%0100d", index))
	}
	var sizes []uint64
	for burstIndex := range burstCount {
		for index := range setsPerBurst {
			key := fmt.Sprint("{s}", burstIndex, ".", index)
			for _, command := range [][]string{append([]string{"SADD", key}, members...), {"PEXPIRE", key, "500"}} {
				leader.Executor.Submit(cluster.NewRequest(leader, command...), func(response kv.Response) {
					if response.Err != nil {
						t.Fatal(response.Err)
					}
				})
			}
		}
		cluster.RunFor(2 * time.Second)
		status, _ := leader.Host.Status(id)
		sizes = append(sizes, status.UserBytes)
	}
	if maxBytes := uint64(2 * setsPerBurst * memberCount * len(members[0])); sizes[burstCount-1] > maxBytes {
		t.Fatalf("the shard has %v bytes after each burst has expired, expected at most %d after the last", sizes, maxBytes)
	}
}
