package multiraft_test

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

// There are more replicas than one loop iteration tells of a liveness event.
func TestEveryIdleReplicaLearnsOfItsLeadersFailure(t *testing.T) {
	t.Parallel()
	const shardCount = 5000
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo := c.Node("tokyo")
	for index := range shardCount {
		tokyo.Executor.Submit(c.NewRequest(tokyo, "INCR", formatKey(index)), func(response kv.Response) {
			if response.Err != nil {
				t.Fatalf("INCR of shard %d: %v", index, response.Err)
			}
		})
		c.RunFor(500 * time.Microsecond)
	}
	c.RunFor(12 * time.Second)
	m := &mover{c: c, ids: tokyo.Host.ListShards()}
	tokyo.Crash()
	c.RunFor(5 * time.Second)
	if leaderlessCount, _ := m.countUnsettled(); len(m.ids) < shardCount || leaderlessCount > 0 {
		t.Errorf("%d of %d shards have no leader 5s after the failure", leaderlessCount, len(m.ids))
	}
}
