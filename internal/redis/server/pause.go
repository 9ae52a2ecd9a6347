package server

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/command"
)

// A write can wait in a socket while the process is paused. Its client may since have sent later writes to another node,
// or have repeated it there with a token that has expired. The node therefore refuses it.
const (
	// monitorInterval is how often an idle server observes the time and the slot map.
	monitorInterval = 200 * time.Millisecond
	// minPause is the least time between two observations that counts as a pause.
	minPause = time.Second
	// maxTokenPause is the pause from which a block with a ONCE token is refused too. A token outlives its documented retention by
	// more than that.
	maxTokenPause = 10 * time.Second
	// A longPause closes all connections, since input can also wait in a client's kernel.
	longPause = time.Minute
	// resumedReadWindow covers a read that returns while the pause is being recorded, and resumedQueueWindow the
	// connections in the listener's queue and the input in a client's kernel.
	resumedReadWindow  = 20 * time.Millisecond
	resumedQueueWindow = time.Second
	// minFullBufferBytes is the unread input from which flow control may keep further input in the client's kernel.
	minFullBufferBytes = 32 << 10
)

var errWaitedInPause = fmt.Errorf("%w: it may have waited in its socket while the node was paused", kv.ErrUnavailable)

type pause struct {
	endedAt  mono.Time
	duration time.Duration
	// runDuration is how long the process has run between an earlier pause that had duration, and this one.
	runDuration time.Duration
}

// mergePause returns the pause of gap that ended at now, without its endedAt. It keeps the longer duration of p while connections from that
// pause may still be in the listener's queue.
func (p *pause) mergePause(gap time.Duration, now mono.Time) *pause {
	if p.duration > gap {
		if runDuration := p.runDuration + now.Sub(p.endedAt) - gap; runDuration < resumedQueueWindow {
			return &pause{duration: p.duration, runDuration: runDuration}
		}
	}
	return &pause{duration: gap}
}

// pauseDetector finds gaps in the execution of the process. It is safe for concurrent use.
type pauseDetector struct {
	// clock advances while the machine is suspended, and does not follow steps of the wall clock.
	clock mono.Clock
	// onPause runs before any call of findRecentPause returns the pause.
	onPause func(duration time.Duration)
	mutex   sync.Mutex
	// observedAt is a mono.Time, or 0 before the first observation.
	observedAt atomic.Int64
	last       atomic.Pointer[pause]
}

func newPauseDetector(clock mono.Clock, onPause func(duration time.Duration)) *pauseDetector {
	d := &pauseDetector{clock: clock, onPause: onPause}
	d.last.Store(new(pause))
	return d
}

func (d *pauseDetector) measureGap(now mono.Time) time.Duration {
	observedAt := mono.Time(d.observedAt.Load())
	if observedAt == 0 {
		return monitorInterval
	}
	return now.Sub(observedAt)
}

// findRecentPause observes the time. It returns the duration of a pause that has ended within window, or 0.
func (d *pauseDetector) findRecentPause(window time.Duration) time.Duration {
	now := d.clock.Now()
	if d.measureGap(now) >= monitorInterval/2 {
		d.recordObservation()
	}
	if last := d.last.Load(); last.duration > 0 && now.Sub(last.endedAt) < window {
		return last.duration
	}
	return 0
}

func (d *pauseDetector) recordObservation() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.clock.Now()
	if gap := d.measureGap(now); gap >= minPause {
		d.onPause(gap)
		merged := d.last.Load().mergePause(gap, now)
		merged.endedAt = d.clock.Now()
		d.last.Store(merged)
	}
	d.observedAt.Store(int64(now))
}

// pausedInput describes the input of one connection that may have waited during a pause.
type pausedInput struct {
	duration time.Duration
	// windowStart is the end of the pause, or the last time after it that the kernel buffer may have been full.
	windowStart mono.Time
	// endOffset is the connection's byte count after what its kernel buffer held at the end of the pause. Once
	// hasArrived is set, it includes the input from the client's kernel.
	endOffset  int64
	hasArrived bool
}

func (s *clientSocket) recordPause(duration time.Duration) {
	if duration == 0 {
		return
	}
	if earlier := s.pausedInput.Load(); earlier != nil {
		duration = max(duration, earlier.duration)
	}
	s.pausedInput.Store(&pausedInput{duration: duration, windowStart: s.backend.Clock.Now(), endOffset: int64(s.CountInputBytes()) + s.readBytes.Load()})
}

// updatePausedInput clears pausedInput once that input has been read. The socket of a busy connection may never be empty.
func (s *clientSocket) updatePausedInput() {
	input := s.pausedInput.Load()
	if input == nil {
		return
	}
	updated, offset, unreadBytes := *input, s.readBytes.Load(), int64(s.CountInputBytes())
	switch {
	case input.hasArrived:
	case unreadBytes >= minFullBufferBytes && offset < input.endOffset+maxInputBacklogBytes:
		updated.windowStart = s.backend.Clock.Now()
	case s.backend.Clock.Now().Sub(input.windowStart) >= resumedQueueWindow:
		updated.endOffset, updated.hasArrived = offset+unreadBytes, true
	}
	if !s.HasInput() || updated.hasArrived && offset >= updated.endOffset {
		s.pausedInput.CompareAndSwap(input, nil)
	} else {
		s.pausedInput.CompareAndSwap(input, &updated)
	}
}

// hasPausedSince reports whether the process has since been paused for so long that a load balancer may have moved its clients. It does not block.
func (s *Server) hasPausedSince(since mono.Time) bool {
	// The gap ends only after markPausedInput has run.
	return s.pauses.measureGap(s.config.Clock.Now()) >= max(s.config.Deadline, minPause) || mono.Time(s.failoverPauseEnd.Load()) > since
}

// markPausedInput spares only the connections that wait for input and have none.
func (s *Server) markPausedInput(duration time.Duration) {
	if duration >= s.config.Deadline {
		s.failoverPauseEnd.Store(int64(s.config.Clock.Now()))
	}
	s.visitConnections(func(c *connection) {
		if duration >= longPause || c.socket.HasInput() || !c.socket.isReading.Load() {
			c.socket.recordPause(duration)
		}
		if duration >= longPause {
			c.socket.Close()
		}
	})
}

// checkPause returns the reply to a write that may have waited for longer than its client does.
func (c *connection) checkPause(request *kv.Request) error {
	input := c.socket.pausedInput.Load()
	if input == nil {
		return nil
	}
	limit := min(c.backend.Deadline, longPause)
	if command.HasToken(request.Payload) {
		limit = max(limit, maxTokenPause)
	}
	if input.duration < limit {
		return nil
	}
	return c.backend.Failures.Refuse(errWaitedInPause)
}
