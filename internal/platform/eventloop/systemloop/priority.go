package systemloop

import (
	"time"

	"sunkv/internal/platform/mono"
)

// maxPriorityDelay is how long an iteration runs before priority events overtake its remaining callbacks. An iteration
// of an overloaded node can last most of a second, and heartbeats that waited for it would let the node's leases expire.
const maxPriorityDelay = 20 * time.Millisecond

// priorityQueue holds the callbacks of Dispatch, QueueLog and QueueApply. With the priority timers, they are the
// priority events.
type priorityQueue struct {
	// posted is guarded by Loop.mutex, and the other fields by Loop.ownership.
	posted, spare []func()
	// run is Loop.runPriorityPosted, bound once.
	run       func()
	flush     func()
	checkedAt mono.Time
	isRunning bool
}

// postPriority is Post for a priority event.
func (l *Loop) postPriority(callback func()) {
	l.mutex.Lock()
	if !l.isStopped.Load() {
		l.priority.posted = append(l.priority.posted, callback)
	}
	l.mutex.Unlock()
	l.Post(l.priority.run)
}

func (l *Loop) runPriorityPosted() {
	q := &l.priority
	l.mutex.Lock()
	batch := q.posted
	q.posted = q.spare
	l.mutex.Unlock()
	wasRunning := q.isRunning
	q.isRunning = true
	l.runCallbacks(batch)
	q.spare, q.isRunning = batch[:0], wasRunning
}

// SetPriorityFlush sets a function that sends the output of RunPriorityEvents, because deferred callbacks still wait
// for the end of the iteration. Call it before Run, or on the loop.
func (l *Loop) SetPriorityFlush(flush func()) { l.priority.flush = flush }

// RunPriorityEvents runs the pending priority events, at most once per maxPriorityDelay. The loop calls it after each
// callback. A callback that consists of several events may call it between them.
func (l *Loop) RunPriorityEvents() {
	q, now := &l.priority, l.Now()
	delay := now.Sub(q.checkedAt)
	if q.isRunning || delay < maxPriorityDelay {
		return
	}
	if delay > stallThreshold && len(l.priorityTimers) > 0 && l.priorityTimers[0].deadline <= now {
		time.Sleep(stallGrace) // The process may have been stopped.
	}
	q.isRunning = true
	l.runPriorityPosted()
	l.runTimers(&l.priorityTimers, now)
	if q.flush != nil && !l.isStopped.Load() {
		q.flush()
	}
	q.checkedAt, q.isRunning = l.Now(), false
}
