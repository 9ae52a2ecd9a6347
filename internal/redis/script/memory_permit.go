package script

import (
	"cmp"
	"errors"
	"strings"
	"sync"

	"sunkv/internal/platform/heaplimit"
	"sunkv/internal/platform/memorybudget"
)

// A large run or compilation first waits for a permit, so that a node's scripts together stay within its memory limit. The
// wait changes no result. The holder of a permit never waits for another one.
const (
	// Work needs a permit from the inverse of smallWorkDivisor of the memory limit. The node's workers bound the sum of smaller work.
	smallWorkDivisor = 64
	// Stacks are not charged. A thread takes from minThreadBytes to maxThreadBytes, and a step adds up to stackBytesPerStep.
	minThreadBytes, maxThreadBytes, stackBytesPerStep = 96 << 10, 3 << 20, 256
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

// ErrNoPermit ends large work that may not wait for memory.
var ErrNoPermit = errors.New("the script needs a memory permit, and none is free")

func needsPermit(byteCount int) bool {
	return int64(byteCount) >= memorybudget.LimitBytes()/smallWorkDivisor
}

func acquirePermit(mayWait bool) error {
	applyMemoryLimit()
	if !mayWait {
		select {
		case usedPermits <- struct{}{}:
			return nil
		default:
			return ErrNoPermit
		}
	}
	usedPermits <- struct{}{}
	heaplimit.WaitForCapacity()
	return nil
}

func releasePermit() { <-usedPermits }

// Permit is that of one run. The zero value is not held.
type Permit struct{ isHeld bool }

// AcquireIfLarge acquires p if byteCount needs a permit. Only without mayWait can it fail, with ErrNoPermit.
func (p *Permit) AcquireIfLarge(byteCount int, mayWait bool) (err error) {
	if !p.isHeld && needsPermit(byteCount) {
		err = acquirePermit(mayWait)
		p.isHeld = err == nil
	}
	return err
}

// Release does nothing unless p is held.
func (p *Permit) Release() {
	if p.isHeld {
		p.isHeld = false
		releasePermit()
	}
}

// ensurePermit acquires one for the rest of the run, once the run is large.
func (r *run) ensurePermit() {
	stackBytes := r.threadCount * maxThreadBytes
	if r.version >= 6 {
		stackBytes = min(stackBytes, r.threadCount*minThreadBytes+r.stepCount*stackBytesPerStep)
	}
	abortOnError(cmp.Or(r.Permit, &r.ownPermit).AcquireIfLarge(r.memoryBytes+stackBytes, !r.MustNotWait))
}

func estimateCompilationBytes(source string) int {
	return compiledBytesFactor*len(source) + prototypeBytes*(2+strings.Count(source, "function"))
}

// IsLargeSource reports whether Compile and Analyze can take long, or need a memory permit.
func IsLargeSource(source string) bool {
	return estimateCompilationBytes(source) > largeCompilationBytes
}
