package server

import (
	"hash/maphash"
	"slices"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/pubsub"
)

const (
	// latencyTolerance is the difference up to which the writes of two shards count as completing together.
	latencyTolerance = 50 * time.Millisecond
	// maxLatencyCount limits pipeline.writeLatencies.
	maxLatencyCount = 256
	// From maxUsedTopicCount on, subscriptionState.usedTopics stands for all topics.
	maxUsedTopicCount = 512
)

// topicCommand is a PUBLISH or a query of subscribers. It starts once the earlier requests and subscriptions in the shards
// of its topics are done, and the earlier topic commands have started. Its connection continues meanwhile.
type topicCommand struct {
	operation *operation
	// topics omits those whose shards are known to be ready.
	topics []pubsub.Topic
	start  func(complete func(reply []byte))
	// shard is that of the first topic.
	shard string
	// releases holds the earlier unsubscriptions that can change its result.
	releases []*operation
}

// queueTopicCommand adds the current command as a topicCommand, and counts byteCount as pending. start must not block.
func (c *connection) queueTopicCommand(topics []pubsub.Topic, byteCount int, start func(complete func(reply []byte))) {
	p := c.pipeline
	c.subscriptions.noteUsedTopics(topics)
	c.deferReply(byteCount, func(added *operation) {
		p.addTopicCommand(&topicCommand{operation: added, topics: topics, start: start, shard: topics[0].Shard, releases: p.listReleases(topics)})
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
	if c.subscriptions.usedTopics == nil || p.isIdle() {
		return
	}
	p.mutex.Lock()
	isDelayed := p.delayedTopicCommands[shard] != nil
	p.waitWhile(func() bool { return p.isDelayedByOtherShard(p.delayedTopicCommands[shard]) })
	p.mutex.Unlock()
	if isDelayed {
		c.renewDeadline()
	}
}

// isDelayedByOtherShard reports whether delayed, which may be nil, can be expected to start later than its own shard allows.
func (p *pipeline) isDelayedByOtherShard(delayed *topicCommand) bool {
	if delayed == nil {
		return false
	}
	ownDelay, isKnown := p.estimateDelay(p.queues[delayed.shard], delayed)
	if !isKnown || ownDelay <= 0 {
		return true
	}
	for _, queue := range p.queues {
		if delay, isKnown := p.estimateDelay(queue, delayed); !isKnown || delay > ownDelay+latencyTolerance {
			return true
		}
	}
	return false
}

// estimateDelay returns the time until the operations of queue that precede delayed are done. queue may be nil.
func (p *pipeline) estimateDelay(queue *shardQueue, delayed *topicCommand) (delay time.Duration, isKnown bool) {
	if queue == nil {
		return 0, true
	}
	for _, last := range slices.Backward(queue.unfinished) {
		if last.sequence < delayed.operation.sequence {
			now, first := p.server.config.Clock.Now(), queue.unfinished[0]
			sample, isMeasured := p.writeLatencies[queue.shard]
			latency, isRecent := sample.endTime.Sub(sample.startTime), now.Sub(sample.endTime) < p.server.config.Deadline
			isOnTime := first.submitTime != 0 && last.submitTime != 0 && now.Sub(first.submitTime) <= latency+latencyTolerance
			return latency - now.Sub(last.submitTime), isMeasured && isRecent && isOnTime
		}
	}
	return 0, true
}

type latencySample struct{ startTime, endTime mono.Time }

func (p *pipeline) recordWriteLatency(write *operation, err error) {
	if err != nil || len(p.waitingTopicCommands) == 0 {
		delete(p.writeLatencies, write.request.Shard)
		return
	}
	if p.writeLatencies == nil || len(p.writeLatencies) >= maxLatencyCount {
		p.writeLatencies = make(map[string]latencySample)
	}
	p.writeLatencies[write.request.Shard] = latencySample{write.submitTime, p.server.config.Clock.Now()}
}

func (p *pipeline) startTopicCommands() {
	p.dropDoneReleases()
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

func (s *subscriptionState) noteUsedTopics(topics []pubsub.Topic) {
	if s.usedTopics == nil {
		s.usedTopics = make(map[uint64]struct{})
	}
	for index := 0; index < len(topics) && len(s.usedTopics) < maxUsedTopicCount; index++ {
		s.usedTopics[hashTopic(topics[index])] = struct{}{}
		s.usedTopics[hashTopic(pubsub.Topic{Shard: topics[index].Shard, Kind: pubsub.Kind_KIND_PATTERN})] = struct{}{}
	}
}

func (s *subscriptionState) mayHaveUsed(topic pubsub.Topic) bool {
	_, found := s.usedTopics[hashTopic(topic)]
	return found || len(s.usedTopics) >= maxUsedTopicCount
}

// waitForTopicCommands precedes a change of the connection's subscriptions to topics. If that can affect an earlier topic command,
// it returns once all of those are done, and the connection's partition has handled their messages.
func (c *connection) waitForTopicCommands(topics []pubsub.Topic) {
	if !c.subscriptions.followsListing && !slices.ContainsFunc(topics, c.subscriptions.mayHaveUsed) {
		return
	}
	c.subscriptions.usedTopics, c.subscriptions.followsListing = nil, false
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
