// Package operation has what all multi-step operations on shards share: error classes, the composition of asynchronous
// steps, and the calls from an operator's goroutine into the event loop.
package operation

import (
	"fmt"
	"time"

	"sunkv/internal/platform/eventloop"
)

// Runner connects an operation's goroutine to the event loop.
type Runner interface {
	// Post runs callback on the event loop.
	Post(callback func())
	// Wait blocks until ready is closed. It returns an error if the operation was canceled.
	Wait(ready <-chan struct{}) error
}

// Caller runs the steps of one operation on Loop. Its methods block, and must not be called on the event loop.
type Caller struct {
	Runner
	Loop eventloop.Loop
}

// Await runs start on the event loop, and returns what it passes to done.
func Await[T any](c Caller, start func(done func(T, error))) (T, error) {
	var value, zero T
	var err error
	ready := make(chan struct{})
	c.Post(func() {
		start(func(result T, resultErr error) {
			value, err = result, resultErr
			close(ready)
		})
	})
	if waitErr := c.Wait(ready); waitErr != nil {
		return zero, waitErr
	}
	return value, err
}

// RunStep runs action on the event loop, and returns its result.
func (c Caller) RunStep(action Step) error {
	_, err := Await(c, func(done func(struct{}, error)) { action(func(err error) { done(struct{}{}, err) }) })
	return err
}

// Poll repeats check until it reports completion or fails. After timeout, it returns the last of check's reasons.
func (c Caller) Poll(timeout time.Duration, check func() (reason string, err error)) error {
	for deadline := c.Loop.Now().Add(timeout); ; {
		reason, err := check()
		if reason == "" || err != nil {
			return err
		}
		if c.Loop.Now() >= deadline {
			return fmt.Errorf("timed out after %v: %s", timeout, reason)
		}
		if err := c.RunStep(func(done func(error)) { RunAfter(c.Loop, RetryDelay, func() { done(nil) }) }); err != nil {
			return err
		}
	}
}
