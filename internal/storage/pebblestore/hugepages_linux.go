package pebblestore

import (
	"bytes"
	"os"

	"golang.org/x/sys/unix"
)

// adviseHugePages saves most TLB misses of random accesses to mapping. A kernel without huge pages refuses it.
func adviseHugePages(mapping []byte) { _ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) }

func adviseSmallPages(mapping []byte) { _ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE) }

// collapseHugePages replaces the small pages of mapping, and can take seconds. Before Linux 6.1, khugepaged does that later.
func collapseHugePages(mapping []byte) {
	adviseHugePages(mapping)
	// MADV_COLLAPSE would ignore this setting.
	if mode, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); err == nil && !bytes.Contains(mode, []byte("[never]")) {
		_ = unix.Madvise(mapping, unix.MADV_COLLAPSE)
	}
}
