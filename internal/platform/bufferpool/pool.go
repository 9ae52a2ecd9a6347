// Package bufferpool recycles the byte buffers of copies.
package bufferpool

import (
	"math/bits"
	"slices"
	"sync"
)

// maxPooledBytesLog2 lets the pools hold every chunk of ordinary records, and the send queue of a restore.
const maxPooledBytesLog2 = 23

// bufferPools[n] holds buffers with a capacity of at least 1<<n. Without them, the garbage of received chunks starts a
// collection every second, and each delays reads.
var bufferPools [maxPooledBytesLog2 + 1]sync.Pool

// Take returns an empty buffer with capacity for byteCount bytes.
func Take(byteCount int) []byte {
	class := bits.Len(uint(max(byteCount, 1) - 1))
	if class >= len(bufferPools) {
		return make([]byte, 0, byteCount)
	}
	if pooled, ok := bufferPools[class].Get().(*[]byte); ok {
		return (*pooled)[:0]
	}
	return make([]byte, 0, 1<<class)
}

// Release recycles buffer, to which no other reference may remain.
func Release(buffer []byte) {
	if class := bits.Len(uint(cap(buffer))) - 1; class >= 0 && class < len(bufferPools) {
		bufferPools[class].Put(&buffer)
	}
}

// Grow is slices.Grow, and releases buffer if a pooled one replaces it.
func Grow(buffer []byte, addedBytes int) []byte {
	if byteCount := len(buffer) + addedBytes; byteCount > cap(buffer) && byteCount <= 1<<maxPooledBytesLog2 {
		defer Release(buffer)
		return append(Take(byteCount), buffer...)
	}
	return slices.Grow(buffer, addedBytes)
}

// Append is append with Grow.
func Append(buffer, data []byte) []byte { return append(Grow(buffer, len(data)), data...) }
