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
