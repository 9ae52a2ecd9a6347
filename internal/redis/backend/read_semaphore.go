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
type readSemaphore struct {
	timers mono.Timers
	// heldCount includes the waiters, so that no release misses one.
	heldCount atomic.Int32
	// released is unbuffered, and passes a permit to the first waiter.
	released      chan struct{}
	handoverCount atomic.Uint64
	// isStalled is set from a timeout until the next release, so that reads can be forwarded or fail without waiting.
	isStalled atomic.Bool
}

func newReadSemaphore(timers mono.Timers) *readSemaphore {
	return &readSemaphore{timers: timers, released: make(chan struct{})}
}

// acquire reports whether the caller holds a permit.
func (s *readSemaphore) acquire() bool {
	if s.heldCount.Add(1) <= maxDirectReadCount {
		return true
	}
	for !s.isStalled.Load() {
		handoverCount := s.handoverCount.Load()
		select {
		case <-s.released:
			return true
		case <-s.timers.After(readPermitTimeout):
			if s.handoverCount.Load() == handoverCount {
				s.isStalled.Store(true)
			}
		}
	}
	for count := s.heldCount.Load(); count > maxDirectReadCount; count = s.heldCount.Load() {
		if s.heldCount.CompareAndSwap(count, count-1) {
			return false
		}
	}
	<-s.released // A release has already counted on this waiter.
	return true
}

func (s *readSemaphore) release() {
	if s.isStalled.Load() {
		s.isStalled.Store(false)
	}
	if s.heldCount.Add(-1) >= maxDirectReadCount {
		s.handoverCount.Add(1)
		s.released <- struct{}{}
	}
}
