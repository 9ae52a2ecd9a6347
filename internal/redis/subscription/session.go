package subscription

import (
	"maps"
	"slices"

	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/pipeline"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

const (
	// subscriptionOverheadBytes approximates the memory of a subscription beside its name, including its registrations.
	subscriptionOverheadBytes = 1 << 10
)

// topicKinds holds the prefix of each kind's commands and messages, and the function that finds a name's shard.
var topicKinds = [...]struct {
	prefix    string
	findShard func(name []byte) (string, error)
}{
	pubsub.Kind_KIND_CHANNEL:       {"", spec.FindChannelShard},
	pubsub.Kind_KIND_SHARD_CHANNEL: {"s", spec.FindChannelShard},
	pubsub.Kind_KIND_PATTERN:       {"p", spec.FindPatternShard},
}

// CommandPrefix returns what precedes the verb in the names of kind's commands.
func CommandPrefix(kind pubsub.Kind) string { return topicKinds[kind].prefix }

// Connection takes the replies of a Session's commands, in order with its others.
type Connection interface {
	Protocol() resp.Protocol
	// AppendReply answers the current command.
	AppendReply(reply []byte)
	// QueueTopicCommand adds the current command to the connection's pipeline.
	QueueTopicCommand(pipeline.TopicCommand)
	// WaitForEarlierCommands returns once that pipeline is idle.
	WaitForEarlierCommands()
}

// Session holds a connection's subscriptions. The connection's goroutine calls its methods. Those that run a command either
// answer it, or return its error reply.
type Session struct {
	hub        *Hub
	connection Connection
	partition  *partition
	publisher  pubsub.Publisher
	// topicsByKind includes the effects of the commands that have not started yet.
	topicsByKind [len(topicKinds)]map[pubsub.Topic]struct{}
	// commandCount numbers the subscribe and publish commands.
	commandCount uint64
	subscriber   subscriber
}

// NewSession returns the Session of the connection with connectionID, whose messages go to output.
func (h *Hub) NewSession(connectionID int64, connection Connection, output backend.Output) *Session {
	return &Session{
		hub: h, connection: connection, partition: h.partitions[connectionID%int64(len(h.partitions))],
		publisher: pubsub.Publisher{ConnectionID: connectionID}, subscriber: subscriber{output: output, connectionID: connectionID},
	}
}

// countTopics returns the count in a reply about kind. As in Redis, shard channels are counted apart.
func (s *Session) countTopics(kind pubsub.Kind) int {
	if kind == pubsub.Kind_KIND_SHARD_CHANNEL {
		return len(s.topicsByKind[kind])
	}
	return len(s.topicsByKind[pubsub.Kind_KIND_CHANNEL]) + len(s.topicsByKind[pubsub.Kind_KIND_PATTERN])
}

// HasTopics reports whether the connection has a subscription.
func (s *Session) HasTopics() bool {
	return s.countTopics(pubsub.Kind_KIND_CHANNEL)+s.countTopics(pubsub.Kind_KIND_SHARD_CHANNEL) > 0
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

func (s *Session) appendConfirmation(buffer []byte, verb string, topic pubsub.Topic) []byte {
	buffer = resp.AppendBulk(s.connection.Protocol().AppendPush(buffer, 3, topicKinds[topic.Kind].prefix+verb), topic.Name)
	return resp.AppendInteger(buffer, int64(s.countTopics(topic.Kind)))
}

// Subscribe replies once all regions know of the subscriptions.
func (s *Session) Subscribe(kind pubsub.Kind, names [][]byte) error {
	topics, err := parseTopics(kind, names)
	if err != nil {
		return err
	}
	if !s.hub.subscriptionMemory.Reserve(measureTopics(topics)) {
		return spec.Errorf("ERR the node's subscriptions exceed the limit of %d bytes, at %d bytes each plus their names", memorybudget.Subscriptions.Bytes(), subscriptionOverheadBytes)
	}
	if s.topicsByKind[kind] == nil {
		s.topicsByKind[kind] = make(map[pubsub.Topic]struct{})
	}
	var added []pubsub.Topic
	var reply []byte
	for _, topic := range topics {
		if _, exists := s.topicsByKind[kind][topic]; !exists {
			added = append(added, topic)
		}
		s.topicsByKind[kind][topic] = struct{}{}
		reply = s.appendConfirmation(reply, "subscribe", topic)
	}
	s.hub.subscriptionMemory.Add(measureTopics(added) - measureTopics(topics))
	s.commandCount++
	service, reservationCount := s.hub.service, 0
	start := subscriptionStart{commandNumber: s.commandCount, updateSequence: service.ReadUpdateSequence(), protocol: s.connection.Protocol()}
	s.connection.QueueTopicCommand(pipeline.TopicCommand{
		Kind: pipeline.TopicSubscribe, Shards: listShards(topics), ByteCount: len(reply),
		Reserve: func(waiting *pipeline.TopicOperation) {
			reservationCount = 1
			service.ChangeCounts(pubsub.CountChange{Topics: added, ReservationDelta: 1, OnConfirmed: waiting.MarkRegistered})
		},
		Collect: func() { s.partition.addSubscriptions(&s.subscriber, added, start) },
		Start: func(started *pipeline.TopicOperation) {
			service.ChangeCounts(pubsub.CountChange{
				Topics: added, SubscriberDelta: 1, ReservationDelta: -reservationCount,
				OnApplied: started.MarkApplied, OnConfirmed: func() { started.Complete(reply) },
			})
		},
		OnWritten: func() { s.partition.confirmSubscriptions(&s.subscriber, start.commandNumber) },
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

// Unsubscribe ends the subscriptions to names, or without names all of kind.
func (s *Session) Unsubscribe(kind pubsub.Kind, names [][]byte) error {
	topics, err := parseTopics(kind, names)
	if err != nil {
		return err
	}
	subscribed := s.topicsByKind[kind]
	if len(topics) == 0 {
		topics = slices.Collect(maps.Keys(subscribed))
	}
	if len(topics) == 0 {
		protocol := s.connection.Protocol()
		header := protocol.AppendNull(protocol.AppendPush(nil, 3, topicKinds[kind].prefix+"unsubscribe"))
		s.connection.AppendReply(resp.AppendInteger(header, int64(s.countTopics(kind))))
	}
	var removed []pubsub.Topic
	var reply []byte
	for _, topic := range topics {
		if _, exists := subscribed[topic]; exists {
			delete(subscribed, topic)
			removed = append(removed, topic)
		}
		reply = s.appendConfirmation(reply, "unsubscribe", topic)
	}
	s.endSubscriptions(removed, reply)
	return nil
}

// endSubscriptions ends those of topics after the connection's earlier messages, and then sends reply. Other nodes can count
// them for another round trip.
func (s *Session) endSubscriptions(topics []pubsub.Topic, reply []byte) {
	if len(topics) == 0 {
		s.connection.AppendReply(reply)
		return
	}
	lastCommandNumber := s.commandCount
	s.connection.QueueTopicCommand(pipeline.TopicCommand{Kind: pipeline.TopicUnsubscribe, Shards: listShards(topics), ByteCount: len(reply), Start: func(started *pipeline.TopicOperation) {
		s.partition.deliverBatch()
		s.partition.removeSubscriptions(&s.subscriber, topics, lastCommandNumber)
		s.hub.subscriptionMemory.Add(-measureTopics(topics))
		s.hub.service.ChangeCounts(pubsub.CountChange{Topics: topics, SubscriberDelta: -1, OnApplied: func() { started.Complete(reply) }})
	}})
}

// Reset ends all subscriptions, and undoes SetPublisher.
func (s *Session) Reset() {
	s.endSubscriptions(s.takeTopics(), nil)
	s.publisher = pubsub.Publisher{ConnectionID: s.subscriber.connectionID}
}

func (s *Session) takeTopics() (topics []pubsub.Topic) {
	for _, subscribed := range s.topicsByKind {
		topics = slices.AppendSeq(topics, maps.Keys(subscribed))
		clear(subscribed)
	}
	return topics
}
