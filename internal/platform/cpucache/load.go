// Package cpucache reads objects ahead of their use. The processor overlaps such independent reads, whereas the cache misses
// of ordinary code follow each other.
package cpucache

import "unsafe"

const lineBytes = 64

// Loader sums the results of Load.
type Loader byte

// Load reads each cache line of an object, which may be nil. The result has no meaning, so concurrent writes do no harm.
//
//go:norace
func Load[T any](object *T) (sum Loader) {
	if object != nil {
		for offset := uintptr(0); offset < unsafe.Sizeof(*object); offset += lineBytes {
			sum += *(*Loader)(unsafe.Add(unsafe.Pointer(object), offset))
		}
	}
	return sum
}

// Finish keeps the compiler from removing the reads.
//
//go:noinline
func (Loader) Finish() {}
