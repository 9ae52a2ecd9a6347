package server

import "bytes"

// topicCommandKind decides what a topicCommand waits for, and what waits for it.
type topicCommandKind uint8

const (
	// topicQuery is PUBLISH or PUBSUB, which read the subscriptions.
	topicQuery topicCommandKind = iota
	topicSubscribe
	topicUnsubscribe
)

// topicCommand is a command of publish/subscribe. Those of a connection start in order, each after the earlier requests of its
// shards. Queries and changes of subscriptions do not overlap.
//
// A request waits for no topicCommand to start, and only for the registration of its shard's earlier subscriptions. That begins
// on receipt, so that no sequence of commands adds up round trips.
//
// Its functions run under the pipeline's mutex, and must not block.
type topicCommand struct {
	kind   topicCommandKind
	shards []string
	// byteCount counts against the memory limits until the reply is written.
	byteCount int
	// start runs the command.
	start func(*topicOperation)
	// reserve registers a topicSubscribe that cannot start on receipt.
	reserve func(*topicOperation)
	// collect makes a topicSubscribe buffer its messages. It runs once, before start or the first later request of its shards.
	collect func()
	// onWritten, unless it is nil, runs once the reply has been written.
	onWritten func()
}

// topicOperation is a topicCommand in a pipeline. Its methods report the command's progress from any goroutine.
type topicOperation struct {
	command   topicCommand
	pipeline  *pipeline
	operation *operation
	// readyShardCount is the length of the prefix of command.shards that no longer delays the start.
	readyShardCount                       int
	isCollecting, isApplied, isRegistered bool
}

// topicEvent is the progress of a topicOperation.
type topicEvent uint8

const (
	topicApplied topicEvent = iota
	topicRegistered
	topicCompleted
)

// markApplied reports that this node's queries have a change of subscriptions.
func (t *topicOperation) markApplied() {
	t.pipeline.complete(completion{topic: t, event: topicApplied})
}

// markRegistered reports that all regions send a subscription's messages to this node.
func (t *topicOperation) markRegistered() {
	t.pipeline.complete(completion{topic: t, event: topicRegistered})
}

// complete supplies the reply. It implies markApplied and markRegistered.
func (t *topicOperation) complete(reply []byte) {
	completed := completion{topic: t, event: topicCompleted}
	completed.response.Result = reply
	t.pipeline.complete(completed)
}

func (t *topicOperation) startCollecting() {
	if t.command.kind == topicSubscribe && !t.isCollecting {
		t.isCollecting = true
		t.command.collect()
	}
}

// topicQueue holds a pipeline's topic commands until they are applied.
type topicQueue struct {
	waiting []*topicOperation
	// runningCount commands have started. They are all queries, or all changes of subscriptions.
	runningCount     int
	isRunningQueries bool
}

// enqueueTopicCommand adds a copy of precedingReplies and command, and starts that if it can.
func (p *pipeline) enqueueTopicCommand(precedingReplies []byte, command topicCommand) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waitForCapacity()
	added := &topicOperation{command: command, pipeline: p, operation: &operation{precedingReplies: bytes.Clone(precedingReplies), onWritten: command.onWritten}}
	p.addOperation(added.operation)
	p.charge(added.operation, command.byteCount)
	p.topics.waiting = append(p.topics.waiting, added)
	p.startTopicCommands()
	if command.kind != topicSubscribe {
		return
	}
	for _, shard := range command.shards {
		queue := p.ensureQueue(shard)
		if count := len(queue.subscriptions); count == 0 || queue.subscriptions[count-1] != added {
			queue.subscriptions = append(queue.subscriptions, added)
		}
	}
	if len(p.topics.waiting) > 0 {
		command.reserve(added)
	}
}

func (p *pipeline) startTopicCommands() {
	for topics := &p.topics; len(topics.waiting) > 0 && p.canStart(topics.waiting[0]); {
		next := topics.waiting[0]
		topics.waiting = dropFirst(topics.waiting, 1)
		topics.runningCount, topics.isRunningQueries = topics.runningCount+1, next.command.kind == topicQuery
		next.startCollecting()
		next.command.start(next)
	}
}

func (p *pipeline) canStart(next *topicOperation) bool {
	isQuery, sequence := next.command.kind == topicQuery, next.operation.sequence
	if p.topics.runningCount > 0 && p.topics.isRunningQueries != isQuery {
		return false
	}
	for ; next.readyShardCount < len(next.command.shards); next.readyShardCount++ {
		queue := p.queues[next.command.shards[next.readyShardCount]]
		if queue != nil && (queue.hasRequestBefore(sequence) || isQuery && !queue.passSubscriptions(sequence)) {
			return false
		}
	}
	return true
}

func (p *pipeline) applyTopicEvent(topic *topicOperation, event topicEvent, reply []byte) {
	if event != topicRegistered && !topic.isApplied {
		topic.isApplied = true
		p.topics.runningCount--
	}
	if event == topicCompleted {
		topic.operation.isDone, topic.operation.reply = true, reply
	}
	if event != topicApplied && topic.command.kind == topicSubscribe {
		topic.isRegistered = true
		for _, shard := range topic.command.shards {
			if queue := p.queues[shard]; queue != nil {
				p.markChanged(queue)
			}
		}
	}
}
