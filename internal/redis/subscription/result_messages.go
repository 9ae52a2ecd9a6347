package subscription

import (
	"slices"
	"sync/atomic"

	"sunkv/internal/platform/mono"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/pipeline"
	"sunkv/internal/redis/spec"
)

// ResultMessages holds the messages of a block or a script, and its reply, until they are published.
type ResultMessages struct {
	messages []command.Message
	reply    []byte
}

// TakeResult returns result if it has no messages. Otherwise it keeps it, and returns nothing.
func (r *ResultMessages) TakeResult(result []byte) (reply []byte) {
	if r.messages, reply = command.CutMessages(result); r.messages == nil {
		return reply
	}
	r.reply = reply
	return nil
}

func (r *ResultMessages) listChannelShards() (shards []string) {
	for _, message := range r.messages {
		shards = append(shards, spec.FindShardName(message.Channel))
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// CheckBacklog returns why the connection must not start a block or a script that may publish, or nil.
func (s *Session) CheckBacklog() error { return s.hub.service.CheckBacklog(s.publisher.ConnectionID) }

// PublishResult queues the messages that held gets from the connection's last request, which is in shard, and then its reply.
// They take the position of a PUBLISH at this point. A message that cannot be sent by deadline follows the reply.
func (s *Session) PublishResult(held *ResultMessages, shard string, deadline mono.Time) {
	s.commandCount++
	publisher := s.publisher
	publisher.CommandNumber, publisher.IsApplied = s.commandCount, true
	shards := []string{shard}
	if shard == "" {
		// The request has already run, and has changed nothing, so it can still be refused.
		shards = held.listChannelShards()
	}
	s.connection.QueueTopicCommand(pipeline.TopicCommand{Kind: pipeline.TopicQuery, Shards: shards, IsPublication: shard == "", Start: func(started *pipeline.TopicOperation) {
		// A request with an extended deadline can have its result after deadline.
		s.hub.publishMessages(publisher, held, max(deadline, s.hub.Clock.Now().Add(s.hub.Deadline/10)), started.Complete)
	}})
}

func (h *Hub) publishMessages(publisher pubsub.Publisher, held *ResultMessages, deadline mono.Time, complete func(reply []byte)) {
	if len(held.messages) == 0 {
		complete(nil)
		return
	}
	counts, doneCount, heldBytes := make([]int, len(held.messages)), new(atomic.Int64), len(held.reply)
	for _, message := range held.messages {
		heldBytes += len(message.Channel) + len(message.Payload)
	}
	h.Memory.Add(heldBytes)
	for index, message := range held.messages {
		channel := pubsub.Topic{Shard: spec.FindShardName(message.Channel), Kind: pubsub.Kind_KIND_CHANNEL, Name: string(message.Channel)}
		if message.IsSharded() {
			channel.Kind = pubsub.Kind_KIND_SHARD_CHANNEL
		}
		h.publish(publisher, channel, message.Payload, deadline, func(subscriberCount int, err error) {
			if counts[index] = subscriberCount; err != nil {
				h.droppedMessageCount.Add(1)
			}
			if int(doneCount.Add(1)) == len(counts) {
				h.Memory.Add(-heldBytes)
				complete(command.InsertSubscriberCounts(held.reply, held.messages, counts))
			}
		})
	}
}
