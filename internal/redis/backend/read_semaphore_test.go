package backend

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/platform/mono"
)

func TestReadsWaitForAPermitUnlessTheDiskIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := newReadSemaphore(mono.SystemTimers{})
		checkAcquire := func(expectsPermit bool, expectedWait time.Duration) {
			t.Helper()
			start := time.Now()
			if hasPermit := semaphore.acquire(); hasPermit != expectsPermit || time.Since(start) != expectedWait {
				t.Fatalf("acquire returned %v after %v, expected %v after %v", hasPermit, time.Since(start), expectsPermit, expectedWait)
			}
		}
		for range maxDirectReadCount {
			checkAcquire(true, 0)
		}
		for range 2 {
			time.AfterFunc(time.Millisecond, semaphore.release)
			checkAcquire(true, time.Millisecond)
			checkAcquire(false, readPermitTimeout)
			checkAcquire(false, 0)
			semaphore.release()
			checkAcquire(true, 0)
		}
	})
}

func TestWaitingReadMissesNoRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore, startTime := newReadSemaphore(mono.SystemTimers{}), time.Now()
		for range maxDirectReadCount - 1 {
			semaphore.acquire()
		}
		for round := range 20_000 {
			var readers sync.WaitGroup
			var readyCount atomic.Int32
			for range 2 {
				readers.Go(func() {
					for readyCount.Add(1); readyCount.Load() < 2; {
						runtime.Gosched()
					}
					if semaphore.acquire() {
						semaphore.release()
					}
				})
			}
			readers.Wait()
			if time.Since(startTime) != 0 {
				t.Fatalf("in round %d, a read waited %v for a free permit", round, time.Since(startTime))
			}
		}
	})
}

func TestLongQueueOfReadsIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDuration = readPermitTimeout / 3
		semaphore, start := newReadSemaphore(mono.SystemTimers{}), time.Now()
		var readers sync.WaitGroup
		for index := range 10 * maxDirectReadCount {
			readers.Go(func() {
				if !semaphore.acquire() {
					t.Errorf("read %d got no permit, although earlier reads were ending", index)
					return
				}
				if elapsed, limit := time.Since(start), time.Duration(index/maxDirectReadCount)*readDuration; elapsed > limit {
					t.Errorf("read %d waited for %v, expected at most %v", index, elapsed, limit)
				}
				time.Sleep(readDuration)
				semaphore.release()
			})
			synctest.Wait()
		}
		readers.Wait()
	})
}

// A connection with a pipeline acquires its next permit right after a release, before the first waiter has run.
func TestPipelinedReadsDoNotStarveAWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDuration = time.Millisecond
		semaphore, start := newReadSemaphore(mono.SystemTimers{}), time.Now()
		var readers sync.WaitGroup
		defer readers.Wait()
		for index := range maxDirectReadCount {
			readers.Go(func() {
				time.Sleep(time.Duration(index)) // No two releases coincide.
				for range 100 {
					if semaphore.acquire() {
						time.Sleep(readDuration)
						semaphore.release()
					}
				}
			})
		}
		time.Sleep(readDuration / 2)
		if !semaphore.acquire() {
			t.Fatal("the waiter got no permit, although other reads were ending")
		}
		semaphore.release()
		if elapsed := time.Since(start); elapsed != readDuration {
			t.Errorf("the waiter got its permit after %v, expected the first release after %v", elapsed, readDuration)
		}
	})
}

// pausedTimers keeps the callers of After from running until resumed is closed.
type pausedTimers struct {
	mono.SystemTimers
	resumed chan struct{}
}

func (p pausedTimers) After(delay time.Duration) <-chan time.Time {
	<-p.resumed
	return p.SystemTimers.After(delay)
}

func TestWaitersThatDoNotRunHoldNoPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timers := pausedTimers{resumed: make(chan struct{})}
		semaphore := newReadSemaphore(timers)
		for range maxDirectReadCount {
			semaphore.acquire()
		}
		var readers sync.WaitGroup
		defer readers.Wait()
		defer close(timers.resumed)
		for range 2 * maxDirectReadCount {
			readers.Go(func() {
				if semaphore.acquire() {
					<-timers.resumed
					semaphore.release()
				}
			})
		}
		synctest.Wait()
		for range maxDirectReadCount {
			semaphore.release()
		}
		var hasRead atomic.Bool
		readers.Go(func() {
			if semaphore.acquire() {
				hasRead.Store(true)
				semaphore.release()
			}
		})
		if synctest.Wait(); !hasRead.Load() {
			t.Error("a new read waits behind goroutines that do not run, although all earlier reads have ended")
		}
	})
}

// BenchmarkReadPermitsAfterAStall starts with a queue, which must end although the readers never pause.
func BenchmarkReadPermitsAfterAStall(b *testing.B) {
	semaphore := newReadSemaphore(mono.SystemTimers{})
	for range maxDirectReadCount {
		semaphore.acquire()
	}
	time.AfterFunc(10*time.Millisecond, func() {
		for range maxDirectReadCount {
			semaphore.release()
		}
	})
	b.SetParallelism(maxDirectReadCount)
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if semaphore.acquire() {
				semaphore.release()
			}
		}
	})
}
