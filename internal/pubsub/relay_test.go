package pubsub_test

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/pubsub"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// findRelay returns the publisher's relay in frankfurt, and the region's other nodes. It ends the subscription that it needs.
func (f *fixture) findRelay() (relay *virtualcluster.Node, otherNames []string) {
	f.subscribe("frankfurt-1")
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == pubsub.KindSegment && packet.From == f.publisher.ID() {
			relay = f.Node(f.FindNode(packet.To).Self.Name)
		}
		return true
	})
	f.publish(1, 0)
	f.Node("frankfurt-1").PubSub.ChangeCounts(pubsub.CountChange{Topics: f.channels, SubscriberDelta: -1})
	f.RunFor(time.Second)
	f.accepted, f.sendTimes, f.received = nil, nil, make(map[string][]int)
	for _, name := range []string{"frankfurt-1", "frankfurt-2", "frankfurt-3"} {
		if name != relay.Description.Name {
			otherNames = append(otherNames, name)
		}
	}
	return relay, otherNames
}

func TestCrashedRelayLosesNoMessageThatItHasAcknowledged(t *testing.T) {
	for name, testCase := range map[string]struct {
		isRestarted       bool
		laterMessageCount int
	}{
		"crash": {false, 0}, "crash before further messages": {false, 20}, "restart": {true, 0}, "restart before further messages": {true, 20},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			relay, subscriberNames := f.findRelay()
			f.subscribe(subscriberNames...)
			isForwarding := false
			f.SetFilter(func(packet *virtualtime.Packet) bool {
				return isForwarding || packet.From != relay.ID() || packet.Class != peer.ClassPubSub
			})
			f.publishFor(2 * roundTrip)
			f.RunFor(2 * roundTrip)
			f.Kill(relay)
			if isForwarding = true; testCase.isRestarted {
				f.Restart(relay)
			}
			f.publish(testCase.laterMessageCount, 10*time.Millisecond)
			f.expectAcceptedMessages(name, len(f.sendTimes))
		})
	}
}

func TestPausedRelayLosesNoMessageForASilentSubscriber(t *testing.T) {
	f := newFixture(t, 0)
	relay, subscriberNames := f.findRelay()
	subscriber := f.Node(subscriberNames[0])
	f.subscribe(subscriberNames[0])
	f.Isolate(subscriber.ID())
	f.After(3*time.Second, relay.Pause)
	f.After(5*time.Second, f.UnblockAll)
	f.After(8*time.Second, relay.Resume)
	f.publishFor(9 * time.Second)
	f.expectAcceptedMessages("pauses", 500)
}

func TestSilentSubscriberNodeDelaysNoMessageForItsNeighbor(t *testing.T) {
	f := newFixture(t, 0)
	_, subscriberNames := f.findRelay()
	f.subscribe(subscriberNames...)
	f.Kill(f.Node(subscriberNames[0]))
	delete(f.received, subscriberNames[0])
	// The messages exceed what the publisher's node keeps for one stream.
	f.padding = strings.Repeat(" ", 50_000)
	f.publishFor(9 * time.Second)
	f.expectAcceptedMessages("silent subscriber", len(f.sendTimes))
	f.RunFor(20 * time.Second)
	segmentCount := 0
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind == pubsub.KindSegment {
			segmentCount++
		}
		return true
	})
	if f.RunFor(5 * time.Second); segmentCount > 0 || f.maxDelay > 10*roundTrip {
		t.Errorf("messages took up to %v, and %d segments followed their expiry, expected at most %v and 0", f.maxDelay, segmentCount, 10*roundTrip)
	}
}

// stopNode runs a planned stop of node, and fails unless that takes at most timeout.
func (f *fixture) stopNode(node *virtualcluster.Node, timeout time.Duration) {
	isAnnounced := false
	node.PubSub.AnnounceStop(func() { isAnnounced = true })
	f.WaitUntil("AnnounceStop has finished", timeout, func() bool { return isAnnounced })
	f.Kill(node)
}

func TestPlannedStopSendsTheBacklogOfASlowLink(t *testing.T) {
	f := newFixture(t, 3)
	f.padding = strings.Repeat(" ", 10_000)
	f.subscribe("frankfurt-1")
	for _, name := range []string{"frankfurt-1", "frankfurt-2", "frankfurt-3"} {
		f.Isolate(f.Node(name).ID())
	}
	f.publishFor(3 * time.Second)
	f.UnblockAll()
	f.RunFor(2 * time.Second)
	f.stopNode(f.publisher, 15*time.Second)
	f.expectAcceptedMessages("stop", 200)
}

func TestPlannedStopWaitsForNoFailedNode(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("tokyo-2", "frankfurt-1")
	f.Kill(f.Node("tokyo-2"), f.Node("frankfurt-1"))
	f.publishFor(3 * time.Second)
	f.stopNode(f.publisher, 3*roundTrip)
}

func TestPlannedStopBesideAPausedRelayLosesNoMessageOfOtherNodes(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, time.Second} {
		f := newFixture(t, 0)
		relay, subscriberNames := f.findRelay()
		f.subscribe(subscriberNames...)
		relay.Pause()
		f.publishFor(delay)
		f.WaitUntil("all messages are accepted", time.Second, func() bool { return len(f.accepted) == len(f.sendTimes) })
		f.stopNode(f.publisher, 5*time.Second)
		f.expectAcceptedMessages(delay.String(), 1)
	}
}

func TestPlannedStopWaitsForTheReplacementOfASilentRelay(t *testing.T) {
	f := newFixture(t, 0)
	relay, subscriberNames := f.findRelay()
	f.subscribe(subscriberNames...)
	// The relay's heartbeats outlast its messages, as when the report of its failure is late.
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != relay.ID() || packet.Kind&^(peer.KindsPerService-1) != peer.KindBasePubSub
	})
	f.After(2*time.Second, relay.Pause)
	f.publishFor(100 * time.Millisecond)
	f.stopNode(f.publisher, 10*time.Second)
	f.expectAcceptedMessages("stop", 10)
}
