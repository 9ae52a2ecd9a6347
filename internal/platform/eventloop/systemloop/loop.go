// Package systemloop implements eventloop.Loop with goroutines and a real clock.
package systemloop

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/yield"
)

const (
	// maxTimersPerIteration lets messages interleave with a burst of expirations.
	maxTimersPerIteration = 256
	// maxDeferRounds lets a deferred callback's output be flushed in the same iteration, but keeps a callback that
	// always defers itself from starving other events.
	maxDeferRounds = 3
	// After the process was stopped for stallThreshold, timers wait for stallGrace. Otherwise a timeout would fire
	// before the network goroutines have posted a reply that arrived in time.
	stallThreshold = 100 * time.Millisecond
	stallGrace     = 10 * time.Millisecond
	// loopShare is the share of all processors that the loop keeps while it yields to connections.
	loopShare = 0.2
	// maxPausedTime bounds the pauses of one iteration, which delay heartbeats.
	maxPausedTime = 100 * time.Millisecond
)

// Loop runs iterations of posted callbacks, then due timers, then deferred callbacks.
type Loop struct {
	mono.Clock
	random  *rand.Rand
	queues  [eventloop.QueueCount]*workQueue
	workers sync.WaitGroup
	// writePool serves QueueLog and QueueApply.
	writePool workerPool

	wake      chan struct{}
	isStopped atomic.Bool
	// hasAlarmFired is not implied by alarmAt, because Go's timers and Clock can run at different rates.
	hasAlarmFired atomic.Bool
	busyNanos     atomic.Int64

	mutex     sync.Mutex
	posted    []func()
	isWaiting bool
	err       error

	priority priorityQueue

	// ownership guards the remaining fields, and whatever callbacks use. Run releases it only while it waits.
	ownership              sync.Mutex
	spare                  []func() // the buffer that replaces posted or deferred while their callbacks run
	deferred               []func()
	timers, priorityTimers timerHeap
	// alarm wakes the loop at alarmAt, which is no later than the first timer.
	alarm           *time.Timer
	alarmAt         mono.Time
	timersHeldUntil mono.Time
	pacer           yield.Pacer
	yieldsFrom      mono.Time
	pausedTime      time.Duration
	// isOnWriteWorker is set while a worker of writePool runs callbacks, and will soon look for its next job.
	isOnWriteWorker bool

	// group is nil on a node without partitions.
	group                                     *group
	isPartition, holdsNodeLock, keepsNodeLock bool
	forks                                     chan struct{}
}

var _ eventloop.Loop = (*Loop)(nil)

// New returns a loop whose workers already run. The caller must call Close.
func New(clock mono.Clock) *Loop {
	var seed [32]byte
	cryptorand.Read(seed[:])
	l := &Loop{Clock: clock, random: rand.New(rand.NewChaCha8(seed)), wake: make(chan struct{}, 1), pacer: yield.Pacer{MinShare: loopShare, IsForeground: true}}
	l.alarm = time.AfterFunc(time.Hour, func() {
		l.hasAlarmFired.Store(true)
		l.signal()
	})
	l.priority.run = l.runPriorityPosted
	l.startWorkers()
	return l
}

// Run runs callbacks until ctx ends or the loop fails, and returns the failure, if any.
func (l *Loop) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { l.Fail(nil) })()
	l.ownership.Lock()
	defer l.ownership.Unlock()
	l.startPartitions(ctx)
	l.enter()
	defer l.leave()
	now := l.Now()
	for !l.isStopped.Load() {
		l.priority.checkedAt = now
		// Only timers due before the posted callbacks were collected run, so none overtakes an earlier message.
		l.runPosted()
		if now >= l.timersHeldUntil {
			l.runTimers(&l.priorityTimers, now)
			l.runTimers(&l.timers, now)
		}
		l.runDeferred()
		l.forkPartitions()
		finishedAt := l.Now()
		l.addBusyTime(finishedAt.Sub(now))
		wereTimersHeld := now < l.timersHeldUntil
		expectedAt := now
		if now = finishedAt; l.waitForEvent(now) {
			expectedAt, now = l.alarmAt, l.Now()
		} else if l.group != nil && !l.isPartition && !l.isForking() {
			l.leave()
			l.enter()
			now = l.Now()
		}
		if !wereTimersHeld && now.Sub(expectedAt) > stallThreshold {
			l.timersHeldUntil = now.Add(stallGrace)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.err
}

func (l *Loop) runPosted() {
	l.mutex.Lock()
	batch := l.posted
	l.posted, l.isWaiting = l.spare, false
	l.mutex.Unlock()
	l.runBatch(batch)
}

func (l *Loop) runDeferred() {
	for round := 0; round < maxDeferRounds && len(l.deferred) > 0; round++ {
		batch := l.deferred
		l.deferred = l.spare
		l.runBatch(batch)
	}
}

func (l *Loop) runBatch(batch []func()) {
	l.runCallbacks(batch)
	l.spare = batch[:0]
}

func (l *Loop) runCallbacks(batch []func()) {
	for _, callback := range batch {
		if l.isStopped.Load() {
			break
		}
		l.runCallback(callback)
	}
	clear(batch)
}

// runCallback also lets reads and priority events overtake a long iteration.
func (l *Loop) runCallback(callback func()) {
	l.Yield()
	callback()
	l.passSafePoint()
	l.RunPriorityEvents()
}

// Yield implements eventloop.Loop.
func (l *Loop) Yield() {
	if l.group != nil && !l.isOnWriteWorker || !l.pacer.IsSliceOver() {
		return
	}
	if l.isOnWriteWorker { // A long callback must not delay the jobs that it has submitted.
		l.isOnWriteWorker = false
		l.writePool.hasWork.Signal()
	}
	if l.group == nil && l.pausedTime < maxPausedTime && l.Now() >= l.yieldsFrom {
		l.pausedTime += l.pacer.Yield()
	}
}

// SuspendYielding implements eventloop.Loop.
func (l *Loop) SuspendYielding(duration time.Duration) { l.yieldsFrom = l.Now().Add(duration) }

// CountVisit implements eventloop.Loop. Only virtual time enforces the limit.
func (*Loop) CountVisit(*eventloop.VisitMark) {}

// addBusyTime counts elapsed, less the pauses within it.
func (l *Loop) addBusyTime(elapsed time.Duration) {
	l.busyNanos.Add(int64(max(elapsed-l.pausedTime, 0)))
	l.pausedTime = 0
}

// findDeadline returns when the first timer can run.
func (l *Loop) findDeadline(now mono.Time) mono.Time {
	deadline := l.findOwnDeadline(now)
	if l.isForking() {
		for _, partition := range l.group.partitions {
			if deadline = min(deadline, partition.findOwnDeadline(now)); len(partition.deferred) > 0 {
				return now
			}
		}
	}
	return deadline
}

func (l *Loop) findOwnDeadline(now mono.Time) mono.Time {
	deadline := now.Add(time.Hour)
	for _, timers := range [...]timerHeap{l.timers, l.priorityTimers} {
		if len(timers) > 0 {
			deadline = min(deadline, max(timers[0].deadline, l.timersHeldUntil))
		}
	}
	return deadline
}

// waitForEvent blocks unless an event is ready, and reports whether it blocked.
func (l *Loop) waitForEvent(now mono.Time) bool {
	deadline := l.findDeadline(now)
	if len(l.deferred) > 0 || deadline <= now {
		return false
	}
	l.mutex.Lock()
	isIdle := len(l.posted) == 0
	l.isWaiting = isIdle
	l.mutex.Unlock()
	if !isIdle {
		return false
	}
	// An alarm that is early costs one empty iteration, so it is not moved when the first timer was stopped.
	if l.hasAlarmFired.Swap(false) || deadline < l.alarmAt || l.alarmAt <= now {
		l.alarm.Reset(deadline.Sub(now))
		l.alarmAt = deadline
	}
	l.leave()
	l.ownership.Unlock()
	<-l.wake
	l.ownership.Lock()
	l.enter()
	l.pacer.StartSlice()
	return true
}

func (l *Loop) signal() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// Post implements eventloop.Loop. After the loop has stopped, it discards callback.
func (l *Loop) Post(callback func()) {
	if l.isStopped.Load() {
		return
	}
	l.mutex.Lock()
	l.posted = append(l.posted, callback)
	mustWake, isFirst := l.isWaiting, len(l.posted) == 1
	l.isWaiting = false
	l.mutex.Unlock()
	if isFirst && l.isForked() {
		l.group.node.Post(doNothing)
	}
	if mustWake {
		l.signal()
	}
}

// Defer implements eventloop.Loop.
func (l *Loop) Defer(callback func()) { l.deferred = append(l.deferred, callback) }

// Fail implements eventloop.Loop, and is safe for concurrent use. Only the first call counts.
func (l *Loop) Fail(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isStopped.Swap(true) {
		l.err = err
	}
	if l.isForked() {
		l.group.node.Fail(err)
	}
	l.signal()
}

// Rand implements eventloop.Loop. The generator is seeded by the operating system.
func (l *Loop) Rand() *rand.Rand { return l.random }

// BusyTime returns the total time spent in callbacks. It is safe for concurrent use.
func (l *Loop) BusyTime() time.Duration { return time.Duration(l.busyNanos.Load()) }

// Close stops the loop, discards the jobs that have not started, and waits for those that have.
func (l *Loop) Close() {
	l.Fail(nil)
	l.alarm.Stop()
	if !l.isPartition {
		for _, partition := range l.Partitions() {
			partition.Fail(nil)
			partition.ownership.Lock()
			partition.ownership.Unlock()
			partition.Close()
		}
	}
	for _, queue := range l.queues {
		queue.pool.close()
	}
	l.workers.Wait()
}
