package systemloop

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/mono"
)

func newTestLoop(t testing.TB, clock mono.Clock) *Loop {
	loop := New(clock)
	t.Cleanup(loop.Close)
	return loop
}

func runAndCompare[T comparable](t *testing.T, loop *Loop, actual *[]T, expected ...T) {
	t.Helper()
	if err := loop.Run(t.Context()); err != nil || !slices.Equal(*actual, expected) {
		t.Fatalf("Run() = %v with events %v, expected %v", err, *actual, expected)
	}
}

func TestLongCallbackPausesUnlessYieldingIsSuspended(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	loop := newTestLoop(t, mono.NewSystemClock())
	var hasPaused []bool
	loop.Post(func() {
		for _, duration := range []time.Duration{time.Hour, 0} {
			loop.SuspendYielding(duration)
			time.Sleep(20 * time.Millisecond) // It exceeds every slice.
			loop.pausedTime = 0
			loop.Yield()
			hasPaused = append(hasPaused, loop.pausedTime > 0)
		}
		loop.Fail(nil)
	})
	runAndCompare(t, loop, &hasPaused, false, true)
}

func TestIterationOrder(t *testing.T) {
	loop := newTestLoop(t, mono.NewSystemClock())
	var events []string
	record := func(event string) func() { return func() { events = append(events, event) } }
	loop.Defer(record("deferred"))
	loop.NewTimer(record("due timer")).Reset(0)
	stopped := loop.NewTimer(record("stopped timer"))
	stopped.Reset(0)
	loop.Post(stopped.Stop)
	loop.Post(record("posted"))
	last := loop.NewTimer(func() { loop.Defer(func() { loop.Fail(nil) }); loop.Defer(record("after Fail")) })
	last.Reset(time.Hour)
	loop.Defer(func() { last.Reset(5 * time.Millisecond) })
	runAndCompare(t, loop, &events, "posted", "due timer", "deferred")
}

func TestTimersAreNeverEarlyWithSlowClock(t *testing.T) {
	clock := mono.NewFaultyClock(mono.NewSystemClock())
	clock.SetFault(mono.ClockFault{Rate: 0.5})
	loop := newTestLoop(t, clock)
	var wasOnTime []bool
	start := loop.Now()
	for _, delay := range []time.Duration{30 * time.Millisecond, 10 * time.Millisecond} {
		loop.NewTimer(func() {
			if wasOnTime = append(wasOnTime, loop.Now().Sub(start) >= delay); len(wasOnTime) == 2 {
				loop.Fail(nil)
			}
		}).Reset(delay)
	}
	runAndCompare(t, loop, &wasOnTime, true, true)
}

func TestSelfDeferringCallbackStarvesNothing(t *testing.T) {
	loop := newTestLoop(t, mono.NewSystemClock())
	var events []string
	var deferAgain func()
	deferAgain = func() { loop.Defer(deferAgain) }
	deferAgain()
	loop.NewTimer(func() {
		go loop.Post(func() { events = append(events, "posted"); loop.Fail(nil) })
	}).Reset(time.Millisecond)
	runAndCompare(t, loop, &events, "posted")
}

type manualClock struct {
	mono.Clock
	now atomic.Int64
}

func (c *manualClock) Now() mono.Time { return mono.Time(1 + c.now.Load()) }

func TestTimersWaitForMessagesAfterStall(t *testing.T) {
	clock := &manualClock{}
	loop := newTestLoop(t, clock)
	var events []string
	loop.NewTimer(func() { events = append(events, "timeout"); loop.Fail(nil) }).Reset(time.Second)
	receiveReply := func() { events = append(events, "reply"); clock.now.Add(int64(stallGrace)) }
	loop.Post(func() {
		clock.now.Add(int64(time.Minute))
		loop.Post(func() { go loop.Post(receiveReply) })
	})
	runAndCompare(t, loop, &events, "reply", "timeout")
}

func TestPostsAndSerialJobsKeepOrder(t *testing.T) {
	const posterCount, postCount = 4, 5000
	loop := newTestLoop(t, mono.NewSystemClock())
	var worked, finished [posterCount][]int
	remainingCount := posterCount * postCount
	var posters sync.WaitGroup
	for poster := range posterCount {
		posters.Go(func() {
			for sequence := range postCount {
				loop.Post(func() {
					loop.Submit(eventloop.QueueLog, func() error { worked[poster] = append(worked[poster], sequence); return nil }, func() {
						finished[poster] = append(finished[poster], sequence)
						if remainingCount--; remainingCount == 0 {
							loop.Fail(nil)
						}
					})
				})
			}
		})
	}
	if err := loop.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	posters.Wait()
	for poster := range posterCount {
		if len(finished[poster]) != postCount || !slices.IsSorted(finished[poster]) || !slices.Equal(worked[poster], finished[poster]) {
			t.Errorf("the jobs of poster %d were lost or reordered", poster)
		}
	}
}

func TestFailedJobStopsLoopAndLaterJobs(t *testing.T) {
	loop := newTestLoop(t, mono.NewSystemClock())
	diskError := errors.New("no space left")
	loop.Submit(eventloop.QueueLog, func() error { return diskError }, func() { t.Error("done ran after a failure") })
	loop.Submit(eventloop.QueueLog, func() error { t.Error("a later write ran after a failure"); return nil }, nil)
	err := loop.Run(t.Context())
	if _, isStorageError := errors.AsType[*StorageError](err); !isStorageError || !errors.Is(err, diskError) {
		t.Fatalf("Run() = %v, expected a StorageError for %v", err, diskError)
	}
}

func BenchmarkSubmitRoundTrip(b *testing.B) {
	loop := newTestLoop(b, mono.NewSystemClock())
	remainingCount := b.N
	var submitNext func()
	submitNext = func() {
		if remainingCount--; remainingCount < 0 {
			loop.Fail(nil)
		}
		loop.Submit(eventloop.QueueLog, func() error { return nil }, submitNext)
	}
	submitNext()
	_ = loop.Run(b.Context())
}
