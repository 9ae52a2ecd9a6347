package server

import (
	"slices"
	"sort"
	"time"

	"sunkv/internal/platform/mono"
)

// A topic command that waits only for its own shard starts when the earlier requests are answered, which is no later than the
// answer to the shard's next request. If anything else delays it, that request is held in its queue.
//
// Shards whose writes and messages alternate would then hold each other in turn. A request therefore passes if the measured
// latencies predict that the other shards finish as soon as its own. The held requests before it must then finish on time
// too, so each starts early by its shard's latency.
const (
	// latencyTolerance is the difference up to which the writes of two shards count as completing together.
	latencyTolerance = 50 * time.Millisecond
	// maxLatencyCount limits pipeline.writeLatencies.
	maxLatencyCount = 256
)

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

func (p *pipeline) findWriteLatency(shard string, now mono.Time) (latency time.Duration, isKnown bool) {
	sample, isMeasured := p.writeLatencies[shard]
	return sample.endTime.Sub(sample.startTime), isMeasured && now.Sub(sample.endTime) < p.server.config.Deadline
}

func (o *operation) followsDelayedCommand() bool {
	return o.delayedCommand != nil && !o.delayedCommand.isStarted
}

// updateHold reports whether the first waiting request of queue must still wait for its delayedCommand.
func (p *pipeline) updateHold(queue *shardQueue, now mono.Time) bool {
	next := queue.waiting[0]
	if !next.followsDelayedCommand() || p.mayPassDelayedCommand(queue, now) {
		return false
	}
	if !queue.isHeld {
		queue.isHeld = true
		p.heldQueues = append(p.heldQueues, queue)
	}
	p.scheduleAdvance(next.request.Deadline)
	return true
}

func (p *pipeline) mayPassDelayedCommand(queue *shardQueue, now mono.Time) bool {
	next := queue.waiting[0]
	delayed := next.delayedCommand
	ownDelay, isKnown := p.estimateDelay(queue, delayed, now)
	isPredicted := next.sequence < p.predictedSequence
	if isPredicted {
		ownDelay, isKnown = p.findWriteLatency(queue.shard, now)
	}
	if !isKnown || ownDelay <= 0 || delayed.followsRelease() {
		return false
	}
	var otherDelay time.Duration
	for _, other := range p.queues {
		delay, isKnown := p.estimateDelay(other, delayed, now)
		if !isKnown {
			return false
		}
		otherDelay = max(otherDelay, delay)
	}
	if otherDelay > ownDelay+latencyTolerance {
		if isPredicted {
			p.scheduleAdvance(now.Add(otherDelay - ownDelay))
		}
		return false
	}
	p.predictedSequence = max(p.predictedSequence, delayed.operation.sequence)
	return true
}

// isHeldTooLong reports whether a request behind a delayed topic command would time out, and a write end with an unknown outcome.
func (p *pipeline) isHeldTooLong(checked *operation, now mono.Time) bool {
	if checked.delayedCommand == nil {
		return false
	}
	latency, isKnown := p.findWriteLatency(checked.request.Shard, now)
	// A longer latency is that of a fault.
	return p.isAtDeadline(checked) || isKnown && checked.request.Write && checked.request.Deadline.Sub(now) < min(latency+latencyTolerance, p.server.config.Deadline/3)
}

// mayMergeHeldReads reports whether all waiting reads of queue may share a request, because the other shards are expected to
// delay none of the topic commands between them beyond its answer.
func (p *pipeline) mayMergeHeldReads(queue *shardQueue, now mono.Time) bool {
	last := queue.waiting[len(queue.waiting)-1]
	if !last.followsDelayedCommand() || queue.readLatency == 0 || last.delayedCommand.followsRelease() {
		return false
	}
	for _, other := range p.queues {
		delay, isKnown := p.estimateDelay(other, last.delayedCommand, now)
		if !isKnown && other.waitingWriteCount+other.writesInFlight+len(other.subscriptions) == 0 {
			delay, isKnown = other.readLatency, other.readLatency > 0
			if remaining := other.readLatency - now.Sub(other.readTime); other.isReadInFlight {
				delay, isKnown = max(remaining, 0), isKnown && remaining >= -latencyTolerance
				if len(other.waiting) > 0 {
					delay += other.readLatency
				}
			}
		}
		if other != queue && (!isKnown || delay > queue.readLatency+latencyTolerance) {
			return false
		}
	}
	return true
}

func (t *topicCommand) followsRelease() bool {
	return t.lastWithReleases != nil && !t.lastWithReleases.isStarted
}

// estimateDelay returns the time until the operations of queue that precede delayed are done. A held request counts as
// starting now, since it finishes with the requests that it waits for unless it takes longer.
func (p *pipeline) estimateDelay(queue *shardQueue, delayed *topicCommand, now mono.Time) (delay time.Duration, isKnown bool) {
	queue.unfinished = dropDone(queue.unfinished)
	count := sort.Search(len(queue.unfinished), func(index int) bool { return queue.unfinished[index].sequence > delayed.operation.sequence })
	if count == 0 {
		return 0, true
	}
	latency, isKnown := p.findWriteLatency(queue.shard, now)
	for _, checked := range [...]*operation{queue.unfinished[0], queue.unfinished[count-1]} {
		if delay = latency; checked.submitTime != 0 {
			delay -= now.Sub(checked.submitTime)
		}
		isKnown = isKnown && delay >= -latencyTolerance && (checked.submitTime != 0 || checked.delayedCommand != nil && !queue.isReadInFlight)
	}
	return delay, isKnown && !queue.followsSubscription(delayed.operation)
}

// markHeldQueues makes advance check the held requests again.
func (p *pipeline) markHeldQueues() {
	for _, queue := range p.heldQueues {
		queue.isHeld = false
		if len(queue.waiting) > 0 {
			p.markChanged(queue)
		}
	}
	p.heldQueues = slices.Delete(p.heldQueues, 0, len(p.heldQueues))
}

// scheduleAdvance makes advance run no later than wakeTime. Each run must repeat the calls that it still needs.
func (p *pipeline) scheduleAdvance(wakeTime mono.Time) {
	if p.wakeTime != 0 && p.wakeTime <= wakeTime {
		return
	}
	p.wakeTime = wakeTime
	if delay := wakeTime.Sub(p.server.config.Clock.Now()); p.wakeTimer != nil {
		p.wakeTimer.Reset(delay)
	} else {
		p.wakeTimer = time.AfterFunc(delay, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			if p.wakeTime = 0; len(p.pending) > 0 {
				p.advance()
			}
		})
	}
}
