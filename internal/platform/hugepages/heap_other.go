//go:build !linux

package hugepages

// AdviseHeap does nothing, because only Linux has transparent huge pages.
func AdviseHeap(int) {}
