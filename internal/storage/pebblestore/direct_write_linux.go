//go:build (amd64 || arm64) && !race

package pebblestore

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// writeDirect implements directWriter. It returns 0 after any failure, which an ordinary write then avoids or reports.
func (f yieldingFile) writeDirect(pages []byte) (writtenBytes int) {
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return 0
	}
	writtenBytes, _ = callBlocking(syscall.SYS_WRITE, f.Fd(), uintptr(unsafe.Pointer(&pages[0])), uintptr(len(pages)), 0)
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, 0) // After a failure, the next unaligned write fails.
	return max(writtenBytes, 0)
}
