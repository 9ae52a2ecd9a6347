package protocol

import (
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/peer"
	"sunkv/internal/shard"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// The request is that of an idle XTAIL, which asks again after any response, including an error.
func TestLongBlockedReadNoticesLostReply(t *testing.T) {
	const blockDuration, maxDelay = 30 * time.Second, 5 * time.Second
	c := virtualcluster.Start(t, virtualcluster.Options{})
	leader, reader := c.Node("tokyo"), c.Node("frankfurt")
	c.CreateShard(leader, "s")
	// A long wait needs heartbeats between the two nodes, which a common shard starts.
	c.Change(c.CreateShard(leader, "common"), func(_ *virtualcluster.Node, config *shard.Config) error {
		return leader.Host.AddLearner(config.ShardID(), reader.Self)
	})
	request, hasResponse := c.NewRequest(reader, "XREAD", "BLOCK", "0", "STREAMS", "{s}events", "0"), false
	request.BlockFor, request.Deadline, request.WaitID = blockDuration, request.Deadline.Add(blockDuration), 1
	reader.Executor.Submit(request, func(kv.Response) { hasResponse = true })
	c.RunFor(2 * time.Second)
	if hasResponse {
		t.Fatal("XREAD of an empty stream did not block")
	}
	c.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != reader.ID() || packet.Kind < peer.KindBaseRouter || packet.Kind >= peer.KindBaseMembership
	})
	c.After(time.Second, func() { c.SetFilter(nil) })
	c.MustRun(leader, "XADD", "{s}events", "*", "type", "posted")
	start := c.Now()
	c.RunUntil(2*blockDuration, func() bool { return hasResponse })
	if c.Now()-start > maxDelay {
		t.Errorf("the read ended %v after XADD, expected at most %v", c.Now()-start, maxDelay)
	}
}
