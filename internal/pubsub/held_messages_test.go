package pubsub_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/pubsub"
	"sunkv/internal/testing/virtualtime"
	"sunkv/internal/topology"
)

func TestMessagesOfAppliedRequestsOutlastTheFailureOfBothDirectories(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1")
	f.Kill(f.Node("tokyo-2"), f.Node("tokyo-3"))
	f.source.IsApplied = true
	f.publishFor(3 * time.Second)
	if f.RunFor(3 * time.Second); len(f.accepted) != len(f.sendTimes) {
		t.Fatalf("%d of %d messages have their reply after their deadline, expected all", len(f.accepted), len(f.sendTimes))
	}
	f.source.IsApplied = false
	f.publishFor(time.Second)
	if f.RunFor(3 * time.Second); f.refusedCount != 100 {
		t.Errorf("%d plain messages behind them were refused by their deadline, expected 100", f.refusedCount)
	}
	f.stopNode(f.publisher, 15*time.Second)
	slices.Sort(f.accepted) // A held message can get its reply before an earlier one.
	f.expectAcceptedMessages("failure", 300)
}

// failQueries makes all queries of the publisher fail until the next SetFilter. It removes the channels for which that is impossible.
func (f *fixture) failQueries() {
	// The publisher's node is no directory of the slots of its ring successor.
	f.channels = slices.DeleteFunc(f.channels, func(channel pubsub.Topic) bool {
		return f.publisher.Topology.SlotOwner("tokyo", topology.ComputeSlot(channel.Shard)) != f.Node("tokyo-2").ID()
	})
	f.SetFilter(func(packet *virtualtime.Packet) bool {
		return packet.From != f.publisher.ID() || packet.Kind&^(peer.KindsPerService-1) != peer.KindBasePubSub
	})
}

func TestHeldMessageBeyondTheWorkLimitOfOnePatternBlocksNoLaterMessage(t *testing.T) {
	f := newFixture(t, 0)
	f.failQueries()
	f.SetFilter(nil)
	channel := f.channels[0]
	f.channels = []pubsub.Topic{channel, {Shard: channel.Shard, Kind: pubsub.Kind_KIND_PATTERN, Name: channel.Name + "*"}}
	f.subscribe("tokyo-2")
	for _, node := range f.Nodes {
		// No pattern and channel within the limits of commands take that many steps.
		node.PubSub.SetMatchPattern(func(_, text []byte) (bool, int) { return false, strings.Count(string(text), "!") << 23 })
	}
	f.channels, f.source.IsApplied = []pubsub.Topic{{Shard: channel.Shard, Name: channel.Name + "!"}, channel}, true
	f.failQueries()
	f.publish(2, 0)
	f.SetFilter(nil)
	if f.RunFor(10 * time.Second); !slices.Equal(f.received["tokyo-2"], []int{1}) || f.publisher.PubSub.DroppedCount() != 1 {
		t.Errorf("the messages %v arrived, and %d were dropped, expected [1] and 1", f.received["tokyo-2"], f.publisher.PubSub.DroppedCount())
	}
}

func TestMessagesOfAnAppliedRequestReachPatternsBeyondTheSizeOfOneMessage(t *testing.T) {
	const patternCount, messageCount = 90, 2
	f := newFixture(t, 0)
	channel := f.channels[0]
	topics := []pubsub.Topic{channel}
	for index := range patternCount {
		name := fmt.Sprintf("%s*%d%s", channel.Name[:len(channel.Name)-index%3], index, strings.Repeat("x", 512<<10))
		topics = append(topics, pubsub.Topic{Shard: channel.Shard, Kind: pubsub.Kind_KIND_PATTERN, Name: name})
	}
	for _, node := range f.Nodes {
		node.PubSub.SetMatchPattern(func(_, _ []byte) (bool, int) { return true, 1 })
	}
	// deliveries holds the payloads that each topic has received.
	isSubscribed, deliveries := false, make(map[string]string)
	subscriber := f.Node("frankfurt-1").PubSub
	subscriber.SetHandler(func(message *pubsub.Message) {
		if message.Kind == channel.Kind {
			deliveries[string(message.Channel)] += string(message.Payload)
		}
		for _, pattern := range message.Patterns {
			deliveries[string(pattern)] += string(message.Payload)
		}
	})
	subscriber.ChangeCounts(pubsub.CountChange{Topics: topics, SubscriberDelta: 1, OnConfirmed: func() { isSubscribed = true }})
	f.WaitUntil("the subscription is confirmed", time.Minute, func() bool { return isSubscribed })
	f.RunFor(10 * time.Second)
	f.channels, f.source.IsApplied = topics[:1], true
	f.publish(messageCount, 0)
	f.RunFor(time.Minute)
	for index, topic := range topics {
		if deliveries[topic.Name] != "01" || len(f.accepted) != messageCount {
			t.Fatalf("topic %d received %q, and %d messages were accepted, expected \"01\" and %d", index, deliveries[topic.Name], len(f.accepted), messageCount)
		}
	}
}

func TestHeldMessagesAreLimitedInSizeAndOutlastAnyOutage(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1")
	f.source.IsApplied, f.padding = true, strings.Repeat(" ", 1<<20)
	for range 2 {
		f.failQueries()
		f.accepted, f.refusedCount, f.received["frankfurt-1"] = nil, 0, nil
		f.publish(40, time.Millisecond)
		f.RunFor(2 * time.Minute)
		if droppedCount := f.publisher.PubSub.DroppedCount(); len(f.accepted) != 31 || f.refusedCount != 9 || droppedCount != 0 {
			t.Fatalf("%d messages were held, %d refused and %d dropped later, expected 31, 9 and 0", len(f.accepted), f.refusedCount, droppedCount)
		}
		f.SetFilter(nil)
		f.RunFor(20 * time.Second)
		if slices.Sort(f.accepted); !slices.Equal(f.received["frankfurt-1"], f.accepted) {
			t.Fatalf("the messages %v arrived after the outage, expected %v", f.received["frankfurt-1"], f.accepted)
		}
	}
}

func TestMessagesOfAnAppliedRequestOutlastAFullWindow(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1")
	f.SetClassRate("tokyo", "frankfurt", 8)
	f.source.IsApplied, f.padding = true, strings.Repeat(" ", 4000)
	f.publish(1000, 0)
	f.expectAcceptedMessages("burst", 1000)
}

func TestMessageOfAnAppliedRequestReachesPatternsBeyondTheWorkLimit(t *testing.T) {
	f := newFixture(t, 0)
	// Each pattern examines most of the channel. They have three literal prefixes, and one in ten matches.
	channel, expectedCount := pubsub.Topic{Shard: "acme", Name: "{acme}ab" + strings.Repeat("c", 1000) + ":7"}, 1
	topics := []pubsub.Topic{channel}
	for index := range 15_000 {
		name := fmt.Sprintf("{acme}%s*:[%d_%s]", "ab"[:index%3], index%10, strings.Map(func(digit rune) rune { return digit - '0' + 'a' }, fmt.Sprint(index)))
		if topics = append(topics, pubsub.Topic{Shard: "acme", Kind: pubsub.Kind_KIND_PATTERN, Name: name}); index%10 == 7 {
			expectedCount++
		}
	}
	isSubscribed, patternCount := false, 0
	subscriber := f.Node("frankfurt-1").PubSub
	subscriber.SetHandler(func(message *pubsub.Message) { patternCount += len(message.Patterns) })
	subscriber.ChangeCounts(pubsub.CountChange{Topics: topics, SubscriberDelta: 1, OnConfirmed: func() { isSubscribed = true }})
	f.WaitUntil("the subscription is confirmed", time.Minute, func() bool { return isSubscribed })
	var counts []int
	for _, isApplied := range []bool{false, true} {
		f.publisher.PubSub.Publish(pubsub.Publisher{IsApplied: isApplied}, channel, nil, f.publisher.Now().Add(2*time.Second), func(count int, _ error) { counts = append(counts, count) })
		f.RunFor(3 * time.Second)
	}
	if !slices.Equal(counts, []int{0, expectedCount}) || patternCount != expectedCount-1 {
		t.Errorf("the counts are %v, and %d patterns got a message, expected 0 and %d, and %d", counts, patternCount, expectedCount, expectedCount-1)
	}
}

func TestBacklogOfAppliedRequestsRefusesNoMessageOfAnotherConnection(t *testing.T) {
	f := newFixture(t, 0)
	f.subscribe("frankfurt-1")
	f.SetClassRate("tokyo", "frankfurt", 2)
	f.source, f.padding = pubsub.Publisher{ConnectionID: 1, IsApplied: true}, strings.Repeat(" ", 10_000)
	f.publish(400, 0)
	f.source, f.padding = pubsub.Publisher{ConnectionID: 2}, ""
	if f.publish(10, 200*time.Millisecond); len(f.accepted) != 410 {
		t.Fatalf("%d of 410 messages were accepted, expected all", len(f.accepted))
	}
	if f.RunFor(20 * time.Second); len(f.received["frankfurt-1"]) != 410 {
		t.Errorf("%d of 410 messages arrived, expected all", len(f.received["frankfurt-1"]))
	}
}

func TestBurstOfAnAppliedRequestOutlastsPagedQueries(t *testing.T) {
	expectBurstAfterPagedQueries(t, 100, 15, 30*time.Second)
}

func TestBurstOfAnAppliedRequestOutlastsQueriesOfSeveralSeconds(t *testing.T) {
	expectBurstAfterPagedQueries(t, 12, 300, 2*time.Minute)
}

// expectBurstAfterPagedQueries publishes to a channel whose query has a page for every three of patternCount.
func expectBurstAfterPagedQueries(t *testing.T, messageCount, patternCount int, timeout time.Duration) {
	for channelIndex := range 3 {
		f := newFixture(t, 0)
		channel := f.channels[channelIndex]
		f.publishWithPagedQueries(channel, messageCount, patternCount)
		f.WaitUntil("all messages have arrived", timeout, func() bool { return len(f.received["frankfurt-1"]) >= messageCount })
		f.RunFor(3 * time.Second)
		if received := f.received["frankfurt-1"]; len(received) != messageCount || !slices.IsSorted(received) {
			t.Errorf("in shard %s, the messages %v arrived, expected all %d in order", channel.Shard, received, messageCount)
		}
	}
}

// publishWithPagedQueries subscribes frankfurt-1 to channel and to patternCount patterns, and publishes the messages of an applied request.
func (f *fixture) publishWithPagedQueries(channel pubsub.Topic, messageCount, patternCount int) {
	const pageDuration = 30 * time.Millisecond
	for index := range patternCount {
		f.channels = append(f.channels, pubsub.Topic{Shard: channel.Shard, Kind: pubsub.Kind_KIND_PATTERN, Name: fmt.Sprintf("{%s}*%d", channel.Shard, index)})
	}
	f.subscribe("frankfurt-1")
	// Each page occupies its directory for pageDuration.
	for _, node := range f.Nodes {
		node.PubSub.SetMatchPattern(func(_, _ []byte) (bool, int) {
			if node.IsRunning() {
				node.Pause()
				f.After(pageDuration, node.Resume)
			}
			return false, 1 << 20
		})
	}
	f.channels, f.source.IsApplied = []pubsub.Topic{channel}, true
	for range messageCount {
		f.publishNext()
	}
}
