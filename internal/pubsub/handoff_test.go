package pubsub_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sunkv/internal/pubsub"
	"sunkv/internal/testing/virtualcluster"
)

// stopWithHandoff runs a planned stop of node that must end within timeout.
func (f *fixture) stopWithHandoff(node *virtualcluster.Node, timeout time.Duration) {
	f.After(timeout-pubsub.HandoffTime, node.PubSub.HandOffMessages)
	f.stopNode(node, timeout)
}

func TestPlannedStopsLoseNoMessageWithASlowQuery(t *testing.T) {
	const messageCount = 20
	// In the second case, the successor stops too, and the last one is in another region.
	for _, names := range [][]string{{"tokyo-1"}, {"tokyo-1", "tokyo-2", "tokyo-3"}} {
		f := newFixture(t, 0)
		f.publishWithPagedQueries(f.channels[0], messageCount, 300)
		f.WaitUntil("all messages are accepted", time.Minute, func() bool { return len(f.accepted) == messageCount })
		for _, name := range names {
			f.stopWithHandoff(f.Node(name), 10*time.Second)
		}
		f.WaitUntil("all messages have arrived", 3*time.Minute, func() bool { return len(f.received["frankfurt-1"]) >= messageCount })
		slices.Sort(f.accepted) // A held message can get its reply before an earlier one.
		f.expectAcceptedMessages(strings.Join(names, ", "), messageCount)
	}
}

func TestHandedOffMessagesFollowTheEarlierOnesOnASlowLink(t *testing.T) {
	const messageCount = 1000
	f := newFixture(t, 0)
	f.subscribe("tokyo-2", "tokyo-3", "frankfurt-1")
	f.SetClassRate("tokyo", "frankfurt", 2)
	f.source.IsApplied, f.padding = true, strings.Repeat(" ", 4000)
	f.publish(messageCount, 0)
	f.stopWithHandoff(f.publisher, pubsub.HandoffTime)
	f.RunFor(time.Minute)
	slices.Sort(f.accepted)
	f.expectAcceptedMessages("handoff", messageCount)
}

func TestNodeThatIsStillStoppingAdoptsNoMessage(t *testing.T) {
	const messageCount = 8
	f := newFixture(t, 0)
	f.publishWithPagedQueries(f.channels[0], messageCount, 300)
	f.WaitUntil("all messages are accepted", time.Minute, func() bool { return len(f.accepted) == messageCount })
	neighbors := []*virtualcluster.Node{f.Node("tokyo-2"), f.Node("tokyo-3")}
	for _, node := range neighbors {
		node.PubSub.AnnounceStop(func() {})
	}
	f.stopWithHandoff(f.publisher, 12*time.Second)
	f.Kill(neighbors...)
	f.WaitUntil("all messages have arrived", 3*time.Minute, func() bool { return len(f.received["frankfurt-1"]) >= messageCount })
	slices.Sort(f.accepted)
	f.expectAcceptedMessages("simultaneous stops", messageCount)
}
