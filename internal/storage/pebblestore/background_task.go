package pebblestore

import (
	"context"
	"sync"
	"time"
)

// backgroundTask runs rounds of work on request, one at a time. It has no timer while none is due.
type backgroundTask struct {
	// wakeups holds a value while a round is due.
	wakeups chan struct{}
	// delayEnds takes a value only during the delay before a round, which that ends.
	delayEnds chan struct{}
	cancel    context.CancelFunc
	worker    sync.WaitGroup
}

func newBackgroundTask() backgroundTask {
	return backgroundTask{wakeups: make(chan struct{}, 1), delayEnds: make(chan struct{}), cancel: func() {}}
}

// scheduleRound never blocks.
func (t *backgroundTask) scheduleRound() {
	select {
	case t.wakeups <- struct{}{}:
	default:
	}
}

// runRounds calls runRound at delay after its own call, and after each call of scheduleRound.
func (t *backgroundTask) runRounds(delay time.Duration, runRound func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	t.cancel = cancel
	t.scheduleRound()
	t.worker.Go(func() {
		for receive(ctx, t.wakeups) && t.waitForDelay(ctx, delay) {
			runRound(ctx)
		}
	})
}

// waitForDelay returns false if ctx ends first.
func (t *backgroundTask) waitForDelay(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
	case <-t.delayEnds:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// endDelay starts a scheduled round now. It never blocks.
func (t *backgroundTask) endDelay() {
	select {
	case t.delayEnds <- struct{}{}:
	default:
	}
}

func (t *backgroundTask) stop() {
	t.cancel()
	t.worker.Wait()
}

// receive returns false if ctx ends before channel has a value.
func receive[Value any](ctx context.Context, channel <-chan Value) bool {
	select {
	case <-channel:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
