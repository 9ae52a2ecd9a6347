package systemloop

import (
	"sync"
	"testing"
	"time"

	"sunkv/internal/platform/mono"
	"sunkv/internal/testing/testwait"
)

func startTestLoop(t *testing.T) *Loop {
	loop := newTestLoop(t, mono.NewSystemClock())
	var running sync.WaitGroup
	running.Go(func() { _ = loop.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return loop
}

func TestWaitingLoopRunsCallbackOnTheCaller(t *testing.T) {
	loop, fired, hasDeferredRun := startTestLoop(t), make(chan struct{}, 1), false
	testwait.Until(t, "the loop waits", func() bool {
		return loop.TryRun(func() {
			loop.Defer(func() { hasDeferredRun = true })
			loop.NewTimer(func() { fired <- struct{}{} }).Reset(time.Millisecond)
		})
	})
	if !hasDeferredRun {
		t.Error("the deferred callback did not run with its callback")
	}
	testwait.Receive(t, fired)
}

func TestDispatchedCallbacksAreOrderedAndExclusive(t *testing.T) {
	const callerCount, callbackCount = 4, 5000
	loop, finished := startTestLoop(t), make(chan struct{}, 1)
	nextSequences, totalCount := make([]int, callerCount), 0
	for caller := range callerCount {
		go func() {
			for sequence := range callbackCount {
				callback := func() {
					if nextSequences[caller]++; nextSequences[caller] != sequence+1 {
						t.Errorf("callback %d of caller %d ran as number %d", sequence, caller, nextSequences[caller]-1)
					}
					if totalCount++; totalCount == callerCount*callbackCount {
						finished <- struct{}{}
					}
				}
				if caller == 0 {
					loop.Post(callback)
				} else if sequence%7 == 0 {
					loop.postPriority(callback)
				} else {
					loop.Dispatch(callback)
				}
				if sequence%50 == 0 {
					time.Sleep(100 * time.Microsecond)
				}
			}
		}()
	}
	testwait.Receive(t, finished)
}
