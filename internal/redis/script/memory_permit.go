package script

import (
	"strings"
	"sync"

	"sunkv/internal/platform/heaplimit"
	"sunkv/internal/platform/memorybudget"
)

// A large run or compilation first waits for a permit, so that a node's scripts together stay within its memory limit. The
// wait changes no result. The holder of a permit never waits for another one.
const (
	// A run is large from largeRunBytes of allocations, or from largeThreadCount threads, whose stacks are not charged.
	largeRunBytes, largeThreadCount = 4 << 20, 5
	// largeCompilationBytes applies to the result of estimateCompilationBytes.
	largeCompilationBytes = 8 << 20
	// compiledBytesFactor bounds the memory of a compilation, relative to the source.
	compiledBytesFactor = 256
	// The process has one permit for each limitBytesPerPermit of its memory limit, up to maxPermitCount.
	limitBytesPerPermit, maxPermitCount = 512 << 20, 32
)

// usedPermits holds an element for each permit that is held, or that the memory limit does not allow.
var usedPermits = make(chan struct{}, maxPermitCount)

var applyMemoryLimit = sync.OnceFunc(func() {
	for range maxPermitCount - memorybudget.LimitBytes()/limitBytesPerPermit {
		usedPermits <- struct{}{}
	}
})

func acquirePermit() {
	applyMemoryLimit()
	usedPermits <- struct{}{}
	heaplimit.WaitForCapacity()
}

func releasePermit() { <-usedPermits }

// ensurePermit acquires one for the rest of the run.
func (r *run) ensurePermit() {
	if !r.hasPermit {
		acquirePermit()
		r.hasPermit = true
	}
}

func estimateCompilationBytes(source string) int {
	return compiledBytesFactor*len(source) + prototypeBytes*(2+strings.Count(source, "function"))
}

// IsLargeSource reports whether Compile and Analyze wait for a memory permit.
func IsLargeSource(source string) bool {
	return estimateCompilationBytes(source) > largeCompilationBytes
}
