package multiraft_test

import (
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/testing/virtualcluster"
)

// The shard takes 13 MB/s, which is 5.2 MB per round trip. The other follower completes its quorums, and the log is long enough
// that no snapshot ends the pause.
func TestPausedFollowerOvertakesWritesOfSeveralAppendsPerRoundTrip(t *testing.T) {
	t.Parallel()
	const valueBytes = 650_000
	c := virtualcluster.Start(t, virtualcluster.Options{RoundTrip: 400 * time.Millisecond, Configure: func(config *services.Config) { config.MaxLogBytes = 256 << 20 }})
	leader := c.Node("tokyo")
	id := c.CreateShard(leader, "a")
	status, _ := leader.Host.Status(id)
	follower := c.Node(status.Config.Members[2].Region)
	c.Isolate(follower.ID())
	measureWriteGap(c, leader, valueBytes, time.Second)
	c.UnblockAll()
	if gap := measureWriteGap(c, leader, valueBytes, 12*time.Second); gap > time.Second {
		t.Errorf("no write succeeded for %v, expected at most 1s", gap)
	}
	status, _ = leader.Host.Status(id)
	if behind, _ := follower.Host.Status(id); behind.AppliedIndex+20 < status.AppliedIndex {
		t.Errorf("the follower has applied index %d, expected at most 20 below the leader's %d", behind.AppliedIndex, status.AppliedIndex)
	}
}
