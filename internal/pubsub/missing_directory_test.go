package pubsub_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/pubsub"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func TestPauseOfBothDirectoriesLosesNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("tokyo-1", "tokyo-2")
	first, second := f.Node("tokyo-2"), f.Node("tokyo-3")
	first.Pause()
	second.Pause()
	f.publishFor(5 * time.Second)
	first.Resume()
	second.Resume()
	f.publishFor(time.Second)
	f.expectAcceptedMessages("after the pause", 100)

	f.Kill(first, second)
	delete(f.received, "tokyo-2")
	f.RunFor(13 * time.Second)
	f.expectDelivery(24)
}

func TestRegionWithoutSlotOwnersLosesNoMessage(t *testing.T) {
	f := newFixture(t, 0, "oregon")
	f.subscribe("frankfurt-1")
	f.Node("frankfurt-1").UpdateSettings([]byte(`{"region_repair_after_seconds": 10}`), func(_ topology.Settings, err error) {
		if err != nil {
			t.Error(err)
		}
	})
	f.RunFor(time.Second)
	f.Kill(f.publisher, f.Node("tokyo-2"), f.Node("tokyo-3"))
	observer := f.Node("frankfurt-1").Topology
	f.WaitUntil("tokyo is lost", time.Minute, func() bool { return observer.SlotOwner("tokyo", 0) == 0 })
	f.Restart(f.publisher)
	f.WaitUntil("tokyo-1 has returned", time.Minute, func() bool { return observer.Health(f.publisher.ID()) == topology.Live })
	f.RunFor(3 * time.Second)
	if f.expectDelivery(24); observer.SlotOwner("tokyo", 0) != 0 {
		t.Fatal("tokyo has slot owners, expected none")
	}
	f.Restart(f.Node("tokyo-2"))
	for end := f.Now() + time.Minute; observer.SlotOwner("tokyo", 0) == 0 && f.Now() < end; {
		f.publishFor(time.Second)
	}
	f.publishFor(time.Second)
	f.expectAcceptedMessages("after the return of the owners", 100)
}

func TestRestartBesideAPausedSubscriberLosesNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1")
	f.Node("frankfurt-1").Pause()
	f.After(7*time.Second, f.Node("frankfurt-1").Resume)
	f.Restart(f.publisher, f.Node("tokyo-2"), f.Node("tokyo-3"))
	f.publishFor(10 * time.Second)
	f.expectAcceptedMessages("restart", 900)
	f.expectLocalQueries()
}

func TestDirectoriesThatReturnFromAPartitionLoseNoMessage(t *testing.T) {
	for _, outage := range []time.Duration{13500 * time.Millisecond, 17 * time.Second} {
		f := newFixture(t, 0)
		f.publisher = f.Node("tokyo-3")
		f.subscribe("frankfurt-1")
		f.Isolate(f.Node("tokyo-1").ID())
		f.Isolate(f.Node("tokyo-2").ID())
		f.RunFor(outage)
		f.UnblockAll()
		f.publishFor(4 * time.Second)
		f.expectAcceptedMessages(outage.String(), 300)
		f.expectLocalQueries()
	}
}

func (f *fixture) listNodesExcept(excluded ...*virtualcluster.Node) []*virtualcluster.Node {
	return slices.DeleteFunc(slices.Clone(f.Nodes), func(node *virtualcluster.Node) bool { return slices.Contains(excluded, node) })
}

func TestRestartOfAllOtherNodesBesideAPausedSubscriberLosesNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	subscriber := f.Node("frankfurt-1")
	f.subscribe("frankfurt-1")
	subscriber.Pause()
	f.After(9*time.Second, subscriber.Resume)
	f.Restart(f.listNodesExcept(subscriber)...)
	f.publishFor(12 * time.Second)
	f.expectAcceptedMessages("restart", 250)
}

func TestRestartDuringAShortPartitionLosesNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1")
	f.cutRegion("tokyo", 9*time.Second)
	f.Restart(f.publisher, f.Node("tokyo-2"), f.Node("tokyo-3"))
	f.publishFor(12 * time.Second)
	f.expectAcceptedMessages("restart", 250)
}

func TestReturnedDirectoriesBesideAPausedSubscriberLoseNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.publisher = f.Node("tokyo-3")
	subscriber := f.Node("frankfurt-1")
	f.subscribe("frankfurt-1")
	f.Isolate(f.Node("tokyo-1").ID())
	f.Isolate(f.Node("tokyo-2").ID())
	f.RunFor(17 * time.Second)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.Kind != pubsub.KindQuery || f.FindNode(packet.To).Self.Region == "tokyo"
	})
	subscriber.Pause()
	f.After(7*time.Second, subscriber.Resume)
	f.UnblockAll()
	f.publishFor(10 * time.Second)
	f.expectAcceptedMessages("return", 250)
}

func TestRestartBesideAFailedNodeRefusesMessagesOnlyForTheirRetention(t *testing.T) {
	f := newFixture(t, 0)
	f.Kill(f.Node("virginia-3"))
	f.Restart(f.listNodesExcept(f.Node("virginia-3"))...)
	f.RunFor(15 * time.Second)
	f.subscribe("frankfurt-1")
	f.publishFor(2 * time.Second)
	f.expectAcceptedMessages("restart", len(f.sendTimes))
}

func TestPlannedStopJustAfterARollingRestartRefusesNoMessage(t *testing.T) {
	for _, name := range []string{"tokyo-2", "frankfurt-2"} {
		f := newFixture(t, 0)
		f.Restart(f.listNodesExcept(f.Node(name))...)
		f.RunFor(2 * time.Second)
		f.subscribe("virginia-1")
		f.stopNode(f.Node(name), time.Second)
		f.RunFor(2 * time.Second)
		f.publishFor(2 * time.Second)
		f.expectAcceptedMessages(name, len(f.sendTimes))
	}
}

func TestIsolatedRegionRefusesNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1", "tokyo-2")
	delete(f.received, "frankfurt-1")
	f.Node("frankfurt-1").PubSub.SetHandler(func(*pubsub.Message) {})
	f.Kill(f.Node("virginia-3"))
	f.cutRegion("tokyo", 20*time.Second)
	f.publishFor(24 * time.Second)
	f.expectAcceptedMessages("partition", len(f.sendTimes))
}

// expectLocalQueries fails if a message waits for the directory of another region.
func (f *fixture) expectLocalQueries() {
	f.t.Helper()
	f.maxDelay = 0
	if f.expectDelivery(24); f.maxDelay >= roundTrip {
		f.t.Errorf("messages took up to %v, expected less than %v", f.maxDelay, roundTrip)
	}
}

func TestFormerDirectoryKeepsItsSlotsForAPublisherWithALateView(t *testing.T) {
	f := newFixture(t, 0)
	f.publisher = f.Node("tokyo-3")
	f.subscribe("frankfurt-1")
	first, second := f.Node("tokyo-1"), f.Node("tokyo-2")
	f.Kill(first, second)
	f.RunFor(17 * time.Second)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.To != f.publisher.ID() || packet.Kind&^(peer.KindsPerService-1) != peer.KindBaseMembership && f.FindNode(packet.From).Self.Region != "tokyo"
	})
	f.Restart(first, second)
	f.publishFor(2500 * time.Millisecond)
	f.SetFilter(nil)
	f.expectAcceptedMessages("late view", 250)
}

func TestPollDoesNotConfirmASessionThatIsAboutToExpire(t *testing.T) {
	f := newFixture(t, 0)
	f.publisher = f.Node("tokyo-3")
	f.subscribe("frankfurt-1")
	directories := []topology.NodeID{f.Node("tokyo-1").ID(), f.Node("tokyo-2").ID()}
	f.Isolate(directories[0])
	f.Isolate(directories[1])
	f.RunFor(11 * time.Second)
	f.UnblockAll()
	// Polls and queries pass, and only the renewals are lost.
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.Class != peer.ClassSubscription || !slices.Contains(directories, packet.To)
	})
	f.publishFor(5 * time.Second)
	f.SetFilter(nil)
	f.expectAcceptedMessages("lost renewals", 400)
}
