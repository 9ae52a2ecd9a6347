package server

import (
	"bytes"
	"cmp"
	"strconv"

	"sunkv/internal/pubsub"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
)

// maxCountedChannels limits the arguments of PUBSUB NUMSUB, each of which is a query to other nodes.
const maxCountedChannels = 1024

func (c *connection) runPublish(kind pubsub.Kind, arguments [][]byte) error {
	topics, err := parseTopics(kind, arguments[:1])
	if err != nil {
		return err
	}
	c.subscriptions.commandCount++
	payload, publisher := bytes.Clone(arguments[1]), c.publisher
	publisher.CommandNumber = c.subscriptions.commandCount
	c.queueQuery(topics, len(arguments[0])+len(payload), func(complete func([]byte)) {
		deadline := c.server.config.Clock.Now().Add(c.server.config.Deadline)
		c.server.publish(publisher, topics[0], payload, deadline, func(subscriberCount int, err error) {
			complete(c.server.chooseReply(resp.AppendInteger(nil, int64(subscriberCount)), err))
		})
	})
	return nil
}

func (c *connection) queueQuery(topics []pubsub.Topic, byteCount int, start func(complete func(reply []byte))) {
	c.queueTopicCommand(topicCommand{
		kind: topicQuery, shards: listShards(topics), byteCount: byteCount, start: func(started *topicOperation) { start(started.complete) },
	})
}

// setPublisher runs CLIENT PUBLISHER.
func (c *connection) setPublisher(idText, epochText []byte) error {
	id, idErr := strconv.ParseUint(string(idText), 10, 64)
	epoch, epochErr := strconv.ParseUint(string(epochText), 10, 64)
	if idErr != nil || epochErr != nil {
		return command.Errorf("ERR publisher id %.32q and epoch %.32q must be unsigned 64-bit integers", idText, epochText)
	}
	c.publisher.ClientID, c.publisher.ClientEpoch = id, epoch
	return c.replyOK()
}

// chooseReply returns reply, or the UNAVAILABLE error for err if that is not nil.
func (s *Server) chooseReply(reply []byte, err error) []byte {
	if err != nil {
		return resp.AppendError(nil, s.newFailure(codeUnavailable, err).Error())
	}
	return reply
}

func (c *connection) runPubSub(arguments [][]byte) error {
	switch subcommand, operands := arguments[0], arguments[1:]; {
	case command.IsKeyword(subcommand, "numsub"):
		return c.replySubscriberCounts(pubsub.Kind_KIND_CHANNEL, operands)
	case command.IsKeyword(subcommand, "shardnumsub"):
		return c.replySubscriberCounts(pubsub.Kind_KIND_SHARD_CHANNEL, operands)
	case command.IsKeyword(subcommand, "channels") && len(operands) <= 1:
		return c.replyChannels(pubsub.Kind_KIND_CHANNEL, operands)
	case command.IsKeyword(subcommand, "shardchannels") && len(operands) <= 1:
		return c.replyChannels(pubsub.Kind_KIND_SHARD_CHANNEL, operands)
	case isSubcommand(arguments, "numpat", 0):
		c.queueQuery(nil, 0, func(complete func([]byte)) {
			c.server.config.PubSub.CountPatterns(func(patternCount int) { complete(resp.AppendInteger(nil, int64(patternCount))) })
		})
		return nil
	}
	return newSubcommandError("pubsub", arguments)
}

func (c *connection) replySubscriberCounts(kind pubsub.Kind, names [][]byte) error {
	if len(names) > maxCountedChannels {
		return command.Errorf("ERR %d channels exceed the limit of %d", len(names), maxCountedChannels)
	}
	topics, err := parseTopics(kind, names)
	if err != nil {
		return err
	}
	if len(topics) == 0 {
		c.replies = resp.AppendArray(c.replies, 0)
		return nil
	}
	c.queueQuery(topics, measureTopics(topics), func(complete func([]byte)) { c.server.countSubscribers(topics, complete) })
	return nil
}

func (s *Server) countSubscribers(topics []pubsub.Topic, complete func(reply []byte)) {
	counts, missingCount := make([]int, len(topics)), len(topics)
	var firstErr error
	for index, topic := range topics {
		s.config.PubSub.CountSubscribers(topic, func(subscriberCount int, err error) {
			counts[index], firstErr = subscriberCount, cmp.Or(firstErr, err)
			if missingCount--; missingCount > 0 {
				return
			}
			reply := resp.AppendArray(nil, 2*len(topics))
			for index, topic := range topics {
				reply = resp.AppendInteger(resp.AppendBulk(reply, topic.Name), int64(counts[index]))
			}
			complete(s.chooseReply(reply, firstErr))
		})
	}
}

func (c *connection) replyChannels(kind pubsub.Kind, patterns [][]byte) error {
	if len(patterns) == 0 {
		patterns = [][]byte{[]byte("*")}
	}
	filters, err := parseTopics(pubsub.Kind_KIND_PATTERN, patterns)
	if err != nil {
		return err
	}
	filters[0].Kind = kind
	// Only one listing of a connection is pending at a time, because the size of its reply is not known.
	c.waitForEarlierCommands()
	c.queueQuery(filters, 0, func(complete func([]byte)) {
		c.server.config.PubSub.ListChannels(filters[0], func(names []string, err error) {
			complete(c.server.chooseReply(resp.AppendStrings(nil, names...), err))
		})
	})
	return nil
}
