package services

import (
	"fmt"
	"time"

	"sunkv/internal/platform/eventloop"
)

const (
	// MaxDiskStall is how long a queue of disk writes may make no progress before the node stops.
	MaxDiskStall     = 30 * time.Second
	watchdogInterval = 2 * time.Second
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
