package services_test

import (
	"testing"
	"time"

	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

// A node that substitutes for a stopped one becomes a learner of leaders with which it has had no contact.
func TestWritesDoNotWaitForANewReaderWithoutContact(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "oregon"}, RoundTrip: 100 * time.Millisecond})
	leader := c.Node("tokyo")
	id := c.CreateShard(leader, "s")
	c.AddRegion("mumbai")
	dropWitnessReplies(c, leader)
	reader := c.AddNode("mumbai-1", "mumbai", "oregon-1")
	c.Boot(reader)
	c.WaitUntil("the leader hears the new node", time.Minute, func() bool { return reader.IsReady() && leader.Liveness.IsResponsive(reader.ID()) })
	c.Change(id, newReaderAddition(reader))
	expectWritesWithin(t, c, 200*time.Millisecond, leader)
}

func newReaderAddition(reader *virtualcluster.Node) func(*virtualcluster.Node, *shard.Config) error {
	return func(leader *virtualcluster.Node, config *shard.Config) error {
		settings := &shard.Settings{Version: config.GetSettings().GetVersion(), ReaderNodes: []uint64{uint64(reader.ID())}}
		return leader.Host.Reconfigure(config.ShardID(), shard.Change{AddedLearners: []topology.Node{reader.Self}, Settings: settings})
	}
}

// The write reaches the leader beside the reader's first acknowledgement, which names the prefetched state.
func TestWriteDuringTheFirstAckOfAReaderNeedsNoResend(t *testing.T) {
	for delay := time.Duration(0); delay < 5*time.Millisecond; delay += 250 * time.Microsecond {
		c := virtualcluster.Start(t, virtualcluster.Options{})
		id, reader := c.CreateShard(c.Node("tokyo"), "s"), c.Node("mumbai")
		c.StartChange(id, newReaderAddition(reader))
		c.WaitUntil("the reader has a state", time.Minute, func() bool {
			_, hasState := reader.Host.Status(id)
			return hasState
		})
		c.RunFor(delay)
		expectWritesWithin(t, c, 500*time.Millisecond, reader)
	}
}
