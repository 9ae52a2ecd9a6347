package pubsub_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/pubsub"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

func TestSlowLinkDeliversEveryAcceptedMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1")
	f.expectDelivery(24)
	// Only the large message is slow. Heartbeats pass it, as they do on their own connection.
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Class != peer.ClassPubSub {
			f.After(time.Millisecond, func() { f.Deliver(packet) })
		}
		return packet.Class == peer.ClassPubSub
	})
	f.SetLinkRate("tokyo", "frankfurt", 5)
	f.padding = strings.Repeat(" ", 1_000_000)
	f.publishNext()
	f.padding = ""
	f.publish(100, 20*time.Millisecond)
	if len(f.accepted) != 125 || !slices.Equal(f.received["frankfurt-1"], f.accepted) {
		t.Errorf("%d of 125 messages were accepted and %d received", len(f.accepted), len(f.received["frankfurt-1"]))
	}
}

func TestMessagesBypassACutLink(t *testing.T) {
	for name, isSymmetric := range map[string]bool{"both directions": true, "one direction": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			f.subscribe("frankfurt-1")
			for _, from := range f.Nodes {
				for _, to := range f.Nodes {
					if from.Description.Region == "tokyo" && to.Description.Region == "frankfurt" {
						f.SetBlocked(from.ID(), to.ID(), true)
						f.SetBlocked(to.ID(), from.ID(), isSymmetric)
					}
				}
			}
			f.RunFor(3 * time.Second)
			f.expectDelivery(24)
			f.RunFor(20 * time.Second)
			f.subscribe("frankfurt-2")
			f.expectSubscriberCount(2)
			f.accepted, f.sendTimes, f.maxDelay, f.received = nil, nil, 0, map[string][]int{"frankfurt-1": nil, "frankfurt-2": nil}
			f.expectNoLoss(4*time.Second, func(elapsed time.Duration) {
				if elapsed == time.Second {
					f.UnblockAll()
				}
			})
		})
	}
}

func TestSubscriptionAtRestartedNodePrecedesGossip(t *testing.T) {
	f := newFixture(t, 0)
	f.RunFor(time.Minute)
	restarted := f.Node("frankfurt-2")
	f.Kill(restarted)
	f.RunFor(4 * time.Second)
	f.Restart(restarted)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.From != restarted.ID() || packet.Class.GetMeteredClass() == peer.ClassPubSub
	})
	f.subscribe("frankfurt-2")
	f.expectDelivery(24)
}

func TestPublisherInRestartedRegionReachesSubscribers(t *testing.T) {
	for _, downtime := range []time.Duration{0, 4 * time.Second, 15 * time.Second} {
		t.Run(downtime.String(), func(t *testing.T) {
			f := newFixture(t, 0)
			f.subscribe("frankfurt-1", "virginia-2")
			region := slices.DeleteFunc(slices.Clone(f.Nodes), func(node *virtualcluster.Node) bool { return node.Description.Region != "tokyo" })
			f.Kill(region...)
			f.RunFor(downtime)
			f.Restart(region...)
			f.expectDelivery(24)
		})
	}
}

func TestSubscriptionPassesALargeMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1")
	f.SetClassRate("tokyo", "frankfurt", 2)
	f.padding = strings.Repeat(" ", 1_000_000)
	f.publishNext()
	f.RunFor(10 * time.Millisecond)
	startTime := f.Now()
	f.subscribe("tokyo-1")
	if f.Now()-startTime > 2*roundTrip {
		t.Errorf("the subscription took %v, expected at most %v", f.Now()-startTime, 2*roundTrip)
	}
	f.publisher = f.Node("frankfurt-2")
	f.expectSubscriberCount(2)
}

func TestMessagesStayInOrderWhenTheClientChangesItsNode(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("tokyo-2", "frankfurt-1")
	f.source.ClientID = 7
	f.publishNext()
	f.source.ClientID = 8
	f.publishNext()
	f.RunFor(10 * time.Millisecond)
	f.publisher, f.source = f.Node("frankfurt-2"), pubsub.Publisher{ClientID: 7, ClientEpoch: 1}
	f.publish(2, time.Millisecond)
	// In frankfurt, message 0 arrives after the later ones of its client.
	for name, expected := range map[string][]int{"tokyo-2": {0, 1, 2, 3}, "frankfurt-1": {2, 3, 1}} {
		if !slices.Equal(f.received[name], expected) {
			t.Errorf("%s received %v, expected %v", name, f.received[name], expected)
		}
	}
}

func TestMessageInTransitPrecedesANewSubscription(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1", "frankfurt-2", "frankfurt-3")
	f.publishNext()
	f.RunFor(roundTrip / 4)
	service, isConfirmed := f.Node("frankfurt-2").PubSub, false
	updateSequence := service.ReadUpdateSequence()
	var actual []bool
	service.SetHandler(func(message *pubsub.Message) { actual = append(actual, message.FollowsSubscription(updateSequence)) })
	service.ChangeCounts(pubsub.CountChange{Topics: f.channels, SubscriberDelta: 1, OnConfirmed: func() { isConfirmed = true }})
	f.WaitUntil("the subscription is confirmed", time.Second, func() bool { return isConfirmed })
	f.publish(1, 0)
	if !slices.Equal(actual, []bool{false, true}) {
		t.Errorf("FollowsSubscription returned %v for the messages before and after it, expected false and true", actual)
	}
}
