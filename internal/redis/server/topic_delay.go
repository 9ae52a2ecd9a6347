package server

import (
	"slices"
	"time"

	"sunkv/internal/platform/mono"
)

// A submitted request can take effect at any time, so it is held in its queue until the earlier topic commands of its shard are
// done. Those wait for the requests before them, so requests and messages that alternate take a round trip per pair.

// holdPeriod lasts while a pipeline has an unanswered request that was held. It extends the deadlines of a burst of such
// requests. Under a lasting overload, each keeps its own.
type holdPeriod struct {
	// deadline restarts with each successful response, up to maxDeadline.
	deadline, maxDeadline mono.Time
	// lastSequence is that of the last held request. An inputOverflow refuses the waiting ones up to lastRefusedSequence.
	lastSequence, lastRefusedSequence uint64
}

// inputOverflow lasts from when a full pipeline stops its connection until the socket is empty. The input in the socket has no
// deadline yet, so each refill with held requests would add one. Once a held request times out, the others are refused.
type inputOverflow struct {
	// Only the connection's goroutine writes isActive, so it can read it without the mutex.
	isActive bool
	// refusalEnd limits the refusal, because the socket of a busy connection may never be empty.
	refusalEnd mono.Time
	// The requests of refusedShards count as held until refusalEnd. One whose message is already sent would add a round trip.
	refusedShards map[string]bool
}

func (p *pipeline) isRefusingOverflow() bool {
	return p.overflow.refusalEnd != 0 && p.server.config.Clock.Now() < p.overflow.refusalEnd
}

// refuseOverflow follows the timeout of a request that was not submitted.
func (p *pipeline) refuseOverflow(expired *operation, now mono.Time) {
	if !p.overflow.isActive || !expired.wasHeld {
		return
	}
	if !p.isRefusingOverflow() {
		if expired.sequence <= p.hold.lastRefusedSequence {
			return // A refusal does not extend itself.
		}
		p.hold.lastRefusedSequence = p.lastSequence
		p.overflow.refusalEnd, p.overflow.refusedShards = now.Add(p.server.config.Deadline), make(map[string]bool)
	}
	p.overflow.refusedShards[expired.request.Shard] = true
}

// updateOverflow precedes a read of the socket.
func (c *connection) updateOverflow() {
	if p := c.pipeline; p.overflow.isActive && !c.socket.HasInput() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.overflow = inputOverflow{}
	}
}

// addHeldRequest follows the addOperation of a request behind an unfinished topic command of its shard.
func (p *pipeline) addHeldRequest(added *operation) {
	if p.pending[0].sequence > p.hold.lastSequence {
		now, timeout := p.server.config.Clock.Now(), p.server.config.Deadline
		p.hold = holdPeriod{deadline: min(added.request.Deadline, now.Add(timeout)), maxDeadline: now.Add(timeout * 5 / 2)}
	}
	added.wasHeld, p.hold.lastSequence = true, added.sequence
	if p.isRefusingOverflow() {
		p.hold.lastRefusedSequence = added.sequence
	}
}

// renewHoldDeadline restarts holdPeriod.deadline unless it has passed, as after a pause of the node.
func (p *pipeline) renewHoldDeadline() {
	if p.hold.deadline < p.hold.maxDeadline && !p.server.isAtDeadline(p.hold.deadline) {
		p.hold.deadline = min(p.server.config.Clock.Now().Add(p.server.config.Deadline), p.hold.maxDeadline)
	}
}

// updateHold reports whether the first waiting request of queue must still wait for a topic command.
func (p *pipeline) updateHold(queue *shardQueue) bool {
	next := queue.waiting[0]
	if !queue.followsTopicCommand(next) {
		return false
	}
	if !queue.isHeld {
		queue.isHeld = true
		p.heldQueues = append(p.heldQueues, queue)
	}
	p.scheduleAdvance(next.request.Deadline)
	return true
}

// isHeldTooLong reports whether a request behind a topic command would time out, and a write end with an unknown outcome.
// That includes a request that an inputOverflow refuses.
func (p *pipeline) isHeldTooLong(checked *operation, now mono.Time) bool {
	timeLeft, timeout := checked.request.Deadline.Sub(now), p.server.config.Deadline
	isRefused := checked.sequence <= p.hold.lastRefusedSequence && timeLeft <= timeout
	return checked.wasHeld && (isRefused || p.isAtDeadline(checked) || checked.request.Write && timeLeft < timeout/3)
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
