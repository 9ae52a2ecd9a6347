// Package heaplimit lets code that allocates large buffers wait for the garbage collector. The runtime slows an allocating
// goroutine in proportion to the pointers left to scan, so such buffers can pass its memory limit by hundreds of megabytes.
package heaplimit

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const pollInterval, maxWaitDuration = 2 * time.Millisecond, 100 * time.Millisecond

var limitBytes, ceilingBytes atomic.Int64

// SetLimit sets the size of the process's heap from which WaitForCapacity waits. 0, the initial value, is no limit.
func SetLimit(heapBytes int64) { limitBytes.Store(heapBytes) }

// SetCeiling sets the size of the heap from which CollectAboveCeiling collects. 0, the initial value, is no ceiling.
func SetCeiling(heapBytes int64) { ceilingBytes.Store(heapBytes) }

func isHeapAbove(thresholdBytes int64) bool {
	if thresholdBytes == 0 {
		return false
	}
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()) > thresholdBytes
}

// WaitForCapacity returns once the heap is within its limit, or after maxWaitDuration and CollectAboveCeiling.
func WaitForCapacity() {
	for start := time.Now(); isHeapAbove(limitBytes.Load()) && time.Since(start) < maxWaitDuration; {
		time.Sleep(pollInterval)
	}
	CollectAboveCeiling()
}

// CollectAboveCeiling waits for a whole collection if the heap exceeds its ceiling. Unlike a timeout, that also holds back
// allocations on a machine so busy that collections take long. Concurrent callers share one collection.
func CollectAboveCeiling() {
	if isHeapAbove(ceilingBytes.Load()) {
		runtime.GC()
	}
}
