package hugepages

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"
)

// isAdvised reports whether the mapping that contains address has MADV_HUGEPAGE.
func isAdvised(t *testing.T, address uintptr) bool {
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	containsAddress := false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			containsAddress = start <= address && address < end
		} else if containsAddress && strings.HasPrefix(line, "VmFlags:") {
			return strings.Contains(line, " hg")
		}
	}
	return false
}

func TestLaterAllocationUsesAdvisedMemory(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages:", err)
	}
	AdviseHeap(256 << 20)
	block := make([]byte, 64<<20)
	if middle := uintptr(unsafe.Pointer(&block[len(block)/2])); !isAdvised(t, middle) {
		t.Errorf("the heap address %#x lacks MADV_HUGEPAGE", middle)
	}
	runtime.KeepAlive(block)
}
