package hugepages

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// AdviseHeap asks for huge pages for the next sizeBytes of the heap's address space. It makes no memory resident. The runtime
// has no such setting, but it never unmaps a freed block, and allocates from the lowest free address.
func AdviseHeap(sizeBytes int) {
	_ = unix.Madvise(make([]byte, sizeBytes), unix.MADV_HUGEPAGE) // A kernel without huge pages refuses it.
	debug.FreeOSMemory()
}
