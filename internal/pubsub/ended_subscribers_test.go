package pubsub_test

import (
	"testing"
	"time"
)

func TestQueryFollowsAnUnsubscribeOfItsNode(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("tokyo-2", "frankfurt-1")
	service, subscriberCount := f.Node("tokyo-2").PubSub, -1
	service.Unsubscribe(f.channels)
	service.CountSubscribers(f.channels[0], func(count int, _ error) { subscriberCount = count })
	if f.RunFor(time.Second); subscriberCount != 1 {
		t.Errorf("the channel has %d subscribers, expected 1", subscriberCount)
	}
}

func TestQueryOfAnyRegionFollowsAConfirmedUnsubscribe(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("tokyo-2", "frankfurt-1")
	subscriberCount := -1
	f.Node("tokyo-2").PubSub.UnsubscribeAndConfirm(f.channels, func() {
		f.Node("virginia-1").PubSub.CountSubscribers(f.channels[0], func(count int, _ error) { subscriberCount = count })
	})
	if f.RunFor(time.Second); subscriberCount != 1 {
		t.Errorf("the channel has %d subscribers, expected 1", subscriberCount)
	}
}
