package systemloop

import (
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
)

func TestPriorityTimerOvertakesBacklog(t *testing.T) {
	loop := New(mono.NewSystemClock())
	defer loop.Close()
	firedCount := 0
	for range 10 * maxTimersPerIteration {
		loop.NewTimer(func() { firedCount++ }).Reset(0)
	}
	loop.NewPriorityTimer(func() { loop.Fail(nil) }).Reset(0)
	if err := loop.Run(t.Context()); err != nil || firedCount > maxTimersPerIteration {
		t.Errorf("%d other timers fired first, and the loop returned %v: expected at most one iteration's timers", firedCount, err)
	}
}

func TestPriorityEventsOvertakeLongIteration(t *testing.T) {
	loop := newTestLoop(t, mono.NewSystemClock())
	var events []string
	record := func(event string) func() { return func() { events = append(events, event) } }
	finishJob := func(queue eventloop.Queue, event string) {
		isPosted := make(chan struct{})
		loop.Submit(queue, func() error { return nil }, record(event))
		loop.Submit(queue, func() error { close(isPosted); return nil }, nil)
		<-isPosted
	}
	loop.Post(func() {
		loop.SetPriorityFlush(func() { record("flush")(); loop.SetPriorityFlush(nil) })
		loop.NewTimer(record("timer")).Reset(0)
		loop.NewPriorityTimer(record("priority timer")).Reset(0)
		loop.postPriority(func() { record("message")(); loop.Defer(record("deferred")); loop.Defer(func() { loop.Fail(nil) }) })
		finishJob(eventloop.QueueLog, "log")
		finishJob(eventloop.QueueApply, "apply")
		time.Sleep(2 * maxPriorityDelay)
	})
	loop.Post(record("posted"))
	runAndCompare(t, loop, &events, "message", "log", "apply", "priority timer", "flush", "posted", "deferred")
}

func TestPriorityEventsKeepTheirOrderWhenOneIsLong(t *testing.T) {
	loop := newTestLoop(t, mono.NewSystemClock())
	var order []int
	loop.postPriority(func() {
		order = append(order, 1)
		loop.postPriority(func() { order = append(order, 3); loop.Fail(nil) })
		time.Sleep(2 * maxPriorityDelay)
	})
	loop.postPriority(func() { order = append(order, 2) })
	runAndCompare(t, loop, &order, 1, 2, 3)
}
