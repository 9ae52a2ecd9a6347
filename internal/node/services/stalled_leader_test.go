package services_test

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/node/services"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// The stalled leader's write window stays full, so it refuses each write before the sender's attempt times out.
func TestWritesLeaveAnOverloadedLeaderWithoutALease(t *testing.T) {
	t.Parallel()
	const windowBytes = 1 << 10
	c := virtualcluster.Start(t, virtualcluster.Options{Configure: func(config *services.Config) { config.MaxWriteWindowBytes = windowBytes }})
	leader, sender := c.Node("tokyo"), c.Node("frankfurt")
	id := c.CreateShard(leader, "a")
	c.MustRun(sender, "SET", "{a}key", "value")
	leader.StallQueue(eventloop.QueueLog, time.Minute)
	// It does not hear of its successor.
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != leader.ID() || packet.Kind != peer.KindBaseMultiraft
	})
	hasSucceeded := false
	for deadline := c.Now() + 5*time.Second; !hasSucceeded; c.RunFor(250 * time.Millisecond) {
		if c.Now() >= deadline {
			t.Fatal("no write succeeded within 5 s")
		}
		leader.Host.Propose(id, &shard.Write{Payload: make([]byte, 32*windowBytes)}, func(shard.Outcome, []byte) {})
		sender.Executor.Submit(c.NewRequest(sender, "SET", "{a}key", "value"), func(response kv.Response) {
			t.Logf("at %v: %v", c.Now(), response.Err)
			hasSucceeded = hasSucceeded || response.Err == nil
		})
	}
}

// An isolated leader suspends itself, and its status then names no leader. With a stalled log, it stays so after its return.
func TestWritesLeaveAnOverloadedSuspendedLeader(t *testing.T) {
	t.Parallel()
	c := virtualcluster.Start(t, virtualcluster.Options{})
	leader, sender := c.Node("tokyo"), c.Node("frankfurt")
	c.CreateShard(leader, "a")
	c.MustRun(sender, "SET", "{a}key", "value")
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return (packet.From == leader.ID()) == (packet.To == leader.ID())
	})
	leader.Executor.Submit(c.NewRequest(leader, "SET", "{a}key", "uncommitted"), func(kv.Response) {})
	c.RunFor(13 * time.Second)
	leader.StallQueue(eventloop.QueueLog, time.Minute)
	// It does not hear of its successor.
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != leader.ID() || packet.Kind != peer.KindBaseMultiraft
	})
	c.RunFor(2 * time.Second)
	c.MustRun(sender, "SET", "{a}key", "value")
}
