package multiraft_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/replication/multiraft"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

var failoverShardCount = flag.Int("failover-shard-count", 1000, "shards in the tests of mass failover; the link rate scales with it")

// mover takes every shard from tokyo to frankfurt: learner, swap, read lease, handoff.
type mover struct {
	c         *virtualcluster.Cluster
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
func runOnShards(t *testing.T, c *virtualcluster.Cluster, node *virtualcluster.Node, name string) map[int]string {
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

// startMover returns a cluster in which tokyo leads every shard.
func startMover(t *testing.T) *mover {
	c := virtualcluster.Start(t, virtualcluster.Options{LinkMbitS: float64(*failoverShardCount) / 200})
	tokyo, m := c.Node("tokyo"), &mover{c: c}
	runOnShards(t, c, tokyo, "INCR")
	for _, id := range tokyo.Host.ListShards() {
		if status, _ := tokyo.Host.Status(id); !topology.IsSystemShard(string(status.Config.Name)) {
			m.ids = append(m.ids, id)
		}
	}
	return m
}

// runMassFaults injects each fault into a cluster whose shards startMoves has set in motion, and checks the recovery.
func runMassFaults(t *testing.T, startMoves func(*testing.T, *mover)) {
	faults := map[string]func(c *virtualcluster.Cluster){
		"source killed": func(c *virtualcluster.Cluster) { c.Node("tokyo").Crash() },
		"target killed": func(c *virtualcluster.Cluster) { c.Node("frankfurt").Crash() },
		"link cut one way": func(c *virtualcluster.Cluster) {
			c.SetBlocked(c.Node("tokyo").ID(), c.Node("frankfurt").ID(), true)
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMover(t)
			startMoves(t, m)
			m.isStopped = true
			inject(m.c)
			m.expectRecovery(t)
		})
	}
}

func (m *mover) expectRecovery(t *testing.T) {
	var recoveredAfter time.Duration
	for elapsed := 100 * time.Millisecond; elapsed <= 5*time.Second; elapsed += 100 * time.Millisecond {
		m.c.RunFor(100 * time.Millisecond)
		if leaderlessCount, _ := m.countUnsettled(); leaderlessCount > 0 {
			recoveredAfter = elapsed + 100*time.Millisecond
		}
	}
	t.Logf("every shard has a leader with a lease from %v on", recoveredAfter)
	if recoveredAfter > 5*time.Second {
		leaderlessCount, _ := m.countUnsettled()
		t.Fatalf("%d shards have no leader after 5s", leaderlessCount)
	}
	for index, reply := range runOnShards(t, m.c, m.c.Node("mumbai"), "INCR") {
		if reply != ":2\r\n" {
			t.Fatalf("second increment of shard %d returned %q", index, reply)
		}
	}
	if _, jointCount := m.countUnsettled(); jointCount > 0 {
		t.Errorf("%d shards stay in a joint configuration", jointCount)
	}
	for _, node := range m.c.Nodes {
		if node.IsRunning() {
			expectCurrentStats(t, node)
		}
	}
}

// expectCurrentStats compares the running totals of a host with its replicas.
func expectCurrentStats(t *testing.T, node *virtualcluster.Node) {
	t.Helper()
	stats := node.Host.Stats()
	electionCount, highestBoundMs := 0, int64(100)
	for boundMs, count := range node.Host.CountElections() {
		electionCount, highestBoundMs = electionCount+count, max(highestBoundMs, boundMs)
	}
	if electionCount < stats.LeaderCount || highestBoundMs != stats.MaxLeaderless.Milliseconds()/100*100+100 {
		t.Errorf("the histogram has %d elections below %d ms, expected at least %d up to %v", electionCount, highestBoundMs, stats.LeaderCount, stats.MaxLeaderless)
	}
	expected := multiraft.Stats{MaxLeaderless: stats.MaxLeaderless, OverdueLeaderCount: stats.OverdueLeaderCount}
	for _, id := range node.Host.ListShards() {
		status, _ := node.Host.Status(id)
		if topology.IsSystemShard(string(status.Config.Name)) {
			continue
		}
		expected.ReplicaCount++
		expected.ReplicaBytes += status.UserBytes
		if status.IsLeader {
			expected.LeaderCount++
			expected.LeaderBytes += status.UserBytes
		} else if status.HasLease {
			expected.ReadLeaseCount++
		}
		if status.Config.IsJoint() {
			expected.JointCount++
		}
		if status.Leader == 0 && status.Config.FindNode(node.ID()).IsVoter() {
			expected.LeaderlessCount++
		}
	}
	if stats != expected {
		t.Errorf("%s has the totals %+v, expected %+v", node.Self.Name, stats, expected)
	}
}

func TestMassFailoverDuringMoves(t *testing.T) {
	runMassFaults(t, func(t *testing.T, m *mover) {
		for _, id := range m.ids {
			m.c.After(m.c.RandomDuration(4*time.Second), func() { m.advance(id) })
		}
		m.c.RunFor(4 * time.Second)
		_, jointCount := m.countUnsettled()
		movedCount := m.c.Node("frankfurt").Host.Stats().LeaderCount
		t.Logf("at the fault, %d of %d shards are joint and %d have moved", jointCount, len(m.ids), movedCount)
		if jointCount == 0 || movedCount == 0 {
			t.Fatal("the fault must hit both swaps and handoffs")
		}
	})
}

// startOnAll makes a change to each of ids, all of which tokyo leads, at a random time within spread.
func (m *mover) startOnAll(t *testing.T, ids []shard.ID, spread time.Duration, change func(shard.ID) error) {
	for _, id := range ids {
		m.c.After(m.c.RandomDuration(spread), func() {
			if err := change(id); err != nil {
				t.Fatalf("change shard %x: %v", id, err)
			}
		})
	}
}

// TestMassFailoverInsideSteps starts a swap in half of the shards and a handoff in the others, so that nearly all are
// inside that step at the fault.
func TestMassFailoverInsideSteps(t *testing.T) {
	runMassFaults(t, startSimultaneousSteps)
}

func startSimultaneousSteps(t *testing.T, m *mover) {
	const preparationSpread, handoffSpread, swapSpread = 4 * time.Second, 700 * time.Millisecond, 100 * time.Millisecond
	c, tokyo, frankfurt := m.c, m.c.Node("tokyo"), m.c.Node("frankfurt").Self
	swapping, handingOff := m.ids[:len(m.ids)/2], m.ids[len(m.ids)/2:]
	swap := func(id shard.ID) error { return tokyo.Host.SwapVoter(id, frankfurt.ID, c.Node("singapore").ID()) }
	c.RunFor(preparationSpread)
	m.startOnAll(t, m.ids, preparationSpread, func(id shard.ID) error { return tokyo.Host.AddLearner(id, frankfurt) })
	c.RunFor(2 * preparationSpread)
	m.startOnAll(t, handingOff, preparationSpread, swap)
	c.RunFor(2 * preparationSpread)
	m.startOnAll(t, handingOff, handoffSpread, func(id shard.ID) error { return tokyo.Host.TransferLeader(id, frankfurt.ID) })
	c.RunFor(handoffSpread - 2*swapSpread)
	m.startOnAll(t, swapping, swapSpread, swap)
	c.RunFor(2 * swapSpread)
	leaderlessCount, jointCount := m.countUnsettled()
	transferCount := tokyo.Host.Stats().HandoffCount + leaderlessCount
	t.Logf("at the fault, %d of %d shards are joint and %d are in a handoff", jointCount, len(m.ids), transferCount)
	if minCount := len(m.ids) * 2 / 5; jointCount < minCount || transferCount < minCount {
		t.Fatalf("expected at least %d of each", minCount)
	}
}
