package services_test

import (
	"testing"
	"time"

	"sunkv/internal/storage/memstore"
)

func TestFormerDirectoryGetsWaiverThatAllMembersHadStored(t *testing.T) {
	c := startRollbackCluster(t, 4)
	leaderID, issuerID := c.leader.ID(), c.follower.ID()
	c.rollBackUndetected()
	if err := c.acceptLoss(c.third, "a0"); err != nil {
		t.Fatal(err)
	}
	c.executeWithin(recoveryTimeout, c.third, testShard, "later")
	formerDisk := c.leader.Engine
	c.restartOn(c.leader, memstore.New())
	c.RunFor(time.Minute)
	c.restartOn(c.leader, formerDisk)
	c.RunFor(2 * recoveryTimeout)
	if c.leader.ID() == leaderID || c.follower.ID() != issuerID {
		t.Fatalf("node ids changed from %x and %x to %x, expected a change of only the first", leaderID, issuerID, c.listIDs(c.leader, c.follower))
	}
	c.expectValue(recoveryTimeout, c.third, testShard, "later")
}
