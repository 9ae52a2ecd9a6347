package multiraft_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

// startWithReadersEverywhere returns idle shards that tokyo leads, with a lease on every node.
func startWithReadersEverywhere(t *testing.T) *mover {
	m := startMover(t)
	tokyo := m.c.Node("tokyo")
	m.c.RunFor(2 * time.Second)
	m.startOnAll(t, m.ids, 10*time.Second, func(id shard.ID) error {
		status, _ := tokyo.Host.Status(id)
		change := shard.Change{Settings: status.Config.Settings.CloneVT()}
		for _, node := range m.c.Nodes {
			change.Settings.ReaderNodes = append(change.Settings.ReaderNodes, uint64(node.ID()))
			if status.Config.FindNode(node.ID()) == nil {
				change.AddedLearners = append(change.AddedLearners, node.Self)
			}
		}
		return tokyo.Host.Reconfigure(id, change)
	})
	m.c.RunFor(25 * time.Second)
	m.requireLeases(t, 0, nil)
	return m
}

func (m *mover) countMissingLeases(node *virtualcluster.Node) (count int) {
	for _, id := range m.ids {
		if status, _ := node.Host.Status(id); !status.HasLease {
			count++
		}
	}
	return count
}

// requireLeases checks during the next duration that every node but the failed ones has a lease of every shard.
func (m *mover) requireLeases(t *testing.T, duration time.Duration, failed []*virtualcluster.Node) {
	for elapsed := time.Duration(0); elapsed <= duration; elapsed += 100 * time.Millisecond {
		m.c.After(elapsed, func() {
			for _, node := range m.c.Nodes {
				if !slices.Contains(failed, node) && m.countMissingLeases(node) > 0 {
					t.Fatalf("%s lacks %d leases after %v", node.Self.Name, m.countMissingLeases(node), elapsed)
				}
			}
		})
	}
	m.c.RunFor(time.Millisecond)
}

func TestMassFailoverKeepsReadLeases(t *testing.T) {
	for name, regions := range map[string][]string{
		"leader": {"tokyo"}, "follower": {"oregon"}, "learner": {"frankfurt"}, "leader and learner": {"tokyo", "frankfurt"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startWithReadersEverywhere(t)
			var failed []*virtualcluster.Node
			for _, region := range regions {
				failed = append(failed, m.c.Node(region))
			}
			m.c.CutPower(failed...)
			m.requireLeases(t, 20*time.Second, failed)
			m.expectRecovery(t)
			m.c.Restart(failed...)
			start := m.c.Now()
			for slices.ContainsFunc(failed, func(node *virtualcluster.Node) bool { return m.countMissingLeases(node) > 0 }) {
				m.c.RunFor(100 * time.Millisecond)
				if m.c.Now()-start > 4*time.Second {
					t.Fatal("the restarted nodes lack leases after 4s")
				}
			}
			t.Logf("the restarted nodes hold all leases after %v", m.c.Now()-start)
		})
	}
}
