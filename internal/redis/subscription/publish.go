package subscription

import (
	"bytes"
	"cmp"
	"strconv"

	"sunkv/internal/pubsub"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/failure"
	"sunkv/internal/redis/pipeline"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// maxCountedChannels limits the arguments of PUBSUB NUMSUB, each of which is a query to other nodes.
const maxCountedChannels = 1024

// Publish takes a channel and a payload, and replies with the number of subscribers.
func (s *Session) Publish(kind pubsub.Kind, arguments [][]byte) error {
	topics, err := parseTopics(kind, arguments[:1])
	if err != nil {
		return err
	}
	s.commandCount++
	payload, publisher := bytes.Clone(arguments[1]), s.publisher
	publisher.CommandNumber = s.commandCount
	s.connection.QueueTopicCommand(pipeline.TopicCommand{
		Kind: pipeline.TopicQuery, Shards: listShards(topics), IsPublication: true, ByteCount: len(arguments[0]) + len(payload),
		Start: func(started *pipeline.TopicOperation) {
			deadline := s.hub.Clock.Now().Add(s.hub.Deadline)
			s.hub.publish(publisher, topics[0], payload, deadline, func(subscriberCount int, err error) {
				started.Complete(s.hub.encodePublishReply(subscriberCount, err))
			})
		},
	})
	return nil
}

func (h *Hub) encodePublishReply(subscriberCount int, err error) []byte {
	if err != nil && subscriberCount > 0 {
		return resp.AppendError(nil, h.Failures.Record(failure.Unknown, errPartialRoomMessage).Error())
	}
	return h.Failures.ChooseReply(resp.AppendInteger(nil, int64(subscriberCount)), err)
}

func (s *Session) queueQuery(topics []pubsub.Topic, byteCount int, start func(complete func(reply []byte))) {
	s.connection.QueueTopicCommand(pipeline.TopicCommand{
		Kind: pipeline.TopicQuery, Shards: listShards(topics), ByteCount: byteCount, Start: func(started *pipeline.TopicOperation) { start(started.Complete) },
	})
}

// SetPublisher runs CLIENT PUBLISHER.
func (s *Session) SetPublisher(idText, epochText []byte) error {
	id, idErr := strconv.ParseUint(string(idText), 10, 64)
	epoch, epochErr := strconv.ParseUint(string(epochText), 10, 64)
	if idErr != nil || epochErr != nil {
		return spec.Errorf("ERR publisher id %.32q and epoch %.32q must be unsigned 64-bit integers", idText, epochText)
	}
	s.publisher.ClientID, s.publisher.ClientEpoch = id, epoch
	s.connection.AppendReply(resp.AppendOK(nil))
	return nil
}

// RunPubSub runs PUBSUB.
func (s *Session) RunPubSub(arguments [][]byte) error {
	switch subcommand, operands := arguments[0], arguments[1:]; {
	case spec.IsKeyword(subcommand, "numsub"):
		return s.replySubscriberCounts(pubsub.Kind_KIND_CHANNEL, operands)
	case spec.IsKeyword(subcommand, "shardnumsub"):
		return s.replySubscriberCounts(pubsub.Kind_KIND_SHARD_CHANNEL, operands)
	case spec.IsKeyword(subcommand, "channels") && len(operands) <= 1:
		return s.replyChannels(pubsub.Kind_KIND_CHANNEL, operands)
	case spec.IsKeyword(subcommand, "shardchannels") && len(operands) <= 1:
		return s.replyChannels(pubsub.Kind_KIND_SHARD_CHANNEL, operands)
	case command.IsSubcommand(arguments, "numpat", 0):
		s.queueQuery(nil, 0, func(complete func([]byte)) {
			s.hub.service.CountPatterns(func(patternCount int) { complete(resp.AppendInteger(nil, int64(patternCount))) })
		})
		return nil
	}
	return command.NewSubcommandError("pubsub", arguments)
}

func (s *Session) replySubscriberCounts(kind pubsub.Kind, names [][]byte) error {
	if len(names) > maxCountedChannels {
		return spec.Errorf("ERR %d channels exceed the limit of %d", len(names), maxCountedChannels)
	}
	topics, err := parseTopics(kind, names)
	if err != nil {
		return err
	}
	if len(topics) == 0 {
		s.connection.AppendReply(resp.AppendArray(nil, 0))
		return nil
	}
	s.queueQuery(topics, measureTopics(topics), func(complete func([]byte)) { s.hub.countSubscribers(topics, complete) })
	return nil
}

func (h *Hub) countSubscribers(topics []pubsub.Topic, complete func(reply []byte)) {
	counts, missingCount := make([]int, len(topics)), len(topics)
	var firstErr error
	for index, topic := range topics {
		h.service.CountSubscribers(topic, func(subscriberCount int, err error) {
			counts[index], firstErr = subscriberCount, cmp.Or(firstErr, err)
			missingCount--
			if missingCount > 0 {
				return
			}
			reply := resp.AppendArray(nil, 2*len(topics))
			for index, topic := range topics {
				reply = resp.AppendInteger(resp.AppendBulk(reply, topic.Name), int64(counts[index]))
			}
			complete(h.Failures.ChooseReply(reply, firstErr))
		})
	}
}

func (s *Session) replyChannels(kind pubsub.Kind, patterns [][]byte) error {
	if len(patterns) == 0 {
		patterns = [][]byte{[]byte("*")}
	}
	filters, err := parseTopics(pubsub.Kind_KIND_PATTERN, patterns)
	if err != nil {
		return err
	}
	filters[0].Kind = kind
	// Only one listing of a connection is pending at a time, because the size of its reply is not known.
	s.connection.WaitForEarlierCommands()
	s.queueQuery(filters, 0, func(complete func([]byte)) {
		s.hub.service.ListChannels(filters[0], func(names []string, err error) {
			complete(s.hub.Failures.ChooseReply(resp.AppendStrings(nil, names...), err))
		})
	})
	return nil
}
