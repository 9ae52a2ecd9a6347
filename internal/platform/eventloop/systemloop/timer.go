package systemloop

import (
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
)

// maxDelay keeps deadlines from overflowing.
const maxDelay = 100 * 365 * 24 * time.Hour

type timer struct {
	loop     *Loop
	timers   *timerHeap
	callback func()
	index    int // in timers, or -1 while stopped
}

// NewTimer implements eventloop.Loop.
func (l *Loop) NewTimer(callback func()) eventloop.Timer {
	return &timer{loop: l, timers: &l.timers, callback: callback, index: -1}
}

// NewPriorityTimer implements eventloop.Loop.
func (l *Loop) NewPriorityTimer(callback func()) eventloop.Timer {
	return &timer{loop: l, timers: &l.priorityTimers, callback: callback, index: -1}
}

func (t *timer) Reset(delay time.Duration) {
	if t.index < 0 {
		t.index, *t.timers = len(*t.timers), append(*t.timers, timerSlot{})
	}
	t.timers.placeSlot(t.index, timerSlot{deadline: t.loop.Now().Add(min(max(delay, 0), maxDelay)), timer: t})
}

func (t *timer) Stop() {
	if t.index >= 0 {
		t.timers.removeTimer(t.index)
	}
}

func (l *Loop) runTimers(timers *timerHeap, now mono.Time) {
	for range maxTimersPerIteration {
		if len(*timers) == 0 || (*timers)[0].deadline > now || l.isStopped.Load() {
			return
		}
		l.runCallback(timers.removeTimer(0).callback)
	}
}
