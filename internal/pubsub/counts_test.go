package pubsub_test

import (
	"testing"
	"time"

	"sunkv/internal/pubsub"
)

func TestQueryFollowsAnUnsubscribeOfItsNode(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("tokyo-2", "frankfurt-1")
	service, subscriberCount := f.Node("tokyo-2").PubSub, -1
	service.ChangeCounts(pubsub.CountChange{Topics: f.channels, SubscriberDelta: -1, OnApplied: func() {
		service.CountSubscribers(f.channels[0], func(count int, _ error) { subscriberCount = count })
	}})
	f.RunFor(time.Second)
	if subscriberCount != 1 {
		t.Errorf("the channel has %d subscribers, expected 1", subscriberCount)
	}
}

func TestQueryOfAnyRegionFollowsAnUnsubscribeWithinARoundTrip(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("virginia-2", "frankfurt-1")
	f.Node("virginia-2").PubSub.ChangeCounts(pubsub.CountChange{Topics: f.channels, SubscriberDelta: -1})
	f.RunFor(roundTrip)
	f.expectSubscriberCount(1)
}

func TestReservationGetsMessagesAndIsNotCounted(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1")
	f.Node("frankfurt-1").PubSub.ChangeCounts(pubsub.CountChange{Topics: f.channels, SubscriberDelta: -1, ReservationDelta: 1})
	f.RunFor(roundTrip)
	f.expectSubscriberCount(0)
	f.expectDelivery(24)
}
