package command

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/platform/heaplimit"
)

func TestOnlyALargeWriteWaitsForAPermit(t *testing.T) {
	const holdDuration = 100 * time.Millisecond
	h := newHarness(t)
	h.call("SET {s}string %s", strings.Repeat("v", largeWriteBytes/3))
	for text, expected := range map[string]time.Duration{
		"INCR {s}count; GET {s}string":                      0,
		"MGET {s}string {s}string {s}string":                0,
		"INCR {s}count; MGET {s}string {s}string {s}string": holdDuration,
	} {
		synctest.Test(t, func(t *testing.T) {
			heaplimit.SetPermitCount(1)
			defer heaplimit.SetPermitCount(0)
			var permit heaplimit.Permit
			permit.Acquire()
			timer, start := time.AfterFunc(holdDuration, permit.Release), time.Now()
			defer timer.Stop()
			// The second run needs the permit that the first has released.
			for range 2 {
				if h.execute(h.encode(text)); time.Since(start) != expected {
					t.Errorf("%q has ended after %v, expected %v", text, time.Since(start), expected)
				}
			}
		})
	}
}
