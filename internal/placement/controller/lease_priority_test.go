package controller_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
)

func TestFailbacksWaitForTheLeasesOfAllShards(t *testing.T) {
	// The link carries the steps of the last 20 shards without a queue.
	const shardCount, minLeaseCount = 150, 130
	f := startFixture(t, virtualcluster.Options{Seed: 65, Settings: `{"link_mbit_s": 1}`})
	tokyo, singapore := f.Node("tokyo"), f.Node("singapore")
	setValues := func(node *virtualcluster.Node, value string) {
		for index := range shardCount {
			f.MustRun(node, "SET", fmt.Sprintf("{team%d}key", index), value)
		}
	}
	setValues(tokyo, "first")
	f.updateSettings(`{"policy": "static"}`)
	tokyo.Crash()
	f.RunFor(5 * time.Second)
	setValues(singapore, string(make([]byte, 3000)))
	f.SetLinkRate("singapore", "tokyo", 1)
	f.SetLinkRate("oregon", "tokyo", 1)
	f.Restart(tokyo)
	f.WaitUntil("tokyo leads a shard", time.Minute, func() bool { return tokyo.Host.Stats().LeaderCount > 0 })
	if stats := tokyo.Host.Stats(); stats.ReadLeaseCount+stats.LeaderCount < minLeaseCount {
		t.Errorf("the first failback came after %d leases, expected at least %d", stats.ReadLeaseCount, minLeaseCount)
	}
	f.WaitUntil("tokyo leads all shards", time.Minute, func() bool { return tokyo.Host.Stats().LeaderCount == shardCount+1 })
}
