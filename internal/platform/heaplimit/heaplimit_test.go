package heaplimit

import (
	"math"
	"runtime"
	"runtime/debug"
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

func TestCollectAboveCeilingFreesGarbage(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer SetCeiling(0)
	const ceiling, bufferBytes = 64 << 20, 4 << 20
	SetCeiling(ceiling)
	for range 4 * ceiling / bufferBytes {
		WaitForCapacity()
		if isHeapAbove(ceiling) {
			t.Fatalf("the heap exceeds its ceiling of %d bytes", ceiling)
		}
		runtime.KeepAlive(make([]byte, bufferBytes))
	}
}
