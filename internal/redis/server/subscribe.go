package server

import (
	"maps"
	"slices"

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
	// topicsByKind includes the effects of the commands that have not started yet.
	topicsByKind [len(topicKinds)]map[pubsub.Topic]struct{}
	// commandCount numbers the subscribe and publish commands.
	commandCount uint64
	subscriber   subscriber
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
	state, owner := &c.subscriptions, c.findPartition()
	if state.topicsByKind[kind] == nil {
		state.topicsByKind[kind] = make(map[pubsub.Topic]struct{})
	}
	var added []pubsub.Topic
	var reply []byte
	for _, topic := range topics {
		if _, exists := state.topicsByKind[kind][topic]; !exists {
			added = append(added, topic)
		}
		state.topicsByKind[kind][topic] = struct{}{}
		reply = c.appendConfirmation(reply, "subscribe", topic)
	}
	c.server.subscriptionMemory.add(measureTopics(added) - measureTopics(topics))
	state.commandCount++
	service, reservationCount := c.server.config.PubSub, 0
	start := subscriptionStart{commandNumber: state.commandCount, updateSequence: service.ReadUpdateSequence(), protocol: c.protocol}
	c.queueTopicCommand(topicCommand{
		kind: topicSubscribe, shards: listShards(topics), byteCount: len(reply),
		reserve: func(waiting *topicOperation) {
			reservationCount = 1
			service.ChangeCounts(pubsub.CountChange{Topics: added, ReservationDelta: 1, OnConfirmed: waiting.markRegistered})
		},
		collect: func() { owner.addSubscriptions(&state.subscriber, added, start) },
		start: func(started *topicOperation) {
			service.ChangeCounts(pubsub.CountChange{
				Topics: added, SubscriberDelta: 1, ReservationDelta: -reservationCount,
				OnApplied: started.markApplied, OnConfirmed: func() { started.complete(reply) },
			})
		},
		onWritten: func() { owner.confirmSubscriptions(&state.subscriber, start.commandNumber) },
	})
	return nil
}

func listShards(topics []pubsub.Topic) []string {
	shards := make([]string, len(topics))
	for index, topic := range topics {
		shards[index] = topic.Shard
	}
	return slices.Compact(shards)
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
	c.endSubscriptions(removed, reply)
	return nil
}

// endSubscriptions ends those of topics after the connection's earlier messages, and then sends reply. Other nodes can count
// them for another round trip.
func (c *connection) endSubscriptions(topics []pubsub.Topic, reply []byte) {
	if len(topics) == 0 {
		c.replies = append(c.replies, reply...)
		return
	}
	c.queueTopicCommand(topicCommand{kind: topicUnsubscribe, shards: listShards(topics), byteCount: len(reply), start: func(started *topicOperation) {
		c.findPartition().deliverBatch()
		c.findPartition().removeSubscriptions(&c.subscriptions.subscriber, topics)
		c.server.subscriptionMemory.add(-measureTopics(topics))
		c.server.config.PubSub.ChangeCounts(pubsub.CountChange{Topics: topics, SubscriberDelta: -1, OnApplied: func() { started.complete(reply) }})
	}})
}

func (c *connection) unsubscribeAll() { c.endSubscriptions(c.subscriptions.takeTopics(), nil) }

func (s *subscriptionState) takeTopics() (topics []pubsub.Topic) {
	for _, subscribed := range s.topicsByKind {
		topics = slices.AppendSeq(topics, maps.Keys(subscribed))
		clear(subscribed)
	}
	return topics
}
