// Package mono defines monotonic time. Leases, timeouts and timers use it; wall clocks decide nothing about safety.
package mono

import "time"

// Time is a reading of one process's monotonic clock, in nanoseconds. Readings are positive, so 0 means "unset".
// Readings of different processes are comparable only if both are of the system clock, between two reboots of one machine.
type Time int64

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns the time elapsed from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Clock is a node's source of time. Implementations are safe for concurrent use.
type Clock interface {
	// Now returns the monotonic time. It keeps advancing while the process or the machine is suspended.
	Now() Time
	// WallTime returns the local wall clock, which can be wrong and can step in either direction.
	WallTime() time.Time
}
