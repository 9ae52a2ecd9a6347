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
	cancel  context.CancelFunc
	worker  sync.WaitGroup
}

func newBackgroundTask() backgroundTask {
	return backgroundTask{wakeups: make(chan struct{}, 1), cancel: func() {}}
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
		for receive(ctx, t.wakeups) && receive(ctx, time.After(delay)) {
			runRound(ctx)
		}
	})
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
