// Package eventloop defines the single-threaded environment of a node's protocol services. A service has no
// goroutines, reads no clock and draws no random number except through its Loop, and lets no map iteration order
// affect its behavior, so that the simulator reproduces a run from a seed.
package eventloop

import (
	"math/rand/v2"
	"time"

	"sunkv/internal/platform/mono"
)

// Queue selects the worker that runs blocking work outside the loop.
type Queue uint8

const (
	// QueueLog runs synced writes, one at a time and in order.
	QueueLog Queue = iota
	// QueueApply runs writes to replicas' records, one at a time and in order.
	QueueApply
	// QueueBulk runs writes of copying and cleanup, one at a time and in order.
	QueueBulk
	// QueueRead runs short reads, concurrently and in any order.
	QueueRead
	// QueueScan runs long reads and computations, concurrently and in any order.
	QueueScan
	// QueueLongApply runs writes to replicas' records that may take long, concurrently and in any order.
	QueueLongApply
	// QueueReadAhead runs the reads that precede jobs of QueueApply, concurrently and in any order.
	QueueReadAhead
	// QueueDryRun runs requests for shards that do not exist, concurrently and in any order.
	QueueDryRun
	// QueueCostlyDryRun is QueueDryRun for the shards whose last job there took long, so that they delay no others.
	QueueCostlyDryRun
	// QueueCount is the number of queues.
	QueueCount
)

// These are the numbers of jobs of QueueLongApply and of QueueReadAhead that run at once. More concurrent reads
// delay the syncs of the log, which shares the disk.
const LongApplyWorkerCount, ReadAheadWorkerCount = 16, 8

// Timer calls a function on the loop. Its methods must be called on the loop.
type Timer interface {
	// Reset schedules the call after delay, replacing any pending one.
	Reset(delay time.Duration)
	// Stop cancels the pending call, if any.
	Stop()
}

// Loop runs callbacks one at a time. Only Post, Submit for QueueRead and the Clock methods may be called from other goroutines.
// Services are constructed before the loop runs, and may call every method then.
type Loop interface {
	mono.Clock
	// Post runs callback on the loop. Callbacks posted by one goroutine run in order.
	Post(callback func())
	// Defer runs callback after the events that are ready now, and before the loop waits. Services use it to batch.
	// Deferred callbacks run in order.
	Defer(callback func())
	// Yield may pause a long callback, so that clients' reads get its processor. No other callback runs meanwhile.
	Yield()
	// SuspendYielding keeps the loop from pausing for duration, because its work is more urgent than reads.
	SuspendYielding(duration time.Duration)
	// CountVisit reports that the running callback visits the replica that owns mark: see MaxVisitCount.
	CountVisit(mark *VisitMark)
	// NewTimer returns a stopped timer.
	NewTimer(callback func()) Timer
	// NewPriorityTimer returns a stopped timer that does not wait behind a backlog of other due timers. A node has
	// only a few of them.
	NewPriorityTimer(callback func()) Timer
	// Submit runs work on queue, and then done, if not nil, on the loop. work must not touch state that the loop
	// uses meanwhile. An error from work is a storage failure: the loop stops the node, and done never runs.
	// Callers bound the number of their outstanding jobs. With a nil work, done only waits for the job's turn.
	Submit(queue Queue, work func() error, done func())
	// Fail stops the node with err. No callback runs after the current one.
	Fail(err error)
	Rand() *rand.Rand
}
