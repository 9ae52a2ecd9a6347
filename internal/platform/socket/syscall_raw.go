//go:build linux && !race

package socket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The descriptors are nonblocking, so these calls do not tell the scheduler. Telling it wakes the runtime's monitor
// thread, which then polls every 20 µs and hands the caller's processor to another thread.

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

func transferBytes(trap, descriptor uintptr, data []byte, flags uintptr) (int, error) {
	byteCount, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}
