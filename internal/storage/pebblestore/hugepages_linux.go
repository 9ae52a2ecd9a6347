package pebblestore

import "golang.org/x/sys/unix"

// adviseHugePages saves most TLB misses of random accesses to mapping. A kernel without huge pages refuses it.
func adviseHugePages(mapping []byte) { _ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) }
