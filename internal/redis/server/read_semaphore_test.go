package server

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReadsWaitForAPermitUnlessTheDiskIsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore := &newReplyPermits().directReads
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
