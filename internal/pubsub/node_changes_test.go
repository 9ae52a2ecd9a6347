package pubsub_test

import (
	"slices"
	"testing"
	"time"

	"sunkv/internal/pubsub"
)

// expectNoLoss publishes a message every millisecond for duration, and calls step before each.
func (f *fixture) expectNoLoss(duration time.Duration, step func(elapsed time.Duration)) {
	f.t.Helper()
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		step(elapsed)
		f.publishNext()
		f.RunFor(time.Millisecond)
	}
	f.RunFor(time.Second)
	for name, numbers := range f.received {
		if len(numbers) != len(f.sendTimes) || !slices.Equal(numbers, f.accepted) || f.maxDelay > 3*roundTrip {
			f.t.Fatalf("%s received %d of %d messages, after up to %v", name, len(numbers), len(f.sendTimes), f.maxDelay)
		}
	}
}

// Each sender has its own relay, so one of the cases stops it.
func TestGracefulStopLosesNoMessage(t *testing.T) {
	for stoppedName, subscriberName := range map[string]string{
		"frankfurt-1": "frankfurt-2", "frankfurt-2": "frankfurt-3", "frankfurt-3": "frankfurt-1", "tokyo-2": "frankfurt-1",
	} {
		t.Run(stoppedName, func(t *testing.T) {
			f := newFixture(t, 0)
			f.subscribe(subscriberName, "tokyo-3")
			stopped, isAnnounced, hasExited := f.Node(stoppedName), false, false
			f.expectNoLoss(7*time.Second, func(elapsed time.Duration) {
				if elapsed == time.Second/2 {
					stopped.PubSub.AnnounceStop(func() { isAnnounced = true })
				} else if isAnnounced && !hasExited {
					hasExited = true
					f.Kill(stopped)
				}
			})
			if !hasExited {
				t.Error("AnnounceStop did not finish")
			}
		})
	}
}

func TestAddedAndRemovedNodesLoseNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1", "virginia-2", "tokyo-1")
	f.expectNoLoss(4*time.Second, func(elapsed time.Duration) {
		if elapsed != time.Second/2 {
			return
		}
		for _, region := range []string{"tokyo", "frankfurt"} {
			for _, suffix := range []string{"-4", "-5", "-6"} {
				f.Boot(f.AddNode(region+suffix, region, "tokyo-1"))
			}
		}
	})
	if nodeCount := len(f.publisher.Topology.Nodes()); nodeCount != len(f.Nodes) {
		t.Fatalf("%d of %d nodes have joined", nodeCount, len(f.Nodes))
	}
	removedNames := []string{"tokyo-2", "tokyo-3", "tokyo-4", "frankfurt-2", "frankfurt-3", "virginia-1", "virginia-3"}
	for _, name := range removedNames {
		f.publisher.RemoveNode(name, func(err error) {
			if err != nil {
				t.Errorf("remove %s: %v", name, err)
			}
		})
	}
	for deadline := f.Now() + 2*time.Minute; len(f.publisher.Topology.Nodes()) > len(f.Nodes)-len(removedNames); {
		f.expectNoLoss(10*time.Second, func(time.Duration) {})
		if f.Now() > deadline {
			t.Fatalf("%d nodes remain", len(f.publisher.Topology.Nodes()))
		}
	}
}

func TestSubscriberOfAJoiningNodeLosesNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.Boot(f.AddNode("frankfurt-4", "frankfurt", "virginia-1"))
	f.subscribe("frankfurt-4")
	f.expectDelivery(24)
}

func TestNodeThatCannotJoinConfirmsSubscriptions(t *testing.T) {
	f := newFixture(t, 0)
	f.Kill(f.Node("virginia-1"))
	added, isConfirmed := f.AddNode("frankfurt-4", "frankfurt", "virginia-1"), false
	f.Boot(added)
	added.PubSub.ChangeCounts(pubsub.CountChange{Topics: f.channels, SubscriberDelta: 1, OnConfirmed: func() { isConfirmed = true }})
	f.WaitUntil("frankfurt-4 has subscribed", 6*time.Second, func() bool { return isConfirmed })
}
