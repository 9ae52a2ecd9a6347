//go:build linux && !race

package socket

import (
	"syscall"
	"unsafe"
)

// The descriptors are nonblocking, so these calls do not tell the scheduler. Telling it wakes the runtime's monitor
// thread, which then polls every 20 µs and hands the caller's processor to another thread.

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

func transferBytes(trap, descriptor uintptr, data []byte) (int, error) {
	byteCount, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}
