package heaplimit

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPermitWaitsForAReleaseOrItsTimeout(t *testing.T) {
	defer SetPermitCount(0)
	synctest.Test(t, func(t *testing.T) {
		SetPermitCount(2)
		acquirePermit := func(permit *Permit, expected time.Duration) {
			t.Helper()
			start := time.Now()
			if permit.Acquire(); time.Since(start) != expected {
				t.Errorf("Acquire took %v, expected %v", time.Since(start), expected)
			}
		}
		var first, second, third, fourth Permit
		acquirePermit(&first, 0)
		acquirePermit(&first, 0)
		acquirePermit(&second, 0)
		acquirePermit(&third, permitTimeout)
		acquirePermit(&third, 0)
		third.Release() // It is not held, so this frees none.
		time.AfterFunc(permitTimeout/2, first.Release)
		acquirePermit(&fourth, permitTimeout/2)
	})
}
