package client_test

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/testing/testwait"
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
