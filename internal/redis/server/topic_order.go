package server

import "sunkv/internal/pubsub"

// topicCommand is a PUBLISH or a query of subscribers. It starts once the earlier requests and subscriptions in the shards
// of its topics are done, and the earlier topic commands have started. Its connection continues meanwhile.
type topicCommand struct {
	operation *operation
	// topics omits those whose shards are known to be ready.
	topics []pubsub.Topic
	start  func(complete func(reply []byte))
	// shard is that of the first topic.
	shard string
}

// queueTopicCommand adds the current command as a topicCommand, and counts byteCount as pending. start must not block.
func (c *connection) queueTopicCommand(topics []pubsub.Topic, byteCount int, start func(complete func(reply []byte))) {
	p := c.pipeline
	c.subscriptions.followsTopicCommand = true
	c.deferReply(byteCount, func(added *operation) {
		p.addTopicCommand(&topicCommand{operation: added, topics: topics, start: start, shard: topics[0].Shard})
	})
}

func (p *pipeline) addTopicCommand(added *topicCommand) {
	if count := len(p.waitingTopicCommands); count > 0 && p.waitingTopicCommands[count-1].shard != added.shard {
		if p.delayedTopicCommands == nil {
			p.delayedTopicCommands = make(map[string]*topicCommand)
		}
		p.delayedTopicCommands[added.shard] = added
	}
	p.waitingTopicCommands = append(p.waitingTopicCommands, added)
	p.unfinishedTopicCommands = append(p.unfinishedTopicCommands, added.operation)
	p.startTopicCommands()
}

// waitForDelayedTopicCommand precedes a request. A topic command that waits only for its own shard needs no such wait: it
// starts when the earlier requests are answered, which is no later than the answer to this one.
func (c *connection) waitForDelayedTopicCommand(shard string) {
	p := c.pipeline
	if !c.subscriptions.followsTopicCommand || p.isIdle() {
		return
	}
	p.mutex.Lock()
	isDelayed := p.delayedTopicCommands[shard] != nil
	p.waitWhile(func() bool { return p.delayedTopicCommands[shard] != nil })
	p.mutex.Unlock()
	if isDelayed {
		c.renewDeadline()
	}
}

func (p *pipeline) startTopicCommands() {
	for len(p.waitingTopicCommands) > 0 && p.canStart(p.waitingTopicCommands[0]) {
		next := p.waitingTopicCommands[0]
		p.waitingTopicCommands[0], p.waitingTopicCommands = nil, p.waitingTopicCommands[1:]
		next.start(func(reply []byte) { p.completeReply(next.operation, reply) })
		if p.delayedTopicCommands[next.shard] == next {
			delete(p.delayedTopicCommands, next.shard)
			p.progress.Broadcast()
		}
	}
	if len(p.unfinishedTopicCommands) > 0 && p.unfinishedTopicCommands[0].isDone {
		p.unfinishedTopicCommands = dropDone(p.unfinishedTopicCommands)
		p.progress.Broadcast()
	}
}

func (p *pipeline) canStart(next *topicCommand) bool {
	for ; len(next.topics) > 0; next.topics = next.topics[1:] {
		if queue := p.queues[next.topics[0].Shard]; queue != nil && queue.unfinished[0].sequence < next.operation.sequence {
			return false
		}
	}
	return true
}

// addSubscription makes the later commands in the shards of topics wait until subscription is done.
func (p *pipeline) addSubscription(subscription *operation, topics []pubsub.Topic) {
	for _, topic := range topics {
		queue := p.ensureQueue(topic.Shard)
		if count := len(queue.subscriptions); count == 0 || queue.subscriptions[count-1] != subscription {
			queue.subscriptions, queue.unfinished = append(queue.subscriptions, subscription), append(queue.unfinished, subscription)
			subscription.subscribedQueues = append(subscription.subscribedQueues, queue)
		}
	}
}

// waitForTopicCommands precedes a change of the connection's subscriptions. It returns once the earlier topic commands
// are done, and the connection's partition has handled their messages.
func (c *connection) waitForTopicCommands() {
	if !c.subscriptions.followsTopicCommand {
		return
	}
	c.subscriptions.followsTopicCommand = false
	c.flush()
	p := c.pipeline
	p.mutex.Lock()
	p.waitWhile(func() bool { return len(p.unfinishedTopicCommands) > 0 })
	p.mutex.Unlock()
	// The event loop runs this callback after the messages that the node has sent to itself.
	delivered := make(chan struct{})
	c.server.config.PubSub.Subscribe(nil, nil, func() { close(delivered) })
	select {
	case <-delivered:
	case <-c.server.draining:
	}
	c.findPartition().deliverBatch()
	c.renewDeadline()
}
