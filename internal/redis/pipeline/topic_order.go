package pipeline

import (
	"bytes"
	"slices"
)

// TopicCommandKind decides what a TopicCommand waits for, and what waits for it.
type TopicCommandKind uint8

const (
	// TopicQuery is PUBLISH or PUBSUB, which read the subscriptions.
	TopicQuery TopicCommandKind = iota
	// TopicSubscribe starts subscriptions.
	TopicSubscribe
	// TopicUnsubscribe ends subscriptions.
	TopicUnsubscribe
)

// TopicCommand is a command of publish/subscribe. Those of a connection start in order, each after the earlier requests of its
// shards. Queries and changes of subscriptions do not overlap.
//
// A request waits for no TopicCommand to start, and only for the registration of its shard's earlier subscriptions. That begins
// on receipt, so that no sequence of commands adds up round trips.
//
// Its functions run under the pipeline's mutex, and must not block.
type TopicCommand struct {
	Kind   TopicCommandKind
	Shards []string
	// IsPublication marks a TopicQuery that is refused while an earlier write of its shards may still be applied.
	IsPublication bool
	// ByteCount counts against the memory limits until the reply is written.
	ByteCount int
	// Start runs the command.
	Start func(*TopicOperation)
	// Reserve registers a TopicSubscribe that cannot start on receipt.
	Reserve func(*TopicOperation)
	// Collect makes a TopicSubscribe buffer its messages. It runs once, before Start or the first later request of its shards.
	Collect func()
	// OnWritten, unless it is nil, runs once the reply has been written.
	OnWritten func()
}

// TopicOperation is a TopicCommand in a pipeline. Its methods report the command's progress from any goroutine.
type TopicOperation struct {
	command   TopicCommand
	post      func(completion)
	operation *operation
	// readyShardCount is the length of the prefix of command.Shards that no longer delays the start.
	readyShardCount                       int
	isCollecting, isApplied, isRegistered bool
	// fencedShardCount is the length of the prefix of command.Shards that needs no further fence.
	fencedShardCount int
	fenceState       fenceState
}

// topicEvent is the progress of a TopicOperation.
type topicEvent uint8

const (
	topicApplied topicEvent = iota
	topicRegistered
	topicCompleted
)

// MarkApplied reports that this node's queries have a change of subscriptions.
func (t *TopicOperation) MarkApplied() {
	t.post(completion{topic: t, event: topicApplied})
}

// MarkRegistered reports that all regions send a subscription's messages to this node.
func (t *TopicOperation) MarkRegistered() {
	t.post(completion{topic: t, event: topicRegistered})
}

// Complete supplies the reply. It implies MarkApplied and MarkRegistered.
func (t *TopicOperation) Complete(reply []byte) {
	completed := completion{topic: t, event: topicCompleted}
	completed.response.Result = reply
	t.post(completed)
}

func (t *TopicOperation) startCollecting() {
	if t.command.Kind == TopicSubscribe && !t.isCollecting {
		t.isCollecting = true
		t.command.Collect()
	}
}

// topicQueue holds a pipeline's topic commands until they are applied.
type topicQueue struct {
	waiting []*TopicOperation
	// runningCount commands have started. They are all queries, or all changes of subscriptions.
	runningCount     int
	isRunningQueries bool
}

func (s *sequencer) addTopicCommand(precedingReplies []byte, command TopicCommand) {
	added := &TopicOperation{command: command, post: s.post, operation: &operation{precedingReplies: bytes.Clone(precedingReplies), onWritten: command.OnWritten}}
	s.addOperation(added.operation)
	s.charge(added.operation, command.ByteCount)
	s.topics.waiting = append(s.topics.waiting, added)
	s.startTopicCommands()
	if command.Kind != TopicSubscribe {
		return
	}
	for _, shard := range command.Shards {
		queue := s.ensureQueue(shard)
		if count := len(queue.subscriptions); count == 0 || queue.subscriptions[count-1] != added {
			queue.subscriptions = append(queue.subscriptions, added)
		}
	}
	if len(s.topics.waiting) > 0 {
		command.Reserve(added)
	}
}

func (s *sequencer) startTopicCommands() {
	for topics := &s.topics; len(topics.waiting) > 0 && s.canStart(topics.waiting[0]) && !s.awaitFence(topics.waiting[0]); {
		next := topics.waiting[0]
		topics.waiting = dropFirst(topics.waiting, 1)
		topics.runningCount, topics.isRunningQueries = topics.runningCount+1, next.command.Kind == TopicQuery
		next.startCollecting()
		if next.fenceState == fenceFailed && slices.ContainsFunc(next.command.Shards, s.isUncertain) {
			next.Complete(s.Failures.ChooseReply(nil, ErrUncertainWrite))
		} else {
			next.command.Start(next)
		}
	}
}

func (s *sequencer) canStart(next *TopicOperation) bool {
	isQuery, sequence := next.command.Kind == TopicQuery, next.operation.sequence
	if s.topics.runningCount > 0 && s.topics.isRunningQueries != isQuery {
		return false
	}
	for ; next.readyShardCount < len(next.command.Shards); next.readyShardCount++ {
		queue := s.queues[next.command.Shards[next.readyShardCount]]
		if queue != nil && (queue.hasRequestBefore(sequence) || isQuery && !queue.passSubscriptions(sequence)) {
			return false
		}
	}
	return true
}

func (s *sequencer) applyTopicEvent(topic *TopicOperation, event topicEvent, reply []byte) {
	if event != topicRegistered && !topic.isApplied {
		topic.isApplied = true
		s.topics.runningCount--
	}
	if event == topicCompleted {
		topic.operation.isDone, topic.operation.reply = true, reply
	}
	if event != topicApplied && topic.command.Kind == TopicSubscribe {
		topic.isRegistered = true
		for _, shard := range topic.command.Shards {
			if queue := s.queues[shard]; queue != nil {
				s.markChanged(queue)
			}
		}
	}
}
