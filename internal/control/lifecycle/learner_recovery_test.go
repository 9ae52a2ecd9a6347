package lifecycle_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/node/services"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// Two voters answer, one of them on an undetected old disk. The learner has truncated the entries that both lack.
func TestRecoveryFromLearnerThatIsAheadOfAllVoters(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Configure: func(config *services.Config) { config.MaxLogEntryCount = 4 }})
	id := f.createOutlyingShard("s")
	leader, follower, learner := f.Node("frankfurt"), f.Node("mumbai"), f.Node("oregon")
	f.Change(id, func(*virtualcluster.Node, *shard.Config) error { return leader.Host.AddLearner(id, learner.Self) })
	f.RunFor(3 * time.Second)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		endpoints := []topology.NodeID{packet.From, packet.To}
		return slices.Contains(endpoints, leader.ID()) == (slices.Contains(endpoints, follower.ID()) || slices.Contains(endpoints, learner.ID()))
	})
	leaderDisk, followerDisk := leader.Engine.Clone(), follower.Engine.Clone()
	for range 30 {
		f.MustRun(leader, "INCR", "{s}count")
	}
	f.RunFor(time.Second)
	f.CutPower(leader, follower, learner)
	f.RunFor(time.Second)
	f.SetFilter(nil)
	leader.Engine, follower.Engine = leaderDisk, followerDisk
	f.Restart(leader, follower, learner)
	f.RunFor(10 * time.Second)
	_, err := recoverShard(f.newOperator("tokyo"), "s")
	f.requireSuccess(err)
	f.expectReply("tokyo", formatBulk("30"), "GET", "{s}count")
}
