package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// evictPages removes the clean pages of file from the page cache.
func evictPages(file vfs.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It fails for a file in memory, which has no descriptor.
}
