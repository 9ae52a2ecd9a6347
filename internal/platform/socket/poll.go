package socket

import (
	"errors"

	"golang.org/x/sys/unix"
)

// HasInput reports whether a read would return at once. It is safe for concurrent use, and false without a descriptor.
func (s *Socket) HasInput() bool { return s.pollEvents(unix.POLLIN) }

// IsClosed reports whether either end has closed the connection, even if input is unread. It is false without a descriptor.
func (s *Socket) IsClosed() bool { return s.pollEvents(pollPeerClosed) }

// IsBroken is IsClosed, but false while the peer may have closed only its sending side.
func (s *Socket) IsBroken() bool { return s.pollEvents(unix.POLLHUP) }

// CountInputBytes returns the unread bytes in the kernel. It is safe for concurrent use, and returns 0 on an error.
func (s *Socket) CountInputBytes() (byteCount int) {
	if s.raw != nil {
		_ = s.raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), ioctlInputBytes) })
	}
	return byteCount
}

// CountOutputBytes returns the written bytes in the kernel that the peer has not acknowledged. It returns 0 on an error, and on macOS.
func (s *Socket) CountOutputBytes() (byteCount int) {
	if s.raw != nil {
		_ = s.raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.TIOCOUTQ) })
	}
	return byteCount
}

// pollEvents reports whether one of events, or a failure, has occurred.
func (s *Socket) pollEvents(events int16) bool {
	if s.raw == nil {
		return false
	}
	polled := []unix.PollFd{{Events: events}}
	err := s.raw.Control(func(descriptor uintptr) {
		polled[0].Fd = int32(descriptor)
		for {
			if _, err := unix.Poll(polled, 0); !errors.Is(err, unix.EINTR) {
				return
			}
		}
	})
	return err != nil || polled[0].Revents != 0
}
