package largecluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sunkv/internal/platform/peer"
	"sunkv/internal/pubsub"
	"sunkv/internal/topology"
)

func newTopic(number int) pubsub.Topic {
	return pubsub.Topic{Shard: fmt.Sprint("s", number), Name: fmt.Sprintf("{s%d}channel", number)}
}

// countRemotePairs returns the pairs of nodes in counters that are in different regions.
func (c *cluster) countRemotePairs(counters traffic) (pairCount int) {
	for pair := range counters.pairs {
		from, _ := c.observer.Topology.Node(pair.from)
		if to, _ := c.observer.Topology.Node(pair.to); from.Region != to.Region {
			pairCount++
		}
	}
	return pairCount
}

func TestSubscriptionsConnectANodeToOnePerRegion(t *testing.T) {
	const topicsPerNode, idleDuration, maxMessageRate = 300, 16 * time.Second, 500
	c := startCluster(t)
	confirmedCount := 0
	for _, n := range c.Nodes {
		topics := make([]pubsub.Topic, topicsPerNode)
		for index := range topics {
			topics[index] = newTopic(c.Rand().IntN(2_000_000))
		}
		n.PubSub.ChangeCounts(pubsub.CountChange{Topics: topics, SubscriberDelta: 1, OnConfirmed: func() { confirmedCount++ }})
		c.RunFor(5 * time.Millisecond)
	}
	c.pollUntil("all subscriptions are confirmed", 500*time.Millisecond, func() bool { return confirmedCount == len(c.Nodes) })
	c.RunFor(2 * time.Second)
	pairCount := c.countRemotePairs(c.sumTraffic(peer.KindBasePubSub))
	c.resetTraffic()
	c.RunFor(idleDuration)
	idle := c.sumTraffic(peer.KindBasePubSub)
	pairCount = max(pairCount, c.countRemotePairs(idle))
	messageRate := float64(idle.messageCount) / float64(len(c.Nodes)) / idleDuration.Seconds()
	t.Logf("%d pairs of nodes, %d of them between regions; %.0f messages per node and second", len(idle.pairs), pairCount, messageRate)
	if maxPairCount := len(c.Nodes) * (len(regions) - 1); pairCount > maxPairCount || messageRate > maxMessageRate {
		t.Errorf("expected at most %d pairs between regions, and %d messages per node and second", maxPairCount, maxMessageRate)
	}
}

// Half of the subscriber's region fails just before it subscribes, and with it both gateways to many directories.
func TestConfirmedSubscriptionGetsMessagesDespiteFailedGateways(t *testing.T) {
	const topicCount = 200
	c := startCluster(t)
	home := c.listRegionNodes(returningRegion)
	subscriber, publisher := home[len(home)-1], c.observer
	var topics []pubsub.Topic
	var expected, received []string
	for number := range topicCount {
		topics, expected = append(topics, newTopic(number)), append(expected, newTopic(number).Name)
	}
	subscriber.PubSub.SetHandler(func(message *pubsub.Message) { received = append(received, string(message.Channel)) })
	c.CutPower(home[:len(home)/2]...)
	isConfirmed := false
	subscriber.PubSub.ChangeCounts(pubsub.CountChange{Topics: topics, SubscriberDelta: 1, OnConfirmed: func() { isConfirmed = true }})
	c.WaitUntil("the subscriptions are confirmed", 2*time.Second, func() bool { return isConfirmed })
	for _, topic := range topics {
		publisher.PubSub.Publish(pubsub.Publisher{ConnectionID: 1}, topic, nil, publisher.Now().Add(2*time.Second), func(_ int, err error) { c.requireSuccess(err) })
	}
	c.RunFor(3 * time.Second)
	if !slices.Equal(received, expected) {
		t.Errorf("received %d messages, expected %d in order: %q", len(received), topicCount, received)
	}
}

func TestStopNoticesReachOnlyAffectedNodes(t *testing.T) {
	c := startCluster(t)
	stopping := c.findOwner("singapore", topology.SlotCount/3)
	c.CutPower(c.findOwner("oregon", 0))
	c.RunFor(5 * time.Second)
	c.resetTraffic()
	isDrained := false
	stopping.Drain(func() { stopping.PubSub.AnnounceStop(func() { isDrained = true }) })
	elapsed := c.pollUntil("the node may exit", 5*time.Second, func() bool { return isDrained })
	recipientCount := 0
	for pair := range c.sumTraffic().pairs {
		if pair.from == stopping.ID() && c.findNode(pair.to).Self.Region != stopping.Self.Region {
			recipientCount++
		}
	}
	t.Logf("the stop took %v, and messages to %d nodes of other regions", elapsed, recipientCount)
	if maxRecipientCount := 6 * (len(regions) - 1); recipientCount > maxRecipientCount {
		t.Errorf("expected at most %d recipients", maxRecipientCount)
	}
}
