package loadgen

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// ProgressInterval is the time between two progress lines.
	ProgressInterval = 5 * time.Second
	// RetryTimeout is how long a preload batch or a final read is retried.
	RetryTimeout = 2 * time.Minute
)

// Progress prints what a run is doing, one line at a time with the elapsed seconds. It is safe for concurrent use.
type Progress struct {
	mutex  sync.Mutex
	output io.Writer
	start  time.Time
}

// NewProgress returns a Progress that writes to output.
func NewProgress(output io.Writer) *Progress { return &Progress{output: output, start: time.Now()} }

// Printf prints one line.
func (p *Progress) Printf(format string, arguments ...any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	fmt.Fprintf(p.output, "[%4.0fs] %s\n", time.Since(p.start).Seconds(), fmt.Sprintf(format, arguments...))
}

// StartTicker calls report every ProgressInterval until the returned function is called.
func StartTicker(report func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for SleepUntil(ctx, time.Now().Add(ProgressInterval)) == nil {
			report()
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}

// RunTasks calls run for all inputs, concurrency at a time, reports progress, and stops at the first error.
func RunTasks[T any](ctx context.Context, progress *Progress, title string, inputs []T, concurrency int, run func(context.Context, T) error) error {
	return runTaskQueues(ctx, progress, title, [][]T{inputs}, concurrency, run)
}

// runTaskQueues is RunTasks with concurrency workers for each queue, so that a slow queue does not occupy them all.
func runTaskQueues[T any](ctx context.Context, progress *Progress, title string, queues [][]T, concurrency int, run func(context.Context, T) error) error {
	var doneCount atomic.Int64
	taskCount := 0
	group, groupCtx := errgroup.WithContext(ctx)
	for _, queue := range queues {
		taskCount += len(queue)
		var takenCount atomic.Int64
		for range min(concurrency, len(queue)) {
			group.Go(func() error {
				for index := takenCount.Add(1) - 1; index < int64(len(queue)) && groupCtx.Err() == nil; index = takenCount.Add(1) - 1 {
					if err := run(groupCtx, queue[index]); err != nil {
						return err
					}
					doneCount.Add(1)
				}
				return nil
			})
		}
	}
	report := func() { progress.Printf("%s: %d of %d", title, doneCount.Load(), taskCount) }
	defer StartTicker(report)()
	if err := group.Wait(); err != nil {
		return err
	}
	report()
	return context.Cause(ctx)
}

// RetryRequest calls send with exponential backoff until it succeeds, canRetry rejects its error, or RetryTimeout passes.
func RetryRequest(ctx context.Context, canRetry func(error) bool, send func(attempt int) error) error {
	deadline := time.Now().Add(RetryTimeout)
	for attempt := 0; ; attempt++ {
		err := send(attempt)
		if err == nil || !canRetry(err) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%d attempts failed in %v, the last with: %w", attempt+1, RetryTimeout, err)
		}
		if sleepErr := SleepUntil(ctx, time.Now().Add(50*time.Millisecond<<min(attempt, 5))); sleepErr != nil {
			return errors.Join(sleepErr, err)
		}
	}
}
