package backend

import (
	"sync/atomic"
	"time"

	"sunkv/internal/platform/mono"
)

// readPermitTimeout is the time without a release after which the disk counts as stalled.
const readPermitTimeout = 250 * time.Millisecond

// readSemaphore has maxDirectReadCount permits. A burst of reads from the disk takes them all, and further reads wait:
// submitting them would multiply their cost just when the node is busiest.
//
// A waiter takes its permit only once it runs, and a new read may take any free permit but the last. If a release passed its
// permit to a waiter, goroutines that wait for a processor would hold all permits, and the queue would never end.
type readSemaphore struct {
	timers    mono.Timers
	heldCount atomic.Int32
	// hasWaiter reports that a waiter holds the element of queue. The others wait to send theirs, in order.
	hasWaiter atomic.Bool
	queue     chan struct{}
	// released wakes that waiter.
	released chan struct{}
	// isStalled is set from a timeout until the next release, so that reads can be forwarded or fail without waiting.
	isStalled atomic.Bool
}

func newReadSemaphore(timers mono.Timers) *readSemaphore {
	return &readSemaphore{timers: timers, queue: make(chan struct{}, 1), released: make(chan struct{}, 1)}
}

// acquire reports whether the caller holds a permit.
func (s *readSemaphore) acquire() bool {
	return s.tryAcquire(maxDirectReadCount-1) || s.waitForPermit()
}

// tryAcquire takes a permit if fewer than limit are held.
func (s *readSemaphore) tryAcquire(limit int32) bool {
	for count := s.heldCount.Load(); count < limit; count = s.heldCount.Load() {
		if s.heldCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// waitForPermit keeps the caller's position in the queue for as long as other reads end.
func (s *readSemaphore) waitForPermit() bool {
	s.queue <- struct{}{}
	s.hasWaiter.Store(true)
	defer func() {
		s.hasWaiter.Store(false)
		<-s.queue
	}()
	for !s.tryAcquire(maxDirectReadCount) {
		if s.isStalled.Load() {
			return false
		}
		select {
		case <-s.released:
		case <-s.timers.After(readPermitTimeout):
			s.isStalled.Store(true)
		}
	}
	return true
}

func (s *readSemaphore) release() {
	if s.isStalled.Load() {
		s.isStalled.Store(false)
	}
	if s.heldCount.Add(-1); s.hasWaiter.Load() {
		select {
		case s.released <- struct{}{}:
		default:
		}
	}
}
