//go:build !linux || race

package socket

import "syscall"

// macOS has no raw system calls, and the race detector does not see the order that they impose.

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
