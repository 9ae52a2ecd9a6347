package server

import (
	"maps"
	"slices"

	"sunkv/internal/platform/mono"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
)

const (
	// subscriptionOverheadBytes approximates the memory of a subscription beside its name, including its registrations.
	subscriptionOverheadBytes = 1 << 10
	// maxSubscriptionBytes limits the subscriptions of all connections together.
	maxSubscriptionBytes = 1 << 30
)

// topicKinds holds the prefix of each kind's commands and messages, and the function that finds a name's shard.
var topicKinds = [...]struct {
	prefix    string
	findShard func(name []byte) (string, error)
}{
	pubsub.Kind_KIND_CHANNEL:       {"", command.FindChannelShard},
	pubsub.Kind_KIND_SHARD_CHANNEL: {"s", command.FindChannelShard},
	pubsub.Kind_KIND_PATTERN:       {"p", command.FindPatternShard},
}

// subscriptionState holds a connection's subscriptions. Except for subscriber, it belongs to the connection's goroutine.
type subscriptionState struct {
	// topicsByKind holds the time of each topic's last subscribe command.
	topicsByKind [len(topicKinds)]map[pubsub.Topic]mono.Time
	commandCount int
	subscriber   subscriber
	// usedTopics holds the sequence of the last topic command or deferred release, by the hashes of its topics and of their shards.
	usedTopics map[uint64]uint64
	// followsListing is set if one of those commands lists channels.
	followsListing bool
	// deferredSequence is that of the last deferred release, or 0.
	deferredSequence uint64
}

// countTopics returns the count in a reply about kind. As in Redis, shard channels are counted apart.
func (s *subscriptionState) countTopics(kind pubsub.Kind) int {
	if kind == pubsub.Kind_KIND_SHARD_CHANNEL {
		return len(s.topicsByKind[kind])
	}
	return len(s.topicsByKind[pubsub.Kind_KIND_CHANNEL]) + len(s.topicsByKind[pubsub.Kind_KIND_PATTERN])
}

func (s *subscriptionState) hasTopics() bool {
	return s.countTopics(pubsub.Kind_KIND_CHANNEL)+s.countTopics(pubsub.Kind_KIND_SHARD_CHANNEL) > 0
}

// isInSubscribedMode reports whether the client cannot tell a reply from a message, so that most commands are refused.
func (c *connection) isInSubscribedMode() bool {
	return c.protocol == resp.RESP2 && c.subscriptions.hasTopics()
}

func newSubscribedModeError(name string) error {
	return command.Errorf("ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", name)
}

func parseTopics(kind pubsub.Kind, names [][]byte) ([]pubsub.Topic, error) {
	topics := make([]pubsub.Topic, len(names))
	for index, name := range names {
		shard, err := topicKinds[kind].findShard(name)
		if err != nil {
			return nil, err
		}
		topics[index] = pubsub.Topic{Shard: shard, Kind: kind, Name: string(name)}
	}
	return topics, nil
}

func measureTopics(topics []pubsub.Topic) (byteCount int) {
	for _, topic := range topics {
		byteCount += subscriptionOverheadBytes + len(topic.Name)
	}
	return byteCount
}

func (c *connection) findPartition() *partition {
	return c.server.partitions[c.id%int64(len(c.server.partitions))]
}

func (c *connection) appendConfirmation(buffer []byte, verb string, topic pubsub.Topic) []byte {
	buffer = resp.AppendBulk(c.protocol.AppendPush(buffer, 3, topicKinds[topic.Kind].prefix+verb), topic.Name)
	return resp.AppendInteger(buffer, int64(c.subscriptions.countTopics(topic.Kind)))
}

// runSubscribe replies once all regions know of the subscriptions.
func (c *connection) runSubscribe(kind pubsub.Kind, names [][]byte) error {
	topics, err := parseTopics(kind, names)
	if err != nil {
		return err
	}
	if !c.server.subscriptionMemory.reserve(measureTopics(topics)) {
		return command.Errorf("ERR the node's subscriptions exceed the limit of %d bytes, at %d bytes each plus their names", maxSubscriptionBytes, subscriptionOverheadBytes)
	}
	c.waitForTopicCommands(topics)
	state, owner := &c.subscriptions, c.findPartition()
	if state.topicsByKind[kind] == nil {
		state.topicsByKind[kind] = make(map[pubsub.Topic]mono.Time)
	}
	var added []pubsub.Topic
	var reply []byte
	for _, topic := range topics {
		if _, exists := state.topicsByKind[kind][topic]; !exists {
			added = append(added, topic)
		}
		state.topicsByKind[kind][topic] = c.receiptTime
		reply = c.appendConfirmation(reply, "subscribe", topic)
	}
	c.server.subscriptionMemory.add(measureTopics(added) - measureTopics(topics))
	state.commandCount++
	commandNumber := state.commandCount
	owner.addSubscriptions(&state.subscriber, added, c.protocol, commandNumber)
	c.deferReply(len(reply), func(subscription *operation) {
		subscription.holdEnd = c.receiptTime.Add(c.server.config.Deadline * 3 / 4)
		c.pipeline.addUnconfirmedTopics(subscription, added)
		subscription.onWritten = func() {
			c.pipeline.removeUnconfirmedTopics(subscription, added)
			owner.confirmSubscriptions(&state.subscriber, commandNumber)
		}
		c.pipeline.addSubscription(subscription, topics)
		c.server.config.PubSub.Subscribe(added, topics, func() { c.pipeline.completeReply(subscription, reply) })
	})
	return nil
}

func (c *connection) runUnsubscribe(kind pubsub.Kind, names [][]byte) error {
	topics, err := parseTopics(kind, names)
	if err != nil {
		return err
	}
	subscribed := c.subscriptions.topicsByKind[kind]
	if len(topics) == 0 {
		topics = slices.Collect(maps.Keys(subscribed))
	}
	if len(topics) == 0 {
		c.replies = c.protocol.AppendNull(c.protocol.AppendPush(c.replies, 3, topicKinds[kind].prefix+"unsubscribe"))
		c.replies = resp.AppendInteger(c.replies, int64(c.subscriptions.countTopics(kind)))
	}
	var removed []pubsub.Topic
	var reply []byte
	for _, topic := range topics {
		if _, exists := subscribed[topic]; exists {
			delete(subscribed, topic)
			removed = append(removed, topic)
		}
		reply = c.appendConfirmation(reply, "unsubscribe", topic)
	}
	c.replyAfterRelease(removed, reply)
	return nil
}

// replyAfterRelease is releaseTopics, and sends reply once no region counts the subscriptions.
func (c *connection) replyAfterRelease(topics []pubsub.Topic, reply []byte) {
	if len(topics) == 0 {
		c.replies = append(c.replies, reply...)
		return
	}
	var release *operation
	unsubscribe := func() {
		c.stopDelivery(topics)
		c.server.config.PubSub.UnsubscribeAndConfirm(topics, func() { c.pipeline.completeReply(release, reply) })
	}
	isDeferred := c.subscriptions.findLastUse(topics) != 0
	c.deferReply(len(reply), func(added *operation) {
		release = added
		c.pipeline.addRelease(release, topics)
		if c.pipeline.pairWithConfirmations(release, topics); isDeferred {
			c.deferRelease(topics, release.sequence, unsubscribe)
		}
	})
	if !isDeferred {
		unsubscribe()
	}
}

func (c *connection) stopDelivery(topics []pubsub.Topic) {
	c.findPartition().removeSubscriptions(&c.subscriptions.subscriber, topics)
	c.server.subscriptionMemory.add(-measureTopics(topics))
}

func (c *connection) releaseTopics(topics []pubsub.Topic) {
	if len(topics) > 0 {
		c.stopDelivery(topics)
		c.server.config.PubSub.Unsubscribe(topics)
	}
}

func (c *connection) unsubscribeAll() { c.releaseTopics(c.subscriptions.takeTopics()) }

func (s *subscriptionState) takeTopics() (topics []pubsub.Topic) {
	for _, subscribed := range s.topicsByKind {
		topics = slices.AppendSeq(topics, maps.Keys(subscribed))
		clear(subscribed)
	}
	return topics
}
