package pubsub_test

import (
	"strings"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

// cutRegion blocks all links between region and the others for duration.
func (f *fixture) cutRegion(region string, duration time.Duration) {
	isInside := func(node *virtualcluster.Node) bool { return node.Description.Region == region }
	for _, from := range f.Nodes {
		for _, to := range f.Nodes {
			f.SetBlocked(from.ID(), to.ID(), isInside(from) != isInside(to))
		}
	}
	f.After(duration, f.UnblockAll)
}

func TestPartitionJustBelowTenSecondsLosesNoMessage(t *testing.T) {
	for _, region := range []string{"tokyo", "frankfurt"} {
		f := newFixture(t, 0)
		f.subscribe("frankfurt-1")
		f.publishFor(time.Second)
		f.cutRegion(region, 9900*time.Millisecond)
		f.publishFor(13 * time.Second)
		f.expectAcceptedMessages(region, len(f.sendTimes))
	}
}

// The link is never idle, so only a reported gap causes a retransmission.
func TestMessagesResumeAfterAnOutageInWhichTheyBeganToExpire(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1")
	f.SetClassRate("tokyo", "frankfurt", 0.06)
	// The subscription is still renewed, but the publisher hears nothing of its relay, and so does not wait for it.
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		isOfService := packet.Kind&^(peer.KindsPerService-1) == peer.KindBasePubSub
		return packet.Class != peer.ClassPubSub && (!isOfService || packet.To != f.publisher.ID() || packet.Class != peer.ClassSubscription)
	})
	f.publishFor(16 * time.Second)
	f.SetFilter(nil)
	f.publishFor(3 * time.Second)
	if len(f.received["frankfurt-1"]) < 50 {
		t.Errorf("%d messages arrived within 3 s after the outage, expected at least 50", len(f.received["frankfurt-1"]))
	}
}

func TestTransferOfALargeMessageDoesNotCountAsAnOutage(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1")
	f.SetClassRate("tokyo", "frankfurt", 2)
	f.cutRegion("frankfurt", 4*time.Second)
	f.RunFor(2 * time.Second)
	f.padding = strings.Repeat(" ", 4_000_000)
	f.publishNext()
	f.padding = ""
	f.publish(10, time.Millisecond)
	f.RunFor(time.Minute)
	f.expectAcceptedMessages("large message", 11)
}
