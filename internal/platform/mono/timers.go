package mono

import "time"

// Timers starts timers outside an event loop. Implementations are safe for concurrent use.
type Timers interface {
	// After returns a channel that gets a value after delay.
	After(delay time.Duration) <-chan time.Time
	// AfterFunc calls run on its own goroutine after delay, unless stop is called first.
	AfterFunc(delay time.Duration, run func()) (stop func() bool)
}

// SystemTimers are those of the Go runtime.
type SystemTimers struct{}

// After implements Timers.
func (SystemTimers) After(delay time.Duration) <-chan time.Time { return time.After(delay) }

// AfterFunc implements Timers.
func (SystemTimers) AfterFunc(delay time.Duration, run func()) (stop func() bool) {
	return time.AfterFunc(delay, run).Stop
}
