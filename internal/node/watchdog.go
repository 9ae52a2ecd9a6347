package node

import (
	"context"
	"fmt"
	"time"

	"sunkv/internal/node/services"
)

const (
	loopProbeInterval = 2 * time.Second
	// blockedPollInterval is how often a probe that has not run is checked.
	blockedPollInterval = 200 * time.Millisecond
)

// errLoopBlocked means that a callback still runs, and may use the store.
var errLoopBlocked = fmt.Errorf("the event loop has been blocked for %v, probably by a read of the data directory; check the disk", services.MaxDiskStall)

// runnableLoop is the part of systemloop.Loop that runWithWatchdog uses.
type runnableLoop interface {
	Run(ctx context.Context) error
	Post(callback func())
}

// runWithWatchdog returns the result of loop.Run, or errLoopBlocked while that is still running. The watchdog of the
// worker queues cannot report this case, because it is a timer of the loop. It calls onBlocked repeatedly while the loop is blocked.
func runWithWatchdog(ctx context.Context, loop runnableLoop, onBlocked func()) error {
	results, probes := make(chan error, 1), make(chan struct{}, 1)
	go func() { results <- loop.Run(ctx) }()
	// Counting intervals instead of reading the clock keeps a pause of the process from looking like a stall.
	for interval, blockedDuration := loopProbeInterval, time.Duration(0); blockedDuration < services.MaxDiskStall; {
		select {
		case err := <-results:
			return err
		case <-probes:
			interval, blockedDuration = loopProbeInterval, 0
		case <-time.After(interval):
			if interval == loopProbeInterval {
				interval = blockedPollInterval
				loop.Post(func() { probes <- struct{}{} })
			} else {
				blockedDuration += interval
				onBlocked()
			}
		}
	}
	return errLoopBlocked
}
