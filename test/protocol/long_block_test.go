package protocol

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
)

func TestLongBlockEndsSoonAfterItsReplicaIsCutOff(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	leader := c.Node("tokyo")
	c.CreateShard(leader, "acme")
	endedCount := 0
	for _, node := range c.Nodes {
		startLongBlock(c, node, func() { endedCount++ })
	}
	c.RunFor(20 * time.Second)
	if endedCount != 0 {
		t.Fatalf("%d reads ended without a failure", endedCount)
	}
	c.Isolate(leader.ID())
	c.WaitUntil("all reads have ended", 2*time.Second, func() bool { return endedCount == len(c.Nodes) })
}

func TestLongBlockNoticesAWriteAfterItsReplicaLosesItsRole(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		c := virtualcluster.Start(t, virtualcluster.Options{})
		leader, reader := c.Node("tokyo"), c.Node("frankfurt")
		id := c.CreateShard(leader, "acme")
		c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
			return leader.Host.AddLearner(id, reader.Self)
		})
		c.SetReaders(id, reader)
		hasEnded := false
		startLongBlock(c, reader, func() { hasEnded = true })
		c.SetReaders(id)
		if isRemoved {
			c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
				return leader.Host.RemoveLearner(id, reader.ID())
			})
		}
		c.MustRun(leader, "XADD", "{acme}events", "*", "f", "v")
		c.WaitUntil("the read has ended", time.Second, func() bool { return hasEnded })
	}
}

// The node of the client hears all members, so only the replica can notice the failure.
func TestLongBlockEndsWhenItsReplicaLosesItsLease(t *testing.T) {
	c := virtualcluster.Start(t, virtualcluster.Options{})
	leader, reader := c.Node("tokyo"), c.Node("virginia")
	id := c.CreateShard(leader, "acme")
	c.Change(id, func(leader *virtualcluster.Node, _ *shard.Config) error {
		return leader.Host.AddLearner(id, reader.Self)
	})
	c.SetReaders(id, reader)
	client, hasEnded := c.Node("frankfurt"), false
	c.MustRun(client, "GET", "{acme}seed")
	startLongBlock(c, client, func() { hasEnded = true })
	c.RunFor(recoveryTimeout)
	if hasEnded {
		t.Fatal("the read ended without a failure")
	}
	c.SetBlocked(leader.ID(), reader.ID(), true)
	c.SetBlocked(reader.ID(), leader.ID(), true)
	c.RunFor(recoveryTimeout)
	c.MustRun(leader, "XADD", "{acme}events", "*", "f", "v")
	c.WaitUntil("the read has ended", time.Second, func() bool { return hasEnded })
}

func startLongBlock(c *virtualcluster.Cluster, node *virtualcluster.Node, done func()) {
	request := c.NewRequest(node, "XREAD", "BLOCK", "0", "STREAMS", "{acme}events", "0")
	request.BlockFor, request.Deadline = time.Minute, request.Deadline.Add(time.Minute)
	node.Executor.Submit(request, func(kv.Response) { done() })
}
