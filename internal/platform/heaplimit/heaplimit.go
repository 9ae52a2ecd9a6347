// Package heaplimit lets code that allocates large buffers wait for the garbage collector. The runtime slows an allocating
// goroutine in proportion to the pointers left to scan, so such buffers can pass its memory limit by hundreds of megabytes.
package heaplimit

import (
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const pollInterval, maxWaitDuration = 2 * time.Millisecond, 100 * time.Millisecond

var limitBytes atomic.Int64

// SetLimit sets the size of the process's heap from which WaitForCapacity waits. 0, the initial value, is no limit.
func SetLimit(heapBytes int64) { limitBytes.Store(heapBytes) }

// WaitForCapacity returns once the heap is within its limit, or after maxWaitDuration.
func WaitForCapacity() {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	for start := time.Now(); limitBytes.Load() != 0 && time.Since(start) < maxWaitDuration; time.Sleep(pollInterval) {
		metrics.Read(samples)
		if int64(samples[0].Value.Uint64()) <= limitBytes.Load() {
			return
		}
	}
}
