package multiraft_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/replica"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

// dropShardMessages drops each message of the shard with this id that isDropped selects.
func dropShardMessages(c *virtualcluster.Cluster, id shard.ID, isDropped func(*virtualtime.Packet, *replica.Message) bool) {
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		var batch replica.Batch
		if packet.Kind == peer.KindBaseMultiraft && virtualcluster.DecodeBatch(packet.Payload, &batch) == nil {
			batch.Messages = slices.DeleteFunc(batch.Messages, func(message *replica.Message) bool {
				return shard.ID(message.ShardId) == id && isDropped(packet, message)
			})
			packet.Payload = peer.Marshal(&batch)
		}
		return true
	})
}

func buildFirstConfig(c *virtualcluster.Cluster) *shard.Config {
	return shard.NewConfig(1, "s", []topology.Node{c.Node("tokyo").Self, c.Node("singapore").Self, c.Node("oregon").Self})
}

func TestNewShardSurvivesLossOfItsFirstLeader(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo := c.Node("tokyo")
	dropShardMessages(c, 1, func(packet *virtualtime.Packet, message *replica.Message) bool {
		return packet.From == tokyo.ID() && !message.Kind.IsVoteRequest()
	})
	tokyo.Host.CreateShard(buildFirstConfig(c))
	c.WaitUntil("the first voter leads", 5*time.Second, func() bool { return c.FindLeader(1) == tokyo })
	tokyo.Crash()
	c.WaitUntil("another voter leads", 5*time.Second, func() bool { return !slices.Contains([]*virtualcluster.Node{nil, tokyo}, c.FindLeader(1)) })
}

func TestNewShardDoesNotWaitForFailedFirstVoter(t *testing.T) {
	for name, fail := range map[string]func(*virtualcluster.Node){
		"crash":      func(node *virtualcluster.Node) { node.Crash() },
		"disk stall": func(node *virtualcluster.Node) { node.StallQueue(eventloop.QueueLog, time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			c := virtualcluster.Start(t, virtualcluster.Options{})
			c.CreateShard(c.Node("tokyo"), "busy")
			fail(c.Node("tokyo"))
			startWriter(c, c.Node("tokyo"), "{busy}counter", time.Second)
			c.RunFor(4 * time.Second)
			c.Node("singapore").Host.CreateShard(buildFirstConfig(c))
			c.WaitUntil("another voter leads", 1400*time.Millisecond, func() bool { return c.FindLeader(1) != nil })
		})
	}
}

func TestLearnerThatMissedItsRemovalIsCollected(t *testing.T) {
	for name, removesLeader := range map[string]bool{"its grant arrives late": false, "its leader is removed too": true} {
		t.Run(name, func(t *testing.T) {
			c := virtualcluster.Start(t, virtualcluster.Options{})
			tokyo, learner := c.Node("tokyo"), c.Node("frankfurt")
			id := c.CreateShard(tokyo, "s")
			hasReplica := func() bool {
				_, found := learner.Host.Status(id)
				return found
			}
			dropShardMessages(c, id, func(packet *virtualtime.Packet, message *replica.Message) bool {
				if removesLeader {
					return packet.To == learner.ID() && hasReplica()
				}
				return packet.From == learner.ID() && message.Kind == replica.Kind_KIND_GRANT || packet.To == learner.ID() && hasReplica()
			})
			c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
				return leader.Host.AddLearner(id, learner.Self)
			})
			c.WaitUntil("the learner has a replica", 5*time.Second, hasReplica)
			if removesLeader {
				c.TransferLeader(id, c.Node("singapore"))
				c.ReplaceVoter(id, tokyo, c.Node("mumbai"))
			}
			c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
				return leader.Host.RemoveLearner(id, learner.ID())
			})
			c.RunFor(3 * time.Second)
			c.SetFilter(nil)
			c.WaitUntil("the learner is deleted", 10*time.Second, func() bool { return !hasReplica() })
		})
	}
}

func TestIncomingVoterWithLongestLogLearnsOfItsPromotion(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo, singapore, incoming := c.Node("tokyo"), c.Node("singapore"), c.Node("frankfurt")
	id := c.CreateShard(tokyo, "s")
	c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(id, incoming.Self)
	})
	c.RunFor(3 * time.Second)
	status, _ := tokyo.Host.Status(id)
	swapIndex := status.AppliedIndex + 1
	// Only the incoming voter gets the entry after the swap, and only the others learn that the swap is committed.
	dropShardMessages(c, id, func(packet *virtualtime.Packet, message *replica.Message) bool {
		if packet.To == incoming.ID() {
			return message.Kind.IsFromLeader() && message.Commit >= swapIndex
		}
		return message.Kind == replica.Kind_KIND_APPEND && message.Index+uint64(len(message.Entries)) > swapIndex
	})
	c.StartChange(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.SwapVoter(id, incoming.ID(), c.Node("oregon").ID())
	})
	c.RunFor(10 * time.Millisecond)
	tokyo.Executor.Submit(c.NewRequest(tokyo, "SET", "{s}key", "value"), func(kv.Response) {})
	c.WaitUntil("a voter has applied the swap", 5*time.Second, func() bool {
		status, _ := singapore.Host.Status(id)
		return status.Config.IsJoint()
	})
	tokyo.Crash()
	c.SetFilter(nil)
	c.WaitUntil("the incoming voter leads", 5*time.Second, func() bool { return c.FindLeader(id) == incoming })
}

func TestNewLeaderRepeatsSnapshotRequestDuringOlderCatchUp(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{Configure: func(config *services.Config) { config.MaxLogEntryCount = 4 }})
	tokyo, singapore, lagging := c.Node("tokyo"), c.Node("singapore"), c.Node("oregon")
	id := c.CreateShard(tokyo, "s")
	increment := func() {
		for range 20 {
			c.MustRun(tokyo, "INCR", "{s}counter")
		}
	}
	dropShardMessages(c, id, func(packet *virtualtime.Packet, _ *replica.Message) bool { return packet.To == lagging.ID() })
	increment()
	// From here on, the next leader stores entries without applying them, and so cannot serve the first catch-up.
	isRequested, isLost := false, false
	dropShardMessages(c, id, func(packet *virtualtime.Packet, message *replica.Message) bool {
		if packet.To == singapore.ID() && packet.From == tokyo.ID() {
			message.Commit = 0
		}
		return packet.To == lagging.ID()
	})
	increment()
	dropShardMessages(c, id, func(packet *virtualtime.Packet, message *replica.Message) bool {
		isSnapshot := message.Kind == replica.Kind_KIND_SNAPSHOT
		if isSnapshot && packet.From == singapore.ID() && !isLost {
			isLost = true
			return true
		}
		isRequested = isRequested || isSnapshot
		return packet.From == tokyo.ID() && packet.To == singapore.ID()
	})
	c.WaitUntil("the first leader asks for a catch-up", 10*time.Second, func() bool { return isRequested })
	tokyo.Crash()
	c.WaitUntil("the lagging voter has caught up", 10*time.Second, func() bool {
		status, _ := lagging.Host.Status(id)
		return isLost && status.AppliedIndex > 40
	})
}

func TestReleaseToAbsentReplicaIsAcknowledged(t *testing.T) {
	for name, holderID := range map[string]uint64{"from a replica": 1, "from a cache": 1<<63 | 1} {
		t.Run(name, func(t *testing.T) { checkReleaseToAbsentReplica(t, holderID) })
	}
}

func checkReleaseToAbsentReplica(t *testing.T, holderID uint64) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	isAcknowledged := false
	dropShardMessages(c, 1, func(_ *virtualtime.Packet, message *replica.Message) bool {
		isAcknowledged = isAcknowledged || message.Kind == replica.Kind_KIND_RELEASE_ACK && message.Sequence == 7
		return false
	})
	release := &replica.Message{ShardId: 1, From: holderID, To: 4, Kind: replica.Kind_KIND_RELEASE, Epoch: 1, Sequence: 7}
	c.Node("tokyo").Send(c.Node("oregon").ID(), peer.ClassReplication, peer.KindBaseMultiraft, peer.Marshal(&replica.Batch{Messages: []*replica.Message{release}}))
	c.WaitUntil("the Release is acknowledged", time.Second, func() bool { return isAcknowledged })
}

// A leader whose rollback detector cannot write may be dropping its followers' messages, and so never attempt a log write.
func TestLeaderWithoutLogWritesGivesWayWhenItsDiskStalls(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	tokyo, singapore := c.Node("tokyo"), c.Node("singapore")
	id := c.CreateShard(tokyo, "s")
	tokyo.StallQueue(eventloop.QueueLog, time.Minute)
	c.WaitUntil("another voter leads", 5*time.Second, func() bool {
		status, _ := singapore.Host.Status(id)
		return status.Leader != 0 && status.Leader != tokyo.ID()
	})
}
