//go:build (amd64 || arm64) && !race

package pebblestore

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyABusyNodePollsForADiskRead(t *testing.T) {
	for _, test := range []struct {
		isBusy, expectsSuccess    bool
		diskLatency, expectedWait time.Duration
	}{
		{false, true, 0, 0},
		{false, false, time.Millisecond, 0},
		{true, true, 0, 0},
		{true, true, 500 * time.Microsecond, 600 * time.Microsecond},
		{true, false, time.Second, 3 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			hasSucceeded := pollRead(func() bool { return test.isBusy }, func() bool { return time.Since(start) >= test.diskLatency })
			if hasSucceeded != test.expectsSuccess || time.Since(start) != test.expectedWait {
				t.Errorf("%+v: pollRead returned %v after %v", test, hasSucceeded, time.Since(start))
			}
		})
	}
}
