//go:build !linux

package socket

import "golang.org/x/sys/unix"

const (
	pollPeerClosed = unix.POLLHUP
	// ioctlInputBytes is FIONREAD, which package unix does not define for macOS.
	ioctlInputBytes = 0x4004667f
)
