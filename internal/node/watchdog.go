package node

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"sunkv/internal/node/services"
)

const loopProbeInterval = 2 * time.Second

// errLoopBlocked means that a callback still runs, and may use the store.
var errLoopBlocked = fmt.Errorf("the event loop has been blocked for %v, probably by a read of the data directory; check the disk", services.MaxDiskStall)

// runnableLoop is the part of systemloop.Loop that runWithWatchdog uses.
type runnableLoop interface {
	Run(ctx context.Context) error
	Post(callback func())
}

// runWithWatchdog returns the result of loop.Run, or errLoopBlocked while that is still running. The watchdog of the
// worker queues cannot report this case, because it is a timer of the loop.
func runWithWatchdog(ctx context.Context, loop runnableLoop) error {
	results := make(chan error, 1)
	go func() { results <- loop.Run(ctx) }()
	// Counting intervals instead of reading the clock keeps a pause of the process from looking like a stall.
	var pendingIntervalCount atomic.Int64
	for {
		select {
		case err := <-results:
			return err
		case <-time.After(loopProbeInterval):
		}
		if count := pendingIntervalCount.Add(1); count == 1 {
			loop.Post(func() { pendingIntervalCount.Store(0) })
		} else if time.Duration(count-1)*loopProbeInterval >= services.MaxDiskStall {
			return errLoopBlocked
		}
	}
}
