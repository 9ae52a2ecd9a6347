package server

import (
	"hash/maphash"
	"math"

	"sunkv/internal/pubsub"
)

// From maxUsedTopicCount on, subscriptionState.usedTopics stands for all topics.
const maxUsedTopicCount = 512

// topicCommand is a PUBLISH or a query of subscribers. It starts once the earlier requests and subscriptions in the shards
// of its topics are done, and the earlier topic commands have started. Its connection continues meanwhile.
type topicCommand struct {
	operation *operation
	// topics omits those whose shards are known to be ready.
	topics []pubsub.Topic
	start  func(complete func(reply []byte))
	// releases holds the earlier unsubscriptions that can change its result.
	releases []*operation
}

// queueTopicCommand adds the current command as a topicCommand, and counts byteCount as pending. start must not block.
func (c *connection) queueTopicCommand(topics []pubsub.Topic, byteCount int, isCount bool, start func(complete func(reply []byte))) {
	p := c.pipeline
	c.deferReply(byteCount, func(added *operation) {
		c.subscriptions.noteUsedTopics(topics, added.sequence)
		p.addTopicCommand(&topicCommand{operation: added, topics: topics, start: start, releases: p.listReleases(topics)})
		added.allowsLaterWrites = isCount && len(p.queues) == 1 && len(p.pendingReleases) == 0
	})
}

func (p *pipeline) addTopicCommand(added *topicCommand) {
	for _, topic := range added.topics {
		queue := p.ensureQueue(topic.Shard)
		if count := len(queue.topicCommands); count == 0 || queue.topicCommands[count-1] != added.operation {
			queue.topicCommands = append(queue.topicCommands, added.operation)
			added.operation.subscribedQueues = append(added.operation.subscribedQueues, queue)
		}
	}
	p.waitingTopicCommands = append(p.waitingTopicCommands, added)
	p.unfinishedTopicCommands = append(p.unfinishedTopicCommands, added.operation)
	p.startTopicCommands()
}

func (p *pipeline) startTopicCommands() {
	p.dropDoneReleases()
	for len(p.waitingTopicCommands) > 0 && p.canStart(p.waitingTopicCommands[0]) {
		next := p.waitingTopicCommands[0]
		p.waitingTopicCommands[0], p.waitingTopicCommands = nil, p.waitingTopicCommands[1:]
		next.start(func(reply []byte) { p.completeReply(next.operation, reply) })
	}
	if len(p.unfinishedTopicCommands) > 0 && p.unfinishedTopicCommands[0].isDone {
		p.unfinishedTopicCommands = dropDone(p.unfinishedTopicCommands)
		p.progress.Broadcast()
	}
}

func (p *pipeline) canStart(next *topicCommand) bool {
	for ; len(next.topics) > 0; next.topics = next.topics[1:] {
		if queue := p.queues[next.topics[0].Shard]; queue != nil && len(queue.unfinished) > 0 && queue.unfinished[0].sequence < next.operation.sequence {
			return false
		}
	}
	next.releases = dropDone(next.releases)
	return len(next.releases) == 0
}

// addRelease makes the later topic commands that can count topics wait until release is done.
func (p *pipeline) addRelease(release *operation, topics []pubsub.Topic) {
	if p.releases == nil {
		p.releases = make(map[uint64]*operation)
	}
	added := pendingRelease{operation: release}
	for _, topic := range topics {
		hash := hashTopic(topic)
		p.releases[hash], added.hashes = release, append(added.hashes, hash)
	}
	p.pendingReleases = append(p.pendingReleases, added)
}

// pendingRelease is an unsubscription with its keys in pipeline.releases.
type pendingRelease struct {
	operation *operation
	hashes    []uint64
}

func (p *pipeline) dropDoneReleases() {
	for ; len(p.pendingReleases) > 0 && p.pendingReleases[0].operation.isDone; p.pendingReleases = p.pendingReleases[1:] {
		for _, hash := range p.pendingReleases[0].hashes {
			if p.releases[hash] == p.pendingReleases[0].operation {
				delete(p.releases, hash)
			}
		}
	}
	if len(p.pendingReleases) == 0 {
		p.releases, p.pendingReleases = nil, nil
	}
}

func (p *pipeline) listReleases(topics []pubsub.Topic) (releases []*operation) {
	for index := 0; index < len(topics) && len(p.releases) > 0; index++ {
		for _, counted := range []pubsub.Topic{topics[index], {Shard: topics[index].Shard, Kind: pubsub.Kind_KIND_PATTERN}} {
			if release := p.releases[hashTopic(counted)]; release != nil {
				releases = append(releases, release)
			}
		}
	}
	return releases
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

// hashTopic returns one hash for all patterns of a shard.
func hashTopic(topic pubsub.Topic) uint64 {
	if topic.Kind == pubsub.Kind_KIND_PATTERN {
		topic.Name = ""
	}
	return maphash.Comparable(nameSeed, topic)
}

func (s *subscriptionState) noteUsedTopics(topics []pubsub.Topic, sequence uint64) {
	if s.usedTopics == nil {
		s.usedTopics = make(map[uint64]uint64)
	}
	for index := 0; index < len(topics) && len(s.usedTopics) < maxUsedTopicCount; index++ {
		s.usedTopics[hashTopic(topics[index])] = sequence
		s.usedTopics[hashTopic(pubsub.Topic{Shard: topics[index].Shard, Kind: pubsub.Kind_KIND_PATTERN})] = sequence
	}
}

// findLastUse returns the sequence of the last topic command that a change of the subscriptions to topics can affect.
// That is 0 if there is none, and math.MaxUint64 if it is not known.
func (s *subscriptionState) findLastUse(topics []pubsub.Topic) (sequence uint64) {
	if s.followsListing || len(s.usedTopics) >= maxUsedTopicCount {
		return math.MaxUint64
	}
	for _, topic := range topics {
		sequence = max(sequence, s.usedTopics[hashTopic(topic)])
	}
	return sequence
}

// waitForTopicCommands precedes a subscription to topics, and returns once that can affect no earlier topic command.
func (c *connection) waitForTopicCommands(topics []pubsub.Topic) {
	sequence := c.subscriptions.findLastUse(topics)
	if sequence == 0 {
		return
	}
	if sequence == math.MaxUint64 {
		c.subscriptions.usedTopics, c.subscriptions.followsListing = nil, false
	}
	c.flush()
	startTime := c.server.config.Clock.Now()
	c.waitForDelivery(sequence)
	c.backlog.delayedAt = c.server.config.Clock.Now()
	c.backlog.subscriptionDelay += c.backlog.delayedAt.Sub(startTime)
	c.renewDeadline()
}

// admitTopicCommand refuses the rest of a backlog's topic commands, each of which could delay a subscription by a round trip.
// The limit is half the deadline, because input can wait as long in the socket behind the previous backlog.
func (c *connection) admitTopicCommand() error {
	if c.backlog.subscriptionDelay >= c.server.config.Deadline/2 {
		return c.server.newFailure(codeUnavailable, errSubscriptionBacklog)
	}
	return nil
}

// deferRelease runs release on another goroutine once the topic commands before sequence are done. A later subscription to
// topics waits for that. The caller holds the pipeline's mutex.
func (c *connection) deferRelease(topics []pubsub.Topic, sequence uint64, release func()) {
	p, barrier := c.pipeline, &operation{sequence: sequence}
	p.unfinishedTopicCommands = append(p.unfinishedTopicCommands, barrier)
	c.subscriptions.noteUsedTopics(topics, sequence)
	c.subscriptions.deferredSequence = sequence
	go func() {
		c.waitForDelivery(sequence - 1)
		release()
		p.completeReply(barrier, nil)
	}()
}

// waitForDelivery returns once the topic commands up to sequence are done, and the connection's partition has handled their
// messages. It is safe for concurrent use.
func (c *connection) waitForDelivery(sequence uint64) {
	p := c.pipeline
	p.mutex.Lock()
	for len(p.unfinishedTopicCommands) > 0 && p.unfinishedTopicCommands[0].sequence <= sequence {
		p.progress.Wait()
	}
	p.mutex.Unlock()
	// The event loop runs this callback after the messages that the node has sent to itself.
	delivered := make(chan struct{})
	c.server.config.PubSub.Subscribe(nil, nil, func() { close(delivered) })
	select {
	case <-delivered:
	case <-c.server.draining:
	}
	c.findPartition().deliverBatch()
}
