package multiraft_test

import (
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/testing/virtualcluster"
)

func TestStalledFirstVoterDelaysNewShardNoMoreThanCrashedOne(t *testing.T) {
	measureElectionTime := func(fail func(*virtualcluster.Node)) (elapsed time.Duration) {
		c := virtualcluster.Start(t, virtualcluster.Options{})
		c.CreateShard(c.Node("tokyo"), "busy")
		fail(c.Node("tokyo"))
		startWriter(c, c.Node("tokyo"), "{busy}counter", time.Second)
		c.RunFor(4 * time.Second)
		c.Node("singapore").Host.CreateShard(buildFirstConfig(c))
		for ; c.FindLeader(1) == nil && elapsed < 5*time.Second; elapsed += time.Millisecond {
			c.RunFor(time.Millisecond)
		}
		return elapsed
	}
	afterCrash := measureElectionTime(func(node *virtualcluster.Node) { node.Crash() })
	afterStall := measureElectionTime(func(node *virtualcluster.Node) { node.StallQueue(eventloop.QueueLog, time.Minute) })
	if afterStall > afterCrash+liveness.SilenceTimeout/2 {
		t.Errorf("the election took %v after a disk stall, and %v after a crash", afterStall, afterCrash)
	}
}
