package services

import (
	"fmt"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/storage"
)

const (
	// MaxDiskStall is how long a queue of disk writes may make no progress before the node stops.
	MaxDiskStall     = 30 * time.Second
	watchdogInterval = 2 * time.Second
	// A node gives up its leases once its disk has completed no read for maxReadStall, which it checks every readWatchInterval.
	maxReadStall, readWatchInterval = time.Second, 500 * time.Millisecond
)

// ErrDiskStalled is the cause of a Loop.Fail after MaxDiskStall.
var ErrDiskStalled = fmt.Errorf("a write to the data directory has not finished after %v; check the disk", MaxDiskStall)

// watchQueue stops the node if queue stalls. Such a node would keep answering heartbeats, so it would be chosen for
// new replicas, and its own would never be repaired.
func watchQueue(loop eventloop.Loop, queue eventloop.Queue) {
	// Counting intervals instead of reading the clock keeps a pause of the process from looking like a stall.
	pendingIntervalCount := 0
	var timer eventloop.Timer
	timer = loop.NewTimer(func() {
		timer.Reset(eventloop.AlignDelay(loop, watchdogInterval))
		if pendingIntervalCount++; pendingIntervalCount == 1 {
			loop.Submit(queue, nil, func() { pendingIntervalCount = 0 })
		} else if time.Duration(pendingIntervalCount-1)*watchdogInterval >= MaxDiskStall {
			loop.Fail(ErrDiskStalled)
		}
	})
	timer.Reset(watchdogInterval)
}

var errReadStalled = fmt.Errorf("a read of the data directory has not finished after %v; check the disk", MaxDiskStall)

// watchDiskReads calls setStalled with whether reads are pending and none finishes, and stops the node after MaxDiskStall of that.
// It also stops it if one read takes that long, which can hold up a shard's entry, for whose queue no watchQueue runs.
func watchDiskReads(loop eventloop.Loop, engine storage.ReadProgressReporter, setStalled func(bool)) {
	var stallDuration, oldestReadDuration time.Duration
	var lastStartedCount, lastFinishedCount, lastOldestRead uint64
	var timer eventloop.Timer
	timer = loop.NewTimer(func() {
		timer.Reset(eventloop.AlignDelay(loop, readWatchInterval))
		startedCount, finishedCount := engine.CountDiskReads()
		if stallDuration += readWatchInterval; finishedCount != lastFinishedCount || lastStartedCount == lastFinishedCount {
			stallDuration = 0
		}
		oldestRead := engine.FindOldestDiskRead()
		if oldestReadDuration += readWatchInterval; oldestRead != lastOldestRead || oldestRead == 0 {
			oldestReadDuration = 0
		}
		lastStartedCount, lastFinishedCount, lastOldestRead = startedCount, finishedCount, oldestRead
		if setStalled(stallDuration >= maxReadStall); max(stallDuration, oldestReadDuration) >= MaxDiskStall {
			loop.Fail(errReadStalled)
		}
	})
	timer.Reset(readWatchInterval)
}
