package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/testing/testwait"
)

func TestSubscriptionsMoveToAnotherRegion(t *testing.T) {
	for name, inject := range map[string]func(near *faultyNode){
		"silent node":  func(near *faultyNode) { near.isSilent.Store(true) },
		"stopped node": func(near *faultyNode) { _ = near.server.Shutdown(context.Background()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, near, far := startRegions(t, client.Options{AttemptTimeout: 2 * time.Second})
			ctx := t.Context()
			var channels []<-chan any
			for _, subscription := range []*redis.PubSub{c.Subscribe(ctx, "{a}news"), c.PSubscribe(ctx, "{a}*"), c.SSubscribe(ctx, "{a}news")} {
				channels = append(channels, subscription.ChannelWithSubscriptions())
			}
			// The test's nodes exchange no messages, so a delivery shows which node has the subscription.
			expectDelivery := func(node *faultyNode) {
				for _, events := range channels {
					if event, ok := testwait.Receive(t, events).(*redis.Subscription); !ok || event.Count != 1 {
						t.Fatalf("received %v, expected a confirmation", event)
					}
				}
				publisher := redis.NewClient(&redis.Options{Addr: node.address, Password: "secret"})
				defer publisher.Close()
				expectResult(t, publisher.Publish(ctx, "{a}news", node.address), 2)
				expectResult(t, publisher.SPublish(ctx, "{a}news", node.address), 1)
				for _, events := range channels {
					if event, ok := testwait.Receive(t, events).(*redis.Message); !ok || event.Payload != node.address {
						t.Fatalf("received %v, expected the payload %s", event, node.address)
					}
				}
			}
			expectDelivery(near)
			inject(near)
			expectDelivery(far)
			c.Close()
			for _, events := range channels {
				if event := testwait.Receive(t, events); event != nil {
					t.Errorf("received %v after Close", event)
				}
			}
		})
	}
}
