package virtualfaults

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/replication/liveness"
	"sunkv/internal/replication/replica"
	"sunkv/internal/testing/bounds"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

const (
	recoveryShardCount = 300
	// electionMessageCount is a pre-vote, a vote, an append, a grant and a heartbeat for two followers, and their answers.
	electionMessageCount = 20
	// contactMessageCount is a heartbeat and a grant for two followers, and their answers.
	contactMessageCount = 8
)

// startIdleShards returns a cluster in virtual time, and its shards by the index of their leader.
func startIdleShards(t *testing.T) (*virtualcluster.Cluster, [][]*peakShard) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{Seed: *seed, LinkMbitS: 1, Settings: `{"link_mbit_s": 1}`})
	var shards [][]*peakShard
	for _, node := range c.Nodes {
		load := createPeakLoad(t, c, node.Self.Region, recoveryShardCount/len(c.Nodes))
		c.WaitUntil("the shards exist", time.Minute, func() bool { return load.pendingCount == 0 && node.Host.Stats().LeaderCount == len(load.shards) })
		shards = append(shards, load.shards)
	}
	c.RunFor(15 * time.Second)
	return c, shards
}

// countMessages returns the number of shard messages that are sent while run runs.
func countMessages(t *testing.T, c *virtualcluster.Cluster, run func()) (totalCount int) {
	counts := map[replica.Kind]int{}
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		if batch := new(replica.Batch); packet.Kind == peer.KindBaseMultiraft && virtualcluster.DecodeBatch(packet.Payload, batch) == nil {
			for _, message := range batch.Messages {
				counts[message.Kind]++
				totalCount++
			}
		}
		return true
	})
	run()
	c.SetFilter(nil)
	t.Logf("messages: %v", counts)
	return totalCount
}

// expectFormerLeaders requires each node to lead its own shards.
func expectFormerLeaders(t *testing.T, c *virtualcluster.Cluster, shards [][]*peakShard) {
	for index, node := range c.Nodes {
		lost := slices.DeleteFunc(slices.Clone(shards[index]), func(shard *peakShard) bool {
			id, _ := node.Host.FindShard(shard.name)
			return c.FindLeader(id) == node
		})
		bounds.ExpectAtMost(t, "shards that "+node.Self.Name+" no longer leads", len(lost), 0)
	}
}

// TestRecoveryFromFailureOfAllLinks is TestAllLinksFail in virtual time. It also counts the messages to silent nodes,
// because a real transport delivers the latest of those once it has connected again.
func TestRecoveryFromFailureOfAllLinks(t *testing.T) {
	for outage, expectedCount := range map[time.Duration]float64{4 * time.Second: contactMessageCount, 20 * time.Second: electionMessageCount} {
		t.Run(outage.String(), func(t *testing.T) {
			c, shards := startIdleShards(t)
			expectRecovery := startWriteWithReader(t, c, shards[0][0].name)
			messageCount := countMessages(t, c, func() {
				for _, node := range c.Nodes {
					c.Isolate(node.ID())
				}
				c.RunFor(outage)
				c.UnblockAll()
				expectRecovery(bounds.MaxOutage / 3)
				c.RunFor(bounds.MaxOutage * 2 / 3)
			})
			expectFormerLeaders(t, c, shards)
			bounds.ExpectAtMost(t, "messages per shard", float64(messageCount)/recoveryShardCount, 1.2*expectedCount)
		})
	}
}

// startWriteWithReader starts a write to a shard of the first node, which then waits for a reader. expectRecovery
// requires the write to have succeeded after delay, and the reader to hold its lease.
func startWriteWithReader(t *testing.T, c *virtualcluster.Cluster, shardName string) (expectRecovery func(delay time.Duration)) {
	leader := c.Nodes[0]
	id, _ := leader.Host.FindShard(shardName)
	status, _ := leader.Host.Status(id)
	reader := c.Node(status.Config.Members[2].Region)
	c.SetReaders(id, reader)
	c.RunFor(time.Second)
	isWritten := false
	writeUntilSuccess(c, leader, shardName, func() { isWritten = true })
	c.RunFor(10 * time.Millisecond)
	return func(delay time.Duration) {
		c.RunFor(delay)
		if status, _ := reader.Host.Status(id); !isWritten || !status.HasLease {
			t.Errorf("%v after the outage, the write has succeeded: %t, and the reader has its lease: %t; expected both", delay, isWritten, status.HasLease)
		}
	}
}

func TestRecoveryFromRestartOfAllNodes(t *testing.T) {
	c, shards := startIdleShards(t)
	messageCount := countMessages(t, c, func() {
		c.CutPower(c.Nodes...)
		for _, node := range c.Nodes {
			c.Boot(node)
			c.RunFor(50 * time.Millisecond)
		}
		c.RunFor(bounds.MaxOutage)
	})
	expectFormerLeaders(t, c, shards)
	bounds.ExpectAtMost(t, "messages per shard", float64(messageCount)/recoveryShardCount, 1.2*electionMessageCount)
}

// TestRecoveryFromPauseOfAllNodes is TestAllNodesPause in virtual time.
func TestRecoveryFromPauseOfAllNodes(t *testing.T) {
	c, shards := startIdleShards(t)
	expectRecovery := startWriteWithReader(t, c, shards[0][0].name)
	messageCount := countMessages(t, c, func() {
		for _, node := range c.Nodes {
			node.Pause()
		}
		c.RunFor(2 * liveness.NodeLeaseDuration)
		for _, node := range c.Nodes {
			node.Resume()
		}
		expectRecovery(time.Second)
	})
	expectFormerLeaders(t, c, shards)
	bounds.ExpectAtMost(t, "messages per shard", float64(messageCount)/recoveryShardCount, 0.1)
}
