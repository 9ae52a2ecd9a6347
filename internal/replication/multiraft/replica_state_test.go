package multiraft_test

import (
	"testing"
	"time"

	"sunkv/internal/testing/virtualcluster"
)

func TestDamagedLeaderServesNoReadUntilTheDamageIsCleared(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	leader := c.Node("tokyo")
	id := c.CreateShard(leader, "a")
	leader.Host.SetDamaged(id, true)
	if reply, isServed := c.TryRead(leader, "GET", "{a}seed"); isServed {
		t.Errorf("TryRead at the damaged leader returned %q", reply)
	}
	if reply, err := c.Run(leader, "GET", "{a}seed"); err == nil {
		t.Errorf("GET at the damaged leader returned %q", reply)
	}
	leader.Host.SetDamaged(id, false)
	c.WaitUntil("the leader serves reads again", time.Second, func() bool {
		_, isServed := c.TryRead(leader, "GET", "{a}seed")
		return isServed
	})
}

// The host drops the vote requests of a fenced replica, so its campaigns would take permits without end.
func TestFencedReplicaDoesNotCampaign(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}})
	leader, follower := c.Node("tokyo"), c.Node("singapore")
	id := c.CreateShard(leader, "a")
	follower.Host.Fence(id)
	c.Kill(leader)
	if c.RunUntil(10*time.Second, func() bool { return follower.Host.IsInCampaignQueue(id) }) {
		t.Error("needless work: the fenced replica has asked for a permit to campaign")
	}
}
