package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// selectCongestionControl asks for CUBIC on a socket that is about to connect. BBR paces a connection at its recent rate
// and periodically limits it to four packets, which delays writes and turns evenly paced copies into bursts: see
// journal/staging-storm.md. If the kernel does not allow CUBIC, the socket keeps the system's default.
func selectCongestionControl(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic")
	})
}
