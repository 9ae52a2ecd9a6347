package pubsub_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/pubsub"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

var cutSeedCount = flag.Int("cut-seeds", 3, "the number of seeds of each test with random faults")

func TestCutLinksOfOtherRegionsLoseNoMessage(t *testing.T) {
	t.Run("minority", func(t *testing.T) { checkCutLinks(t, "tokyo", "singapore") })
	t.Run("majority", func(t *testing.T) { checkCutLinks(t, "tokyo", "singapore", "oregon", "mumbai") })
}

// checkCutLinks cuts the links between frankfurt and cutRegions.
func checkCutLinks(t *testing.T, cutRegions ...string) {
	f := newFixture(t, 0, "singapore", "oregon", "mumbai")
	f.RunFor(35 * time.Second) // The heartbeats of the initialization end.
	for _, from := range f.Nodes {
		for _, to := range f.Nodes {
			if from.Description.Region == "frankfurt" && slices.Contains(cutRegions, to.Description.Region) {
				f.SetBlocked(from.ID(), to.ID(), true)
				f.SetBlocked(to.ID(), from.ID(), true)
			}
		}
	}
	f.RunFor(10 * time.Second)
	names := []string{"virginia-1", "virginia-2", "virginia-3", "frankfurt-1", "frankfurt-2", "frankfurt-3", "tokyo-1", "tokyo-2"}
	f.subscribe(names...)
	for _, name := range names {
		f.publisher = f.Node(name)
		f.expectSubscriberCount(len(names))
		f.expectDelivery(24)
	}
}

func TestCutLinkWithinRegionLosesNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	var names []string
	for _, node := range f.Nodes {
		names = append(names, node.Description.Name)
	}
	f.subscribe(names...)
	first, second := f.Node("tokyo-1").ID(), f.Node("tokyo-2").ID()
	for _, isBlocked := range []bool{true, false} {
		f.SetBlocked(first, second, isBlocked)
		f.SetBlocked(second, first, isBlocked)
		f.RunFor(4 * time.Second)
		for _, f.publisher = range f.Nodes {
			f.expectDelivery(24)
		}
	}
}

func TestShortPauseWithinRegionLosesNoMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.publisher = f.Node("tokyo-3")
	// A publisher would wait for a paused directory.
	f.channels = slices.DeleteFunc(f.channels, func(channel pubsub.Topic) bool {
		view, slot, paused := f.publisher.Topology, topology.ComputeSlot(channel.Shard), f.Node("tokyo-2").ID()
		return view.SlotOwner("tokyo", slot) == paused || view.SlotSubstitute("tokyo", slot) == paused
	})
	f.subscribe("tokyo-2")
	for duration := 300 * time.Millisecond; duration <= 1400*time.Millisecond; duration += 100 * time.Millisecond {
		f.received["tokyo-2"] = nil
		f.Node("tokyo-2").Pause()
		f.After(duration, f.Node("tokyo-2").Resume)
		f.publish(300, 5*time.Millisecond)
		if received := f.received["tokyo-2"]; len(received) != 300 {
			t.Errorf("tokyo-2 received %d of 300 messages with a pause of %v", len(received), duration)
		}
	}
}

// In a region of six nodes, the second and the fifth are not ring neighbors, and exchange no heartbeats.
func TestCutLinkWithoutHeartbeatsLosesNoMessage(t *testing.T) {
	f := &fixture{t: t, received: make(map[string][]int), Cluster: virtualcluster.Start(t, virtualcluster.Options{
		Regions: []string{"tokyo", "frankfurt", "virginia"}, NodesPerRegion: 6, RoundTrip: roundTrip,
	})}
	f.publisher, f.channels = f.Node("tokyo-2"), []pubsub.Topic{{Shard: "acme", Name: "{acme}news"}}
	f.subscribe("tokyo-5")
	f.RunFor(35 * time.Second) // The heartbeats of the initialization end.
	f.expectDelivery(24)
	f.SetBlocked(f.publisher.ID(), f.Node("tokyo-5").ID(), true)
	f.SetBlocked(f.Node("tokyo-5").ID(), f.publisher.ID(), true)
	f.expectDelivery(24)
	f.publish(10, time.Second)
	f.expectDelivery(24)
}

// Each seed cuts and restores random links in one or both directions, while all messages must arrive in order.
func TestChangingCutLinksLoseNoMessage(t *testing.T) {
	for seed := range uint64(*cutSeedCount) {
		f, random := newFixture(t, 0), rand.New(rand.NewPCG(seed, 0))
		f.subscribeAll()
		for range 6 {
			f.UnblockAll()
			for range 6 {
				// Half of the cuts are at the publisher's node.
				ends := [2]*virtualcluster.Node{f.Nodes[random.IntN(len(f.Nodes))], f.Nodes[random.IntN(len(f.Nodes))]}
				if random.IntN(2) == 0 {
					ends[random.IntN(2)] = f.publisher
				}
				if ends[0] != ends[1] {
					f.SetBlocked(ends[0].ID(), ends[1].ID(), true)
					f.SetBlocked(ends[1].ID(), ends[0].ID(), random.IntN(2) == 0)
				}
			}
			f.publishFor(time.Duration(100+random.IntN(3000)) * time.Millisecond)
		}
		f.UnblockAll()
		f.expectAcceptedMessages(fmt.Sprint("seed ", seed), len(f.sendTimes)/2)
	}
}

func TestNodeThatReachesOnlyItsRegionLosesNoMessage(t *testing.T) {
	for _, publisherName := range []string{"tokyo-1", "frankfurt-1"} {
		f := newFixture(t, 0)
		f.publisher = f.Node(publisherName)
		f.subscribeAll()
		f.publishFor(time.Second)
		for _, node := range f.Nodes {
			isRemote := node.Description.Region != "tokyo"
			f.SetBlocked(f.Node("tokyo-1").ID(), node.ID(), isRemote)
			f.SetBlocked(node.ID(), f.Node("tokyo-1").ID(), isRemote)
		}
		f.publishFor(15 * time.Second)
		f.expectAcceptedMessages(publisherName, len(f.sendTimes))
		f.channels = []pubsub.Topic{{Shard: "new", Name: "{new}news"}}
		f.subscribeAll()
		f.expectDelivery(24)
	}
}

// Pauses stand in for saturated processors, under which nodes suspect each other.
func TestPausesBesideACutLinkLoseNoMessage(t *testing.T) {
	// With firstSeed, one directory pauses while the other's replacement lacks the registrations of paused nodes.
	const firstSeed = 154
	for seed := uint64(firstSeed); seed < firstSeed+uint64(*cutSeedCount); seed++ {
		f, random := newFixture(t, 0), rand.New(rand.NewPCG(seed, 0))
		f.subscribeAll()
		for _, name := range []string{"frankfurt-1", "frankfurt-2", "frankfurt-3"} {
			f.SetBlocked(f.publisher.ID(), f.Node(name).ID(), true)
			f.SetBlocked(f.Node(name).ID(), f.publisher.ID(), true)
		}
		for range 6 {
			first, second := f.Nodes[random.IntN(4)], f.Nodes[4+random.IntN(5)]
			first.Pause()
			second.Pause()
			f.publishFor(time.Duration(300+random.IntN(3000)) * time.Millisecond)
			first.Resume()
			second.Resume()
			f.publishFor(time.Duration(random.IntN(500)) * time.Millisecond)
		}
		f.expectAcceptedMessages(fmt.Sprint("seed ", seed), len(f.sendTimes)/2)
	}
}

// The links return one by one, as connections do.
func TestRegionThatReturnsFromAPartitionLosesNoMessage(t *testing.T) {
	for seed := range uint64(*cutSeedCount) {
		f, random := newFixture(t, 0), rand.New(rand.NewPCG(seed, 0))
		// The messages of the partition exceed a window.
		f.publisher, f.padding = f.Nodes[random.IntN(len(f.Nodes))], strings.Repeat(" ", 2000)
		f.subscribeAll()
		f.publishFor(time.Second)
		for _, inside := range f.Nodes {
			for _, outside := range f.Nodes {
				setBlocked := func(isBlocked bool) {
					f.SetBlocked(inside.ID(), outside.ID(), isBlocked)
					f.SetBlocked(outside.ID(), inside.ID(), isBlocked)
				}
				if inside.Description.Region == "tokyo" && outside.Description.Region != "tokyo" {
					setBlocked(true)
					f.After(time.Duration(6000+random.IntN(1000))*time.Millisecond, func() { setBlocked(false) })
				}
			}
		}
		f.publishFor(10 * time.Second)
		f.expectAcceptedMessages(fmt.Sprint("seed ", seed), len(f.sendTimes))
	}
}

func TestBacklogOnASlowLinkOutlastsTheRetentionTime(t *testing.T) {
	f := newFixture(t, 3)
	f.padding = strings.Repeat(" ", 10_000)
	f.subscribe("frankfurt-1")
	for _, name := range []string{"frankfurt-1", "frankfurt-2", "frankfurt-3"} {
		f.Isolate(f.Node(name).ID())
	}
	f.publishFor(6 * time.Second)
	f.UnblockAll()
	f.RunFor(30 * time.Second)
	f.expectAcceptedMessages("backlog", 500)
}

func TestFailedRelayLosesNoMessageThatItHasNotReceived(t *testing.T) {
	for failedName, subscriberName := range map[string]string{"frankfurt-1": "frankfurt-2", "frankfurt-2": "frankfurt-3", "frankfurt-3": "frankfurt-1"} {
		f := newFixture(t, 0)
		f.subscribe(subscriberName)
		f.publishFor(time.Second)
		f.Kill(f.Node(failedName))
		f.publishFor(100 * time.Millisecond)
		f.expectAcceptedMessages(failedName, len(f.sendTimes))
	}
}

func TestRestartedNodeDeliversNoMessageOfItsPreviousBoot(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("tokyo-2")
	subscriber, isRestarted := f.Node("tokyo-2"), false
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		// Neither the acknowledgment nor a retransmission arrives.
		return isRestarted || packet.Kind != pubsub.KindAcknowledgment && (packet.Class != peer.ClassPubSub || len(f.received["tokyo-2"]) == 0)
	})
	f.publishFor(10 * time.Millisecond)
	f.RunFor(roundTrip)
	f.Restart(subscriber)
	subscriber.PubSub.SetHandler(func(*pubsub.Message) { f.received["tokyo-2"] = append(f.received["tokyo-2"], 0) })
	isRestarted = true
	f.expectAcceptedMessages("restart", 1)
}

// Messages beyond the window are first transmitted after the restart.
func TestRestartedNodeDeliversNoBacklogOfItsPreviousBoot(t *testing.T) {
	for _, name := range []string{"frankfurt-1", "frankfurt-2", "frankfurt-3"} {
		f := newFixture(t, 0)
		f.padding = strings.Repeat(" ", 100_000)
		f.subscribe(name)
		f.Kill(f.Node(name))
		f.publish(120, 30*time.Millisecond)
		f.Restart(f.Node(name))
		f.subscribe(name)
		f.RunFor(5 * time.Second)
		if count := len(f.received[name]); count > 0 || len(f.accepted) < 100 {
			t.Errorf("%s received %d of %d messages from before its restart, expected 0 of at least 100", name, count, len(f.accepted))
		}
	}
}

func (f *fixture) subscribeAll() {
	for _, node := range f.Nodes {
		f.subscribe(node.Description.Name)
	}
}

func (f *fixture) publishFor(duration time.Duration) {
	for end := f.Now() + duration; f.Now() < end; f.RunFor(10 * time.Millisecond) {
		f.publishNext()
	}
}

// expectAcceptedMessages expects at least minCount accepted messages, and each of them at every subscriber, in order.
func (f *fixture) expectAcceptedMessages(caseName string, minCount int) {
	f.t.Helper()
	f.RunFor(5 * time.Second)
	for name, numbers := range f.received {
		if len(f.accepted) < minCount || !slices.Equal(numbers, f.accepted) {
			f.t.Errorf("%s: %s received %d of %d messages, of which %d were accepted", caseName, name, len(numbers), len(f.sendTimes), len(f.accepted))
		}
	}
}

func TestFloodAroundCutLinkWithinRegionDoesNotFillOtherLinks(t *testing.T) {
	f := newFixture(t, 20)
	f.publisher, f.padding = f.Node("tokyo-1"), strings.Repeat(" ", 10_000)
	f.subscribe("tokyo-2")
	f.SetBlocked(f.publisher.ID(), f.Node("tokyo-2").ID(), true)
	f.SetBlocked(f.Node("tokyo-2").ID(), f.publisher.ID(), true)
	f.RunFor(4 * time.Second)
	var maxBacklog time.Duration
	for range 2000 {
		f.publishNext()
		f.RunFor(time.Millisecond)
		for _, node := range f.Nodes {
			if region := node.Description.Region; region != "tokyo" {
				maxBacklog = max(maxBacklog, f.LinkBacklog("tokyo", region))
			}
		}
	}
	f.RunFor(10 * time.Second)
	if count := len(f.accepted); count < 100 || !slices.Equal(f.received["tokyo-2"], f.accepted) || maxBacklog > roundTrip {
		t.Errorf("%d of 2000 messages were accepted and %d received, with a link backlog of %v", count, len(f.received["tokyo-2"]), maxBacklog)
	}
}
