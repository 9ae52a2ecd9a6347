// Package testwait lets tests wait for real goroutines and processes.
package testwait

import (
	"testing"
	"time"
)

const (
	// timeout only turns a hang into a failure. It is long enough for a busy machine.
	timeout      = time.Minute
	pollInterval = 10 * time.Millisecond
)

// Until polls condition, and fails the test if it stays false for a minute.
func Until(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %v waiting until %s", timeout, description)
		}
	}
}

// Receive returns the next value of channel, and fails the test if none comes for a minute.
func Receive[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(timeout):
		t.Fatalf("timed out after %v waiting for a %T", timeout, value)
	}
	return value
}
