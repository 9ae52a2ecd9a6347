package systemloop

import (
	"testing"
	"time"

	"sunkv/internal/platform/eventloop"
	"sunkv/internal/testing/testwait"
)

// runOnWriteWorker repeats a job of QueueLog until its worker runs the completion, and then calls callback there.
func runOnWriteWorker(loop *Loop, callback func()) {
	loop.Submit(eventloop.QueueLog, func() error {
		time.Sleep(time.Millisecond)
		return nil
	}, func() {
		if loop.isOnWriteWorker {
			callback()
		} else {
			runOnWriteWorker(loop, callback)
		}
	})
}

func TestJobsOfACompletionOnAWorkerRunConcurrently(t *testing.T) {
	loop, exchange, finished := startTestLoop(t), make(chan error), make(chan struct{})
	loop.Post(func() {
		runOnWriteWorker(loop, func() {
			loop.Submit(eventloop.QueueApply, func() error { exchange <- nil; return nil }, nil)
			loop.Submit(eventloop.QueueLog, func() error { return <-exchange }, func() { close(finished) })
		})
	})
	testwait.Receive(t, finished)
}

func TestLongCompletionOnAWorkerDoesNotDelayItsJob(t *testing.T) {
	loop, started, finished := startTestLoop(t), make(chan struct{}, 1), make(chan struct{})
	loop.Post(func() {
		runOnWriteWorker(loop, func() {
			loop.Submit(eventloop.QueueLog, func() error { started <- struct{}{}; return nil }, nil)
			for len(started) == 0 && t.Context().Err() == nil {
				loop.Yield()
			}
			close(finished)
		})
	})
	testwait.Receive(t, finished)
}
