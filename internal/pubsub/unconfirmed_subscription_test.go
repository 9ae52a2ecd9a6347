package pubsub_test

import (
	"testing"
	"time"

	"sunkv/internal/pubsub"
)

func TestSubscriptionReachesPublishersWithoutABatchingDelay(t *testing.T) {
	for publisherName, delay := range map[string]time.Duration{"tokyo-1": 0, "tokyo-2": 2 * time.Millisecond, "frankfurt-1": roundTrip/2 + 2*time.Millisecond} {
		f := newFixture(t, 0)
		f.subscribe("tokyo-1")
		f.publisher, f.channels = f.Node(publisherName), []pubsub.Topic{{Shard: "s0", Name: "{s0}other"}}
		f.RunFor(time.Second)
		f.Node("tokyo-1").PubSub.ChangeCounts(pubsub.CountChange{Topics: f.channels, SubscriberDelta: 1})
		f.RunFor(delay)
		f.publishNext()
		f.expectAcceptedMessages(publisherName, 1)
	}
}
