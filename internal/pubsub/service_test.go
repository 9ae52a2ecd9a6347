package pubsub_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/control/membership"
	"sunkv/internal/platform/peer"
	"sunkv/internal/pubsub"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/testing/virtualtime"
)

const roundTrip = 100 * time.Millisecond

// fixture has three regions of three nodes, and one publisher whose messages are consecutive numbers.
type fixture struct {
	*virtualcluster.Cluster
	t         *testing.T
	publisher *virtualcluster.Node
	source    pubsub.Publisher
	// channels are in different shards, and the publisher uses them in turn.
	channels  []pubsub.Topic
	padding   string
	sendTimes []time.Duration
	// accepted holds the numbers for which Publish succeeded, and received those that each node has delivered.
	accepted []int
	received map[string][]int
	maxDelay time.Duration
	// refusedCount counts the messages for which Publish failed.
	refusedCount int
}

func newFixture(t *testing.T, linkMbitS float64, extraRegions ...string) *fixture {
	f := &fixture{t: t, received: make(map[string][]int), Cluster: virtualcluster.Start(t, virtualcluster.Options{
		Regions: append([]string{"tokyo", "frankfurt", "virginia"}, extraRegions...), NodesPerRegion: 3, RoundTrip: roundTrip, LinkMbitS: linkMbitS,
		EnablePlanner: true, ExpectedFailure: membership.ErrRemoved,
	})}
	f.publisher = f.Node("tokyo-1")
	for index := range 12 {
		f.channels = append(f.channels, pubsub.Topic{Shard: fmt.Sprint("s", index), Name: fmt.Sprintf("{s%d}news", index)})
	}
	return f
}

func (f *fixture) subscribe(names ...string) {
	for _, name := range names {
		service, isDone := f.Node(name).PubSub, false
		service.SetHandler(func(message *pubsub.Message) {
			number, _ := strconv.Atoi(strings.TrimSpace(string(message.Payload)))
			f.received[name], f.maxDelay = append(f.received[name], number), max(f.maxDelay, f.Now()-f.sendTimes[number])
		})
		service.ChangeCounts(pubsub.CountChange{Topics: f.channels, SubscriberDelta: 1, OnConfirmed: func() { isDone = true }})
		f.received[name] = nil
		f.WaitUntil(name+" has subscribed", 2*time.Second, func() bool { return isDone })
	}
}

func (f *fixture) publishNext() {
	number := len(f.sendTimes)
	f.sendTimes = append(f.sendTimes, f.Now())
	f.publisher.PubSub.Publish(f.source, f.channels[number%len(f.channels)], fmt.Append(nil, number, f.padding), f.publisher.Now().Add(2*time.Second),
		func(_ int, err error) {
			if err == nil {
				f.accepted = append(f.accepted, number)
			} else {
				f.refusedCount++
			}
		})
}

func (f *fixture) publish(count int, interval time.Duration) {
	for range count {
		f.publishNext()
		f.RunFor(interval)
	}
	f.RunFor(3 * time.Second)
}

// expectDelivery publishes count messages, and expects all of them at every subscriber, in order.
func (f *fixture) expectDelivery(count int) {
	f.t.Helper()
	f.accepted = nil
	for name := range f.received {
		f.received[name] = nil
	}
	f.publish(count, 100*time.Microsecond)
	for name, numbers := range f.received {
		if len(numbers) != count || !slices.Equal(numbers, f.accepted) || !slices.IsSorted(numbers) {
			f.t.Fatalf("%s received %v of %d messages, of which %v were accepted", name, numbers, count, f.accepted)
		}
	}
}

func (f *fixture) expectSubscriberCount(expected int) {
	f.t.Helper()
	for _, channel := range f.channels {
		count := -1
		f.publisher.PubSub.CountSubscribers(channel, func(subscriberCount int, err error) {
			if err == nil {
				count = subscriberCount
			}
		})
		f.RunFor(roundTrip)
		if count != expected {
			f.t.Fatalf("%s has %d subscribers, expected %d", channel.Name, count, expected)
		}
	}
}

// countPackets counts the service's messages between regions from now on, if they have at least minBytes.
func (f *fixture) countPackets(minBytes int) *int {
	count := new(int)
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		if packet.Kind&^(peer.KindsPerService-1) == peer.KindBasePubSub && len(packet.Payload) >= minBytes && f.FindNode(packet.From).Self.Region != f.FindNode(packet.To).Self.Region {
			*count++
		}
		return true
	})
	return count
}

func TestMessageCrossesEachNeededLinkOnceWithinTheOneWayDelay(t *testing.T) {
	f := newFixture(t, 0)
	f.padding = strings.Repeat(" ", 1000)
	f.subscribe("tokyo-1", "tokyo-3", "frankfurt-1", "frankfurt-2", "frankfurt-3")
	packetCount := f.countPackets(len(f.padding))
	f.expectDelivery(200)
	if *packetCount != 200 || f.maxDelay > roundTrip/2+3*time.Millisecond {
		t.Errorf("200 messages crossed a link %d times, and took up to %v", *packetCount, f.maxDelay)
	}
}

func TestDeliveryNeedsNoQuorum(t *testing.T) {
	f := newFixture(t, 0)
	f.Kill(slices.DeleteFunc(slices.Clone(f.Nodes), func(node *virtualcluster.Node) bool { return node.Description.Region == "tokyo" })...)
	f.subscribe("tokyo-2")
	f.RunFor(20 * time.Second)
	f.subscribe("tokyo-3")
	f.expectDelivery(24)
}

func TestDeliveryResumesAfterFailures(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1", "virginia-2")
	for _, name := range []string{"tokyo-2", "frankfurt-2", "frankfurt-3", "virginia-1"} {
		f.Kill(f.Node(name))
		f.RunFor(4 * time.Second)
		f.expectDelivery(24)
		f.Restart(f.Node(name))
		f.expectDelivery(24)
	}
	f.Restart(f.publisher)
	f.RunFor(2 * time.Second)
	f.expectDelivery(24)
	f.Isolate(f.Node("frankfurt-1").ID())
	f.RunFor(20 * time.Second)
	f.expectSubscriberCount(1)
	f.UnblockAll()
	f.RunFor(4 * time.Second)
	f.expectDelivery(24)
}

func TestMessageFaultsNeitherRepeatNorReorder(t *testing.T) {
	f := newFixture(t, 0)
	f.SetMessageFaults(virtualtime.MessageFaults{LossRate: 0.1, DuplicateRate: 0.2, ReorderRate: 0.2, ReorderDelay: 300 * time.Millisecond})
	f.subscribe("tokyo-2", "frankfurt-1", "frankfurt-2")
	for range 50 {
		f.subscribe("virginia-1")
		f.Node("virginia-1").PubSub.ChangeCounts(pubsub.CountChange{Topics: f.channels, SubscriberDelta: -1})
	}
	f.publish(1000, 5*time.Millisecond)
	delete(f.received, "virginia-1")
	for name, numbers := range f.received {
		if len(numbers) < 200 || !slices.IsSorted(numbers) || len(slices.Compact(slices.Clone(numbers))) != len(numbers) {
			t.Errorf("%s received %v", name, numbers)
		}
	}
	f.SetMessageFaults(virtualtime.MessageFaults{})
	f.RunFor(5 * time.Second)
	f.expectSubscriberCount(3)
	f.expectDelivery(24)
}

func TestFloodIsRefusedAndDoesNotFillTheLink(t *testing.T) {
	f := newFixture(t, 20)
	f.padding = strings.Repeat(" ", 10_000)
	f.subscribe("frankfurt-1")
	var maxBacklog time.Duration
	f.SetFilter(func(*virtualtime.Packet) bool {
		maxBacklog = max(maxBacklog, f.LinkBacklog("tokyo", "frankfurt"))
		return true
	})
	f.publish(2000, time.Millisecond)
	if count := len(f.accepted); count < 200 || count == 2000 || !slices.Equal(f.received["frankfurt-1"], f.accepted) || maxBacklog > roundTrip {
		t.Errorf("%d of 2000 messages were accepted and %d received, with a link backlog of %v", count, len(f.received["frankfurt-1"]), maxBacklog)
	}
}

func TestNoMessagesAfterTheLastSubscriberLeaves(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1")
	f.Node("frankfurt-1").PubSub.ChangeCounts(pubsub.CountChange{Topics: f.channels, SubscriberDelta: -1})
	f.RunFor(time.Second)
	packetCount := f.countPackets(0)
	f.expectSubscriberCount(0)
	f.publish(24, time.Second)
	if *packetCount != 0 {
		t.Errorf("%d messages crossed a link", *packetCount)
	}
}
