package services_test

import (
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/topology"
)

func TestDelayedVoterResumesContact(t *testing.T) {
	c := startRollbackCluster(t, 6)
	c.SetExtraDelay(func(from, to topology.NodeID) time.Duration {
		if from != to && (from == c.follower.ID() || to == c.follower.ID()) {
			return 520 * time.Millisecond
		}
		return 0
	})
	c.partition(c.follower)
	c.RunFor(3 * time.Second)
	c.UnblockAll()
	c.RunFor(8 * time.Second)
	c.Kill(c.third)
	c.executeWithin(recoveryTimeout, c.leader, testShard, "new")
}

func TestRebootSkipsVoterWithStalledDisk(t *testing.T) {
	const stallDuration = 20 * time.Second
	c := startRollbackCluster(t, 6)
	c.third.StallQueue(eventloop.QueueLog, stallDuration)
	c.RunFor(recoveryTimeout)
	c.CutPower(c.follower)
	c.Boot(c.follower)
	c.executeWithin(recoveryTimeout, c.leader, testShard, "new")
	c.RunFor(stallDuration)
	c.Kill(c.leader)
	c.expectValue(recoveryTimeout, c.third, testShard, "new")
}

// The old disk shows contact with the leader as closed.
func TestRollbackToDiskFromStallOfLeader(t *testing.T) {
	runWithRegionCounts(t, func(_ *testing.T, c rollbackCluster) {
		c.leader.StallQueue(eventloop.QueueLog, recoveryTimeout+time.Second)
		c.RunFor(recoveryTimeout)
		oldDisk := c.follower.Engine.Clone()
		c.RunFor(recoveryTimeout)
		c.partition(c.third)
		c.executeWithin(recoveryTimeout, c.leader, testShard, "new")
		c.expectWriteSurvives(oldDisk)
	})
}
