package backend

import (
	"sync"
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

	mutex       sync.Mutex
	waiterCount int
	// detector is nil without waiters.
	detector *stallDetector
}

func newReadSemaphore(timers mono.Timers) *readSemaphore {
	return &readSemaphore{timers: timers, released: make(chan struct{})}
}

// acquire reports whether the caller holds a permit.
func (s *readSemaphore) acquire() bool {
	if s.heldCount.Add(1) <= maxDirectReadCount {
		return true
	}
	if !s.isStalled.Load() && s.waitForHandover() {
		return true
	}
	for count := s.heldCount.Load(); count > maxDirectReadCount; count = s.heldCount.Load() {
		if s.heldCount.CompareAndSwap(count, count-1) {
			return false
		}
	}
	<-s.released // A release has already counted on this waiter.
	return true
}

// waitForHandover keeps the caller's position in the queue for as long as other reads end.
func (s *readSemaphore) waitForHandover() bool {
	s.mutex.Lock()
	if s.waiterCount++; s.detector == nil {
		s.detector = &stallDetector{stalled: make(chan struct{}), stopped: make(chan struct{})}
		go s.detectStall(s.detector)
	}
	detector := s.detector
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.waiterCount--; s.waiterCount == 0 && s.detector != nil {
			close(s.detector.stopped)
			s.detector = nil
		}
	}()
	select {
	case <-s.released:
		return true
	case <-detector.stalled:
		return false
	}
}

// stallDetector holds the channels of one call of detectStall.
type stallDetector struct{ stalled, stopped chan struct{} }

// detectStall ends all waits after a readPermitTimeout without a handover.
func (s *readSemaphore) detectStall(detector *stallDetector) {
	for isAdvancing := true; isAdvancing; {
		handoverCount := s.handoverCount.Load()
		select {
		case <-detector.stopped:
			return
		case <-s.timers.After(readPermitTimeout):
			isAdvancing = s.handoverCount.Load() != handoverCount
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.detector == detector {
		s.detector = nil
		s.isStalled.Store(true)
		close(detector.stalled)
	}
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
