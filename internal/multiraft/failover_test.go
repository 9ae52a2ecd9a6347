package multiraft_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"sunkv/internal/cluster"
	"sunkv/internal/coretest"
	"sunkv/internal/kv"
	"sunkv/internal/shard"
)

var failoverShardCount = flag.Int("failover-shard-count", 1000, "shards in TestMassFailoverDuringMoves; the link rate scales with it")

// mover takes every shard from tokyo to frankfurt: learner, swap, read lease, handoff.
type mover struct {
	c         *coretest.Cluster
	ids       []shard.ID
	isStopped bool
}

func (m *mover) advance(id shard.ID) {
	leader, frankfurt := m.c.FindLeader(id), m.c.Node("frankfurt")
	if m.isStopped || leader == frankfurt {
		return
	}
	m.c.After(50*time.Millisecond+m.c.RandomDuration(100*time.Millisecond), func() { m.advance(id) })
	if leader == nil {
		return
	}
	status, _ := leader.Host.Status(id)
	// Each refusal means "busy", and is retried.
	switch member := status.Config.FindNode(frankfurt.ID()); {
	case member == nil:
		_ = leader.Host.AddLearner(id, frankfurt.Self)
	case !member.IsVoter():
		_ = leader.Host.SwapVoter(id, frankfurt.ID(), m.c.Node("oregon").ID())
	case !status.Config.IsReader(frankfurt.ID()):
		settings := status.Config.Settings.CloneVT()
		settings.ReaderNodes = []uint64{uint64(leader.ID()), uint64(frankfurt.ID())}
		_ = leader.Host.UpdateSettings(id, settings)
	default:
		_ = leader.Host.TransferLeader(id, frankfurt.ID())
	}
}

func formatKey(index int) string { return fmt.Sprintf("{s%d}key", index) }

// runOnShards runs a command on every shard, spread over 5 s, and returns the replies by shard index.
func runOnShards(t *testing.T, c *coretest.Cluster, node *coretest.Node, name string) map[int]string {
	t.Helper()
	replies, expectedCount := map[int]string{}, 0
	for index := 0; index < *failoverShardCount; index++ {
		if expectedCount++; expectedCount%(*failoverShardCount/500) == 0 {
			c.RunFor(10 * time.Millisecond)
		}
		node.Executor.Submit(c.NewRequest(node, name, formatKey(index)), func(response kv.Response) {
			if response.Err != nil {
				t.Fatalf("%s of shard %d: %v", name, index, response.Err)
			}
			replies[index] = string(response.Result)
		})
	}
	c.WaitUntil("all requests are answered", 5*time.Second, func() bool { return len(replies) == expectedCount })
	return replies
}

func (m *mover) countUnsettled() (leaderlessCount, jointCount int) {
	for _, id := range m.ids {
		if leader := m.c.FindLeader(id); leader == nil {
			leaderlessCount++
		} else if status, _ := leader.Host.Status(id); !status.HasLease {
			leaderlessCount++
		} else if status.Config.IsJoint() {
			jointCount++
		}
	}
	return leaderlessCount, jointCount
}

func TestMassFailoverDuringMoves(t *testing.T) {
	faults := map[string]func(c *coretest.Cluster){
		"source killed": func(c *coretest.Cluster) { c.Node("tokyo").Crash() },
		"target killed": func(c *coretest.Cluster) { c.Node("frankfurt").Crash() },
		"link cut one way": func(c *coretest.Cluster) {
			c.SetBlocked(c.Node("tokyo").ID(), c.Node("frankfurt").ID(), true)
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := coretest.Start(t, coretest.Options{LinkMbitS: float64(*failoverShardCount) / 200})
			tokyo, m := c.Node("tokyo"), &mover{c: c}
			runOnShards(t, c, tokyo, "INCR")
			for _, id := range tokyo.Host.ListShards() {
				if status, _ := tokyo.Host.Status(id); !cluster.IsSystemShard(string(status.Config.Name)) {
					m.ids = append(m.ids, id)
					c.After(c.RandomDuration(4*time.Second), func() { m.advance(id) })
				}
			}
			c.RunFor(4 * time.Second)
			_, jointCount := m.countUnsettled()
			movedCount := c.Node("frankfurt").Host.Stats().LeaderCount
			if t.Logf("at the fault, %d of %d shards are joint and %d have moved", jointCount, len(m.ids), movedCount); jointCount == 0 || movedCount == 0 {
				t.Fatal("the fault must hit both swaps and handoffs")
			}
			m.isStopped = true
			inject(c)
			var recoveredAfter time.Duration
			for elapsed := 100 * time.Millisecond; elapsed <= 5*time.Second; elapsed += 100 * time.Millisecond {
				c.RunFor(100 * time.Millisecond)
				if leaderlessCount, _ := m.countUnsettled(); leaderlessCount > 0 {
					recoveredAfter = elapsed + 100*time.Millisecond
				}
			}
			if t.Logf("every shard has a leader with a lease from %v on", recoveredAfter); recoveredAfter > 5*time.Second {
				leaderlessCount, _ := m.countUnsettled()
				t.Fatalf("%d shards have no leader after 5s", leaderlessCount)
			}
			for index, reply := range runOnShards(t, c, c.Node("mumbai"), "INCR") {
				if reply != ":2\r\n" {
					t.Fatalf("second increment of shard %d returned %q", index, reply)
				}
			}
			if _, jointCount := m.countUnsettled(); jointCount > 0 {
				t.Errorf("%d shards stay in a joint configuration", jointCount)
			}
		})
	}
}
