package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/kv"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/topology"
)

func TestLateMessageFromThePreviousNodeIsDiscarded(t *testing.T) {
	t.Parallel()
	c, nearNodes, far := startLargeRegion(t, 1)
	ctx := t.Context()
	subscribe := func(target *faultyNode, channel string) (*redis.Client, *redis.PubSub) {
		direct := redis.NewClient(&redis.Options{Addr: target.server.Address, ReadTimeout: -1})
		t.Cleanup(func() { direct.Close() })
		subscription := direct.Subscribe(ctx, channel)
		if _, err := subscription.Receive(ctx); err != nil {
			t.Fatal(err)
		}
		return direct, subscription
	}
	subscribe(nearNodes[0], "near")
	subscribe(far, "far")
	direct, subscription := subscribe(far, "news")
	testwait.Until(t, "the client publishes at the near node", func() bool { return c.Publish(ctx, "near", 1).Val() == 1 })
	nearNodes[0].isDisconnecting.Store(true)
	testwait.Until(t, "the client publishes at the far node", func() bool { return c.Publish(ctx, "far", 2).Val() == 1 })

	pipeline := direct.Pipeline()
	pipeline.Do(ctx, "client", "publisher", c.GetPublisherID(), 0)
	pipeline.Publish(ctx, "news", "late")
	pipeline.Do(ctx, "client", "publisher", 0, 0)
	pipeline.Publish(ctx, "news", "unrelated")
	if _, err := pipeline.Exec(ctx); err != nil {
		t.Fatal(err)
	}
	if message, err := subscription.ReceiveMessage(ctx); err != nil || message.Payload != "unrelated" {
		t.Errorf("received %v and error %v, expected the message \"unrelated\"", message, err)
	}
	if err := direct.Do(ctx, "client", "publisher", 1, -1).Err(); err == nil {
		t.Error("CLIENT PUBLISHER accepted the epoch -1")
	}
}

func TestPublisherKeepsItsNodeOnAFullLink(t *testing.T) {
	t.Parallel()
	c, near, _ := startRegions(t, client.Options{AttemptTimeout: time.Minute, RetryTimeout: time.Minute})
	direct := redis.NewClient(&redis.Options{Addr: near.server.Address, Password: "secret", ReadTimeout: -1})
	defer direct.Close()
	if _, err := direct.Subscribe(t.Context(), "news").Receive(t.Context()); err != nil {
		t.Fatal(err)
	}
	near.fullWindowCount.Store(4)
	expectResult(t, c.Publish(t.Context(), "news", 1), 1)
}

func TestClientThatOnlyPublishesLeavesAnIsolatedRegion(t *testing.T) {
	t.Parallel()
	c, nearNodes, far := startLargeRegion(t, 1)
	if _, err := openClient(t, []string{far.address}).Subscribe(t.Context(), "news").Receive(t.Context()); err != nil {
		t.Fatal(err)
	}
	start := time.Now()
	nearNodes[0].failure.Store(&kv.ErrUnavailable)
	testwait.Until(t, "a message reaches the far region", func() bool { return c.Publish(t.Context(), "news", 1).Val() == 1 })
	if elapsed := time.Since(start); elapsed < 10*time.Second {
		t.Errorf("the client left after %v, while its node still kept all messages", elapsed)
	}
}

func TestBlockPublishesAtThePublishersNode(t *testing.T) {
	t.Parallel()
	c, nearNodes, _ := startLargeRegion(t, 2)
	ctx := t.Context()
	var ranges []topology.SlotRange
	for index, near := range nearNodes {
		const slotCount = topology.SlotCount / 2
		owner := topology.Node{ID: near.server.Self().ID, ClientAddress: near.address}
		ranges = append(ranges, topology.SlotRange{First: uint16(index * slotCount), Last: uint16((index+1)*slotCount - 1), Node: owner})
	}
	nearNodes[0].server.AssignRanges(ranges...)
	nearNodes[1].server.AssignRanges(ranges...)
	// The servers are not connected, so only the messages of the first one have a subscriber.
	direct := redis.NewClient(&redis.Options{Addr: nearNodes[0].server.Address, ReadTimeout: -1})
	defer direct.Close()
	if _, err := direct.Subscribe(ctx, "news").Receive(ctx); err != nil {
		t.Fatal(err)
	}
	testwait.Until(t, "the client has the slot map", func() bool {
		expectResult(t, c.Set(ctx, fmt.Sprintf("{%d}k", nearNodes[0].requestCount.Load()), 1, 0), "OK")
		return nearNodes[1].requestCount.Load() > 0
	})
	expectedCount := c.Publish(ctx, "news", "message").Val()
	for index := range 16 {
		block := c.TxPipeline()
		block.Set(ctx, fmt.Sprintf("{%d}k", index), 1, 0)
		message := block.Publish(ctx, "news", "message")
		_, _ = block.Exec(ctx)
		expectResult(t, message, expectedCount)
	}
}

func TestRefusedBlockDoesNotChangeThePublishersNode(t *testing.T) {
	t.Parallel()
	c, nearNodes, far := startLargeRegion(t, 1)
	expectResult(t, c.Publish(t.Context(), "news", 1), 0)
	nearNodes[0].failure.Store(&kv.ErrUnavailable)
	block := c.TxPipeline()
	write := block.Set(t.Context(), "k", 1, 0)
	block.Publish(t.Context(), "news", 2)
	_, _ = block.Exec(t.Context())
	expectResult(t, write, "OK")
	if epoch := c.GetPublisherEpoch(); epoch != 0 || far.requestCount.Load() == 0 {
		t.Errorf("the publisher has the epoch %d after %d requests at the far node, expected 0 after a failover of the block", epoch, far.requestCount.Load())
	}
}
