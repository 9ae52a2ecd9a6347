package loadgen

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/platform/mono"
)

// Schedule lists the times of an open loop's requests in ascending order, as offsets from its origin.
type Schedule = iter.Seq[time.Duration]

// NewFixedSchedule returns a schedule of count requests that starts at 0.
func NewFixedSchedule(interval time.Duration, count int) Schedule {
	return func(yield func(time.Duration) bool) {
		for index := 0; index < count && yield(time.Duration(index)*interval); {
			index++
		}
	}
}

// NewPoissonSchedule returns an infinite schedule of rate independent requests a second that starts at 0, or an empty
// one if rate is 0.
func NewPoissonSchedule(rate float64, random *rand.Rand) Schedule {
	return func(yield func(time.Duration) bool) {
		for offset := time.Duration(0); rate > 0 && yield(offset); {
			offset += time.Duration(random.ExpFloat64() / rate * float64(time.Second))
		}
	}
}

// PaceRequests yields the index and the due time of each request once it is due, until ctx ends. A slow loop body
// postpones no later due time and skips no request. Go's timers batch the requests of each millisecond.
func PaceRequests(ctx context.Context, origin time.Time, offsets Schedule) iter.Seq2[int, time.Time] {
	return paceWithSleep(ctx, origin, offsets, SleepUntil)
}

// PaceRequestsPrecisely is PaceRequests without the batching, at the cost of one wakeup per request.
func PaceRequestsPrecisely(ctx context.Context, origin time.Time, offsets Schedule) iter.Seq2[int, time.Time] {
	return paceWithSleep(ctx, origin, offsets, sleepPrecisely)
}

func paceWithSleep(ctx context.Context, origin time.Time, offsets Schedule, sleep func(context.Context, time.Time) error) iter.Seq2[int, time.Time] {
	return func(yield func(int, time.Time) bool) {
		index := 0
		for offset := range offsets {
			if due := origin.Add(offset); sleep(ctx, due) != nil || !yield(index, due) {
				return
			}
			index++
		}
	}
}

// RunClosedLoop has workerCount goroutines call send with their index, again and again while isActive holds. A worker
// ends at its first error. The result is the first of those.
func RunClosedLoop(workerCount int, isActive func() bool, send func(worker int) error) error {
	var workers errgroup.Group
	for worker := range workerCount {
		workers.Go(func() (err error) {
			for err == nil && isActive() {
				err = send(worker)
			}
			return err
		})
	}
	return workers.Wait()
}

// SleepUntil returns nil at deadline, or the cause of ctx if that ends first or has ended.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	if remaining := time.Until(deadline); remaining > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(remaining):
			return nil
		}
	}
	return context.Cause(ctx)
}

// sleepPrecisely is SleepUntil without the rounding of Go's timers, which on Linux is up to 1 ms.
func sleepPrecisely(ctx context.Context, deadline time.Time) error {
	for ctx.Err() == nil {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return nil
		}
		mono.Sleep(min(remaining, 50*time.Millisecond))
	}
	return context.Cause(ctx)
}
