package systemloop

import (
	"container/heap"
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
	deadline mono.Time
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
	t.deadline = t.loop.Now().Add(min(max(delay, 0), maxDelay))
	if t.index < 0 {
		heap.Push(t.timers, t)
	} else {
		heap.Fix(t.timers, t.index)
	}
}

func (t *timer) Stop() {
	if t.index >= 0 {
		heap.Remove(t.timers, t.index)
	}
}

func (l *Loop) runTimers(timers *timerHeap, now mono.Time) {
	for range maxTimersPerIteration {
		if len(*timers) == 0 || (*timers)[0].deadline > now || l.isStopped.Load() {
			return
		}
		l.runCallback(heap.Pop(timers).(*timer).callback)
	}
}

// timerHeap implements heap.Interface, ordered by deadline.
type timerHeap []*timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(element any) {
	added := element.(*timer)
	added.index = len(*h)
	*h = append(*h, added)
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	(*h)[lastIndex], *h, removed.index = nil, (*h)[:lastIndex], -1
	return removed
}
