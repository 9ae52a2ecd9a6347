package subscription

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"sunkv/internal/platform/memorybudget"
	"sunkv/internal/platform/yield"
	"sunkv/internal/pubsub"
	"sunkv/internal/redis/backend"
	"sunkv/internal/redis/budget"
	"sunkv/internal/redis/resp"
)

const (
	// Linux can queue a woken thread behind its waker, where a partition would wait for all writes of another. A long
	// batch therefore yields at its start, but only maxYieldCount times, since each can cost a time slice on a busy machine.
	writesPerYield, maxYieldCount = 16, 4
)

// subscriber is the part of a connection that receives messages. The mutex of its partition guards its fields.
type subscriber struct {
	output       backend.Output
	connectionID int64
	// unsent holds messages in order. A message stays there until its subscription has been confirmed.
	unsent      []unsentMessage
	unsentBytes int
	// confirmedNumber is the number of the last subscribe command whose reply was written.
	confirmedNumber uint64
	isDirty         bool
	// hasLargeBacklog is set while Hub.backlogs may hold this subscriber.
	hasLargeBacklog bool
	// isDisconnected can be set by any partition.
	isDisconnected atomic.Bool
}

// subscriptionStart holds the number of the command that made a subscription, and pubsub.Service.ReadUpdateSequence at that time.
type subscriptionStart struct {
	protocol       resp.Protocol
	commandNumber  uint64
	updateSequence uint64
}

type unsentMessage struct {
	// data is shared between subscribers.
	data []byte
	// topic and commandNumber identify the subscription.
	topic         pubsub.Topic
	commandNumber uint64
	// publisherKey is equal for all messages of one publisher.
	publisherKey uint64
}

// partition delivers messages to a share of the connections. A write per subscriber is most of the cost, so each
// processor gets a partition. Its goroutine exists only while there are messages.
type partition struct {
	hub *Hub

	// mutex is held while messages are written, so none follows the reply to an unsubscribe command.
	mutex sync.Mutex
	// subscriptions has several elements per subscriber if it subscribes again before a subscription has ended. The first is in effect.
	subscriptions map[pubsub.Topic]map[*subscriber][]subscriptionStart
	dirty         []*subscriber
	writeBuffer   []byte

	// queueMutex is separate from mutex because the event loop takes it.
	queueMutex sync.Mutex
	// shardCounts holds the number of keys of subscriptions in each shard.
	shardCounts map[string]int
	queue       []*pubsub.Message
	queueBytes  int
	isRunning   bool
}

func (p *partition) queueMessage(message *pubsub.Message) {
	p.queueMutex.Lock()
	defer p.queueMutex.Unlock()
	if p.shardCounts[message.Shard] == 0 {
		return
	}
	if p.queueBytes >= memorybudget.IncomingMessages.Bytes() { // The partitions share the memory of a message.
		p.hub.droppedMessageCount.Add(1)
		return
	}
	p.queue, p.queueBytes = append(p.queue, message), p.queueBytes+len(message.Payload)+budget.ItemOverheadBytes
	if !p.isRunning {
		p.isRunning = true
		go p.deliverQueue()
	}
}

func (p *partition) takeQueue() (messages []*pubsub.Message) {
	p.queueMutex.Lock()
	defer p.queueMutex.Unlock()
	messages, p.queue, p.queueBytes = p.queue, nil, 0
	return messages
}

func (p *partition) deliverQueue() {
	for isRunning := true; isRunning; {
		p.deliverBatch()
		p.queueMutex.Lock()
		p.isRunning = len(p.queue) > 0
		isRunning = p.isRunning
		p.queueMutex.Unlock()
	}
}

// deliverBatch empties the queue, and writes its small messages to each subscriber with one system call.
func (p *partition) deliverBatch() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	messages := p.takeQueue()
	for _, message := range messages {
		p.addMessage(pubsub.Topic{Shard: message.Shard, Kind: message.Kind, Name: string(message.Channel)}, message)
		for _, pattern := range message.Patterns {
			p.addMessage(pubsub.Topic{Shard: message.Shard, Kind: pubsub.Kind_KIND_PATTERN, Name: string(pattern)}, message)
		}
	}
	for index, target := range p.dirty {
		if index%writesPerYield == 0 && len(p.dirty) >= writesPerYield && index < maxYieldCount*writesPerYield {
			yield.ReleaseCPU()
		}
		target.isDirty = false
		p.writeUnsent(target)
	}
	clear(p.dirty)
	p.dirty = p.dirty[:0]
}

func (p *partition) addMessage(topic pubsub.Topic, message *pubsub.Message) {
	var encoded [resp.RESP3 + 1][]byte
	for target, starts := range p.subscriptions[topic] {
		start := starts[0]
		isEarlierOwnMessage := message.ConnectionId == target.connectionID && message.CommandNumber < start.commandNumber
		if isEarlierOwnMessage || !message.FollowsSubscription(start.updateSequence) {
			continue
		}
		if encoded[start.protocol] == nil {
			encoded[start.protocol] = encodeMessage(start.protocol, topic, message)
		}
		data := encoded[start.protocol]
		target.unsent = append(target.unsent, unsentMessage{data: data, topic: topic, commandNumber: start.commandNumber, publisherKey: message.PublisherKey()})
		target.unsentBytes += len(data)
		if target.unsentBytes >= budget.FlushBytes {
			p.writeUnsent(target)
		} else if !target.isDirty {
			target.isDirty, p.dirty = true, append(p.dirty, target)
		}
	}
}

func encodeMessage(protocol resp.Protocol, topic pubsub.Topic, message *pubsub.Message) []byte {
	data := make([]byte, 0, 64+2*len(topic.Name)+len(message.Payload))
	if name := topicKinds[topic.Kind].prefix + "message"; topic.Kind == pubsub.Kind_KIND_PATTERN {
		data = resp.AppendBulk(protocol.AppendPush(data, 4, name), topic.Name)
	} else {
		data = protocol.AppendPush(data, 3, name)
	}
	return resp.AppendBulk(resp.AppendBulk(data, message.Channel), message.Payload)
}

// writeUnsent writes the messages up to the first one of an unconfirmed subscription, and disconnects a slow subscriber.
func (p *partition) writeUnsent(target *subscriber) {
	count := 0
	for ; count < len(target.unsent) && (target.unsent[count].commandNumber <= target.confirmedNumber || target.isDisconnected.Load()); count++ {
		p.writeBuffer = append(p.writeBuffer, target.unsent[count].data...)
	}
	target.unsent, target.unsentBytes = slices.Delete(target.unsent, 0, count), target.unsentBytes-len(p.writeBuffer)
	p.hub.limitBacklog(target)
	if count > 0 && !target.isDisconnected.Load() && !p.writeMessages(target) {
		p.hub.disconnectSubscriber(target)
	}
	p.writeBuffer = budget.RecycleBuffer(p.writeBuffer)
}

// writeMessages reports whether the memory budget admitted writeBuffer, if need be in place of the largest backlogs.
func (p *partition) writeMessages(target *subscriber) bool {
	reservedBytes, isAdmitted := p.hub.Memory.ReserveReply(len(p.writeBuffer), budget.MessagePolicy)
	if isAdmitted = isAdmitted || p.hub.displaceBacklogs(len(p.writeBuffer)); isAdmitted {
		// The connection's goroutine notices a broken connection by itself.
		_, _ = target.output.Write(p.writeBuffer)
		p.hub.recordWrite(target)
	}
	p.hub.Memory.Add(-reservedBytes)
	return isAdmitted
}

func (p *partition) addSubscriptions(target *subscriber, topics []pubsub.Topic, start subscriptionStart) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, topic := range topics {
		if p.subscriptions[topic] == nil {
			p.subscriptions[topic] = make(map[*subscriber][]subscriptionStart)
			p.changeShardCount(topic.Shard, 1)
		}
		starts := p.subscriptions[topic][target]
		index, _ := slices.BinarySearchFunc(starts, start, func(a, b subscriptionStart) int { return cmp.Compare(a.commandNumber, b.commandNumber) })
		p.subscriptions[topic][target] = slices.Insert(starts, index, start)
	}
}

func (p *partition) confirmSubscriptions(target *subscriber, commandNumber uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.confirmedNumber = commandNumber
	p.writeUnsent(target)
}

// removeSubscriptions runs an unsubscribe command that follows the commands up to lastCommandNumber.
func (p *partition) removeSubscriptions(target *subscriber, topics []pubsub.Topic, lastCommandNumber uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, topic := range topics {
		if starts := p.subscriptions[topic][target]; len(starts) > 1 {
			p.subscriptions[topic][target] = starts[1:]
		} else {
			delete(p.subscriptions[topic], target)
		}
		if len(p.subscriptions[topic]) == 0 {
			delete(p.subscriptions, topic)
			p.changeShardCount(topic.Shard, -1)
		}
	}
	if len(target.unsent) > 0 {
		p.releaseEarlierMessages(target, lastCommandNumber)
	}
}

// releaseEarlierMessages moves the messages of the subscriptions up to lastCommandNumber ahead of those of later ones, so that
// they precede the reply to an unsubscribe command. A message cannot pass one of its own publisher. If its subscription has
// ended, it is then discarded, since that publisher has already reached a subscription that follows the end.
func (p *partition) releaseEarlierMessages(target *subscriber, lastCommandNumber uint64) {
	var released, held []unsentMessage
	hasHeldMessage := make(map[uint64]bool)
	for _, message := range target.unsent {
		if message.commandNumber <= lastCommandNumber && !hasHeldMessage[message.publisherKey] {
			released = append(released, message)
		} else if starts := p.subscriptions[message.topic][target]; len(starts) > 0 && starts[0].commandNumber <= message.commandNumber {
			held, hasHeldMessage[message.publisherKey] = append(held, message), true
		}
	}
	target.unsent = slices.Concat(released, held)
	p.writeUnsent(target)
}

func (p *partition) changeShardCount(shard string, difference int) {
	p.queueMutex.Lock()
	defer p.queueMutex.Unlock()
	p.shardCounts[shard] += difference
	if p.shardCounts[shard] == 0 {
		delete(p.shardCounts, shard)
	}
}
