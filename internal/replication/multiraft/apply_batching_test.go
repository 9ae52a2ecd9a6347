package multiraft_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

func TestOnlyFollowersOfABusyNodeBatchTheirEntries(t *testing.T) {
	const roundCount, interval = 40, 20 * time.Millisecond
	for shardCount, isBatched := range map[int]bool{2: false, 80: true} {
		c := virtualcluster.Start(t, virtualcluster.Options{})
		leader := c.Node("tokyo")
		writeAll := func() {
			for index := range shardCount {
				leader.Executor.Submit(c.NewRequest(leader, "INCR", fmt.Sprintf("{%d}", index)), func(kv.Response) {})
			}
		}
		writeAll()
		c.RunFor(5 * time.Second)
		id, _ := leader.Host.FindShard("0")
		readState := func(node *virtualcluster.Node) *shard.State {
			state, err := shard.LoadState(node.Engine, id)
			if err != nil {
				t.Fatal(err)
			}
			return state
		}
		follower, indexes := c.Node(readState(leader).Config.Members[1].Region), make(map[uint64]bool)
		for range roundCount {
			writeAll()
			c.RunFor(interval)
			indexes[readState(follower).Index] = true
		}
		if follower == leader || len(indexes) < 2 || isBatched != (len(indexes) < roundCount/4) {
			t.Errorf("with %d busy shards, a follower had %d applied indexes during %d writes", shardCount, len(indexes), roundCount)
		}
		c.WaitUntil("the follower has applied all entries", time.Second, func() bool { return readState(follower).Index == readState(leader).Index })
	}
}
