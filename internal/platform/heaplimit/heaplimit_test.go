package heaplimit

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitForCapacityWaitsOnlyAboveTheLimit(t *testing.T) {
	defer SetLimit(0)
	for heapBytes, expected := range map[int64]time.Duration{0: 0, 1: maxWaitDuration, math.MaxInt64: 0} {
		synctest.Test(t, func(t *testing.T) {
			SetLimit(heapBytes)
			start := time.Now()
			WaitForCapacity()
			if time.Since(start) != expected {
				t.Errorf("waited for %v with a limit of %d bytes, expected %v", time.Since(start), heapBytes, expected)
			}
		})
	}
}
