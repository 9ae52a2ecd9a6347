package services_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"sunkv/internal/replication/rollback"
	"sunkv/internal/shard"
	"sunkv/internal/storage"
	"sunkv/internal/storage/memstore"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

func (c *testCluster) acceptLoss(node *virtualcluster.Node, names ...string) error {
	return c.await(func(done func(error)) {
		node.Detector.AcceptLoss(names, node.Topology.Nodes(), func(_ rollback.Acceptance, err error) { done(err) })
	})
}

// rollBackUndetected leaves the value "new" only on the leader, which is down and alone can expose the rollback.
func (c rollbackCluster) rollBackUndetected() {
	c.t.Helper()
	c.partition(c.leader, c.follower)
	c.RunFor(time.Second)
	oldDisk := c.follower.Engine.Clone()
	for range 5 {
		c.executeWithin(recoveryTimeout, c.leader, testShard, "new")
	}
	c.RunFor(time.Second)
	c.CutPower(c.leader, c.follower)
	c.RunFor(time.Second)
	c.restartOn(c.follower, oldDisk)
	c.UnblockAll()
	c.RunFor(3 * time.Second)
}

func TestAcceptLossWithoutRollbackLosesNothing(t *testing.T) {
	runWithRegionCounts(t, func(t *testing.T, c rollbackCluster) {
		ids := c.listIDs(c.Nodes...)
		c.CutPower(c.Nodes...)
		c.bootNodes(c.Nodes[1:]...)
		c.expectRefusal(3 * time.Second)
		if err := c.acceptLoss(c.third, "a0"); err != nil {
			t.Fatal(err)
		}
		c.executeWithin(recoveryTimeout, c.third, testShard, "new")
		c.executeWithin(recoveryTimeout, c.third, "created", "new")
		c.Boot(c.leader)
		c.RunFor(3 * time.Second)
		c.CutPower(c.follower)
		c.expectValue(recoveryTimeout, c.leader, testShard, "new")
		if !slices.Equal(ids, c.listIDs(c.Nodes...)) {
			t.Error("a node id changed without a rollback")
		}
	})
}

func TestReplicasAgreeAfterAcceptedLoss(t *testing.T) {
	runWithRegionCounts(t, func(t *testing.T, c rollbackCluster) {
		ids := c.listIDs(c.leader, c.follower)
		c.rollBackUndetected()
		if err := c.acceptLoss(c.third, "a0"); err != nil {
			t.Fatal(err)
		}
		c.expectValue(recoveryTimeout, c.third, testShard, "old")
		c.executeWithin(recoveryTimeout, c.third, testShard, "later")
		// The former leader hears of the waiver only from nodes that have restarted since they stored it.
		c.Kill(c.Nodes[1:]...)
		c.bootNodes(c.Nodes[2:]...)
		c.Boot(c.leader)
		c.RunFor(8 * time.Second)
		if id, hasReplica := c.leader.Host.FindShard(testShard); hasReplica {
			reader := storage.NewShardReader(c.leader.Engine, uint64(id))
			defer reader.Release()
			if value, _ := reader.Get([]byte("value")); string(value) != "later" {
				t.Fatalf("replicas differ: the former leader has %q, expected %q", value, "later")
			}
		}
		c.Boot(c.follower)
		c.expectValue(10*time.Second, c.third, testShard, "later")
		if c.leader.ID() == ids[0] || c.follower.ID() != ids[1] {
			t.Errorf("node ids changed from %x to %x, expected a change of only the first", ids, c.listIDs(c.leader, c.follower))
		}
	})
}

func TestAcceptLossRefusesResponsiveAndUnknownNodes(t *testing.T) {
	c := startRollbackCluster(t, 3)
	for _, name := range []string{"a0", "c0", "unknown"} {
		if err := c.acceptLoss(c.third, name); !errors.Is(err, rollback.ErrNotSilent) {
			t.Errorf("AcceptLoss of %q returned %v, expected ErrNotSilent", name, err)
		}
	}
}

// The leader's intact volume is merely not mounted.
func TestEmptyDiskDoesNotAnswerForSilentVoter(t *testing.T) {
	runWithRegionCounts(t, func(_ *testing.T, c rollbackCluster) {
		c.rollBackUndetected()
		intactDisk := c.leader.Engine
		c.restartOn(c.leader, memstore.New())
		c.expectRefusal(10 * time.Second)
		c.CutPower(c.leader)
		c.restartOn(c.leader, intactDisk)
		c.expectValue(15*time.Second, c.third, testShard, "new")
	})
}

func TestOrphanWithLostWritesIsNoBaseForACopy(t *testing.T) {
	runWithRegionCounts(t, func(t *testing.T, c rollbackCluster) {
		id, _ := c.leader.Host.FindShard(testShard)
		c.rollBackUndetected()
		if err := c.acceptLoss(c.third, "a0"); err != nil {
			t.Fatal(err)
		}
		c.expectValue(recoveryTimeout, c.third, testShard, "old")
		// These entries reuse the indexes of the lost writes, and change no record.
		for range 10 {
			c.Change(id, func(leader *virtualcluster.Node, config *shard.Config) error {
				return leader.Host.UpdateSettings(id, &shard.Settings{Version: config.GetSettings().GetVersion()})
			})
		}
		c.Boot(c.leader)
		c.RunFor(8 * time.Second)
		readStoredValue := func() string {
			reader := storage.NewShardReader(c.leader.Engine, uint64(id))
			defer reader.Release()
			value, _ := reader.Get([]byte("value"))
			return string(value)
		}
		// A catch-up also discards a copy of an earlier term epoch, so the last check alone would miss a retained orphan.
		if copied, _ := c.leader.Staging.FindCopy(id); copied.BaseIndex != 0 && readStoredValue() != "old" {
			t.Fatalf("replicas differ: the former leader has a copy with %q at index %d, expected %q", readStoredValue(), copied.BaseIndex, "old")
		}
		c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
			return leader.Host.Reconfigure(id, shard.Change{AddedLearners: []topology.Node{c.leader.Self}})
		})
		c.RunFor(3 * time.Second)
		if value := readStoredValue(); value != "old" {
			t.Fatalf("replicas differ: the former leader has %q, expected %q", value, "old")
		}
	})
}
