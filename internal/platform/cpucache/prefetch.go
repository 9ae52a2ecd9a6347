// Package cpucache loads objects into the processor's cache ahead of their use.
package cpucache

import "unsafe"

// Prefetch starts to load all cache lines of *object, which may be nil, and does not wait for them.
func Prefetch[T any](object *T) {
	if object != nil {
		prefetchBytes(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}
